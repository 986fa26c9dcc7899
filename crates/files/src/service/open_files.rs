//! The files that ranks have open: who uses each, who owns it, and whose cache is out of date.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use holdfast_sandbox::{Access, Policy};
use rustix::fs::{self, FileType, Mode, OFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::aliases::Aliases;
use super::disk;
use super::paths::{Paths, errno};
use super::undo::{self, UndoLog};
use crate::wire::script::Cue;
use crate::wire::{Answer, FileId, Handle, Request, Status, Target, View};

type Result<T, E = Errno> = std::result::Result<T, E>;

pub(super) struct OpenFiles {
    pub paths: Paths,
    handles: HashMap<(u32, Handle), Opened>,
    files: HashMap<FileId, Usage>,
    aliases: Aliases,
    pub undo_log: Option<UndoLog>,
    notice: Option<String>,
}

struct Opened {
    file: File,
    /// As ranks know it.
    id: FileId,
    real_id: FileId,
    name: String,
    writable: bool,
    /// The policy lets the job change its mode and times, for which the kernel needs no writable descriptor.
    changeable: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Usage {
    users: HashMap<u32, User>,
    /// The rank that may have writes on their way here although it has since sent messages.
    owner: Option<u32>,
    changes: u64,
    /// The rank that last asked for an exclusive lock, while it has the file open.
    locker: Option<u32>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct User {
    handles: u32,
    writable_handles: u32,
    /// The value of `changes` that its cache reflects.
    changes_seen: u64,
}

/// [`OpenFiles`] without the descriptors, for another process.
#[derive(Serialize, Deserialize)]
pub(super) struct Closed {
    handles: Vec<ClosedHandle>,
    files: Vec<(FileId, Usage)>,
}

#[derive(Serialize, Deserialize)]
struct ClosedHandle {
    key: (u32, Handle),
    id: FileId,
    path: OsString,
    flags: u32,
    source: Source,
}

/// What must be at the path of a file that is opened again.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Source {
    Same(FileId),
    /// An undo log may have put a copy there.
    Any,
    /// A copy beside an undo log, of a file that had no name.
    Unnamed,
}

impl Opened {
    /// Where it is now, after any renaming.
    fn path(&self) -> PathBuf {
        std::fs::read_link(format!("/proc/self/fd/{}", self.file.as_raw_fd())).unwrap_or_else(|_| (&self.name).into())
    }
}

impl OpenFiles {
    pub fn new(policy: Policy) -> OpenFiles {
        OpenFiles {
            paths: Paths { policy, refusal: None },
            handles: HashMap::new(),
            files: HashMap::new(),
            aliases: Aliases::default(),
            undo_log: None,
            notice: None,
        }
    }

    pub fn reopen(&mut self, closed: Closed) -> Result<(), String> {
        let mut unnamed = HashMap::new();
        for ClosedHandle { key, id, path, flags, source } in closed.handles {
            let (name, flags) = (path.to_string_lossy().into_owned(), OFlags::from_bits_retain(flags));
            let opened = match source {
                Source::Unnamed => open_copy(path.as_ref(), unnamed.entry(id).or_default()).ok().map(|it| (it, true)),
                _ => self.paths.open(path.as_bytes(), flags, Mode::empty()).ok().map(|it| (it.0.into(), it.1)),
            };
            let opened = opened.and_then(|it: (File, _)| Some((disk::status(fs::fstat(&it.0).ok()?).id, it)));
            let opened = opened.filter(|(found, _)| !matches!(source, Source::Same(wanted) if wanted != *found));
            let (real_id, (file, changeable)) =
                opened.ok_or_else(|| format!("rank {} has {name} open, which is gone or replaced", key.0))?;
            self.aliases.insert(real_id, id);
            let writable = flags.intersects(OFlags::WRONLY | OFlags::RDWR);
            self.handles.insert(key, Opened { file, id, real_id, name, writable, changeable });
        }
        self.files = closed.files.into_iter().collect();
        Ok(())
    }

    pub fn closed(&self) -> Closed {
        let close = |(key, opened): (&(u32, Handle), &Opened)| {
            let flags = fs::fcntl_getfl(&opened.file).unwrap_or(OFlags::RDONLY) & (OFlags::ACCMODE | OFlags::PATH);
            let source = Source::Same(opened.real_id);
            ClosedHandle { key: *key, id: opened.id, path: opened.path().into(), flags: flags.bits(), source }
        };
        let files = self.files.iter().map(|(id, usage)| (*id, usage.clone())).collect();
        Closed { handles: self.handles.iter().map(close).collect(), files }
    }

    /// Likewise, with copies of the files that have no name, such as Fortran's scratch files, beside the undo log.
    pub fn closed_for_rollback(&self) -> io::Result<Closed> {
        let folder = self.undo_log.as_ref().ok_or(io::Error::other("there is no undo log"))?.folder();
        let mut closed = self.closed();
        for handle in &mut closed.handles {
            let file = &self.handles[&handle.key].file;
            handle.source = Source::Any;
            if undo::path_of(file).is_none() && file.metadata()?.is_file() {
                let copy = folder.join(format!("unnamed-{:x}-{:x}", handle.id.device, handle.id.inode));
                if !copy.exists() {
                    undo::copy(format!("/proc/self/fd/{}", file.as_raw_fd()).as_ref(), &copy)?;
                }
                (handle.path, handle.source) = (copy.into(), Source::Unnamed);
            }
        }
        Ok(closed)
    }

    /// Has the undo log note what `request` will change. Fails only for want of room: otherwise the log is given up.
    pub fn log_change(&mut self, rank: u32, request: &Request) -> Result<()> {
        let Some(mut log) = self.undo_log.take() else { return Ok(()) };
        let file = self.opened_by(rank, request).filter(|opened| opened.changeable).map(|opened| &opened.file);
        let users = |id| self.files.get(&self.aliases.id(id)).into_iter().flat_map(|usage| usage.users.values());
        match log.before(request, file, &self.paths, |id| users(id).any(|user| user.writable_handles > 0)) {
            Err(error) if !matches!(Errno::from_io_error(&error), Some(Errno::NOSPC | Errno::DQUOT)) => {
                log.abandon();
                let loss = "the job cannot be restarted from its archive until the next set";
                self.notice = Some(format!("changed a file in a way that cannot be undone ({error}); {loss}"));
                Ok(())
            }
            logged => {
                self.undo_log = Some(log);
                logged.map_err(errno)
            }
        }
    }

    /// None unless it is a regular file.
    pub fn path_and_size(&self, rank: u32, handle: Handle) -> Option<(PathBuf, u64)> {
        let opened = self.handles.get(&(rank, handle))?;
        Some((opened.path(), opened.file.metadata().ok().filter(|metadata| metadata.is_file())?.len()))
    }

    /// The other ranks whose unsettled writes `request` could see or overwrite.
    pub fn owners_concerned(&self, rank: u32, request: &Request) -> BTreeSet<u32> {
        let id = match *request {
            Request::Run { .. } | Request::Script(Cue::Exit { .. }) => {
                return self.files.values().filter_map(|usage| usage.owner).filter(|&owner| owner != rank).collect();
            }
            Request::Open { path, .. }
            | Request::Status { path, .. }
            | Request::Rename { from: path, .. }
            | Request::SetTimes { target: Target::Path { path, .. }, .. } => {
                disk::status_at(path, true).ok().map(|status| self.aliases.id(status.id))
            }
            Request::Close { .. } | Request::Lock { .. } => None,
            _ => self.opened_by(rank, request).map(|opened| opened.id),
        };
        id.and_then(|id| self.files.get(&id)?.owner).filter(|&owner| owner != rank).into_iter().collect()
    }

    /// The name under which the file of `request` was opened.
    pub fn name(&self, rank: u32, request: &Request) -> String {
        match *request {
            Request::Open { path, .. } | Request::MakeFolder { path, .. } => String::from_utf8_lossy(path).into(),
            _ => self.opened_by(rank, request).map_or("a file".into(), |opened| opened.name.clone()),
        }
    }

    /// What the user should know about the last request.
    pub fn take_notice(&mut self) -> Option<String> {
        self.notice.take().or(self.paths.refusal.take())
    }

    fn opened_by(&self, rank: u32, request: &Request) -> Option<&Opened> {
        self.handles.get(&(rank, handle_of(request)?))
    }

    pub fn carry_out(&mut self, rank: u32, request: &Request) -> Result<Answer> {
        match *request {
            Request::Open { handle, path, flags, mode, prefetch } => {
                self.open(rank, handle, path, OFlags::from_bits_retain(flags), mode)?;
                self.view(rank, handle, 0, prefetch, false).inspect_err(|_| self.close(rank, handle))
            }
            Request::Read { handle, offset, length, if_changed } => self.view(rank, handle, offset, length, if_changed),
            Request::Close { handle } => {
                self.close(rank, handle);
                Ok(Answer::Done)
            }
            Request::Rename { .. } => disk::carry_out(&mut self.paths, request).inspect_err(|_| {
                self.undo_log.iter_mut().for_each(UndoLog::retract);
            }),
            _ => match handle_of(request) {
                Some(handle) => self.carry_out_on_handle(rank, handle, request),
                None => disk::carry_out(&mut self.paths, request).map(|answer| match answer {
                    Answer::Status(status) => Answer::Status(self.aliases.status(status)),
                    other => other,
                }),
            },
        }
    }

    fn carry_out_on_handle(&mut self, rank: u32, handle: Handle, request: &Request) -> Result<Answer> {
        let Opened { file, id, name, changeable, .. } = self.handles.get(&(rank, handle)).ok_or(Errno::BADF)?;
        let usage = self.files.get_mut(id).expect("an open file has a usage");
        match *request {
            Request::Write { offset, bytes, .. } => {
                usage.changed_by(rank);
                disk::write(file, offset, bytes)?;
            }
            Request::Resize { size, grow_only, .. } => {
                let status = disk::status(fs::fstat(file)?);
                if FileType::from_raw_mode(status.mode).is_file() && !(grow_only && status.size >= size) {
                    usage.changed_by(rank);
                    fs::ftruncate(file, size)?;
                }
            }
            Request::Lock { exclusive, .. } => {
                if usage.locker.is_some_and(|locker| locker != rank) {
                    self.notice = Some(format!(
                        "locked {name} while another rank may hold its lock. Holdfast does not enforce file locks: \
                         order the ranks with messages"
                    ));
                }
                usage.locker = if exclusive { Some(rank) } else { usage.locker };
            }
            Request::Persist { .. } => fs::fsync(file)?,
            Request::List { .. } => return disk::list(file),
            Request::SetMode { .. } | Request::SetTimes { .. } if !changeable => {
                self.notice = Some(self.paths.policy.refusal(name.as_ref(), Access::Write));
                return Err(Errno::PERM);
            }
            Request::SetMode { mode, .. } => fs::fchmod(file, Mode::from_raw_mode(mode))?,
            Request::SetTimes { accessed, modified, .. } => fs::futimens(file, &disk::timestamps(accessed, modified))?,
            _ => return Err(Errno::INVAL),
        }
        Ok(Answer::Done)
    }

    fn open(&mut self, rank: u32, handle: Handle, path: &[u8], flags: OFlags, mode: u32) -> Result<()> {
        let name = String::from_utf8_lossy(path).into_owned();
        // Direct and synchronous I/O would hold up the launcher and promise the rank nothing, since it does not wait.
        let flags = flags.difference(OFlags::DIRECT | OFlags::SYNC | OFlags::APPEND) | OFlags::NONBLOCK;
        let (file, changeable) = self.paths.open(path, flags, Mode::from_raw_mode(mode))?;
        let real_id = disk::status(fs::fstat(&file)?).id;
        let id = self.aliases.id(real_id);
        let writable = flags.intersects(OFlags::WRONLY | OFlags::RDWR);
        let usage = self.files.entry(id).or_default();
        let user = usage.users.entry(rank).or_default();
        user.handles += 1;
        user.writable_handles += u32::from(writable);
        usage.changes += u64::from(flags.contains(OFlags::TRUNC));
        self.handles.insert((rank, handle), Opened { file: file.into(), id, real_id, name, writable, changeable });
        Ok(())
    }

    fn view(&mut self, rank: u32, handle: Handle, offset: u64, length: u32, if_changed: bool) -> Result<Answer> {
        let opened = self.handles.get(&(rank, handle)).ok_or(Errno::BADF)?;
        let status = Status { id: opened.id, ..disk::status(fs::fstat(&opened.file)?) };
        let usage = self.files.get_mut(&opened.id).expect("an open file has a usage");
        let alone = usage.users.len() == 1;
        let user = usage.users.get_mut(&rank).expect("a handle has a user");
        let changed = user.changes_seen != usage.changes;
        let wanted = !status.is_folder() && (changed || !if_changed);
        let length = if wanted { status.size.saturating_sub(offset).min(length.into()) } else { 0 };
        let bytes = disk::read(&opened.file, offset, length)?.into();

        // The rank learns its standing only from a view, so nothing may change here unless one is sent.
        user.changes_seen = usage.changes;
        if alone && user.writable_handles > 0 {
            usage.owner = Some(rank);
        } else if usage.owner == Some(rank) {
            usage.owner = None;
        }
        Ok(Answer::View(View { status, changed, shared: usage.owner != Some(rank), bytes }))
    }

    fn close(&mut self, rank: u32, handle: Handle) {
        let Some(opened) = self.handles.remove(&(rank, handle)) else { return };
        let usage = self.files.get_mut(&opened.id).expect("an open file has a usage");
        let user = usage.users.get_mut(&rank).expect("a handle has a user");
        user.handles -= 1;
        user.writable_handles -= u32::from(opened.writable);
        if user.writable_handles == 0 {
            usage.owner.take_if(|owner| *owner == rank);
        }
        if user.handles == 0 {
            usage.users.remove(&rank);
            usage.locker.take_if(|locker| *locker == rank);
        }
        if usage.users.is_empty() {
            self.files.remove(&opened.id);
        }
    }
}

impl Usage {
    /// A rank's cache follows its own changes, so they leave it as good as it was.
    fn changed_by(&mut self, rank: u32) {
        self.changes += 1;
        self.users.get_mut(&rank).expect("a handle has a user").changes_seen += 1;
    }
}

/// Opens a file without a name that has what `kept` has. All handles share the `first` that is made.
fn open_copy(kept: &Path, first: &mut Option<File>) -> io::Result<File> {
    if first.is_none() {
        let path = kept.with_extension("open");
        std::fs::copy(kept, &path)?;
        *first = Some(File::options().read(true).write(true).open(&path)?);
        std::fs::remove_file(path)?;
    }
    first.as_ref().expect("made above").try_clone()
}

fn handle_of(request: &Request) -> Option<Handle> {
    match *request {
        Request::Read { handle, .. }
        | Request::Write { handle, .. }
        | Request::Resize { handle, .. }
        | Request::Lock { handle, .. }
        | Request::Close { handle }
        | Request::Persist { handle }
        | Request::List { handle }
        | Request::SetMode { target: Target::Open(handle), .. }
        | Request::SetTimes { target: Target::Open(handle), .. } => Some(handle),
        _ => None,
    }
}
