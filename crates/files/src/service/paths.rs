//! Holds the paths of requests against the job's policy.
//!
//! A path is first resolved, and the result is what is checked. The kernel then opens its folder without following any
//! link, and the request is carried out on a name in that folder, again without following. So a command that swaps a
//! link in meanwhile makes the request fail, and cannot redirect it.

use std::ffi::OsStr;
use std::fs::File;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use holdfast_sandbox::{Access, Policy, data_folders_in_use, resolved};
use rustix::fs::{self, AtFlags, CWD, FileType, Mode, OFlags, ResolveFlags, Stat};
use rustix::io::{Errno, Result};

use super::handover::Receipt;
use crate::wire::DEVICES;

/// As in the kernel.
pub(super) const LINKS_MAX: usize = 40;
const NULL: &str = "/dev/null";

/// A name in a folder that is open. It need not exist.
pub(super) struct Place {
    pub folder: OwnedFd,
    /// Without links, but for its last part if that was not to be followed.
    pub path: PathBuf,
}

impl Place {
    /// Where `path` leads, whatever the policy says.
    fn find(path: &[u8], follow: bool) -> Result<Place> {
        let mut path = PathBuf::from(OsStr::from_bytes(path));
        for _ in 0..LINKS_MAX {
            let place = Place::of(&path)?;
            // Through `/dev/stdout` it would come to the launcher's own output.
            let follow = follow && !is_the_launchers(&place.path);
            match follow.then(|| fs::readlinkat(&place.folder, place.name(), []).ok()).flatten() {
                Some(text) => path = place.path.with_file_name(OsStr::from_bytes(text.as_bytes())),
                None => return Ok(place),
            }
        }
        Err(Errno::LOOP)
    }

    pub fn of(path: &Path) -> Result<Place> {
        let is_plain = path.is_absolute() && !path.components().any(|part| part == Component::ParentDir);
        let open = |path: PathBuf| Ok(Place { folder: open_folder(path.parent().unwrap_or(&path))?, path });
        match is_plain.then(|| open(path.components().collect())) {
            Some(Err(Errno::LOOP | Errno::NOTDIR)) | None => open(match (path.parent(), path.file_name()) {
                (Some(folder), Some(name)) => folder.canonicalize().map_err(errno)?.join(name),
                _ => path.canonicalize().map_err(errno)?,
            }),
            Some(found) => found,
        }
    }

    /// For a path that had no links when it was checked or logged. Fails if its folder has one now.
    pub fn exactly(path: &Path) -> Result<Place> {
        if !path.is_absolute() || path.components().any(|part| part == Component::ParentDir) {
            return Err(Errno::INVAL);
        }
        Ok(Place { folder: open_folder(path.parent().unwrap_or(path))?, path: path.into() })
    }

    /// What is [`Place::exactly`] at `path`, if anything is.
    pub fn look_at(path: &Path) -> Result<Option<Stat>> {
        match Place::exactly(path).and_then(|place| place.stat()) {
            Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => Ok(None),
            found => found.map(Some),
        }
    }

    /// Opens a regular file or a folder. A command may have put a pipe there, which would block.
    pub fn open_plain(&self, flags: OFlags) -> Result<File> {
        let file = self.open(flags | OFlags::NONBLOCK, Mode::RUSR | Mode::WUSR)?;
        let kind = FileType::from_raw_mode(fs::fstat(&file)?.st_mode);
        if kind.is_file() || kind.is_dir() { Ok(file.into()) } else { Err(Errno::NXIO) }
    }

    /// Makes a new file, in place of whatever but a folder has the name.
    pub fn create(&self) -> Result<File> {
        fs::unlinkat(&self.folder, self.name(), AtFlags::empty()).ok();
        self.open_plain(OFlags::RDWR | OFlags::CREATE | OFlags::EXCL)
    }

    /// Makes the names in its folder durable.
    pub fn sync_folder(&self) -> Result<()> {
        fs::fsync(fs::openat(&self.folder, ".", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?)
    }

    pub fn name(&self) -> &OsStr {
        self.path.file_name().unwrap_or(".".as_ref())
    }

    pub fn stat(&self) -> Result<Stat> {
        fs::statat(&self.folder, self.name(), AtFlags::SYMLINK_NOFOLLOW)
    }

    pub fn open(&self, flags: OFlags, mode: Mode) -> Result<OwnedFd> {
        fs::openat(&self.folder, self.name(), flags | OFlags::NOFOLLOW | OFlags::CLOEXEC, mode)
    }

    /// If it moved, a sandbox that is just being made would not cover that.
    fn has_data_folder(&self) -> bool {
        self.stat().is_ok_and(|stat| FileType::from_raw_mode(stat.st_mode).is_dir())
            && data_folders_in_use().is_ok_and(|folders| folders.iter().any(|it| it.starts_with(&self.path)))
    }

    /// A link to this is a usual way to be rid of an output file.
    fn is_null(&self) -> bool {
        self.path == Path::new(NULL)
    }
}

pub(super) fn errno(error: std::io::Error) -> Errno {
    Errno::from_io_error(&error).unwrap_or(Errno::IO)
}

/// Fails if any part of `path` is a link.
fn open_folder(path: &Path) -> Result<OwnedFd> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    match fs::openat2(CWD, path, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS) {
        // Before Linux 5.6, and in some containers.
        Err(Errno::NOSYS | Errno::PERM) => {
            path.iter().try_fold(fs::open("/", flags, Mode::empty())?, |folder, name| {
                fs::openat(folder, name, flags | OFlags::NOFOLLOW, Mode::empty())
            })
        }
        opened => opened,
    }
}

/// What a request would do with a path.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Use {
    /// Learn its attributes.
    Inspect,
    Read,
    Write,
    /// Move it, or put a link or another file in its place.
    Replace,
}

/// The only way from a request's path to the disk.
pub(super) struct Paths {
    pub policy: Policy,
    /// What to tell the user of the last refusal.
    pub refusal: Option<String>,
    /// That of the request which is being carried out, if it needs one.
    pub receipt: Option<Receipt>,
}

impl Paths {
    pub fn new(policy: Policy) -> Paths {
        Paths { policy, refusal: None, receipt: None }
    }

    /// Makes a `call` that may make, remove or rename a name.
    pub fn change<T>(&mut self, call: impl FnOnce() -> Result<T>) -> Result<T> {
        match &mut self.receipt {
            Some(receipt) => receipt.give_for(call),
            None => call(),
        }
    }

    /// Where `path` leads, if it may be put to that use.
    pub fn admit(&mut self, path: &[u8], follow: bool, usage: Use) -> Result<Place> {
        let place = self.locate(path, follow || names_folder(path) && usage == Use::Inspect)?;
        self.check(&place, usage).map(|()| place)
    }

    /// Where `path` leads, if the job may change what is there.
    pub fn writable(&self, path: &[u8], follow: bool) -> Option<PathBuf> {
        self.locate(path, follow).ok().map(|place| place.path).filter(|path| self.access(path) == Access::Write)
    }

    fn locate(&self, path: &[u8], follow: bool) -> Result<Place> {
        let place = Place::find(path, follow).map_err(|error| {
            // Or a job could map out what is hidden by the errors that it gets.
            let is_hidden = self.access(&resolved(OsStr::from_bytes(path).as_ref())) == Access::Hidden;
            if is_hidden { Errno::NOENT } else { error }
        })?;
        if names_folder(path) && place.stat().is_ok_and(|stat| !FileType::from_raw_mode(stat.st_mode).is_dir()) {
            return Err(Errno::NOTDIR);
        }
        Ok(place)
    }

    /// Opens a regular file, a folder or the null device. Also tells whether the job may change what it has opened.
    pub fn open(&mut self, path: &[u8], flags: OFlags, mode: Mode) -> Result<(OwnedFd, bool)> {
        let follow = !flags.contains(OFlags::NOFOLLOW) && !flags.contains(OFlags::CREATE | OFlags::EXCL);
        let place = self.locate(path, follow)?;
        if names_folder(path) && flags.contains(OFlags::CREATE) {
            return Err(Errno::ISDIR);
        }
        let kind = place.stat().map(|stat| FileType::from_raw_mode(stat.st_mode));
        let changes = flags.intersects(OFlags::WRONLY | OFlags::RDWR | OFlags::TRUNC)
            || flags.contains(OFlags::CREATE) && kind.is_err();
        if !place.is_null() {
            self.check(&place, if changes { Use::Write } else { Use::Read })?;
            if !matches!(kind, Ok(FileType::RegularFile | FileType::Directory | FileType::Symlink) | Err(_)) {
                let name = String::from_utf8_lossy(path);
                self.refusal = Some(format!("was refused {name}: a pipe, socket or device cannot be replayed"));
                return Err(Errno::NXIO);
            }
        }
        Ok((self.change(|| place.open(flags, mode))?, self.access(&place.path) == Access::Write))
    }

    pub fn check(&mut self, place: &Place, usage: Use) -> Result<()> {
        let path = &place.path;
        let wanted = if matches!(usage, Use::Inspect | Use::Read) { Access::Read } else { Access::Write };
        self.refusal = Some(match self.access(path) >= wanted {
            true if usage == Use::Replace && (self.policy.leads_to_rule(path) || place.has_data_folder()) => {
                format!(
                    "may not move or replace {}, since what the job may use is defined by that name",
                    path.display()
                )
            }
            true => return Ok(()),
            false if usage == Use::Inspect && self.policy.leads_to_rule(path) => return Ok(()),
            // Libraries look for many settings that nobody has.
            false if wanted == Access::Read && place.stat().is_err() => return Err(Errno::NOENT),
            // On this error the rank opens its own.
            false if DEVICES.iter().any(|it| path == Path::new(it)) => return Err(Errno::NODEV),
            false if is_the_launchers(path) => format!("may not use {} of the launcher's computer", path.display()),
            false => self.policy.refusal(path, wanted),
        });
        Err(Errno::ACCESS)
    }

    pub fn access(&self, path: &Path) -> Access {
        match is_the_launchers(path) {
            true if path == Path::new(NULL) => Access::Read,
            true => Access::Hidden,
            false => self.policy.access(path),
        }
    }

    /// The first path that a command complains of in `stderr` and that the policy refuses, as a notice.
    pub fn explain(&self, stderr: &[u8]) -> Option<String> {
        let advice = "ran a command that was refused a file. Commands write only in the job's directory and temporary \
                      folders, and read no private files; `--allow-write PATH` and `--allow-read PATH` allow more";
        String::from_utf8_lossy(stderr).lines().find_map(|line| {
            let is_write = line.contains("Read-only file system") || line.contains("cannot create");
            let is_refusal = line.contains("Read-only file system") || line.contains("Permission denied");
            let words = line.split([' ', ':', '\'', '"', '‘', '’']).filter(|word| word.starts_with('/'));
            let mut named =
                words.map(|word| resolved(word.as_ref())).filter_map(|path| match self.policy.access(&path) {
                    Access::Hidden if !is_write && path.exists() => Some((path, Access::Read)),
                    Access::Hidden | Access::Read if is_refusal => Some((path, Access::Write)),
                    _ => None,
                });
            let named = named.next_back().map(|(path, wanted)| self.policy.refusal(&path, wanted));
            named.map(|refusal| format!("ran a command that {refusal}")).or(is_refusal.then(|| advice.into()))
        })
    }
}

pub(super) fn names_folder(path: &[u8]) -> bool {
    path.ends_with(b"/") || path.ends_with(b"/.")
}

/// A sandbox has these, but opened here they would be the launcher's own memory, descriptors and terminal.
pub(super) fn is_the_launchers(path: &Path) -> bool {
    path.starts_with("/proc") || path.starts_with("/dev") && !path.starts_with("/dev/shm")
}

/// Whether the flags of an `open` have this access mode, and leave the file's contents.
pub(super) fn opens_for(flags: u32, mode: OFlags) -> bool {
    OFlags::from_bits_retain(flags) & (OFlags::ACCMODE | OFlags::TRUNC) == mode
}
