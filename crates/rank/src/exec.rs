//! Keeps a rank's place through an `exec`, for a shell that asks the launcher which program to become; and for a
//! process that reads files before it joins.

use holdfast_shm::{Bequest, OutcomeHeader, Ticket, descriptors};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::FdFlags;
use std::io::Write;
use std::os::fd::IntoRawFd;

use crate::FILES;
use crate::link::{Link, inherited};
use crate::runtime::{Runtime, enter};

/// What the program before this one left, if there was one.
pub(crate) fn bequest() -> Option<Bequest> {
    let file = inherited(descriptors::BEQUEST);
    let mut bytes = vec![0; rustix::fs::fstat(file).ok()?.st_size as usize];
    rustix::io::pread(file, &mut bytes[..], 0).ok()?;
    Bequest::decode(&bytes)
}

/// What was given to [`prepare_exec`], until this process has attached.
pub fn luggage() -> Option<Vec<u8>> {
    bequest().map(|bequest| bequest.luggage)
}

/// Leaves the streams, and `luggage`, to the next program of this process. No outcome may have been recorded.
pub fn prepare_exec(luggage: Vec<u8>) {
    enter().bequeath(true, false, luggage);
    pass_on_descriptors();
}

/// As [`prepare_exec`], with the place in the journal. The next program must begin by recording an outcome.
pub fn prepare_exec_again(luggage: Vec<u8>) {
    let mut runtime = enter();
    runtime.record_repetitions();
    runtime.bequeath(true, true, luggage);
    pass_on_descriptors();
}

fn pass_on_descriptors() {
    let passed_on =
        descriptors::ALL.into_iter().try_for_each(|it| rustix::io::fcntl_setfd(inherited(it), FdFlags::empty()));
    passed_on.expect("the agent has given them");
}

/// The streams to and from the launcher, in a process that has not joined and may never. Whichever process of the rank joins
/// later goes on where this leaves them. No other may use them meanwhile.
pub struct Borrowed(Runtime);

impl Borrowed {
    /// None if a process has joined, or the rank's descriptors have been closed.
    pub fn new() -> Option<Borrowed> {
        let bequest = bequest();
        if bequest.is_none() && rustix::io::fcntl_getfd(inherited(descriptors::BEQUEST)).is_ok() {
            return None;
        }
        let mut runtime = Runtime::new(Link::borrow(bequest.as_ref())?);
        bequest.iter().for_each(|bequest| runtime.inherit(bequest));
        runtime.snapshots_barred = true;
        Some(Borrowed(runtime))
    }

    /// As [`crate::may_be_repeating`].
    pub fn may_be_repeating(&self) -> bool {
        self.0.may_be_repeating()
    }

    /// Whether an earlier process of the rank is known to have joined, by what it has recorded.
    pub fn has_joined_before(&self) -> bool {
        self.0.link.ticket.replay.available(&self.0.link.arena) > 0
    }

    /// The outcome of this `kind` that an earlier process of the rank recorded as it joined, if it did.
    pub fn first_outcome(&self, kind: u8) -> Option<Vec<u8>> {
        let (arena, mut replay) = (&self.0.link.arena, self.0.link.ticket.replay);
        let next = || {
            let header = (replay.available(arena) > 0).then(|| OutcomeHeader::read(&mut replay, arena))?;
            Some((header.kind, replay.read_to_vec(arena, header.length as usize)))
        };
        // Threads' records may come first.
        std::iter::from_fn(next).take(16).find_map(|(found, bytes)| (found == kind).then_some(bytes))
    }

    /// As [`crate::to_launcher`].
    pub fn to_launcher(&mut self, bytes: &[u8]) {
        self.0.request(FILES, bytes);
    }

    /// As [`crate::from_launcher`].
    pub fn await_launcher(&mut self, into: &mut [u8]) {
        self.0.read(FILES, into);
    }
}

impl Drop for Borrowed {
    fn drop(&mut self) {
        self.0.bequeath(false, false, Vec::new());
    }
}

impl Runtime {
    fn bequeath(&self, has_joined: bool, has_recorded: bool, luggage: Vec<u8>) {
        let replay = if has_recorded { self.link.ticket.replay } else { self.link.replay_start };
        let bequest = Bequest {
            // Otherwise the next process counts its place in the journal from the start, and needs what this one has set aside.
            ticket: Ticket { replay, ..self.link.ticket.clone() },
            journal: has_recorded.then_some((self.journal.index, self.journal.offset, self.journal.early)),
            logs: self.ports.logs.places(),
            sources: self.ports.sources.places(),
            snapshot_wanted: self.snapshot_wanted,
            has_joined,
            luggage,
        };
        let leave = || -> std::io::Result<()> {
            let mut file = std::fs::File::from(memfd_create("holdfast-bequest", MemfdFlags::CLOEXEC)?);
            file.write_all(&bequest.encode())?;
            if rustix::io::fcntl_getfd(inherited(descriptors::BEQUEST)).is_ok() {
                close_bequest();
            }
            let placed = rustix::io::fcntl_dupfd_cloexec(&file, descriptors::BEQUEST)?.into_raw_fd();
            assert_eq!(placed, descriptors::BEQUEST, "nothing has run that could take the number");
            Ok(rustix::io::fcntl_setfd(inherited(placed), FdFlags::empty())?)
        };
        leave().expect("a new process has room for one more small file");
    }

    pub fn inherit(&mut self, bequest: &Bequest) {
        self.ports.logs.resume(&bequest.logs);
        self.ports.sources.resume(&bequest.sources);
        if let Some(place) = bequest.journal {
            (self.journal.index, self.journal.offset, self.journal.early) = place;
        }
        self.snapshot_wanted = bequest.snapshot_wanted;
    }
}

pub(crate) fn close_bequest() {
    // SAFETY: nothing else uses the descriptor.
    unsafe { rustix::io::close(descriptors::BEQUEST) }
}
