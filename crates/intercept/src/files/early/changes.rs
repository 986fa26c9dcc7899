//! Keeps a replay from the start from making again the changes that were made before the rank joined, by itself or by a child.
//!
//! Nothing records those. So a file that has been written since the rank first joined, and not by this replay, is left as it is:
//! what would write it anew or in place gets a copy, and what would read, remove or rename it is refused. So is an append to
//! a file that has been written since the job's launch. An update of one gets a copy, and is refused afterwards if that has
//! come to differ: Fortran opens every file so. After a refusal the job stops as the rank joins. So it does if the replay has
//! read what the first process left in a file, and then left other bytes there, as a counter does.

use holdfast_files::wire::{frame, script};
use libc::c_int;
use rustix::fs::{AtFlags, FileType, Mode, OFlags, Stat};
use rustix::io::{Errno, Result, retry_on_intr};
use serde::{Deserialize, Serialize};
use std::ffi::CString;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use super::{folder_of, updates, writers};
use crate::Kind;
use crate::files::names::{Name, NameOperation, Verdict, shown};
use crate::files::places::{Places, is_bytecode, is_within, last_part, tidy};
use crate::files::{borrowed, write_all};

/// In the rank's scratch folder. It is made as a replay starts and removed as that joins, and holds the last refusal.
const MARK: &str = "replay";

/// Beside it, for the replay's children.
const JOINING: &str = "joining";

/// A folder there, with the replay's copies, and an empty file for each name that it has written on the machine.
/// See also [`updates`].
const CHANGED: &str = "changed";

/// The extension of an empty file there for each name under which the replay has read what the first process wrote.
const READ: &str = "read";

/// A longer file is not copied to be written in place.
const COPIED_MAX: i64 = 256 << 20;

/// A file whose time lies further ahead, in seconds, has not got it from a write.
const CLOCK_ERROR_MAX: f64 = 60.0;

/// How the rank first joined.
#[derive(Serialize, Deserialize)]
struct Joining {
    /// In Unix seconds.
    time: f64,
    /// The machine's files that it or its wrapper had open for writing, by the last parts of their names.
    written_here: Vec<Vec<u8>>,
}

struct Watched {
    scratch: PathBuf,
    /// The job's launch and the replay's start, in Unix seconds.
    launched: f64,
    started: f64,
    joining: Option<Joining>,
}

static WATCHED: OnceLock<Watched> = OnceLock::new();

/// What a call does with a name.
#[derive(Clone, Copy)]
pub(super) enum Use<'a> {
    Open(c_int),
    Resize,
    Remove,
    Rename {
        from: Name<'a>,
        flags: u32,
    },
    Link,
    /// It looks at the file's status, or sets it.
    Status,
}

impl<'a> Use<'a> {
    pub fn of(operation: &NameOperation<'a>) -> Option<Use<'a>> {
        use NameOperation::*;
        Some(match *operation {
            Open { flags, .. } if flags & libc::O_PATH == 0 => Use::Open(flags),
            Resize(_) => Use::Resize,
            Remove { folder: false } => Use::Remove,
            Rename { from, flags } => Use::Rename { from, flags },
            Link { .. } => Use::Link,
            Open { .. } | Status { .. } | SetMode(_) | SetTimes { .. } => Use::Status,
            _ => return None,
        })
    }
}

fn modified(status: &Stat) -> f64 {
    status.st_mtime as f64 + status.st_mtime_nsec as f64 * 1e-9
}

fn now() -> f64 {
    crate::clocks::real_time_of_day() as f64 * 1e-9
}

fn open_mark(path: &Path, flags: OFlags) -> Result<OwnedFd> {
    holdfast_rank::open(path, flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)
}

/// For the first process of a replay, with the record of [`Joining`] if an earlier process has left one.
pub(super) fn mark_replay(joining: Option<Vec<u8>>) {
    let create = |name| open_mark(&holdfast_rank::scratch_dir().join(name), OFlags::CREATE | OFlags::WRONLY);
    joining.map(|record| create(JOINING).and_then(|file| write_all(file, &record)));
    retry_on_intr(|| rustix::fs::mkdir(holdfast_rank::scratch_dir().join(CHANGED), Mode::RWXU)).ok();
    create(MARK).ok();
}

/// For a process that has just joined, after it or a wrapper has run without a record.
pub(crate) fn record_joining(is_wrappers_child: bool) {
    holdfast_rank::outcome_bytes(Kind::Joining as u8, || {
        // A wrapper may write to a file what the program will print again, as with `tee`.
        let others = if is_wrappers_child { writers::others_of_rank_once_waiting() } else { Vec::new() };
        let written_here = writers::written_by(others).iter().map(|path| last_part(path).to_vec()).collect();
        frame(&Joining { time: now(), written_here })
    });
}

/// Whether this process belongs to a replay that has yet to join. If so, [`check`] keeps it from repeating changes.
pub(crate) fn watch() -> bool {
    let Some((scratch, launched)) = holdfast_rank::scratch_dir_and_launch_of_group() else { return false };
    let Ok(status) = rustix::fs::stat(scratch.join(MARK)) else { return false };
    let record = open_mark(&scratch.join(JOINING), OFlags::RDONLY).ok();
    let joining = record.and_then(|file| script::receive(std::fs::File::from(file)).ok());
    WATCHED.set(Watched { scratch, launched, started: modified(&status), joining }).is_ok()
}

/// For a call that is about to be made on this machine.
pub(super) fn check(name: Name, what: Use) -> Result<Verdict> {
    // A child may outlast the joining.
    let Some(watched) = WATCHED.get().filter(|it| rustix::fs::stat(it.scratch.join(MARK)).is_ok()) else {
        return Ok(Verdict::Kernel);
    };
    let follows = matches!(what, Use::Open(_) | Use::Resize | Use::Status);
    let Some(file) = watched.find(name, follows) else { return Ok(Verdict::Kernel) };
    if follows && rustix::fs::stat(&file.copy).is_ok() {
        return file.in_copy();
    }
    match what {
        Use::Status => return Ok(Verdict::Kernel),
        _ if file.status.is_some() && what.is_exclusive() => return Ok(Verdict::Kernel),
        Use::Open(flags) if flags & libc::O_TRUNC != 0 && file.is_later() => return file.make_copy(false),
        Use::Open(flags) if flags & libc::O_TRUNC != 0 => {}
        Use::Open(flags) if flags & libc::O_ACCMODE == libc::O_RDONLY => {
            // After a refusal the process had better come to its joining, where the job stops with the reason.
            if file.is_later() && file.has_bytes() && file.is_in_workspace() && !has_refused() {
                return Err(refuse("read", name.text));
            }
            if watched.joining.is_some() && file.is_written_since(watched.launched) {
                open_mark(&file.own.with_extension(READ), OFlags::CREATE | OFlags::WRONLY).ok();
            }
            if file.status.is_some() || flags & libc::O_CREAT == 0 {
                return Ok(Verdict::Kernel);
            }
        }
        Use::Open(flags) if flags & (libc::O_APPEND | libc::O_RDWR) != 0 => {
            if file.has_bytes() && file.is_written_since(watched.launched) {
                file.refuse_if("append to", flags & libc::O_APPEND != 0)?;
                file.refuse_if("update", file.is_later() || file.is_written_again())?;
                return file.update_copy();
            }
        }
        Use::Open(_) | Use::Resize if file.is_later() => return file.make_copy(true),
        Use::Open(_) | Use::Resize | Use::Link => {}
        Use::Remove => file.refuse_if("remove", file.is_later() || !updates::end(&file.copy))?,
        Use::Rename { from, flags } => {
            let Some(source) = watched.find(from, false) else { return Ok(Verdict::Kernel) };
            source.refuse_if("rename", source.is_later() || source.is_later_folder() || !updates::end(&source.copy))?;
            file.refuse_if("replace", !updates::end(&file.copy))?;
            if file.is_later() && flags == 0 && source.is_file() {
                return file.replace_copy(&source);
            }
            file.refuse_if("replace", file.is_later())?;
        }
    }
    // `rm -r` goes on after an error.
    if file.is_file() && has_refused() {
        return Err(Errno::IO);
    }
    if !matches!(what, Use::Remove) {
        file.keep_if_read();
        open_mark(&file.own, OFlags::CREATE | OFlags::WRONLY).ok();
    }
    Ok(Verdict::Kernel)
}

impl Use<'_> {
    /// Whether it fails if the name is taken.
    fn is_exclusive(self) -> bool {
        match self {
            Use::Open(flags) => flags & libc::O_CREAT != 0 && flags & libc::O_EXCL != 0,
            Use::Rename { flags, .. } => flags & libc::RENAME_NOREPLACE != 0,
            other => matches!(other, Use::Link),
        }
    }
}

/// A name on this machine.
struct Found<'a> {
    watched: &'a Watched,
    name: Name<'a>,
    status: Option<Stat>,
    /// Where the replay has its copy, if it has one, and what is there if it has written the machine's file.
    copy: PathBuf,
    own: PathBuf,
}

impl Watched {
    /// None if the name's folder is missing.
    fn find<'a>(&'a self, name: Name<'a>, follows: bool) -> Option<Found<'a>> {
        let base = folder_of(name).ok()?;
        // A file is the same one through a symbolic link.
        let target = (follows && is_link_to_file(name)).then(|| resolve(name).ok()).flatten();
        let text = target.as_ref().map_or(name.text, CString::as_bytes);
        let part = last_part(text);
        let way = [text.strip_suffix(part).unwrap_or_default(), b"."].concat();
        let folder = rustix::fs::statat(base, &way[..], AtFlags::empty()).ok()?;
        let key = crate::random::mix((folder.st_dev, folder.st_ino, part));
        let how = if follows { AtFlags::empty() } else { AtFlags::SYMLINK_NOFOLLOW };
        let [copy, own] = ["copy", "own"].map(|kind| self.scratch.join(format!("{CHANGED}/{key:x}.{kind}")));
        Some(Found { watched: self, name, status: rustix::fs::statat(base, name.text, how).ok(), copy, own })
    }
}

impl Found<'_> {
    fn is_file(&self) -> bool {
        self.status.is_some_and(|it| FileType::from_raw_mode(it.st_mode).is_file())
    }

    fn has_bytes(&self) -> bool {
        self.status.is_some_and(|it| it.st_size > 0)
    }

    /// By anybody but this replay.
    fn is_written_since(&self, time: f64) -> bool {
        self.is_file()
            && self.status.is_some_and(|it| (time..now() + CLOCK_ERROR_MAX).contains(&modified(&it)))
            && rustix::fs::stat(&self.own).is_err()
    }

    /// Whether it holds what the job has written since the rank first joined, and the replay will not write again here.
    fn is_later(&self) -> bool {
        !self.is_rewritten_anyway() && self.watched.joining.as_ref().is_some_and(|it| self.is_written_since(it.time))
    }

    fn is_rewritten_anyway(&self) -> bool {
        self.is_written_again() || is_bytecode(self.name.text) || self.name.text.ends_with(b".pyc")
    }

    fn is_written_again(&self) -> bool {
        let part = last_part(self.name.text);
        self.watched.joining.as_ref().is_some_and(|it| it.written_here.iter().any(|it| it == part))
    }

    /// The replay's own changes move a folder's time too.
    fn is_later_folder(&self) -> bool {
        let folder = self.status.filter(|it| FileType::from_raw_mode(it.st_mode).is_dir());
        let Watched { joining, started, .. } = self.watched;
        folder.zip(joining.as_ref()).is_some_and(|(folder, it)| (it.time..*started).contains(&modified(&folder)))
    }

    /// Other files are as young as their machine, which may have been set up since the rank joined. So are the agent's.
    fn is_in_workspace(&self) -> bool {
        let variable = |name| std::env::var_os(name).unwrap_or_default().into_vec();
        let base = match self.name.folder {
            _ if self.name.text.starts_with(b"/") => Ok(CString::default()),
            libc::AT_FDCWD => rustix::process::getcwd([]),
            folder => rustix::fs::readlink(format!("/proc/self/fd/{folder}"), []),
        };
        let path = tidy(&[base.unwrap_or_default().as_bytes(), b"/", self.name.text].concat());
        let agents = self.watched.scratch.ancestors().nth(2).map(|folder| tidy(folder.as_os_str().as_bytes()));
        let launched_in = variable("HOLDFAST_DIR");
        // The kernel names a folder without the links that lead to it.
        let opened = holdfast_rank::open(&launched_in[..], OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        let resolved = opened.and_then(|it| rustix::fs::readlink(link_to(&it), [])).unwrap_or_default();
        let is_in = |folder: &[u8]| Places::new(folder, &variable("HOLDFAST_LOCAL_PATHS")).is_workspace(&path);
        (is_in(&launched_in) || is_in(resolved.as_bytes())) && !agents.is_some_and(|it| is_within(&path, &it))
    }

    fn refuse_if(&self, action: &str, is_harmful: bool) -> Result<()> {
        if is_harmful { Err(refuse(action, self.name.text)) } else { Ok(()) }
    }

    fn in_copy(&self) -> Result<Verdict> {
        let path = CString::new(self.copy.as_os_str().as_bytes()).or(Err(Errno::INVAL))?;
        Ok(Verdict::KernelAt { argument: self.name.argument, path })
    }

    fn make_copy(&self, has_contents: bool) -> Result<Verdict> {
        self.fill_copy(has_contents.then_some(self)).map_err(|_| refuse("write", self.name.text))?;
        self.in_copy()
    }

    fn update_copy(&self) -> Result<Verdict> {
        let begun = resolve(self.name).and_then(|original| updates::begin(&self.copy, &original));
        begun.map_err(|_| refuse("update", self.name.text))?;
        self.make_copy(true)
    }

    /// For a file that is about to be written on the machine. If the replay has read it, it must come to have these bytes again.
    fn keep_if_read(&self) -> Option<()> {
        rustix::fs::stat(self.own.with_extension(READ)).ok()?;
        (self.is_written_since(self.watched.launched) && !self.is_rewritten_anyway()).then_some(())?;
        let copy = self.own.with_extension("first.copy");
        let first = Found { copy, own: self.own.clone(), ..*self };
        first.fill_copy(Some(self)).ok()?;
        updates::begin(&first.copy, &resolve(self.name).ok()?).ok()
    }

    /// For a rename over this file.
    fn replace_copy(&self, source: &Found) -> Result<Verdict> {
        self.fill_copy(Some(source)).map_err(|_| refuse("replace", self.name.text))?;
        retry_on_intr(|| rustix::fs::unlinkat(folder_of(source.name)?, source.name.text, AtFlags::empty()))?;
        Ok(Verdict::Done(0))
    }

    fn fill_copy(&self, source: Option<&Found>) -> Result<()> {
        let status = source.unwrap_or(self).status.ok_or(Errno::NOENT)?;
        if source.is_some() && status.st_size > COPIED_MAX {
            return Err(Errno::FBIG);
        }
        let copy = open_mark(&self.copy, OFlags::CREATE | OFlags::WRONLY | OFlags::TRUNC)?;
        if let Some(Found { name, .. }) = source {
            let file =
                retry_on_intr(|| rustix::fs::openat(folder_of(*name)?, name.text, OFlags::CLOEXEC, Mode::empty()))?;
            while retry_on_intr(|| rustix::fs::sendfile(&copy, &file, None, COPIED_MAX as usize))? > 0 {}
        }
        rustix::fs::fchmod(copy, Mode::from_raw_mode(status.st_mode) | Mode::RUSR | Mode::WUSR)
    }
}

fn is_link_to_file(name: Name) -> bool {
    let kind = |how| rustix::fs::statat(folder_of(name)?, name.text, how).map(|it| FileType::from_raw_mode(it.st_mode));
    kind(AtFlags::SYMLINK_NOFOLLOW) == Ok(FileType::Symlink) && kind(AtFlags::empty()) == Ok(FileType::RegularFile)
}

/// The file's path, without links.
fn resolve(name: Name) -> Result<CString> {
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    let file = retry_on_intr(|| rustix::fs::openat(folder_of(name)?, name.text, flags, Mode::empty()))?;
    rustix::fs::readlink(link_to(&file), [])
}

fn link_to(file: &OwnedFd) -> String {
    format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(file))
}

pub(super) fn has_refused() -> bool {
    WATCHED.get().is_some_and(|it| rustix::fs::stat(it.scratch.join(MARK)).is_ok_and(|mark| mark.st_size > 0))
}

fn problem(action: &str, name: &[u8]) -> String {
    format!(
        "cannot replay: it may {action} {} a second time, since what it does before it joins the job is not recorded. \
         If it is Python, start it with `python -m mpi4py`",
        shown(name)
    )
}

/// Has the job stop as the rank joins, in case the program goes on from this error.
pub(super) fn refuse(action: &str, name: &[u8]) -> Errno {
    if !has_refused() {
        let problem = problem(action, name);
        let mark = WATCHED.get().and_then(|it| open_mark(&it.scratch.join(MARK), OFlags::WRONLY | OFlags::TRUNC).ok());
        mark.map(|mark| write_all(mark, problem.as_bytes()));
        borrowed(2).and_then(|stderr| write_all(stderr, format!("holdfast: a rank {problem}\n").as_bytes())).ok();
    }
    Errno::IO
}

/// Ends the watch, in the process that has just joined. Stops the job if a call was refused, or if a copy is still being written,
/// since its later contents would be lost.
pub(crate) fn conclude(rank: u32) {
    let mark = holdfast_rank::scratch_dir().join(MARK);
    let mut refusal = vec![0; 2 * libc::PATH_MAX as usize];
    let Ok(length) = open_mark(&mark, OFlags::RDONLY).and_then(|file| rustix::io::read(file, &mut refusal[..])) else {
        return;
    };
    retry_on_intr(|| rustix::fs::unlink(&mark)).ok();
    if length > 0 {
        holdfast_rank::abort(1, &format!("rank {rank} {}", shown(&refusal[..length])));
    }
    if let Some(name) = updates::first_changed(&holdfast_rank::scratch_dir().join(CHANGED)) {
        holdfast_rank::abort(1, &format!("rank {rank} {}", problem("update", name.as_bytes())));
    }
    let is_copy = |path: &Vec<u8>| {
        let own = holdfast_rank::scratch_dir().join(CHANGED).join(std::ffi::OsStr::from_bytes(last_part(path)));
        rustix::fs::lstat(own).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_file())
    };
    if writers::written_by(writers::others_of_rank()).iter().any(is_copy) {
        holdfast_rank::abort(1, &format!("rank {rank} {}", problem("write", b"a file that is still open")));
    }
}
