//! Tells whether another process has one of the launcher's open files open, or mapped. A copy would part the ranks from that.
//!
//! The kernel grants a write lease only on a file's sole open file description, so the launcher's handles share one for a moment.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{self, Mode, OFlags};
use rustix::io::Result;

use super::disk;
use super::lent_positions::control;
use super::open_files::OpenFiles;
use crate::wire::FileId;
use crate::wire::supervisor::{F_SETSIG, LOCAL};

/// Another open file description of `file`, whatever its mode.
pub(super) fn open_anew(file: &File, access: OFlags) -> Result<File> {
    let opened = fs::open(format!("/proc/self/fd/{}", file.as_raw_fd()), access | OFlags::CLOEXEC, Mode::empty());
    opened.map(File::from).or_else(|_| disk::open_as_owner(file, access))
}

/// Whether another open file description stands in the way of a lease of this kind.
pub(super) fn bars_lease(file: &File, kind: libc::c_int) -> Option<bool> {
    // An open during the lease raises a signal, and this one is ignored.
    (control(file, F_SETSIG, libc::SIGURG) == 0).then_some(())?;
    if control(file, libc::F_SETLEASE, kind) != 0 {
        return (std::io::Error::last_os_error().raw_os_error() == Some(libc::EAGAIN)).then_some(true);
    }
    control(file, libc::F_SETLEASE, libc::F_UNLCK);
    Some(false)
}

pub(super) fn is_local(file: &File) -> bool {
    fs::fstatfs(file).is_ok_and(|it| LOCAL.contains(&(it.f_type as u32)))
}

pub(super) fn has_no_other_writer(file: &File) -> bool {
    is_local(file) && [libc::F_RDLCK, libc::F_WRLCK].into_iter().any(|kind| bars_lease(file, kind) == Some(false))
}

/// Whether `/proc` shows a descriptor of `file` in another program. Names are compared first, since any other file's server may hang.
fn is_seen_open(file: &File) -> Option<()> {
    let id = |status: std::fs::Metadata| (status.dev(), status.ino());
    let name = |link: &Path| link.read_link().ok()?.file_name().map(ToOwned::to_owned);
    let own_name = name(format!("/proc/self/fd/{}", file.as_raw_fd()).as_ref())?;
    let (own_id, own_program) = (id(file.metadata().ok()?), Path::new("/proc/self/exe").read_link().ok()?);
    let processes = Path::new("/proc").read_dir().ok()?.flatten().map(|it| it.path());
    let others = processes.filter(|it| it.join("exe").read_link().is_ok_and(|it| it != own_program));
    let mut links = others.flat_map(|it| it.join("fd").read_dir()).flatten().flatten().map(|it| it.path());
    links
        .any(|it| name(&it).as_ref() == Some(&own_name) && it.metadata().is_ok_and(|it| id(it) == own_id))
        .then_some(())
}

impl OpenFiles {
    /// As [`Self::is_open_elsewhere`], but where the kernel cannot tell, this searches the computer's processes.
    pub(super) fn is_found_elsewhere(&mut self, id: FileId) -> Option<bool> {
        self.is_open_elsewhere(id).or_else(|| is_seen_open(&self.handles_of(id).next()?.file).map(|()| true))
    }

    /// None if the kernel cannot tell: the file is another user's, or other computers may have it.
    pub(super) fn is_open_elsewhere(&mut self, id: FileId) -> Option<bool> {
        // Ranks that write it directly are told of a copy.
        if !self.files.get(&id)?.granted.is_empty() {
            return Some(false);
        }
        // Its watch would take the closing of a description for a write, and stop the job.
        (!self.unfollowed.files.contains_key(&id)).then_some(())?;
        let own = self.handles.values_mut().chain(&mut self.unsynced.closed).filter(|it| it.id == id);
        let mut own = Vec::from_iter(own.map(|it| &mut it.file));
        is_local(own.first()?).then_some(())?;
        let access = |file: &&mut File| Some(fs::fcntl_getfl(&**file).ok()? & (OFlags::ACCMODE | OFlags::PATH));
        let accesses: Vec<_> = own.iter().map(access).collect::<Option<_>>()?;
        let sole = match self.locking.description(id) {
            None if own.len() == 1 && accesses[0] != OFlags::PATH => return bars_lease(own[0], libc::F_WRLCK),
            None => open_anew(own[0], OFlags::RDWR).ok()?,
            Some(with_locks) => with_locks.try_clone().ok()?.into(),
        };
        let duplicates: Vec<_> = own.iter().map(|_| sole.try_clone().ok()).collect::<Option<_>>()?;
        own.iter_mut().zip(duplicates).for_each(|(file, duplicate)| **file = duplicate);
        let found = bars_lease(&sole, libc::F_WRLCK);
        for (file, access) in own.into_iter().zip(accesses) {
            open_anew(&sole, access).map(|anew| *file = anew).ok();
        }
        found
    }
}
