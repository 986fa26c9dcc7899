//! Counts the closes by a file's writers with `fanotify`. Unlike `inotify`, that never merges the events of two processes, so a
//! stranger's close cannot hide behind one of the job's. It needs Linux 5.13, and containers may forbid it.

#![expect(unsafe_code, reason = "no crate at hand has fanotify with file handles")]

use std::collections::HashMap;
use std::ffi::CString;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::path::Path;

/// A `struct file_handle`: a length and a type of 32 bits each, and so many bytes.
pub(super) type FileHandle = Vec<u8>;
/// Where that lies in an event: after its metadata, a header and the file system's id.
const HANDLE_AT: usize = size_of::<libc::fanotify_event_metadata>() + 12;

pub(super) struct Closes(OwnedFd);

fn handle_in(bytes: &[u8]) -> Option<&[u8]> {
    bytes.get(..8 + u32::from_ne_bytes(*bytes.first_chunk()?) as usize)
}

fn handle_of(path: &CString) -> Option<FileHandle> {
    let (mut words, mut mount) = ([libc::MAX_HANDLE_SZ as u32; 2 + libc::MAX_HANDLE_SZ as usize / 4], 0);
    [libc::AT_HANDLE_FID, 0].into_iter().find(|flags| {
        // SAFETY: `words` has the room that its first says, after the second.
        unsafe {
            libc::name_to_handle_at(libc::AT_FDCWD, path.as_ptr(), words.as_mut_ptr().cast(), &mut mount, *flags) == 0
        }
    })?;
    handle_in(words.map(u32::to_ne_bytes).as_flattened()).map(Vec::from)
}

impl Closes {
    pub fn new() -> Option<Closes> {
        // SAFETY: it takes no pointer.
        let group = unsafe { libc::fanotify_init(libc::FAN_REPORT_FID | libc::FAN_NONBLOCK | libc::FAN_CLOEXEC, 0) };
        // SAFETY: the descriptor is new.
        (group >= 0).then(|| Closes(unsafe { OwnedFd::from_raw_fd(group) }))
    }

    fn mark(&self, how: u32, path: &CString) -> bool {
        let (group, how) = (self.0.as_raw_fd(), how | libc::FAN_MARK_DONT_FOLLOW);
        // SAFETY: `path` ends with a zero.
        unsafe { libc::fanotify_mark(group, how, libc::FAN_CLOSE_WRITE, libc::AT_FDCWD, path.as_ptr()) == 0 }
    }

    pub fn watch(&mut self, path: &Path) -> Option<FileHandle> {
        let path = CString::new(path.as_os_str().as_encoded_bytes()).ok()?;
        handle_of(&path).filter(|_| self.mark(libc::FAN_MARK_ADD, &path))
    }

    /// Ends the watch on the file that is at `path` now, unless that `is_needed`. One that was renamed keeps its watch.
    pub fn unwatch(&mut self, path: &Path, is_needed: impl Fn(&FileHandle) -> bool) {
        let path = CString::new(path.as_os_str().as_encoded_bytes()).ok();
        path.filter(|path| handle_of(path).is_some_and(|it| !is_needed(&it)))
            .map(|it| self.mark(libc::FAN_MARK_REMOVE, &it));
    }

    /// Those since the last call. None if some were lost. Files of two file systems may have one handle, which only makes a count too high.
    pub fn take(&mut self) -> Option<HashMap<FileHandle, u64>> {
        let (mut buffer, mut counts) = ([0; 4096], HashMap::new());
        while let Ok(length) = rustix::io::read(&self.0, &mut buffer) {
            let mut events = &buffer[..length];
            while let Some(length) = events.first_chunk() {
                let event = events.split_off(..u32::from_ne_bytes(*length) as usize)?;
                // The event of a full queue has no handle.
                *counts.entry(handle_in(event.get(HANDLE_AT..)?)?.into()).or_default() += 1;
            }
        }
        Some(counts)
    }
}
