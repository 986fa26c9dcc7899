//! Puts a [`Doubt`] on record before each request that would not have the same effect a second time.

use std::ffi::OsString;
use std::fs::Metadata;
use std::io;
use std::path::PathBuf;

use rustix::fs::{AtFlags, OFlags};
use rustix::io::Errno;

use super::ledger::{Call, Effect, Progress, Slot};
use super::made_writes::Writes;
use super::names::{Kind, NameChange};
use super::{Doubt, is_exclusive, is_unrepeatable};
use crate::service::appends::Run;
use crate::service::disk::{self, link_to};
use crate::service::identity::Identity;
use crate::service::mounts::Mounts;
use crate::service::open_files::{Key, OpenFiles};
use crate::service::waiter::Record;
use crate::service::{Action, FileService};
use crate::wire::script::Cue;
use crate::wire::{self, FileId, Request, Target};

/// A name that others change faster than doubts are recorded must not hold the job up for ever.
const ANNOUNCEMENTS_MAX: usize = 16;

/// Where a request writes, and what. An append has no offset.
fn written<'a>(request: &Request<'a>) -> Option<(Option<u64>, &'a [u8])> {
    match *request {
        Request::Write { offset, bytes, .. } | Request::SharedAppend { position: offset, bytes, .. } => {
            Some((offset, bytes))
        }
        _ => None,
    }
}

/// What a rank's `later` requests write to the file `id`, before they do anything but write.
fn written_next<'a>(files: &OpenFiles, rank: u32, id: FileId, mut later: &'a [u8]) -> Vec<(Option<u64>, &'a [u8])> {
    let mut all = Vec::new();
    while let Some(body) = wire::first_frame(later)
        && let Ok(next) = postcard::from_bytes(body)
        && let Some(write) = written(&next)
    {
        if files.opened_by(rank, &next).is_some_and(|opened| opened.id == id) {
            all.push(write);
        }
        later = &later[wire::HEADER + body.len()..];
    }
    all
}

impl FileService {
    /// Whether a commit must come right before `request`.
    pub(in crate::service) fn needs_turn(&self, rank: u32, request: &Request, concerned: &[FileId]) -> bool {
        let overwrites = match *request {
            Request::Write { offset, .. } | Request::SharedAppend { position: offset, .. } => offset.is_some(),
            Request::Open { flags, .. } => OFlags::from_bits_retain(flags).contains(OFlags::TRUNC),
            _ => matches!(request, Request::Resize { .. }),
        };
        let hides_appends = || overwrites && concerned.iter().any(|id| self.files.appends.are_uncommitted(*id));
        let appends = matches!(written(request), Some((None, _)));
        let hides_writes = || appends && concerned.iter().any(|id| self.files.writes.are_uncommitted(*id));
        let meets_truncation = || self.files.unrecorded.has_truncation || self.truncation(rank, request).is_some();
        let is_alone =
            is_unrepeatable(request) || matches!(request, Request::SetMode { .. } | Request::SetTimes { .. });
        self.witness.is_some() && (is_alone || hides_appends() || hides_writes() || meets_truncation())
    }

    /// None unless `request` would cut bytes off a file that has a name; or sets its size, which would cut off what others add.
    fn truncation(&self, rank: u32, request: &Request) -> Option<(Kind, PathBuf)> {
        let (path, size) = match *request {
            Request::Open { path, flags, .. } if flags & OFlags::TRUNC.bits() != 0 && !is_exclusive(flags) => {
                // Most such files are new, and holding a path against the policy takes many system calls.
                if disk::status_at(path, true) == Err(Errno::NOENT) {
                    return None;
                }
                (self.files.paths.writable(path, true)?, 0)
            }
            Request::Resize { size, grow_only: false, .. } => (self.files.opened_by(rank, request)?.path(), size),
            _ => return None,
        };
        let may_cut = |file: Metadata| file.is_file() && (file.len() > 0 || matches!(request, Request::Resize { .. }));
        path.symlink_metadata().is_ok_and(may_cut).then_some((Kind::Truncates(size), path))
    }

    /// None unless `request` is an open that would make its file and need not, or would truncate an empty one.
    fn creation(&self, request: &Request) -> Option<(Kind, PathBuf)> {
        let Request::Open { path, flags, .. } = *request else { return None };
        let flags = Some(OFlags::from_bits_retain(flags)).filter(|it| it.intersects(OFlags::CREATE | OFlags::TRUNC))?;
        let (path, truncates) = (self.files.paths.writable(path, true)?, flags.contains(OFlags::TRUNC));
        let changes = path.symlink_metadata().map_or(flags.contains(OFlags::CREATE), |it| truncates && it.is_file());
        changes.then_some((Kind::Creates { truncates }, path))
    }

    /// None unless `request` sets the mode or the times of a file that has a name.
    fn change_of_status(&self, rank: u32, request: &Request) -> Option<(Kind, PathBuf)> {
        let (kind, target) = match *request {
            Request::SetMode { target: Target::Path { path, .. }, mode } => (Kind::SetsMode(mode), Some((path, true))),
            Request::SetMode { mode, .. } => (Kind::SetsMode(mode), None),
            Request::SetTimes { target: Target::Path { path, follow }, accessed, modified } => {
                (Kind::SetsTimes([accessed, modified]), Some((path, follow)))
            }
            Request::SetTimes { accessed, modified, .. } => (Kind::SetsTimes([accessed, modified]), None),
            _ => return None,
        };
        let path = match target {
            Some((path, follow)) => self.files.paths.writable(path, follow)?,
            None => self.files.opened_by(rank, request)?.path(),
        };
        path.symlink_metadata().is_ok().then_some((kind, path))
    }

    pub(super) fn witness(&mut self, doubts: Vec<Doubt>) -> io::Result<()> {
        self.witness.as_mut().expect("only a service with a witness announces anything")(doubts)
    }

    fn record(&mut self, doubt: Doubt) -> io::Result<Slot> {
        let slot = self.files.ledger.add(&doubt)?;
        self.witness(vec![doubt]).map(|()| slot)
    }

    pub(super) fn doubt_of_writes(&mut self, key @ (rank, _): Key, offset: u64, bytes: &[u8], later: &[u8]) -> Writes {
        let (file, id) = self.files.file_of(key);
        let next = written_next(&self.files, rank, id, later).into_iter().filter(|it| !it.1.is_empty());
        let all = [(offset, bytes)].into_iter().chain(next.map_while(|(offset, bytes)| Some((offset?, bytes))));
        self.files.writes.doubt(rank, (&file, id), self.files.ledger.scope(&link_to(&file)), all)
    }

    fn announce_write(&mut self, key @ (rank, _): Key, offset: u64, bytes: &[u8], later: &[u8]) -> io::Result<()> {
        if self.files.writes.needs_doubt(rank, self.files.handles[&key].id, offset, bytes) {
            let writes = self.doubt_of_writes(key, offset, bytes, later);
            let slot = self.record(Doubt::Writes(writes.clone()))?;
            self.files.writes.note_announced(writes, slot);
        }
        self.files.ledger.call = self.files.writes.call(rank, self.files.handles[&key].id, offset, bytes);
        self.witness(Vec::new())
    }

    /// None if the append needs no new one. Fails if it cannot be told whether the last launcher has made it.
    pub(super) fn doubt_of_appends(
        &mut self,
        key @ (rank, _): Key,
        bytes: &[u8],
        later: &[u8],
    ) -> io::Result<Option<Run>> {
        let files = &mut self.files;
        let (file, id) = files.file_of(key);
        let scope = || files.ledger.scope(&link_to(&file));
        let run = files.appends.prepare(rank, (&file, id), bytes, files.is_forced, scope)?;
        Ok(run.map(|run| {
            let next = written_next(files, rank, id, later).into_iter().take_while(|(offset, _)| offset.is_none());
            run.longer_by(next.map(|(_, bytes)| bytes.len() as u64).sum())
        }))
    }

    fn announce_append(&mut self, key @ (rank, _): Key, bytes: &[u8], later: &[u8]) -> io::Result<()> {
        let Ok(run) = self.doubt_of_appends(key, bytes, later) else {
            let text = format!(
                "rank {rank} was appending to {} as the last launcher stopped, and some of that may be there; remove it, \
                 and attach with --force to repeat it",
                self.files.handles[&key].name
            );
            self.actions.push_front(Action::Failed(text.clone()));
            return Err(io::Error::other(text));
        };
        if let Some(run) = run {
            let slot = self.record(Doubt::Appends(run.clone()))?;
            self.files.appends.note_announced(run, slot);
        }
        self.files.ledger.call = self.files.appends.call(rank, self.files.handles[&key].id, bytes);
        self.witness(Vec::new())
    }

    pub(in crate::service) fn announce(&mut self, rank: u32, request: &Request, later: &[u8]) -> io::Result<()> {
        self.files.ledger.call = None;
        if written(request).is_none() {
            self.files.ledger.end_writes();
        }
        if self.witness.is_none() || self.lasting_doubts.contains_key(&rank) {
            return Ok(());
        }
        if self.use_groups_doubt(rank) {
            return self.witness(Vec::new());
        }
        if let Some((offset, bytes)) = written(request).filter(|(_, bytes)| !bytes.is_empty())
            && let Some(key) =
                request.handle().map(|handle| (rank, handle)).filter(|key| self.files.size(*key).is_some())
        {
            return match offset {
                Some(offset) => self.announce_write(key, offset, bytes, later),
                None => self.announce_append(key, bytes, later),
            };
        }
        let Some(mut doubt) = self.doubt(rank, request) else {
            return if request.has_effect() { self.witness(Vec::new()) } else { Ok(()) };
        };
        self.files.unrecorded.has_truncation |= matches!(request, Request::Resize { .. });
        let mut record = None;
        // In a home folder a command needs the launcher to make names, so its end without one says nothing.
        if let (Request::Run { .. }, Doubt::Unrepeatable(text), Some(records)) = (request, &doubt, &self.files.records)
            && self.files.paths.policy.writable_homes().next().is_none()
            && let Ok(id) = Record::create(records)
        {
            let (text, mounts) = (text.clone(), Mounts::at(self.files.file_systems().places()));
            (record, doubt) = (Some(Record::at(records, id)), Doubt::Command { rank, id, text, mounts });
        }
        let is_of_name = matches!(doubt, Doubt::Name(_) | Doubt::Creation(_));
        let recorded = self.record(doubt.clone()).and_then(|slot| match is_of_name {
            true => Ok(slot),
            false => self.files.ledger.note(slot, Progress { made: 1, begun: None }).map(|()| slot),
        });
        let mut slot = recorded.inspect_err(|_| self.spent[1].extend(record.take()))?;
        self.errands.records.extend(record.map(|record| (rank, (record, false))));
        for _ in 1..ANNOUNCEMENTS_MAX {
            let is_stale = matches!(&doubt, Doubt::Name(change) if change.has_changed() != Some(false));
            let Some(new) = is_stale.then(|| self.doubt(rank, request)).flatten() else { break };
            (slot, doubt) = (self.record(new.clone())?, new);
        }
        if let Doubt::Name(change) | Doubt::Creation(change) = &doubt {
            change.await_tick(&self.files.ledger);
        }
        let effect = if let Doubt::Name(change) = &doubt { change.effect() } else { Effect::Other };
        self.files.ledger.call = is_of_name.then_some(Call { slot, made: 0, length: 1, effect });
        if matches!(request, Request::Run { .. } | Request::OpenFilter { .. } | Request::Script(_)) {
            self.lasting_doubts.insert(rank, doubt);
        }
        Ok(())
    }

    pub(super) fn doubt(&mut self, rank: u32, request: &Request) -> Option<Doubt> {
        let unrepeatable = |what: &str| Some(Doubt::Unrepeatable(format!("rank {rank} was {what}")));
        let (kind, path, to) = match *request {
            Request::Run { command, .. } | Request::OpenFilter { command, .. } => {
                return unrepeatable(&format!("running {}", String::from_utf8_lossy(command)));
            }
            // A script ends with its launcher, so no other can repeat a read. The rank then stops, and says why.
            Request::Script(Cue::Seek { .. } | Cue::Read { .. }) => return None,
            Request::Script(_) => return unrepeatable("running its script"),
            Request::Rename { from, flags, .. } if flags & rustix::fs::RenameFlags::EXCHANGE.bits() != 0 => {
                return unrepeatable(&format!("exchanging {}", String::from_utf8_lossy(from)));
            }
            Request::Rename { from, to, .. } => (Kind::Frees, from, Some(to)),
            Request::Remove { path, .. } => (Kind::Frees, path, None),
            Request::Open { path, flags, .. } if is_exclusive(flags) => (Kind::MakesEmptyFile, path, None),
            Request::MakeFolder { path, .. } => (Kind::MakesFolder, path, None),
            Request::Symlink { text, path } => (Kind::of_symlink(text), path, None),
            Request::Link { from, to, flags } => {
                let by_name = Some(from).filter(|from| self.files.opened_as(rank, from).is_none());
                let follows = flags & AtFlags::SYMLINK_FOLLOW.bits() != 0;
                let file = by_name.and_then(|from| Identity::at(self.files.paths.writable(from, follows)?));
                (Kind::MakesLink(file), to, None)
            }
            _ => {
                let of_contents = || self.truncation(rank, request).or_else(|| self.creation(request));
                let (kind, path) = self.change_of_status(rank, request).or_else(of_contents)?;
                let change = NameChange::new(rank, kind, path.into(), None, &mut self.files.ledger);
                return Some(if let Kind::Creates { .. } = kind {
                    Doubt::Creation(change)
                } else {
                    Doubt::Name(change)
                });
            }
        };
        let place = |path| self.files.paths.writable(path, false).map(OsString::from);
        let (path, to) = (place(path)?, to.and_then(place));
        Some(Doubt::Name(NameChange::new(rank, kind, path, to, &mut self.files.ledger)))
    }
}
