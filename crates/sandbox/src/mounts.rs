//! A policy as a mount namespace: everything is read-only, writable folders are mounted again, and hidden ones covered.
//!
//! Landlock can only allow a folder with all that is in it. This can hide the token file in the job's own directory.

mod cover_mode;

use std::collections::BTreeMap;
use std::ffi::{CStr, CString};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, Mode, OFlags};
use rustix::io::{Errno, Result};
use rustix::mount::{MountFlags, MountPropagationFlags, MoveMountFlags, OpenTreeFlags, mount_change, open_tree};
use rustix::thread::{Timespec, UnshareFlags, nanosleep, unshare_unsafe};

use crate::listing::Listing;
use crate::policy::Access;
use crate::subprocess::last_error;

struct Mount {
    path: CString,
    access: Access,
    is_folder: bool,
    /// If it lies in a hidden folder, the folders to make there, and then itself.
    missing: Vec<CString>,
    /// What it was before anything was changed.
    original: Option<OwnedFd>,
    /// All that is to be seen of a home folder.
    listing: Option<Listing>,
}

pub(crate) struct Mounts {
    root: Access,
    mounts: Vec<Mount>,
    /// The lines of `uid_map` and `gid_map`, for a user who may make no namespace but a user namespace.
    maps: [String; 2],
    /// Of its covers.
    source: CString,
}

pub(crate) fn text(path: &Path) -> CString {
    CString::new(path.as_os_str().as_bytes()).expect("the path exists, so it has no zero byte")
}

impl Mounts {
    /// Each of the `listings` has a rule.
    pub fn plan(rules: &BTreeMap<PathBuf, Access>, mut listings: BTreeMap<PathBuf, Listing>) -> Mounts {
        let mut mounted = BTreeMap::from([(Path::new("/"), rules[Path::new("/")])]);
        let mut mounts = Vec::new();
        for (path, &access) in rules.iter().skip(1) {
            let outer = path.ancestors().find(|folder| mounted.contains_key(folder)).expect("the root is mounted");
            let inherited = mounted[outer];
            let listing = listings.remove(path);
            // A writable folder that changes nothing is mounted so that it cannot be renamed.
            if access == inherited && access != Access::Write && listing.is_none() {
                continue;
            }
            let beneath = path.ancestors().take_while(|folder| *folder != outer && inherited == Access::Hidden);
            let mut missing: Vec<_> = beneath.map(text).collect();
            missing.reverse();
            mounts.push(Mount { path: text(path), access, is_folder: path.is_dir(), missing, original: None, listing });
            mounted.insert(path, access);
        }
        let ids = [rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw()];
        Mounts {
            root: rules[Path::new("/")],
            mounts,
            maps: ids.map(|id| format!("{id} {id} 1")),
            source: crate::late_covers::source(),
        }
    }

    /// Only makes system calls. The process must have one thread.
    pub fn enter(&mut self) -> Result<()> {
        self.unshare()?;
        mount_change(c"/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
        // Covers are made from this one by one, since there may be more of them than a process has descriptors.
        let null = rustix::fs::open(c"/dev/null", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        for mount in self.mounts.iter_mut().filter(|mount| mount.access > Access::Hidden) {
            let attributes = if mount.access == Access::Read { libc::MOUNT_ATTR_RDONLY } else { 0 };
            mount.original = unless_gone(copy(CWD, &mount.path, attributes), &mount.path)?;
        }
        if self.root < Access::Write {
            set_attributes(CWD, c"/", libc::AT_RECURSIVE, libc::MOUNT_ATTR_RDONLY)?;
        }
        self.mounts
            .iter_mut()
            .try_for_each(|mount| unless_gone(mount.attach(&null, &self.source), &mount.path).map(drop))?;
        let mut covers =
            self.mounts.iter().filter(|it| it.access == Access::Hidden && it.is_folder || it.listing.is_some());
        covers.try_for_each(|it| seal(&self.source, &it.path))
    }

    fn unshare(&self) -> Result<()> {
        // SAFETY: neither flag separates the table of descriptors, which is what another thread could rely on.
        let unshare = |flags| unsafe { unshare_unsafe(flags) };
        if unshare(UnshareFlags::NEWNS).is_ok() {
            return Ok(());
        }
        unshare(UnshareFlags::NEWUSER | UnshareFlags::NEWNS)?;
        let [users, groups] = &self.maps;
        for (file, line) in
            [(c"/proc/self/setgroups", "deny"), (c"/proc/self/uid_map", users), (c"/proc/self/gid_map", groups)]
        {
            rustix::io::write(rustix::fs::open(file, OFlags::WRONLY, Mode::empty())?, line.as_bytes())?;
        }
        Ok(())
    }
}

/// A copy of what is at `path`, not yet attached.
pub(crate) fn copy(at: impl AsFd, path: &CStr, attributes: u64) -> Result<OwnedFd> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC | OpenTreeFlags::AT_RECURSIVE;
    let copy = open_tree(at, path, flags | OpenTreeFlags::AT_SYMLINK_NOFOLLOW | OpenTreeFlags::AT_EMPTY_PATH)?;
    set_attributes(&copy, c"", libc::AT_RECURSIVE | libc::AT_EMPTY_PATH, attributes)?;
    Ok(copy)
}

impl Mount {
    fn attach(&mut self, null: &OwnedFd, source: &CStr) -> Result<()> {
        for path in &self.missing {
            // If one cannot be made, the mount fails.
            let _ = match self.is_folder || *path != self.path {
                true => rustix::fs::mkdir(path, Mode::XUSR),
                false => rustix::fs::open(path, OFlags::CREATE, Mode::empty()).map(drop),
            };
        }
        match self.original.take() {
            Some(original) => {
                rustix::mount::move_mount(&original, c"", CWD, &self.path, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?;
                self.listing.iter().try_for_each(|listing| listing.cover(&original, &self.path))
            }
            None => self.cover(null, source),
        }
    }

    /// Hides whatever has the name now. A folder that was away at the plan passed for a file, so both are tried in turn.
    fn cover(&mut self, null: &OwnedFd, source: &CStr) -> Result<()> {
        const TRIES: u32 = 8;
        for _ in 0..TRIES {
            let covered = if self.is_folder {
                cover_folder(source, &self.path, MountFlags::empty())
            } else {
                cover_file(&self.path, null)
            };
            match covered {
                Err(Errno::INVAL | Errno::NOTDIR) => self.is_folder = !self.is_folder,
                covered => return covered,
            }
        }
        Err(Errno::INVAL)
    }
}

pub(crate) fn cover_folder(source: &CStr, path: &CStr, flags: MountFlags) -> Result<()> {
    rustix::mount::mount(source, path, c"tmpfs", flags, cover_mode::option(path))
}

fn cover_file(path: &CStr, null: &OwnedFd) -> Result<()> {
    // A device on such a mount cannot be opened, even by root.
    let cover = copy(null, c"", libc::MOUNT_ATTR_RDONLY | libc::MOUNT_ATTR_NODEV)?;
    rustix::mount::move_mount(&cover, c"", CWD, path, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)
}

/// Makes a cover read-only. A folder that has none was away for a while, or has been made again, and gets one now.
fn seal(source: &CStr, path: &CStr) -> Result<()> {
    match set_attributes(CWD, path, 0, libc::MOUNT_ATTR_RDONLY) {
        Err(Errno::NOENT | Errno::INVAL) => unless_gone(cover_folder(source, path, MountFlags::RDONLY), path).map(drop),
        sealed => sealed,
    }
}

/// Temporary files come and go between the plan and the mounts. One that goes during a call takes its mounts with it, a
/// moment before its name, and the kernel then calls the argument invalid.
pub(crate) fn unless_gone<T>(result: Result<T>, path: &CStr) -> Result<Option<T>> {
    const LOOKS: u32 = 100;
    let is_gone = |_| {
        let _ = nanosleep(&Timespec { tv_sec: 0, tv_nsec: 2_000_000 });
        rustix::fs::lstat(path).err() == Some(Errno::NOENT)
    };
    match result {
        Err(Errno::NOENT) => Ok(None),
        Err(Errno::INVAL) if (0..LOOKS).any(is_gone) => Ok(None),
        result => result.map(Some),
    }
}

fn set_attributes(at: impl AsFd, path: &CStr, flags: i32, attr_set: u64) -> Result<()> {
    let attributes = libc::mount_attr { attr_set, attr_clr: 0, propagation: 0, userns_fd: 0 };
    let (at, size) = (at.as_fd().as_raw_fd(), size_of_val(&attributes));
    // SAFETY: the kernel only reads the string and the structure, whose size it is told.
    match unsafe { libc::syscall(libc::SYS_mount_setattr, at, path.as_ptr(), flags, &raw const attributes, size) } {
        0 => Ok(()),
        _ => Err(last_error()),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::CommandExt;
    use std::process::Command;

    use super::*;
    use crate::Support;

    fn hiding(paths: &[PathBuf]) -> Mounts {
        let rules = paths.iter().map(|path| (path.clone(), Access::Hidden)).chain([("/".into(), Access::Write)]);
        Mounts::plan(&rules.collect(), BTreeMap::new())
    }

    /// Whether `script` succeeds in a process that has done `step`. It gets `path`.
    fn holds_after(mut step: impl FnMut() -> Result<()> + Send + Sync + 'static, script: &str, path: &Path) -> bool {
        let mut shell = Command::new("/bin/sh");
        // SAFETY: the steps only make system calls.
        unsafe { shell.args(["-c", script]).arg(path).pre_exec(move || Ok(step()?)) };
        !Support::here().unwrap().mounts || shell.status().unwrap().success()
    }

    #[test]
    fn a_folder_that_was_away_at_the_plan_is_covered() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("data");
        let mut mounts = hiding(std::slice::from_ref(&path));
        std::fs::create_dir_all(path.join("secret")).unwrap();
        assert!(holds_after(move || mounts.enter(), "! test -e $0/secret && ! test -w $0", &path));
    }

    #[test]
    fn a_folder_that_is_back_without_its_cover_gets_another() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::create_dir(folder.path().join("secret")).unwrap();
        let (mut mounts, path) = (hiding(&[]), text(folder.path()));
        let step = move || mounts.enter().and_then(|()| seal(c"hidden", &path));
        assert!(holds_after(step, "! test -e $0/secret && ! test -w $0", folder.path()));
    }

    #[test]
    fn an_invalid_argument_is_excused_only_if_the_path_has_gone() {
        let folder = tempfile::tempdir().unwrap();
        let (path, failed) = (text(folder.path()), Err::<(), _>(Errno::INVAL));
        assert_eq!(unless_gone(failed, &path), Err(Errno::INVAL));
        folder.close().unwrap();
        assert_eq!(unless_gone(failed, &path), Ok(None));
    }
}
