//! Opens a file in place of a command or child that asks to. Only so is it known that the open has happened, which the proofs
//! of appends count on (journal/proven-appends.md).
//!
//! The name is looked up among the caller's own mounts, and then has the checks of a file request. Whatever fails or is unusual
//! is left to the kernel, and then costs at most a proof.

use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use libc::seccomp_notif;
use rustix::fs::{self, FileType, Mode, OFlags, ResolveFlags};
use rustix::io::Errno;

use super::making::{Maker, adopt_umask};
use super::paths::{LINKS_MAX, Place, Use};
use super::system_calls::{Change, Entry};

/// The kernel gives up a confined lookup of `..` if anything on the machine is renamed or mounted meanwhile.
const LOOKUPS_MAX: usize = 10_000;

/// Where `path` leads for `thread`.
fn find(thread: u32, path: &[u8], follow: bool) -> Option<Place> {
    let root = Some(format!("/proc/{thread}/root")).filter(|it| std::fs::read_link(it).is_ok_and(|it| it == *"/"))?;
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let (root, mut path) = (fs::open(root, flags, Mode::empty()).ok()?, as_path(path).to_owned());
    for _ in 0..LINKS_MAX {
        let name = path.file_name().filter(|name| path.as_os_str().as_bytes().ends_with(name.as_bytes()))?;
        let how = ResolveFlags::IN_ROOT | ResolveFlags::NO_MAGICLINKS;
        let parent = path.parent()?;
        let mut lookups = (0..LOOKUPS_MAX).map(|_| fs::openat2(&root, parent, flags, Mode::empty(), how));
        let folder = lookups.find(|it| !matches!(it, Err(Errno::AGAIN)))?.ok()?;
        let found = std::fs::read_link(format!("/proc/thread-self/fd/{}", folder.as_raw_fd())).ok()?.join(name);
        match follow.then(|| fs::readlinkat(&folder, name, []).ok()).flatten() {
            Some(text) => path = found.with_file_name(as_path(text.as_bytes())),
            None => return Some(Place { folder, path: found }),
        }
    }
    None
}

fn as_path(bytes: &[u8]) -> &Path {
    Path::new(std::ffi::OsStr::from_bytes(bytes))
}

impl Maker {
    /// Answers a `call` that opens a regular file for writing, if that works. The caller gets the file once `announce` has succeeded.
    pub fn open_for(&mut self, call: &seccomp_notif, announce: impl FnOnce(Change) -> bool) -> bool {
        let Ok(Some(change @ Change::Open(_, flags))) = Change::of(call) else { return false };
        let Some(file) = self.open(call, change.names()[0], flags) else { return false };
        announce(change).then(|| self.respond(call, Some(self.hand_over(call, &file, flags)))).is_some()
    }

    fn open(&mut self, call: &seccomp_notif, (name, follow): (&[u8], bool), flags: OFlags) -> Option<OwnedFd> {
        let is_usual = flags.intersects(OFlags::ACCMODE)
            && !flags.intersects(OFlags::PATH | OFlags::DIRECTORY | OFlags::DIRECT)
            && libc::SYS_openat2 != call.data.nr.into();
        let (place, entry) = (find(call.pid, name, follow).filter(|_| is_usual)?, Entry::of(call));
        let mask = adopt_umask(call.pid).filter(|_| self.is_waiting(call))?;
        self.paths.check(&place, Use::Write).ok()?;
        let mode = match (place.stat(), entry) {
            (Ok(found), _) if !FileType::from_raw_mode(found.st_mode).is_file() => return None,
            (_, Some((_, Entry::File(_, mode)))) => mode,
            (found, _) => found.ok()?.st_mode,
        };
        // The watcher may have a lease for a moment.
        let file = place.open(flags - OFlags::NONBLOCK, Mode::from_raw_mode(mode) - mask).ok()?;
        flags.contains(OFlags::NONBLOCK).then(|| fs::fcntl_setfl(&file, flags));
        Some(file)
    }
}
