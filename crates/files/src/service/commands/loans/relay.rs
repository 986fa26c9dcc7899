//! A waiter keeps its command's loans for the next launcher, for as long as that command has a process.
//!
//! It is a copy of a process with threads, so its part only makes system calls.

use std::collections::HashMap;
use std::ffi::{CString, OsStr};
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use rustix::fs::OFlags;
use rustix::net::{self, RecvFlags, SendFlags};

use super::{Description, Loan, Remnant, faults};
use crate::service::open_files::Key;
use crate::service::waiter::{self, COMMANDS_FOLDER, Record};
use crate::service::{background, supervisor};
use crate::wire::Handle;

/// Of the file beside a command's record that has the offsets at which its last process has left the loans.
const OFFSETS: &str = "offsets";

/// A loan's rank and handle, and a word about it.
type Entry = [[u8; 8]; 3];

/// The lowest bits of a word that is handed over. The rest is the offset at which the command has returned.
const IS_OUTPUT: u64 = 1;
const IS_FOLLOWED: u64 = 2;
const OFFSET_SHIFT: u32 = 2;

fn entry((rank, handle): Key, word: u64) -> Entry {
    [rank.into(), handle.0, word].map(u64::to_ne_bytes)
}

fn parse(entry: Entry) -> (Key, u64) {
    let [rank, handle, word] = entry.map(u64::from_ne_bytes);
    ((rank as u32, Handle(handle)), word)
}

/// The waiter's side.
pub(in crate::service) struct Relay {
    /// In the order of the command's request.
    pub loans: Vec<Option<Loan>>,
    /// Likewise, their offsets as it returned.
    returned_at: Vec<u64>,
    /// The reason to stop the job if one that is only watched moves after that.
    fault: String,
    door: Option<OwnedFd>,
    offsets: CString,
}

impl Relay {
    pub fn new(record: &Record, loans: &[Option<Loan>], text: &[u8]) -> io::Result<Relay> {
        let door =
            loans.iter().flatten().any(|it| !it.stays_with_script).then(|| record.leash().listen()).transpose()?;
        let offsets =
            CString::new(Path::new(record.name()).with_extension(OFFSETS).into_os_string().into_encoded_bytes())?;
        let (returned_at, fault) = (vec![0; loans.len()], faults::moved_apart(&String::from_utf8_lossy(text)));
        Ok(Relay { loans: loans.into(), returned_at, fault, door, offsets })
    }

    /// Those that the waiter must not close.
    pub fn descriptors(&self) -> impl Iterator<Item = u32> {
        let descriptions = self.loans.iter().flatten().map(|it| it.description.0.as_raw_fd());
        descriptions.chain(self.door.as_ref().map(AsRawFd::as_raw_fd)).map(|number| number as u32)
    }

    pub fn is_needed(&self) -> bool {
        self.door.is_some()
    }

    fn followed(&self) -> impl Iterator<Item = &Loan> {
        self.loans.iter().flatten().filter(|it| it.is_followed)
    }

    /// Each with its offset as the command returned.
    fn kept(&self) -> impl Iterator<Item = (&Loan, u64)> {
        let all = self.loans.iter().zip(&self.returned_at);
        all.filter_map(|(loan, offset)| Some((loan.as_ref().filter(|it| !it.stays_with_script)?, *offset)))
    }

    /// For the end of the command, before its rank can learn the positions.
    pub fn note_return(&mut self) {
        for (loan, offset) in self.loans.iter().zip(&mut self.returned_at) {
            *offset = loan.as_ref().map_or(0, |it| it.description.position(false).offset);
        }
    }

    /// For after that. Dropping them would free memory.
    pub fn close_those_of_script(&self) {
        for loan in self.loans.iter().flatten().filter(|it| it.stays_with_script) {
            let number = loan.description.0.as_raw_fd() as u32;
            supervisor::close_range(number, number).ok();
        }
    }

    /// For before the leash goes, since no launcher can fetch the loans after that.
    pub fn note_fault(&self, records: &File) {
        if self.kept().any(|(loan, offset)| loan.is_watched() && loan.description.position(false).offset != offset)
            && let Ok(notes) = faults::open_notes(records, OFlags::CREATE)
        {
            faults::note(&notes, &self.fault);
        }
    }

    /// Hands the loans to a launcher that has connected, and has put its id in the `leash`.
    pub fn serve(&self, leash: &File) {
        let Some(heir) = self.door.as_ref().and_then(|door| waiter::accept_heir(door, leash)) else { return };
        for (loan, offset) in self.kept() {
            let bits = (u64::from(loan.is_output) * IS_OUTPUT) | (u64::from(loan.is_followed) * IS_FOLLOWED);
            net::send(&heir, entry(loan.key, offset << OFFSET_SHIFT | bits).as_flattened(), SendFlags::NOSIGNAL).ok();
            supervisor::send(&heir, loan.description.0.as_fd()).ok();
        }
    }

    /// For when the leash is gone, so that no launcher moves the positions any more.
    pub fn note_offsets(&self, records: &File) {
        if self.is_needed()
            && let Ok(mut file) = background::create(records, &self.offsets)
        {
            for loan in self.followed() {
                file.write_all(entry(loan.key, loan.description.position(false).offset).as_flattened()).ok();
            }
        }
    }
}

fn names_ending(records: &Path, extension: &str) -> Vec<std::fs::DirEntry> {
    let all = std::fs::read_dir(records.join(COMMANDS_FOLDER)).into_iter().flatten().flatten();
    all.filter(|entry| entry.path().extension().is_some_and(|it| it == extension)).collect()
}

fn receive(socket: &OwnedFd) -> Option<(Loan, u64)> {
    let mut entry = Entry::default();
    let (length, _) =
        rustix::io::retry_on_intr(|| net::recv(socket, entry.as_flattened_mut(), RecvFlags::empty())).ok()?;
    let (key, word) = (length > 0).then(|| parse(entry))?;
    let description = Arc::new(Description(supervisor::receive(socket.as_fd(), RecvFlags::empty()).ok()?.into(), None));
    let loan = Loan {
        key,
        description,
        is_followed: word & IS_FOLLOWED != 0,
        stays_with_script: false,
        must_stay_unlocked: false,
        is_output: word & IS_OUTPUT != 0,
        first: None,
    };
    Some((loan, word >> OFFSET_SHIFT))
}

/// The loans of each waiter among the job's `records` whose leash is not known, each with its offset as the command returned.
pub(super) fn fetch(records: &Path, is_known: impl Fn(&OsStr) -> bool) -> Vec<(Remnant, Vec<(Loan, u64)>)> {
    let fetch = |entry: std::fs::DirEntry| {
        let (leash, mut loans) = (Record::of(entry.path()), Vec::new());
        if !is_known(leash.name()) && leash.is_locked() {
            leash.adopt(|socket| loans.extend(std::iter::from_fn(|| receive(&socket)))).ok();
        }
        (!loans.is_empty()).then_some((Remnant::Leash(leash), loans))
    };
    names_ending(records, waiter::LEASH).into_iter().filter_map(fetch).collect()
}

/// Of each loan, the offset that the last waiter to end has noted, and when.
pub(super) fn last_offsets(records: &Path) -> HashMap<Key, (u64, SystemTime)> {
    let mut notes = names_ending(records, OFFSETS);
    notes.sort_by_cached_key(|entry| entry.metadata().and_then(|it| it.modified()).ok());
    let read = |entry: &std::fs::DirEntry| {
        let file = Record::of(entry.path()).open().ok()?;
        let status = file.metadata().ok()?;
        let (bytes, time) = (crate::service::disk::read(&file, 0, status.len()).ok()?, status.modified().ok()?);
        let entries = bytes.as_chunks().0.as_chunks().0.iter().copied().map(parse);
        Some(Vec::from_iter(entries.map(|(key, offset)| (key, (offset, time)))))
    };
    notes.iter().filter_map(read).flatten().collect()
}
