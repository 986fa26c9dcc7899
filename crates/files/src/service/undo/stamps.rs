//! The time of modification with which the job has left each file that it has changed. Another time shows somebody else's
//! change, and so does a file that has no stamp. A rollback keeps a copy of those (journal/bugs/l120-restart-and-names-not-seen-free.md).

use std::collections::{HashMap, HashSet};
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::ends::{Key, key};
use super::notes;
use super::originals::Originals;
use crate::wire::{FileId, Status, Timestamp};

/// Beside a log: a [`Stamp`] of this file itself, and then those of the job's, each in [`ROOM`] bytes.
pub(super) const STAMPS: &str = "stamps";
const ROOM: u64 = 64;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum State {
    Left(Timestamp),
    /// A rank's request is changing it.
    Changing,
    /// A command, a child or a direct write may be changing it at any time.
    Open,
    /// Somebody else has changed it. Only this is synced, since a stale stamp only costs a copy.
    Edited,
}

type Stamp = (Key, State);

fn left(file: &Metadata) -> State {
    State::Left((file.mtime(), file.mtime_nsec()))
}

/// Those of the log that is in use, each with its offset.
pub(super) struct Stamps(File, HashMap<Key, (u64, State)>);

impl Stamps {
    pub fn new(file: File) -> io::Result<Stamps> {
        file.write_all_at(&notes::with_checksum(&(key(&file.metadata()?), State::Open)), 0)?;
        file.sync_data().map(|()| Stamps(file, HashMap::new()))
    }

    /// For before the job changes the file at `path`: by one request, or `unseen` from now on.
    pub fn before(&mut self, path: &Path, unseen: bool) -> io::Result<()> {
        self.update(path, |state, file| match state {
            Some(state @ State::Left(_)) if state != left(file) => Some(State::Edited),
            Some(State::Edited | State::Open) => None,
            _ => Some(if unseen { State::Open } else { State::Changing }),
        })
    }

    /// For after a request has made or changed it.
    pub fn after_change(&mut self, path: &Path) {
        self.update(path, |state, file| matches!(state, None | Some(State::Changing)).then(|| left(file))).ok();
    }

    /// For when nothing of the job's changes it unseen any more.
    pub fn after_unseen(&mut self, path: &Path) {
        self.update(path, |state, file| (state == Some(State::Open)).then(|| left(file))).ok();
    }

    fn update(&mut self, path: &Path, next: impl Fn(Option<State>, &Metadata) -> Option<State>) -> io::Result<()> {
        let Some(file) = path.metadata().ok().filter(Metadata::is_file) else { return Ok(()) };
        let known = self.1.get(&key(&file)).copied();
        let Some(state) = next(known.map(|(_, state)| state), &file) else { return Ok(()) };
        let at = known.map_or(ROOM * (self.1.len() as u64 + 1), |(at, _)| at);
        self.0.write_all_at(&notes::with_checksum(&(key(&file), state)), at)?;
        (state == State::Edited).then(|| self.0.sync_data()).transpose()?;
        self.1.insert(key(&file), (at, state));
        Ok(())
    }
}

/// As a log has left them.
#[derive(Default)]
pub(super) struct LastStamps {
    states: HashMap<Key, State>,
    /// None if the log is where it was written, and not in a copy of the job's directory.
    originals: Option<Originals>,
    pub compared: HashSet<FileId>,
}

impl LastStamps {
    pub fn read(folder: &Path) -> LastStamps {
        let (bytes, own) = (fs::read(folder.join(STAMPS)).unwrap_or_default(), folder.join(STAMPS).metadata());
        let stamps = bytes.chunks(ROOM as usize).filter_map(notes::take_checked::<Stamp>);
        let states = HashMap::from_iter(stamps.map(|(stamp, _)| stamp));
        let is_original = own.is_ok_and(|own| states.contains_key(&key(&own)));
        LastStamps { states, originals: (!is_original).then(|| Originals::read(folder)), compared: HashSet::new() }
    }

    /// By what the log knows `file`, which would have the `name` in the record at `offset`.
    pub fn key_of(&self, file: &Metadata, name: &Path, offset: u64) -> Option<Key> {
        self.originals.as_ref().map_or(Some(key(file)), |originals| originals.of(name, offset))
    }

    /// Whether somebody else has made or changed the file with that `key`, which would be as it is `found`.
    pub fn is_edited(&self, key: Option<Key>, found: &Status) -> bool {
        match key.and_then(|key| self.states.get(&key)) {
            Some(State::Left(time)) => !is_same_time(*time, found.modified),
            Some(state) => *state == State::Edited,
            // The job may have linked an old file.
            None => found.links == 1,
        }
    }
}

/// `tar` and some file systems keep only whole seconds, or another unit, of the `original` time.
pub(super) fn is_same_time(original: Timestamp, found: Timestamp) -> bool {
    [1, 100, 1_000, 1_000_000_000].iter().any(|unit| (original.0, original.1 / unit * unit) == found)
}
