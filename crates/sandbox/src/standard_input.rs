//! The files that a script or command inherits to read, such as its standard input.
//!
//! They have been opened on a writable mount, through which their modes and times could be changed from any sandbox.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, IntoRawFd, OwnedFd};
use std::path::Path;
use std::process::Stdio;
use std::sync::OnceLock;

use rustix::fs::{self, FileType, MemfdFlags, Mode, OFlags, SeekFrom, Stat, StatVfsMountFlags};
use rustix::io::{DupFlags, Errno, Result, dup3};
use rustix::stdio::{dup2_stdin, stdin};

use crate::mounts::{Mounts, text};
use crate::policy::{Access, Policy};
use crate::process::Support;
use crate::subprocess::in_subprocess;

/// What this process was given, and may share with its shell.
static GIVEN: OnceLock<OwnedFd> = OnceLock::new();

/// This process's standard input, for a script under `policy`. A file that the job may not write is first opened again on a
/// read-only mount. That takes the old one's place here too, since the two must share a position.
pub fn standard_input(policy: &Policy) -> io::Result<Stdio> {
    let kind = FileType::from_raw_mode(fs::fstat(stdin())?.st_mode);
    if let Some((view, mounts)) = read_only_view(stdin(), policy)? {
        let given = stdin().try_clone_to_owned()?;
        fs::seek(&view, SeekFrom::Start(fs::tell(stdin())?)).and_then(|_| dup2_stdin(&view))?;
        // The namespace must last after the `exec` of a restart too.
        mounts
            .map(|it| rustix::io::fcntl_setfd(&it, rustix::io::FdFlags::empty()).map(|()| it.into_raw_fd()))
            .transpose()?;
        if GIVEN.set(given).is_ok() {
            // SAFETY: the function only makes system calls.
            unsafe { libc::atexit(hand_position_back) };
        }
    }
    // A folder cannot be read, and would lead round the sandbox.
    Ok(if kind.is_dir() { Stdio::null() } else { Stdio::inherit() })
}

/// Opens `file` again on a read-only mount, if the job may not write it and yet could change it by this descriptor. The file has
/// its path only while the mount namespace lasts, which comes with it.
pub fn read_only_view(file: BorrowedFd, policy: &Policy) -> io::Result<Option<(OwnedFd, Option<OwnedFd>)>> {
    let (status, user) = (fs::fstat(file)?, rustix::process::geteuid());
    if FileType::from_raw_mode(status.st_mode).is_file()
        && status.st_nlink > 0
        && (user.is_root() || user.as_raw() == status.st_uid)
        && fs::fcntl_getfl(file)? & OFlags::ACCMODE == OFlags::RDONLY
        && !fs::fstatvfs(file)?.f_flag.contains(StatVfsMountFlags::RDONLY)
        && Support::here()?.mounts
        && let path = std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?
        && policy.access(&path) < Access::Write
    {
        let view = reopen(file, &path, &status).map(|(view, mounts)| (view, Some(mounts)));
        return Ok(Some(view.or_else(|_| copy(file).map(|it| (it, None)))?));
    }
    Ok(None)
}

fn reopen(given: BorrowedFd, path: &Path, status: &Stat) -> io::Result<(OwnedFd, OwnedFd)> {
    let (mut mounts, path) = (Mounts::plan(&[("/".into(), Access::Read)].into(), Default::default()), text(path));
    // The subprocess shares the descriptors but not the memory, so it puts its files under known numbers.
    let (mut view, mut namespace) = (given.try_clone_to_owned()?, given.try_clone_to_owned()?);
    in_subprocess(|| {
        mounts.enter()?;
        let file = fs::open(&path, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
        if fs::fstat(&file).map(|it| (it.st_dev, it.st_ino))? != (status.st_dev, status.st_ino) {
            return Err(Errno::NOENT);
        }
        fs::fcntl_setfl(&file, fs::fcntl_getfl(given)?)?;
        dup3(fs::open(c"/proc/self/ns/mnt", OFlags::CLOEXEC, Mode::empty())?, &mut namespace, DupFlags::CLOEXEC)?;
        dup3(file, &mut view, DupFlags::CLOEXEC)
    })?;
    Ok((view, namespace))
}

/// For a file that no path leads to here, as when it was opened outside a container.
fn copy(file: BorrowedFd) -> Result<OwnedFd> {
    let (copy, mut at) = (fs::memfd_create("stdin", MemfdFlags::CLOEXEC)?, 0);
    while rustix::io::retry_on_intr(|| fs::sendfile(&copy, file, Some(&mut at), 1 << 30))? > 0 {}
    Ok(copy)
}

extern "C" fn hand_position_back() {
    GIVEN.get().zip(fs::tell(stdin()).ok()).inspect(|(given, at)| _ = fs::seek(given, SeekFrom::Start(*at)));
}
