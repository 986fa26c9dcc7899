//! The order of file calls among threads. All their requests go on one stream, which a replay must repeat.
//!
//! Calls are counted, and known by what they do rather than by their thread, since a pool gives work to whichever is free.
//! A call leaves a record if it is on another file than the last, unless the threads that use MPI make both. So do the
//! next few calls, or a replay that has come to the end of the journal could not tell how many of them the launcher has had.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use holdfast_shm::OutcomeHeader;
use rustix::thread::futex;

use crate::runtime::{Runtime, recording, visit};
use crate::{FILES, deadlock, hooks};

/// The kind of such a record. Like an [`crate::unnumbered`] reading it takes no index.
pub(crate) const FILE_CALL: u8 = 252;
/// The call's number, its [`FileCall::action`], and its [`Source`].
pub(crate) type Record = [u8; 24];
/// So many calls are recorded from a change of source on.
const RECORDED_IN_A_ROW: u64 = 64;
/// How often a thread that waits looks again, and after how many looks it asks whether the awaited call can still come.
const PAUSE: futex::Timespec = futex::Timespec { tv_sec: 0, tv_nsec: 1_000_000 };
const LOOKS: u32 = 2000;

/// Counts calls too. It is a futex, on which threads wait for their call's place.
static CHANGES: AtomicU32 = AtomicU32::new(0);
static WAITING: AtomicU32 = AtomicU32::new(0);

/// A call on one of the job's files.
#[derive(Clone, Copy)]
pub struct FileCall {
    /// A hash of the file's path.
    pub file: u64,
    /// A hash of that and of what is done to the file.
    pub action: u64,
}

/// Zero for the threads whose outcomes are recorded. For any other, the file that it uses.
type Source = u64;

#[derive(Default)]
pub(crate) struct FileOrder {
    made: u64,
    source: Source,
    recorded_until: u64,
    /// The calls to come, by number, whose records the replay has passed; and those further on, once they have been sought.
    passed: BTreeMap<u64, (u64, Source)>,
    ahead: Option<BTreeMap<u64, (u64, Source)>>,
}

fn decode(record: Record) -> (u64, (u64, Source)) {
    let [number, action, source] = [0, 1, 2].map(|word| u64::from_le_bytes(record.as_chunks().0[word]));
    (number, (action, source))
}

impl FileOrder {
    pub fn set_aside(&mut self, record: Record) {
        self.passed.extend(Some(decode(record)).filter(|(number, _)| *number >= self.made));
    }

    pub fn after_restore(&mut self) {
        self.ahead = None;
    }

    fn note(&mut self, source: Source) {
        if std::mem::replace(&mut self.source, source) != source {
            self.recorded_until = self.made + RECORDED_IN_A_ROW;
        }
        self.passed.remove(&self.made);
        self.made += 1;
    }
}

impl Runtime {
    fn file_calls_ahead(&self) -> BTreeMap<u64, (u64, Source)> {
        let (arena, mut replay, mut calls) = (&self.link.arena, self.link.ticket.replay, BTreeMap::new());
        while replay.available(arena) > 0 {
            let (header, mut record) = (OutcomeHeader::read(&mut replay, arena), Record::default());
            if header.kind == FILE_CALL {
                replay.read(arena, &mut record);
                calls.extend([decode(record)]);
            } else {
                replay.read_to_vec(arena, header.length as usize);
            }
        }
        calls
    }

    /// Counts `call` as the next, unless a replay must make another first. With `insist`, it does so regardless.
    fn admit(&mut self, call: FileCall, source: Source, insist: bool) -> bool {
        let is_replay = self.has_more_to_replay();
        if self.file_order.ahead.is_none() {
            self.file_order.ahead = Some(self.file_calls_ahead());
        }
        let replies = self.ports.sources.index(FILES);
        // Replies that nobody has asked for yet belong to calls that the last source has still to repeat.
        let is_early = is_replay || (source != self.file_order.source && self.available(replies) > 0);
        let order = &mut self.file_order;
        let known = order.passed.get(&order.made).or_else(|| order.ahead.as_ref()?.get(&order.made)).copied();
        let needs_record = source != order.source || order.made < order.recorded_until;
        let (is_next, source) = match known {
            Some((action, source)) => (action == call.action, source),
            None => (!needs_record || !is_early, source),
        };
        if is_next || insist {
            let number = order.made;
            order.note(source);
            if needs_record && known.is_none() && !is_replay {
                self.append(FILE_CALL, [number, call.action, source].map(u64::to_le_bytes).as_flattened());
            }
        }
        is_next || insist
    }
}

/// Calls `enter`, which gives sole use of the files and says what the caller will do with them, until that comes next.
pub fn in_file_order<T>(mut enter: impl FnMut() -> (T, FileCall)) -> T {
    let (mut looks, mut found_stuck) = (0, 0);
    loop {
        let seen = CHANGES.load(SeqCst);
        let (files, call) = enter();
        let source = if recording() { 0 } else { call.file | 1 };
        // If the awaited call never comes, the replay check says whether that matters.
        if visit().admit(call, source, found_stuck > 1) {
            CHANGES.fetch_add(1, SeqCst);
            if WAITING.load(SeqCst) > 0 {
                let _ = futex::wake(&CHANGES, futex::Flags::PRIVATE, i32::MAX as u32);
            }
            return files;
        }
        drop(files);
        let mut released = 0;
        hooks::run(|hooks| released = (hooks.before_blocking)());
        WAITING.fetch_add(1, SeqCst);
        let _ = futex::wait(&CHANGES, futex::Flags::PRIVATE, seen, Some(&PAUSE));
        WAITING.fetch_sub(1, SeqCst);
        (looks, found_stuck) = if CHANGES.load(SeqCst) == seen { (looks + 1, found_stuck) } else { (1, 0) };
        if looks % LOOKS == 0 && deadlock::all_others_wait(&CHANGES) {
            found_stuck += 1;
        }
        if released != 0 {
            hooks::run(|hooks| (hooks.after_blocking)(released));
        }
    }
}
