//! A memfd that is sent from where it lies.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::sync::Arc;

use rustix::fs::SealFlags;
use rustix::mm::{MapFlags, ProtFlags};

use super::direct::HUGE_PAGE;

/// A view of a memfd, which spares its transfers a copy. Making one costs as much as that copy, so it is worth keeping
/// for as long as the memfd is reused.
#[derive(Clone, Debug)]
pub struct Mapping {
    view: Arc<View>,
    length: usize,
}

#[derive(Debug)]
pub(super) struct View {
    file: File,
    pub address: usize,
    /// It may reach beyond the file's end.
    room: usize,
    /// Where the addresses begin that were set aside for it, which are a huge page more.
    around: usize,
}

impl View {
    /// It begins on a huge page, so that the kernel maps each that the file has in one fault.
    pub fn new(file: File, room: usize) -> io::Result<Self> {
        // SAFETY: a new mapping, wherever there is room; and then one within it, which goes with it.
        unsafe {
            let (anywhere, flags) = (std::ptr::null_mut(), MapFlags::PRIVATE);
            let around = rustix::mm::mmap_anonymous(anywhere, room + HUGE_PAGE, ProtFlags::empty(), flags)? as usize;
            let view = Self { file, address: around.next_multiple_of(HUGE_PAGE), room, around };
            rustix::mm::mmap(
                view.address as _,
                room,
                ProtFlags::READ,
                MapFlags::SHARED | MapFlags::FIXED,
                &view.file,
                0,
            )?;
            Ok(view)
        }
    }
}

impl Mapping {
    /// The first `length` bytes of `file`, which must allow seals. From now on nobody can shrink it, since that would
    /// kill the reader with `SIGBUS`. An `earlier` mapping of the same file is reused if it has the room.
    pub fn new(file: impl AsFd, length: u64, earlier: Option<&Mapping>) -> io::Result<Self> {
        rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK)?;
        let status = rustix::fs::fstat(&file)?;
        if (status.st_size as u64) < length {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let length = length as usize;
        let is_same = |view: &View| rustix::fs::fstat(&view.file).is_ok_and(|its| its.st_ino == status.st_ino);
        if let Some(Mapping { view, .. }) = earlier.filter(|it| length <= it.view.room && is_same(&it.view)) {
            return Ok(Self { view: view.clone(), length });
        }
        let (file, room) = (File::from(file.as_fd().try_clone_to_owned()?), 2 * length + 1);
        Ok(Self { view: Arc::new(View::new(file, room)?), length })
    }

    pub(super) fn file(&self) -> &File {
        &self.view.file
    }

    pub(super) fn bytes(&self) -> &[u8] {
        // SAFETY: they are mapped, and within a file that cannot shrink. They change only once the parcel is withdrawn,
        // and what a transfer has read is then thrown away.
        unsafe { std::slice::from_raw_parts(self.view.address as *const u8, self.length) }
    }
}

impl Drop for View {
    fn drop(&mut self) {
        // SAFETY: the mapping is ours, and nothing borrows it any more.
        let _ = unsafe { rustix::mm::munmap(self.around as _, self.room + HUGE_PAGE) };
    }
}
