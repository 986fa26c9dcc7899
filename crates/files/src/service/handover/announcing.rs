//! Puts a [`Doubt`] on record before each request that would not have the same effect a second time.

use std::ffi::OsString;
use std::io;

use rustix::fs::OFlags;

use super::names::{Kind, NameChange};
use super::{Doubt, is_exclusive, is_unrepeatable};
use crate::service::mounts::Mounts;
use crate::service::open_files::OpenFiles;
use crate::service::waiter::Record;
use crate::service::{Action, FileService};
use crate::wire::{self, FileId, Request};

/// A name that others change faster than doubts are recorded must not hold the job up for ever.
const ANNOUNCEMENTS_MAX: usize = 16;

fn appended<'a>(request: &Request<'a>) -> Option<&'a [u8]> {
    match *request {
        Request::Write { offset: None, bytes, .. } | Request::SharedAppend { position: None, bytes, .. } => Some(bytes),
        _ => None,
    }
}

/// How many bytes a rank's `later` requests append to the file `id`, before they do anything else with it.
fn appended_next(files: &OpenFiles, rank: u32, id: FileId, mut later: &[u8]) -> u64 {
    let mut total = 0;
    while let Some(body) = wire::first_frame(later)
        && let Ok(next @ (Request::Write { .. } | Request::SharedAppend { .. })) = postcard::from_bytes(body)
    {
        if files.opened_by(rank, &next).is_some_and(|opened| opened.id == id) {
            let Some(bytes) = appended(&next) else { break };
            total += bytes.len() as u64;
        }
        later = &later[wire::HEADER + body.len()..];
    }
    total
}

impl FileService {
    /// Whether a commit must come right before `request`.
    pub(in crate::service) fn needs_turn(&self, request: &Request, concerned: &[FileId]) -> bool {
        let overwrites = match *request {
            Request::Write { offset, .. } | Request::SharedAppend { position: offset, .. } => offset.is_some(),
            Request::Open { flags, .. } => OFlags::from_bits_retain(flags).contains(OFlags::TRUNC),
            _ => matches!(request, Request::Resize { .. }),
        };
        let hides_appends = || overwrites && concerned.iter().any(|id| self.files.appends.are_uncommitted(*id));
        self.witness.is_some() && (is_unrepeatable(request) || hides_appends())
    }

    fn announce_append(&mut self, rank: u32, request: &Request, bytes: &[u8], later: &[u8]) -> io::Result<()> {
        let (files, witness) = (&mut self.files, self.witness.as_mut().expect("the caller has seen it"));
        let key = request.handle().map(|handle| (rank, handle)).filter(|key| files.size(*key).is_some());
        let Some(opened) = key.map(|key| &files.handles[&key]).filter(|_| !bytes.is_empty()) else {
            return witness(None);
        };
        let Ok(run) = files.appends.prepare(rank, (&opened.file, opened.id), bytes, files.is_forced) else {
            let text = format!(
                "rank {rank} was appending to {} as the last launcher stopped, and some of that may be there; remove it, \
                 and attach with --force to repeat it",
                opened.name
            );
            self.actions.push_front(Action::Failed(text.clone()));
            return Err(io::Error::other(text));
        };
        let run = run.map(|run| run.longer_by(appended_next(files, rank, opened.id, later)));
        witness(run.clone().map(Doubt::Appends))?;
        run.into_iter().for_each(|run| files.appends.note_announced(run));
        Ok(())
    }

    pub(in crate::service) fn announce(&mut self, rank: u32, request: &Request, later: &[u8]) -> io::Result<()> {
        if self.witness.is_none() || self.lasting_doubts.contains_key(&rank) {
            return Ok(());
        }
        if let Some(bytes) = appended(request) {
            return self.announce_append(rank, request, bytes, later);
        }
        let Some(mut doubt) = self.doubt(rank, request) else {
            return self.witness.as_mut().filter(|_| request.has_effect()).map_or(Ok(()), |witness| witness(None));
        };
        let mut record = None;
        // In a home folder a command needs the launcher to make names, so its end without one says nothing.
        if let (Request::Run { .. }, Doubt::Unrepeatable(text), Some(records)) = (request, &doubt, &self.files.records)
            && self.files.paths.policy.writable_homes().next().is_none()
            && let Ok(id) = Record::create(records)
        {
            let (text, mounts) = (text.clone(), Mounts::at(self.files.file_systems().places()));
            (record, doubt) = (Some(Record::at(records, id)), Doubt::Command { rank, id, text, mounts });
        }
        self.witness.as_mut().expect("just seen")(Some(doubt.clone()))
            .inspect_err(|_| self.spent[1].extend(record.take()))?;
        self.errands.records.extend(record.map(|record| (rank, (record, false))));
        for _ in 1..ANNOUNCEMENTS_MAX {
            let is_stale = matches!(&doubt, Doubt::Name(change) if change.has_changed() != Some(false));
            let Some(new) = is_stale.then(|| self.doubt(rank, request)).flatten() else { break };
            self.witness.as_mut().expect("just seen")(Some(new.clone()))?;
            doubt = new;
        }
        if matches!(request, Request::Run { .. } | Request::OpenFilter { .. } | Request::Script(_)) {
            self.lasting_doubts.insert(rank, doubt);
        }
        Ok(())
    }

    fn doubt(&self, rank: u32, request: &Request) -> Option<Doubt> {
        let unrepeatable = |what: &str| Some(Doubt::Unrepeatable(format!("rank {rank} was {what}")));
        let (kind, path, to) = match *request {
            Request::Run { command, .. } | Request::OpenFilter { command, .. } => {
                return unrepeatable(&format!("running {}", String::from_utf8_lossy(command)));
            }
            Request::Script(_) => return unrepeatable("running its script"),
            Request::Rename { from, flags, .. } if flags & rustix::fs::RenameFlags::EXCHANGE.bits() != 0 => {
                return unrepeatable(&format!("exchanging {}", String::from_utf8_lossy(from)));
            }
            Request::Rename { from, to, .. } => (Kind::Frees, from, Some(to)),
            Request::Remove { path, .. } => (Kind::Frees, path, None),
            Request::Open { path, flags, .. } if is_exclusive(flags) => (Kind::MakesEmptyFile, path, None),
            Request::MakeFolder { path, .. } | Request::Symlink { path, .. } | Request::Link { to: path, .. } => {
                (Kind::Makes, path, None)
            }
            _ => return None,
        };
        let place = |path| self.files.paths.writable(path, false).map(OsString::from);
        Some(Doubt::Name(NameChange::new(rank, kind, place(path)?, to.and_then(place))))
    }
}
