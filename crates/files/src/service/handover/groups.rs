//! Group commit for doubts: those of many ranks go on record with one sync.
//!
//! A doubt describes its file as that is just before the change. So a group has only changes that cannot meet, which are
//! writes to files that their ranks own and new files of different names, and nothing else is done until all are made.
//! Only one folder may get several of those, since that takes a [`LastCreation`].

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;

use super::last_creation::LastCreation;
use super::ledger::{Call, Effect, Slot};
use super::names::NameChange;
use super::{Doubt, is_exclusive};
use crate::service::FileService;
use crate::service::disk::status_at;
use crate::wire::{self, FileId, Request};

/// The last change of a group must be made well within its doubt's time.
const GROUP_MAX: usize = 512;

#[derive(Default)]
pub(in crate::service) struct Groups {
    /// The ranks whose next requests wait for a group, in order.
    queue: Vec<u32>,
    /// The same, until each is called.
    queued: HashSet<u32>,
    /// By rank, the doubts of the group under way that are on record and not used yet.
    recorded: Option<HashMap<u32, (Doubt, Slot)>>,
    /// The rank that has just been taken from the queue.
    called: Option<u32>,
    /// The folder that gets several new files in the group under way.
    crowded: Option<(PathBuf, LastCreation)>,
    /// The one of those that is being made.
    creation: Option<NameChange>,
}

/// Those of a group that is being gathered.
#[derive(Default)]
struct NewFiles {
    /// With the path by which the first has come there.
    by_folder: HashMap<FileId, (PathBuf, HashSet<OsString>)>,
    /// The folders that can take no more.
    full: HashSet<FileId>,
}

impl Groups {
    /// Whether `rank` waits here, or for its place in the group under way.
    pub fn has_queued(&self, rank: u32) -> bool {
        self.queued.contains(&rank)
    }
}

impl FileService {
    /// Whether `request` must wait for the next group. The rank is then queued.
    pub(in crate::service) fn hold_for_group(&mut self, rank: u32, request: &Request, concerned: &[FileId]) -> bool {
        if !self.files.syncs || self.groups.called.take() == Some(rank) {
            return false;
        }
        let waits = match (self.needs_new_doubt(rank, request, concerned), &self.groups.recorded) {
            (Some(is_needed), _) => is_needed,
            (None, recorded) => recorded.is_some(),
        };
        if waits {
            self.groups.queue.push(rank);
            self.groups.queued.insert(rank);
        }
        waits
    }

    /// None unless `request` may be in a group. For an open the answer is a guess that spares a look at the disk.
    fn needs_new_doubt(&self, rank: u32, request: &Request, concerned: &[FileId]) -> Option<bool> {
        let files = &self.files;
        if !self.blocked.is_empty() || self.lasting_doubts.contains_key(&rank) {
            return None;
        }
        match (request, concerned) {
            (&Request::Open { flags, .. }, []) if flags & OFlags::CREATE.bits() != 0 && !is_exclusive(flags) => {
                Some(true)
            }
            (&Request::Write { offset, bytes, .. }, &[id])
                if files.files[&id].owner == Some(rank) && files.files[&id].offers.is_empty() && !bytes.is_empty() =>
            {
                match offset {
                    Some(offset) => Some(files.writes.needs_doubt(rank, id, offset, bytes)),
                    // The last launcher's appends are sought one by one.
                    None if files.appends.unconfirmed().next().is_some() => None,
                    None => Some(!files.appends.is_announced(rank, id, bytes)),
                }
            }
            _ => None,
        }
    }

    /// Serves the ranks at the front of the queue. False if there are none.
    pub(in crate::service) fn serve_group(&mut self) -> bool {
        let count = self.groups.queue.len().min(GROUP_MAX);
        let ranks = Vec::from_iter(self.groups.queue.drain(..count));
        // If that fails, each rank meets the error again by itself.
        let recorded = if count > 1 { self.record_group(&ranks).unwrap_or_default() } else { HashMap::new() };
        let (members, others): (Vec<_>, Vec<_>) = ranks.into_iter().partition(|rank| recorded.contains_key(rank));
        self.groups.recorded = Some(recorded);
        members.into_iter().for_each(|rank| self.call(rank));
        self.groups.recorded = None;
        if let Some((_, last)) = self.groups.crowded.take() {
            last.sync();
        }
        others.into_iter().for_each(|rank| self.call(rank));
        count > 0
    }

    fn call(&mut self, rank: u32) {
        self.groups.queued.remove(&rank);
        self.groups.called = Some(rank);
        self.advance(rank);
        (self.groups.called, self.groups.creation) = (None, None);
    }

    /// For right after a request has been carried out.
    pub(super) fn note_creation(&mut self, is_made: bool) {
        if let (Some(creation), Some((_, last)), true) = (self.groups.creation.take(), &self.groups.crowded, is_made) {
            last.note(&creation);
        }
    }

    fn record_group(&mut self, ranks: &[u32]) -> io::Result<HashMap<u32, (Doubt, Slot)>> {
        let (mut recorded, mut doubts, mut new) = (HashMap::new(), Vec::new(), NewFiles::default());
        for &rank in ranks {
            let inbox = std::mem::take(&mut self.stream(rank).inbox);
            let doubt = self.doubt_for_group(rank, &inbox, &mut new);
            self.stream(rank).inbox = inbox;
            if let Some(doubt) = doubt {
                recorded.insert(rank, (doubt.clone(), self.files.ledger.add(&doubt)?));
                doubts.push(doubt);
            }
        }
        if !doubts.is_empty() {
            self.witness(doubts)?;
        }
        Ok(recorded)
    }

    /// The doubt about the first request in `rank`'s `inbox`, if that can be in a group as things are now.
    fn doubt_for_group(&mut self, rank: u32, inbox: &[u8], new: &mut NewFiles) -> Option<Doubt> {
        let (body, mut room) = (wire::first_frame(inbox)?, Default::default());
        let request = self.translate(rank, postcard::from_bytes(body).ok()?, &mut room);
        let (concerned, later) = (self.files.concerned(rank, &request), &inbox[wire::HEADER + body.len()..]);
        if !self.needs_new_doubt(rank, &request, &concerned)? || self.needs_turn(rank, &request, &concerned) {
            return None;
        }
        let Request::Write { handle, offset, bytes } = request else {
            return self.doubt_of_new_file(rank, &request, new);
        };
        self.files.size((rank, handle))?;
        match offset {
            Some(offset) => Some(Doubt::Writes(self.doubt_of_writes((rank, handle), offset, bytes, later))),
            None => self.doubt_of_appends((rank, handle), bytes, later).ok()?.map(Doubt::Appends),
        }
    }

    /// Likewise for an open, in a group that has these `new` files already.
    fn doubt_of_new_file(&mut self, rank: u32, request: &Request, new: &mut NewFiles) -> Option<Doubt> {
        let id_of = |folder: &Path| Some(status_at(folder.as_os_str().as_bytes(), true).ok()?.id);
        // Most often the name shows that already, and a doubt takes many system calls.
        if new.full.contains(&id_of(Path::new(OsStr::from_bytes(request.names().next()?)).parent()?)?) {
            return None;
        }
        let Doubt::Creation(change) = self.doubt(rank, request)? else { return None };
        let (folder, name) = (Path::new(&change.path).parent()?, Path::new(&change.path).file_name()?);
        let id = id_of(folder)?;
        let (first, names) = new.by_folder.entry(id).or_insert_with(|| (folder.into(), HashSet::new()));
        if !names.is_empty() {
            if self.groups.crowded.is_none() {
                let last = LastCreation::open(self.files.records.as_ref()?, first);
                self.groups.crowded = last.map(|it| (first.clone(), it));
            }
            if self.groups.crowded.as_ref().is_none_or(|(crowded, _)| crowded != first || crowded != folder) {
                new.full.insert(id);
                return None;
            }
        }
        names.insert(name.into()).then_some(Doubt::Creation(change))
    }

    /// Makes use of the doubt that the group has for `rank`'s next request, if that still holds. True if the request
    /// is an open that needs no other.
    pub(super) fn use_groups_doubt(&mut self, rank: u32) -> bool {
        let recorded = self.groups.recorded.as_mut().and_then(|all| all.remove(&rank));
        match recorded.filter(|(_, slot)| slot.is_fresh()) {
            Some((Doubt::Writes(writes), slot)) => self.files.writes.note_announced(writes, slot),
            Some((Doubt::Appends(run), slot)) => self.files.appends.note_announced(run, slot),
            Some((Doubt::Creation(mut change), slot)) if change.has_changed() == Some(false) => {
                let folder = Path::new(&change.path).parent();
                if self.groups.crowded.as_ref().is_some_and(|(crowded, _)| Some(&**crowded) == folder) {
                    change.look_at_folder_again();
                    self.groups.creation = Some(change.clone());
                }
                change.await_tick(&self.files.ledger);
                self.files.ledger.call = Some(Call { slot, made: 0, length: 1, effect: Effect::Other });
                return true;
            }
            _ => {}
        }
        false
    }
}
