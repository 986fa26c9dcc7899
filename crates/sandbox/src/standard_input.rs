//! The file that a script inherits as its standard input.
//!
//! The user's shell has opened it on a writable mount, through which its mode and times could be changed from any sandbox.

use std::io;
use std::os::fd::{IntoRawFd, OwnedFd};
use std::path::Path;
use std::process::Stdio;
use std::sync::OnceLock;

use rustix::fs::{self, FileType, MemfdFlags, Mode, OFlags, SeekFrom, Stat, StatVfsMountFlags};
use rustix::io::{Errno, Result};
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
    let (status, user) = (fs::fstat(stdin())?, rustix::process::geteuid());
    let kind = FileType::from_raw_mode(status.st_mode);
    if kind.is_file()
        && status.st_nlink > 0
        && (user.is_root() || user.as_raw() == status.st_uid)
        && fs::fcntl_getfl(stdin())? & OFlags::ACCMODE == OFlags::RDONLY
        && !fs::fstatvfs(stdin())?.f_flag.contains(StatVfsMountFlags::RDONLY)
        && Support::here()?.mounts
        && let path = std::fs::read_link("/proc/self/fd/0")?
        && policy.access(&path) < Access::Write
    {
        let given = stdin().try_clone_to_owned()?;
        reopen(&path, &status).or_else(|_| copy())?;
        if GIVEN.set(given).is_ok() {
            // SAFETY: the function only makes system calls.
            unsafe { libc::atexit(hand_position_back) };
        }
    }
    // A folder cannot be read, and would lead round the sandbox.
    Ok(if kind.is_dir() { Stdio::null() } else { Stdio::inherit() })
}

fn reopen(path: &Path, status: &Stat) -> Result<()> {
    let (mut mounts, path) = (Mounts::plan(&[("/".into(), Access::Read)].into(), Default::default()), text(path));
    in_subprocess(|| {
        mounts.enter()?;
        let file = fs::open(&path, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
        if fs::fstat(&file).map(|it| (it.st_dev, it.st_ino))? != (status.st_dev, status.st_ino) {
            return Err(Errno::NOENT);
        }
        fs::fcntl_setfl(&file, fs::fcntl_getfl(stdin())?)?;
        // The file has its path only while the namespace lasts, which it must also after the `exec` of a restart.
        let _ = fs::open(c"/proc/self/ns/mnt", OFlags::RDONLY, Mode::empty())?.into_raw_fd();
        replace_by(&file)
    })
}

/// For a file that no path leads to here, as when it was opened outside a container.
fn copy() -> io::Result<()> {
    let (copy, mut at) = (fs::memfd_create("stdin", MemfdFlags::CLOEXEC)?, 0);
    while rustix::io::retry_on_intr(|| fs::sendfile(&copy, stdin(), Some(&mut at), 1 << 30))? > 0 {}
    Ok(replace_by(&copy)?)
}

fn replace_by(file: &OwnedFd) -> Result<()> {
    fs::seek(file, SeekFrom::Start(fs::tell(stdin())?)).and_then(|_| dup2_stdin(file))
}

extern "C" fn hand_position_back() {
    GIVEN.get().zip(fs::tell(stdin()).ok()).inspect(|(given, at)| _ = fs::seek(given, SeekFrom::Start(*at)));
}
