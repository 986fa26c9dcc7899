//! The order of file calls among threads. All their requests go on one stream, which a replay must repeat.
//!
//! Calls are counted, and known by what they do rather than by their thread, since a pool gives work to whichever is free.
//! A call leaves a record if it is on another file than the last, unless the threads that use MPI make both. So do the other
//! threads' writes, and calls with which they take turns on a file. So the journal
//! does not say how many calls the launcher has had since, and a replay goes on to another file only once it has repeated those.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use holdfast_shm::OutcomeHeader;
use rustix::thread::futex;

use crate::runtime::{Runtime, recording, visit};
use crate::turns::{Call, among_threads};
use crate::{deadlock, hooks};

/// The kind of such a record. Like an [`crate::unnumbered`] reading it takes no index.
pub(crate) const FILE_CALL: u8 = 252;
/// The call's number, its [`FileCall::action`], and its [`Source`].
pub(crate) type Record = [u8; 24];
/// So many calls are recorded from a change of source on, which orders two threads that share a file.
const RECORDED_IN_A_ROW: u64 = 64;
/// How often a thread that waits looks again, and after how many looks it asks whether the awaited call can still come.
const PAUSE: futex::Timespec = futex::Timespec { tv_sec: 0, tv_nsec: 1_000_000 };
const LOOKS: u32 = 2000;
/// After so many it doubts that call's hint, though some thread is at work.
const LOOKS_FOR_A_HINT: u32 = 5 * LOOKS;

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
    /// Whether it is a write, which waits for no reply, so that its record costs little.
    pub is_write: bool,
}

impl FileCall {
    /// Tells it from others of its kind by a hash of something that mostly repeats, such as a child's command.
    pub fn with_hint(self, hint: u32) -> FileCall {
        FileCall { action: u64::from(hint) << u32::BITS | u64::from(self.action as u32), ..self }
    }

    /// Whether the action is its own, but for any hint.
    fn is_like(self, action: u64) -> bool {
        action as u32 == self.action as u32
    }
}

/// Zero for the threads whose outcomes are recorded. For any other, the file that it uses.
type Source = u64;

#[derive(Default)]
pub(crate) struct FileOrder {
    made: u64,
    source: Source,
    recorded_until: u64,
    /// The thread that made the last call, and up to which call threads count as taking turns on a file. A replay may share
    /// the work out otherwise, so it follows such records and expects none.
    thread: u64,
    contended_until: u64,
    /// The calls to come, by number, whose records the replay has passed; and those further on, once they have been sought.
    passed: BTreeMap<u64, (u64, Source)>,
    ahead: Option<BTreeMap<u64, (u64, Source)>>,
    /// This replay has waited in vain, as when a command holds the time.
    ignores_hints: bool,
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
        (self.ahead, self.ignores_hints) = (None, false);
    }

    fn is_same(&self, recorded: u64, call: FileCall) -> bool {
        recorded == call.action || self.ignores_hints && call.is_like(recorded)
    }

    fn has_later_place(&self, call: FileCall) -> bool {
        let mut to_come = self.ahead.iter().chain([&self.passed]).flat_map(|calls| calls.range(self.made..));
        to_come.any(|(_, (action, _))| *action == call.action)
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

    /// The action and source of the next call, if the journal has them.
    fn next_file_call(&mut self) -> Option<(u64, Source)> {
        if self.file_order.ahead.is_none() {
            self.file_order.ahead = Some(self.file_calls_ahead());
        }
        let order = &self.file_order;
        order.passed.get(&order.made).or_else(|| order.ahead.as_ref()?.get(&order.made)).copied()
    }

    /// Counts `call` as the next, unless a replay must make another first. With `insist`, it does so regardless.
    fn admit(&mut self, call: FileCall, source: Source, insist: bool) -> bool {
        let (is_replay, known) = (self.has_more_to_replay(), self.next_file_call());
        let (number, is_change) = (self.file_order.made, source != self.file_order.source);
        let needs_record = is_change || number < self.file_order.recorded_until || source != 0 && call.is_write;
        let is_early = is_replay || !self.file_order.passed.is_empty() || (is_change && self.may_be_repeating());
        if !insist && known.map_or(needs_record && is_early, |(action, _)| !self.file_order.is_same(action, call)) {
            // This call would have a record, had an earlier process made it.
            let (passed, ahead) = (&self.file_order.passed, self.file_order.ahead.iter());
            let is_last = ahead.chain([passed]).all(|calls| calls.range(number..).next().is_none());
            let has_polls_left = is_replay || !self.poll_runs.owed.is_empty();
            if is_last && has_polls_left && (source == 0 || self.has_stopped_polling()) {
                self.skip_polls();
            }
            return false;
        }
        self.file_order.note(known.map_or(source, |(_, source)| source));
        let thread = holdfast_image::thread_name();
        let is_new_thread = std::mem::replace(&mut self.file_order.thread, thread) != thread;
        if is_new_thread && source != 0 {
            self.file_order.contended_until = number + RECORDED_IN_A_ROW;
        }
        // A reader that is started anew for each step has nobody to take turns with, and each record would delay its next read.
        let may_have_rival = is_new_thread || holdfast_image::living_threads() > 1;
        let is_contended = source != 0 && number < self.file_order.contended_until && may_have_rival && !is_early;
        if (needs_record || is_contended) && known.is_none() && !is_replay {
            self.append(FILE_CALL, [number, call.action, source].map(u64::to_le_bytes).as_flattened());
        }
        true
    }
}

/// Calls `enter`, which gives sole use of the files and says what the caller will do with them, until that comes next.
///
/// Where threads use MPI, the call that this gives is the caller's turn. That is taken before the files, since a thread in
/// an MPI call may want those. `is_child_awaited` says whether a child runs after whose end another thread may make the next call.
/// `enter` gives nothing once another thread has given the rank's place up.
pub fn in_file_order<T>(
    is_child_awaited: fn() -> bool,
    mut enter: impl FnMut() -> Option<(T, FileCall)>,
) -> Option<(T, Option<Call>)> {
    let is_recorded = recording();
    if is_recorded && among_threads() {
        // Without the library's lock, which the thread that must go first may need on its way.
        until(is_child_awaited, |insist| {
            let Some((_files, call)) = enter() else { return Ok(()) };
            let mut runtime = visit();
            let is_next = runtime.next_file_call().is_none_or(|(action, _)| runtime.file_order.is_same(action, call));
            (insist || is_next).then_some(()).ok_or(call)
        });
    }
    let turn = is_recorded.then(Call::ordered);
    let files = until(is_child_awaited, |insist| {
        let Some((files, call)) = enter() else { return Ok(None) };
        visit().admit(call, if is_recorded { 0 } else { call.file | 1 }, insist).then_some(Some(files)).ok_or(call)
    });
    CHANGES.fetch_add(1, SeqCst);
    if WAITING.load(SeqCst) > 0 {
        let _ = futex::wake(&CHANGES, futex::Flags::PRIVATE, i32::MAX as u32);
    }
    Some((files?, turn))
}

/// `attempt` is told to insist once the awaited call can no longer come. The replay check then says whether that matters.
fn until<T>(is_child_awaited: fn() -> bool, mut attempt: impl FnMut(bool) -> Result<T, FileCall>) -> T {
    let (mut looks, mut found_stuck) = (0, 0);
    loop {
        let (seen, mut released) = (CHANGES.load(SeqCst), 0);
        let call = match attempt(found_stuck > 1) {
            Ok(done) => return done,
            Err(call) => call,
        };
        hooks::run(|hooks| released = (hooks.before_blocking)());
        WAITING.fetch_add(1, SeqCst);
        let _ = futex::wait(&CHANGES, futex::Flags::PRIVATE, seen, Some(&PAUSE));
        WAITING.fetch_sub(1, SeqCst);
        (looks, found_stuck) = if CHANGES.load(SeqCst) == seen { (looks + 1, found_stuck) } else { (1, 0) };
        if looks % LOOKS == 0
            && let (is_stuck, has_child) = (deadlock::all_others_wait(&[&CHANGES]), is_child_awaited())
            && let Some(mut runtime) = crate::runtime::visit_while(crate::under_agent)
        {
            found_stuck += u32::from(is_stuck);
            let is_like = runtime.next_file_call().is_some_and(|(action, _)| call.is_like(action));
            let is_worth_waiting = has_child && runtime.file_order.has_later_place(call);
            let is_late = found_stuck > 0 || looks >= LOOKS_FOR_A_HINT && !is_worth_waiting;
            runtime.file_order.ignores_hints |= is_like && is_late;
        }
        if released != 0 {
            hooks::run(|hooks| (hooks.after_blocking)(released));
        }
    }
}
