//! Covers a folder of Holdfast's own in the sandboxes that were planned before it was made.
//!
//! Its maker links it in [`RECORD_LINKS`], and then covers it in each sandbox that is complete. A sandbox reads those links
//! again once it is complete. So however the two interleave, one of them makes the cover.

use std::collections::BTreeSet;
use std::ffi::{CStr, CString};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{self, AtFlags, Mode, OFlags, RawDir, Stat};
use rustix::io::{Errno, Result};
use rustix::mount::MountFlags;
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use rustix::thread::move_into_link_name_space;

use crate::defaults::{LOCAL_POOL_PREFIX, folder_of_jobs};
use crate::mounts::{cover_folder, text, unless_gone};
use crate::policy::{OWN_PREFIX, RECORD_LINKS, resolved};
use crate::private_files::unless_unreadable;
use crate::proc_links::NumberedFolder;
use crate::subprocess::{in_subprocess, last_error};

/// The source of a sandbox's covers, by which it is found. Those of one folder of jobs have the same.
pub(crate) fn source() -> CString {
    const LENGTH_MAX: usize = 200;
    let folder = folder_of_jobs().map(|it| resolved(&it)).unwrap_or_default();
    let plain = folder.as_os_str().as_bytes().iter().map(|&it| if it.is_ascii_alphanumeric() { it } else { b'-' });
    CString::new(Vec::from_iter(b"hidden".iter().copied().chain(plain.take(LENGTH_MAX)))).expect("it has no zero byte")
}

/// Hides a new `folder` from the running jobs that have this folder of jobs. Call it before anything secret is put there.
pub fn hide_from_running_jobs(folder: &Path) -> io::Result<()> {
    cover_everywhere(&resolved(folder)).map_err(|error| {
        io::Error::other(format!("cannot hide {} from the jobs that already run here: {error}", folder.display()))
    })
}

fn cover_everywhere(folder: &Path) -> io::Result<()> {
    let (real, path, source) = (fs::lstat(folder)?, text(folder), source());
    let cover = format!(" - tmpfs {} ", source.to_string_lossy());
    // Covers are made read-only when all mounts are in place.
    let is_sealed = |line: &str| line.contains(&cover) && line.split(' ').nth(5).is_some_and(|it| it.starts_with("ro"));
    let (mut seen, mut outcome) = (BTreeSet::new(), Ok(()));
    let processes = NumberedFolder::open("/proc")?;
    seen.extend(processes.read_link("self/ns/mnt"));
    for process in processes.numbers(usize::MAX)? {
        // Most processes share a few namespaces, and reading the link costs less than opening it.
        if unless_unreadable(processes.read_link(&format!("{process}/ns/mnt")))?.is_none_or(|it| seen.contains(&it)) {
            continue;
        }
        let process = PathBuf::from(format!("/proc/{process}"));
        let Some(namespace) = unless_unreadable(std::fs::File::open(process.join("ns/mnt")))? else { continue };
        let id = PathBuf::from(format!("mnt:[{}]", fs::fstat(&namespace)?.st_ino));
        if !seen.contains(&id)
            && let Some(mounts) = unless_unreadable(std::fs::read(process.join("mountinfo")))?
            && seen.insert(id)
            && String::from_utf8_lossy(&mounts).lines().any(is_sealed)
        {
            outcome =
                outcome.and(in_subprocess(|| join(&namespace).and_then(|()| cover_if_visible(&path, &real, &source))));
        }
    }
    Ok(outcome?)
}

fn join(mounts: impl AsFd) -> Result<()> {
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    move_into_link_name_space(mounts.as_fd(), None).or_else(|_| {
        // SAFETY: the request takes no pointer, and gives a new descriptor.
        let owner = unsafe {
            match libc::ioctl(mounts.as_fd().as_raw_fd(), libc::NS_GET_USERNS) {
                ..0 => return Err(last_error()),
                number => OwnedFd::from_raw_fd(number),
            }
        };
        [owner.as_fd(), mounts.as_fd()].into_iter().try_for_each(|it| move_into_link_name_space(it, None))
    })
}

/// A second cover would also hide what a rank has been given in there.
fn cover_if_visible(path: &CStr, real: &Stat, source: &CStr) -> Result<()> {
    match fs::lstat(path) {
        Ok(seen) if (seen.st_dev, seen.st_ino) == (real.st_dev, real.st_ino) => {
            unless_gone(cover_folder(source, path, MountFlags::RDONLY), path).map(drop)
        }
        Ok(_) | Err(Errno::NOENT | Errno::NOTDIR | Errno::ACCESS) => Ok(()),
        Err(error) => Err(error),
    }
}

/// A new sandbox's part.
pub(crate) struct LateCovers {
    links: CString,
    source: CString,
}

impl LateCovers {
    pub fn plan() -> Option<LateCovers> {
        Some(LateCovers { links: text(&resolved(&folder_of_jobs()?).join(RECORD_LINKS)), source: source() })
    }

    /// `outside` is the root as it was before the sandbox. Only makes system calls.
    pub fn enter(&self, outside: &OwnedFd) -> Result<()> {
        let links = match fs::openat(
            outside,
            &self.links.as_c_str()[1..],
            OFlags::DIRECTORY | OFlags::CLOEXEC,
            Mode::empty(),
        ) {
            Err(Errno::NOENT | Errno::NOTDIR | Errno::ACCESS) => return Ok(()),
            links => links?,
        };
        let mut names = [MaybeUninit::uninit(); 1024];
        let mut entries = RawDir::new(&links, &mut names);
        while let Some(Ok(entry)) = entries.next() {
            let mut target = [0; libc::PATH_MAX as usize];
            if fs::readlinkat_raw(&links, entry.file_name(), &mut target).is_ok()
                && let Some(path) = CStr::from_bytes_until_nul(&target).ok().filter(|path| has_own_name(path))
                && let Ok(real) = fs::statat(outside, &path[1..], AtFlags::SYMLINK_NOFOLLOW)
                && fs::FileType::from_raw_mode(real.st_mode).is_dir()
            {
                cover_if_visible(path, &real, &self.source)?;
            }
        }
        Ok(())
    }
}

/// The other links are to data folders, which the plan has judged.
fn has_own_name(path: &CStr) -> bool {
    let name = path.to_bytes().rsplit(|byte| *byte == b'/').next().unwrap_or_default();
    [OWN_PREFIX, LOCAL_POOL_PREFIX].iter().any(|prefix| name.starts_with(prefix.as_bytes()))
}
