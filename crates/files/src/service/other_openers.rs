//! Tells whether another process has one of the launcher's open files open, or mapped. A copy would part the ranks from that.
//!
//! The kernel grants a write lease only on a file's sole open file description, so the launcher's handles share one for a moment.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use rustix::fs::{self, Mode, OFlags};
use rustix::io::Result;

use super::descriptors::Descriptor;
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
    (control(file, F_SETSIG, libc::SIGWINCH) == 0).then_some(())?;
    if control(file, libc::F_SETLEASE, kind) != 0 {
        return (std::io::Error::last_os_error().raw_os_error() == Some(libc::EAGAIN)).then_some(true);
    }
    control(file, libc::F_SETLEASE, libc::F_UNLCK);
    Some(false)
}

pub(super) fn is_local(file: &File) -> bool {
    fs::fstatfs(file).is_ok_and(|it| LOCAL.contains(&(it.f_type as u32)))
}

/// False for a network file system, and for any that is not known.
pub fn is_on_local_disk(path: &Path) -> bool {
    fs::statfs(path).is_ok_and(|it| LOCAL.contains(&(it.f_type as u32)))
}

pub(super) fn has_no_other_writer(file: &File) -> bool {
    is_local(file) && [libc::F_RDLCK, libc::F_WRLCK].into_iter().any(|kind| bars_lease(file, kind) == Some(false))
}

/// The descriptors of `file` that `/proc` shows in the `wanted` processes. Names are compared first, since any other file's server may hang.
pub(super) fn descriptors_of(file: &File, wanted: impl Fn(&Path) -> bool) -> Vec<PathBuf> {
    let id = |status: std::fs::Metadata| (status.dev(), status.ino());
    let name = |link: &Path| link.read_link().ok()?.file_name().map(ToOwned::to_owned);
    let (own_name, own_id) =
        (name(format!("/proc/self/fd/{}", file.as_raw_fd()).as_ref()), file.metadata().ok().map(id));
    let is_process = |it: &PathBuf| it.file_name().and_then(|it| it.to_str()?.parse::<u32>().ok()).is_some();
    let processes =
        Path::new("/proc").read_dir().into_iter().flatten().flatten().map(|it| it.path()).filter(is_process);
    let links = processes.flat_map(|it| it.join("fd").read_dir()).flatten().flatten().map(|it| it.path());
    let same = links.filter(|it| name(it) == own_name && it.metadata().ok().map(id) == own_id);
    same.filter(|it| it.ancestors().nth(2).is_some_and(&wanted)).collect()
}

/// Whether another program on this computer has a descriptor of `file`.
fn is_seen_open(file: &File) -> Option<()> {
    let own_program = Path::new("/proc/self/exe").read_link().ok()?;
    descriptors_of(file, |it| it.join("exe").read_link().is_ok_and(|it| it != own_program)).pop().map(drop)
}

impl OpenFiles {
    /// As [`Self::is_open_elsewhere`], but where the kernel cannot tell, this searches the computer's processes.
    pub(super) fn is_found_elsewhere(&mut self, id: FileId) -> Option<bool> {
        self.is_open_elsewhere(id).or_else(|| is_seen_open(&self.handles_of(id).next()?.file.get()).map(|()| true))
    }

    /// None if the kernel cannot tell: the file is another user's, or other computers may have it.
    pub(super) fn is_open_elsewhere(&mut self, id: FileId) -> Option<bool> {
        self.files.get(&id)?;
        // Its watch would take the closing of a description for a write, and stop the job.
        (!self.unfollowed.files.contains_key(&id)).then_some(())?;
        let own = self.handles.values_mut().chain(&mut self.unsynced.closed).filter(|it| it.id == id);
        let mut own = Vec::from_iter(own.map(|it| &mut it.file));
        is_local(&own.first()?.get()).then_some(())?;
        let access =
            |file: &&mut Descriptor| Some(fs::fcntl_getfl(file.get()).ok()? & (OFlags::ACCMODE | OFlags::PATH));
        let accesses: Vec<_> = own.iter().map(access).collect::<Option<_>>()?;
        let sole = match self.locking.description(id) {
            None if own.len() == 1 && accesses[0] != OFlags::PATH => return bars_lease(&own[0].get(), libc::F_WRLCK),
            None => open_anew(&own[0].get(), OFlags::RDWR).ok()?,
            Some(with_locks) => with_locks.try_clone().ok()?.into(),
        };
        let sole = Rc::new(sole);
        own.iter_mut().for_each(|file| **file = Descriptor::Fixed(sole.clone()));
        let found = bars_lease(&sole, libc::F_WRLCK);
        for (file, access) in own.into_iter().zip(accesses) {
            open_anew(&sole, access).map(|anew| *file = self.descriptors.add(anew)).ok();
        }
        found
    }
}
