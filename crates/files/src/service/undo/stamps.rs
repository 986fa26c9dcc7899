//! The time of modification with which the job has left each file that it has changed. Another time shows somebody else's
//! change, and so does a file that has no stamp. A rollback keeps a copy of those (journal/bugs/l120-restart-and-names-not-seen-free.md).
//!
//! The writes of commands and children are not seen, so their stamp is the last time that the watcher has proven.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::ends::{Key, key};
use super::notes;
use super::originals::Originals;
use super::own_appends::Slot;
use crate::wire::{FileId, Status, Timestamp};

/// Beside a log: a [`Stamp`] of this file itself, and then those of the job's, each in [`ROOM`] bytes.
pub(super) const STAMPS: &str = "stamps";
const ROOM: u64 = 64;
/// Beside that: the watcher's proofs, each in as many bytes.
pub(super) const STAMP_PROOFS: &str = "stamp-proofs";
/// Each of the watcher's events takes longer with more files. One that is written after so many later opens costs a copy.
const WATCHED_MAX: usize = 128;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum State {
    Left(Timestamp),
    /// A rank's request is changing it.
    Changing,
    /// The proof of this number has the time.
    Watched(u64),
    /// Somebody else may have changed it. Only this is synced, since a stale stamp only costs a copy.
    Edited,
}

type Stamp = (Key, State);

fn time(file: &Metadata) -> Timestamp {
    (file.mtime(), file.mtime_nsec())
}

fn slot(folder: &Path, number: u64) -> Slot {
    Slot::at(&folder.join(STAMP_PROOFS), ROOM * number)
}

impl State {
    /// Whether a file with this `time` is as the job has left it, by the log in `folder`.
    fn covers(self, folder: &Path, time: Timestamp) -> bool {
        match self {
            State::Left(left) => is_same_time(left, time),
            State::Watched(number) => slot(folder, number).read().is_some_and(|(_, left)| is_same_time(left, time)),
            state => state == State::Changing,
        }
    }
}

/// Those of the log that is in use.
pub(super) struct Stamps {
    folder: PathBuf,
    file: File,
    /// Each with its offset.
    states: HashMap<Key, (u64, State)>,
    /// The names whose proofs go on, with their numbers, in the order of those.
    watched: Vec<(PathBuf, u64)>,
    proofs: u64,
}

impl Stamps {
    /// For the log in `folder`.
    pub fn new(folder: &Path, file: File) -> io::Result<Stamps> {
        file.write_all_at(&notes::with_checksum(&(key(&file.metadata()?), State::Changing)), 0)?;
        file.sync_data()?;
        Ok(Stamps { folder: folder.into(), file, states: HashMap::new(), watched: Vec::new(), proofs: 0 })
    }

    /// For before a request changes the file at `path`.
    pub fn before(&mut self, path: &Path) -> io::Result<()> {
        self.go_on_as(path, |_| State::Changing)
    }

    /// For after a request has made or changed it.
    pub fn after_change(&mut self, path: &Path) {
        let is_own = |state| matches!(state, None | Some(State::Changing));
        self.update(path, |_, state, file| is_own(state).then(|| State::Left(time(file)))).ok();
    }

    /// For before the job may change it unseen and without a proof. Any change from now on may be another's.
    pub fn before_unseen(&mut self, path: &Path) -> io::Result<()> {
        self.go_on_as(path, |file| State::Left(time(file)))
    }

    /// For before a command or child opens or makes it. Gives the slot for its proofs, unless those go on.
    pub fn watch(&mut self, path: &Path) -> io::Result<Option<Slot>> {
        let file = path.metadata().ok();
        let state = file.as_ref().and_then(|file| self.states.get(&key(file))).map(|(_, state)| *state);
        if state.is_some() && state == self.watched_as(path) {
            return Ok(None);
        }
        let (number, slot) = (self.proofs, slot(&self.folder, self.proofs));
        self.proofs += 1;
        file.iter().try_for_each(|file| slot.write((file.len(), time(file))))?;
        self.watched.retain(|(other, _)| other != path);
        self.go_on_as(path, |_| State::Watched(number))?;
        self.watched.push((path.into(), number));
        Ok(Some(slot))
    }

    /// For after one has made it.
    pub fn after_unseen_creation(&mut self, path: &Path) {
        let unproven = |file: &Metadata| State::Left(if file.len() == 0 { time(file) } else { Timestamp::default() });
        self.update(path, |own, state, file| state.is_none().then(|| own.watched_as(path).unwrap_or(unproven(file))))
            .ok();
    }

    /// Ends the proofs of the names that are `done`, and of the oldest if there are too many. Gives their slots.
    pub fn release(&mut self, done: impl Fn(&Path) -> bool) -> Vec<Slot> {
        let excess = self.watched.len().saturating_sub(WATCHED_MAX);
        let mut ended = Vec::from_iter(self.watched.drain(..excess));
        ended.extend(self.watched.extract_if(.., |(path, _)| done(path)));
        ended.into_iter().map(|(_, number)| slot(&self.folder, number)).collect()
    }

    pub fn watched(&self) -> impl Iterator<Item = &PathBuf> {
        self.watched.iter().map(|(path, _)| path)
    }

    fn watched_as(&self, path: &Path) -> Option<State> {
        self.watched.iter().find(|(other, _)| other == path).map(|(_, number)| State::Watched(*number))
    }

    fn go_on_as(&mut self, path: &Path, next: impl Fn(&Metadata) -> State) -> io::Result<()> {
        self.update(path, |own, state, file| match state {
            Some(State::Watched(number)) if own.watched.iter().any(|it| it.1 == number) => None,
            Some(State::Edited) => None,
            Some(state) if !state.covers(&own.folder, time(file)) => Some(State::Edited),
            _ => Some(next(file)),
        })
    }

    fn update(
        &mut self,
        path: &Path,
        next: impl Fn(&Self, Option<State>, &Metadata) -> Option<State>,
    ) -> io::Result<()> {
        let Some(file) = path.metadata().ok().filter(Metadata::is_file) else { return Ok(()) };
        let known = self.states.get(&key(&file)).copied();
        let Some(state) = next(self, known.map(|(_, state)| state), &file) else { return Ok(()) };
        let at = known.map_or(ROOM * (self.states.len() as u64 + 1), |(at, _)| at);
        self.file.write_all_at(&notes::with_checksum(&(key(&file), state)), at)?;
        (state == State::Edited).then(|| self.file.sync_data()).transpose()?;
        self.states.insert(key(&file), (at, state));
        Ok(())
    }
}

/// As a log has left them.
#[derive(Default)]
pub(super) struct LastStamps {
    folder: PathBuf,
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
        LastStamps {
            folder: folder.into(),
            states,
            originals: (!is_original).then(|| Originals::read(folder)),
            compared: HashSet::new(),
        }
    }

    /// By what the log knows `file`, which would have the `name` in the record at `offset`.
    pub fn key_of(&self, file: &Metadata, name: &Path, offset: u64) -> Option<Key> {
        self.originals.as_ref().map_or(Some(key(file)), |originals| originals.of(name, offset))
    }

    /// Whether somebody else has made or changed the file with that `key`, which would be as it is `found`.
    pub fn is_edited(&self, key: Option<Key>, found: &Status) -> bool {
        match key.and_then(|key| self.states.get(&key)) {
            Some(state) => !state.covers(&self.folder, found.modified),
            // The job may have linked an old file.
            None => found.links == 1,
        }
    }
}

/// `tar` and some file systems keep only whole seconds, or another unit, of the `original` time.
pub(in crate::service) fn is_same_time(original: Timestamp, found: Timestamp) -> bool {
    [1, 100, 1_000, 1_000_000_000].iter().any(|unit| (original.0, original.1 / unit * unit) == found)
}
