//! The files that ranks have open: who uses each, who owns it, and whose cache is out of date.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsString;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use holdfast_sandbox::{Access, Policy};
use rustix::fs::{self, FileType, Mode, OFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::disk;
use super::paths::Paths;
use crate::wire::script::Cue;
use crate::wire::{Answer, FileId, Handle, Request, Target, View};

type Result<T, E = Errno> = std::result::Result<T, E>;

pub(super) struct OpenFiles {
    pub paths: Paths,
    handles: HashMap<(u32, Handle), Opened>,
    files: HashMap<FileId, Usage>,
    notice: Option<String>,
}

struct Opened {
    file: File,
    id: FileId,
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
            notice: None,
        }
    }

    pub fn reopen(&mut self, closed: Closed) -> Result<(), String> {
        for ClosedHandle { key, id, path, flags } in closed.handles {
            let (name, flags) = (path.to_string_lossy().into_owned(), OFlags::from_bits_retain(flags));
            let opened = self.paths.open(path.as_bytes(), flags, Mode::empty()).ok();
            let opened = opened.filter(|(file, _)| fs::fstat(file).is_ok_and(|stat| disk::status(stat).id == id));
            let (file, changeable) =
                opened.ok_or_else(|| format!("rank {} has {name} open, which is gone or replaced", key.0))?;
            let writable = flags.intersects(OFlags::WRONLY | OFlags::RDWR);
            self.handles.insert(key, Opened { file: file.into(), id, name, writable, changeable });
        }
        self.files = closed.files.into_iter().collect();
        Ok(())
    }

    pub fn closed(&self) -> Closed {
        let close = |(key, opened): (&(u32, Handle), &Opened)| {
            let flags = fs::fcntl_getfl(&opened.file).unwrap_or(OFlags::RDONLY) & (OFlags::ACCMODE | OFlags::PATH);
            ClosedHandle { key: *key, id: opened.id, path: opened.path().into(), flags: flags.bits() }
        };
        let files = self.files.iter().map(|(id, usage)| (*id, usage.clone())).collect();
        Closed { handles: self.handles.iter().map(close).collect(), files }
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
                disk::status_at(path, true).ok().map(|status| status.id)
            }
            Request::Close { .. } | Request::Lock { .. } => None,
            _ => self.opened_by(rank, request).map(|opened| opened.id),
        };
        id.and_then(|id| self.files.get(&id)?.owner).filter(|&owner| owner != rank).into_iter().collect()
    }

    /// Where the open file of `request` is now.
    pub fn path(&self, rank: u32, request: &Request) -> Option<PathBuf> {
        self.opened_by(rank, request).map(Opened::path)
    }

    /// Another rank that has the file of `request` open, or else the one `named`: any if it `changes`, or else a writer.
    pub fn rival(&self, rank: u32, request: &Request, named: Option<FileId>, changes: bool) -> Option<u32> {
        let usage = self.files.get(&self.opened_by(rank, request).map(|opened| opened.id).or(named)?)?;
        let mut others = usage.users.iter().filter(|(other, _)| **other != rank);
        others.find(|(_, user)| changes || user.writable_handles > 0).map(|(other, _)| *other)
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
            _ => match handle_of(request) {
                Some(handle) => self.carry_out_on_handle(rank, handle, request),
                None => disk::carry_out(&mut self.paths, request),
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
        let id = disk::status(fs::fstat(&file)?).id;
        let writable = flags.intersects(OFlags::WRONLY | OFlags::RDWR);
        let usage = self.files.entry(id).or_default();
        let user = usage.users.entry(rank).or_default();
        user.handles += 1;
        user.writable_handles += u32::from(writable);
        usage.changes += u64::from(flags.contains(OFlags::TRUNC));
        self.handles.insert((rank, handle), Opened { file: file.into(), id, name, writable, changeable });
        Ok(())
    }

    fn view(&mut self, rank: u32, handle: Handle, offset: u64, length: u32, if_changed: bool) -> Result<Answer> {
        let opened = self.handles.get(&(rank, handle)).ok_or(Errno::BADF)?;
        let status = disk::status(fs::fstat(&opened.file)?);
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
