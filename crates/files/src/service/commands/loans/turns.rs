//! A rank's turns at a position that it shares with its commands' processes.
//!
//! A turn moves the position on, which a launcher that is fed the request again must not repeat. So each is noted among the
//! commands' records. Nothing is synced, since no description outlasts a power cut.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{self, OFlags, SeekFrom};
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};

use crate::service::open_files::{Key, OpenFiles};
use crate::service::paths::{Place, errno};
use crate::service::undo::notes::{all_checked, with_checksum};
use crate::service::waiter::COMMANDS_FOLDER;
use crate::wire::command_setup::{Position, Turn};
use crate::wire::{Answer, Handle};

/// It has a [`Note`] for each rank, in [`ROOM`] bytes.
const TURNS: &str = "turns";
const ROOM: usize = 64;

/// A rank's last turn that moves a position.
#[derive(Serialize, Deserialize)]
struct Note {
    request: (Handle, u64),
    /// Where its bytes begin. Until it `is_taken`, another process may still come first.
    start: Position,
    is_taken: bool,
}

/// None if no other launcher can come.
struct Notes(Option<File>, u64);

impl Notes {
    fn open(records: Option<&Path>, rank: u32) -> Notes {
        let open = |records: &Path| {
            Place::of(&records.join(COMMANDS_FOLDER).join(TURNS))?.open_plain(OFlags::RDWR | OFlags::CREATE)
        };
        Notes(records.and_then(|it| open(it).ok()), u64::from(rank) * ROOM as u64)
    }

    fn read(&self) -> Option<Note> {
        let mut bytes = [0; ROOM];
        self.0.as_ref()?.read_at(&mut bytes, self.1).ok()?;
        all_checked(&bytes).next()
    }

    fn write(&self, note: &Note) -> Result<()> {
        self.0.iter().try_for_each(|file| file.write_all_at(&with_checksum(note), self.1)).map_err(errno)
    }
}

impl OpenFiles {
    /// Answers [`crate::wire::Request::Turn`].
    pub(in crate::service) fn take_turn(
        &mut self,
        key: Key,
        serial: u64,
        last: Position,
        turn: Turn,
    ) -> Result<Answer> {
        let (opened, mut state) = (self.handles.get(&key).ok_or(Errno::BADF)?, self.loans.state());
        let description = state.find(key, last, self.records.as_deref());
        let now = match &description {
            Some(description) => {
                // The last process must not move it after the look.
                let is_shared = state.is_shared(key);
                description.catch_up().map(|()| description.position(is_shared))?
            }
            None => state.without_description(key, last, &opened.file.get(), opened.writable),
        };
        // The rank's cache may lack what those processes have written.
        self.files.entry(opened.id).and_modify(|usage| usage.changes += u64::from(opened.writable));
        let (notes, request) = (Notes::open(self.records.as_deref(), key.0), (key.1, serial));
        match notes.read().filter(|note| note.request == request) {
            Some(Note { start, is_taken: true, .. }) if description.is_some() => return Ok(Answer::Position(start)),
            // The rank goes on by itself after these bytes, so no process may have come after it.
            Some(Note { start, is_taken: true, .. }) if now.offset <= start.offset + length_of(turn) => {
                return Ok(Answer::Position(Position { is_shared: false, ..start }));
            }
            Some(note) if note.start.offset != now.offset => return Err(Errno::RANGE),
            _ => {}
        }
        let Some(description) = description.filter(|_| now.is_shared) else { return Ok(Answer::Position(now)) };
        let length = match turn {
            Turn::Seek(offset) => fs::seek(&description.0, SeekFrom::Start(offset)).map(|_| 0)?,
            Turn::Read(length) => length.min((fs::fstat(&description.0)?.st_size as u64).saturating_sub(now.offset)),
            Turn::Write(length) if !now.is_at_end => length,
            Turn::Write(_) | Turn::Look => 0,
        };
        if length == 0 {
            return Ok(Answer::Position(now));
        }
        notes.write(&Note { request, start: now, is_taken: false })?;
        // This is one step, so no other process gets the same bytes.
        let start = Position { offset: fs::seek(&description.0, SeekFrom::Current(length as i64))? - length, ..now };
        notes.write(&Note { request, start, is_taken: true }).map(|()| Answer::Position(start))
    }
}

fn length_of(turn: Turn) -> u64 {
    if let Turn::Read(length) | Turn::Write(length) = turn { length } else { 0 }
}
