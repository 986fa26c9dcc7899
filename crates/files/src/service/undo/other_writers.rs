//! Notices another program on this computer that has a file open for writing while a command appends to it. A rollback
//! would cut its bytes off with the command's. Whatever fails here leaves it unnoticed, and its bytes in the copy that is kept.

#![expect(unsafe_code, reason = "no crate at hand takes leases")]

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

use super::{gone, sync_folder};
use crate::service::paths::Place;

/// Beside a log: the paths of such files, each with a zero byte after it.
const SHARED: &str = "shared";
const F_SETSIG: i32 = 10;
/// NFS, CIFS and SMB2 refuse a lease that their server has not granted, as if there were a writer.
const REMOTE_LEASES: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];

#[derive(Default)]
pub(super) struct OtherWriters {
    inotify: Option<OwnedFd>,
    /// The watch on each file's folder, since it may not exist yet; and commands' opens for writing, less everybody's closes.
    files: HashMap<PathBuf, (i32, i64)>,
}

impl OtherWriters {
    /// For before a command opens a file to append, which nothing else of the job has open.
    pub fn watch(&mut self, path: &Path) -> Option<()> {
        self.count_closes();
        if self.inotify.is_none() {
            self.inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok();
        }
        // The kernel would merge two closes that have no other event between them.
        let events = WatchFlags::OPEN | WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE | WatchFlags::EXCL_UNLINK;
        let watch = inotify::add_watch(self.inotify.as_ref()?, path.parent()?, events).ok()?;
        self.files.insert(path.into(), (watch, 1));
        Some(())
    }

    pub fn count_open(&mut self, path: &Path) {
        self.files.get_mut(path).into_iter().for_each(|(_, opens)| *opens += 1);
    }

    pub fn count_closes(&mut self) {
        let Some(inotify) = &self.inotify else { return };
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(inotify, &mut buffer);
        while let Ok(event) = events.next() {
            let Some(name) = event.file_name().filter(|_| event.events() == ReadFlags::CLOSE_WRITE) else { continue };
            for (path, (watch, opens)) in &mut self.files {
                let is_its = *watch == event.wd() && path.file_name() == Some(OsStr::from_bytes(name.to_bytes()));
                *opens -= i64::from(is_its);
            }
        }
    }

    /// Whether it has been closed more often than commands have opened it.
    pub fn has_had_another(&self, path: &Path) -> bool {
        self.files.get(path).is_some_and(|(_, opens)| *opens < 0)
    }

    pub fn retain(&mut self, is_needed: impl Fn(&Path) -> bool) {
        for (_, (watch, _)) in Vec::from_iter(self.files.extract_if(|path, _| !is_needed(path))) {
            if let Some(inotify) = self.inotify.as_ref().filter(|_| self.files.values().all(|it| it.0 != watch)) {
                inotify::remove_watch(inotify, watch).ok();
            }
        }
    }
}

/// Whether any process has it open for writing, in which case the kernel grants no lease for reading.
pub(super) fn has_writer(path: &Path) -> bool {
    let Ok(file) = Place::exactly(path).and_then(|it| it.open_plain(OFlags::RDONLY)) else { return false };
    // SAFETY: these commands take no pointer.
    let control = |command, argument: i32| unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } == 0;
    // A writer that comes during the lease raises a signal, and this one is ignored.
    let can_tell = rustix::fs::fstatfs(&file).is_ok_and(|it| !REMOTE_LEASES.contains(&(it.f_type as u32)))
        && control(F_SETSIG, libc::SIGURG);
    let is_refused = can_tell
        && !control(libc::F_SETLEASE, libc::F_RDLCK)
        && io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock;
    control(libc::F_SETLEASE, libc::F_UNLCK);
    is_refused
}

pub(super) fn note(folder: &Path, path: &Path) -> io::Result<()> {
    if read(folder).iter().any(|it| it == path) {
        return Ok(());
    }
    File::create_new(folder.join(SHARED)).ok();
    gone::add_paths(&folder.join(SHARED), [path.into()]).and_then(|()| sync_folder(folder))
}

pub(super) fn read(folder: &Path) -> Vec<PathBuf> {
    gone::read_paths(&folder.join(SHARED))
}
