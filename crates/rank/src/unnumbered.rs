//! Clock readings of a program that has threads. Scheduling may decide how many a thread makes, so a replay may make more or fewer.
//!
//! They take no index and no turn, so the choices and outcomes around them keep theirs. A reading is known instead by its
//! thread, by how many messages that has sent and taken, by the call's place in the program, and by how many were made there
//! since the last message. A replay is given the reading that was known in the same way, wherever in the journal it lies, and
//! otherwise a new one. If that makes a difference to a message or to output, the replay check finds it.
//!
//! A new one is held at the thread's next recorded one, so that the clock does not go back there. Under
//! `MPI_THREAD_MULTIPLE` a recorded one waits for those that other threads made before it, until one of them fails to come.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_void;
use std::sync::OnceLock;

use holdfast_shm::{Cursor, OutcomeHeader};
use rustix::time::ClockId;

use crate::link::seconds;
use crate::runtime::{Runtime, visit};
use crate::turns;

/// The kind of such a record.
pub(crate) const UNNUMBERED: u8 = 253;
/// Where a clock stands still in a tight loop, a record also stands for so many further readings, or until the next.
const REPEATS: u16 = 4096;
/// A thread that has been held for so many readings and seconds may be waiting for the clock, which must then go on.
const HELD_READINGS: u32 = 16;
const HELD_SECONDS: f64 = 1.0;
/// A reading that another thread has not asked for after so many seconds may never be.
const PATIENCE: f64 = 2.0;
/// Below `MPI_THREAD_MULTIPLE`, the name of whichever thread last used MPI.
const MPI_THREAD: u64 = 1;

/// An `i64`, or a positive `f64`, whose bits are in the same order.
type Value = [u8; 8];

/// One of the caller's clocks.
#[derive(Clone, Copy)]
pub struct Clock {
    /// As for [`outcome`](crate::outcome).
    pub kind: u8,
    /// Which of that kind.
    pub number: i32,
    /// For a clock that goes on while the rank is lost: what it reads so many seconds after it read the value.
    pub later: Option<fn(Value, f64) -> Value>,
}

/// The clock's kind and number, and where it is read.
type Site = (u8, i32, u16);
/// A thread, its count of messages, a site, and the count of readings there.
type Key = (u64, u64, Site, u64);
/// With the value, and how often it may be repeated.
type Record = (Key, Value, u16);

#[derive(Default)]
pub(crate) struct Unnumbered {
    /// Readings from the journal that have not been asked for, and how far the journal has been searched for them.
    unread: BTreeMap<Key, (Value, u16, u64)>,
    searched: Option<Cursor>,
    /// Their threads in the journal's order, by the last number of each.
    order: BTreeMap<u64, u64>,
    /// This replay has given up that order.
    is_unordered: bool,
    /// Where a thread seemed to wait for the clock, which is not held there again.
    awaited: BTreeSet<Site>,
    /// When this process was restored.
    restored_at: f64,
    /// Of the [`MPI_THREAD`].
    reader: Reader,
    messages: u64,
}

/// What one thread has read.
#[derive(Default)]
struct Reader {
    messages: u64,
    sites: BTreeMap<Site, Run>,
    /// The last value of each clock, and when it was given.
    latest: BTreeMap<(u8, i32), (Value, f64)>,
    made: u64,
}

/// The readings at one site since the last message.
#[derive(Clone, Copy, Default)]
struct Run {
    messages: u64,
    made: u64,
    value: Value,
    repeats_left: u16,
    was_repeated: bool,
    /// The process that read the value, by its [`Unnumbered::restored_at`]. None for a replayed one.
    read_by: Option<f64>,
    /// How many have been held, and when the first was.
    held: (u32, f64),
}

thread_local! {
    static MESSAGES: Cell<u64> = const { Cell::new(0) };
    static IS_NAMED: Cell<bool> = const { Cell::new(false) };
}
/// Holds each thread's [`Reader`]. The destructor of a `thread_local!` would allocate from the program's heap.
static READERS: OnceLock<libc::pthread_key_t> = OnceLock::new();

pub(crate) fn prepare() {
    extern "C" fn free(reader: *mut c_void) {
        MESSAGES.set(MESSAGES.get() + 1);
        // SAFETY: the key holds only boxes from `with_own_reader`, and the thread is ending.
        drop(unsafe { Box::from_raw(reader.cast::<Reader>()) });
    }
    let mut key = 0;
    // SAFETY: `key` is valid.
    assert_eq!(unsafe { libc::pthread_key_create(&mut key, Some(free)) }, 0, "a process has keys to spare");
    READERS.get_or_init(|| key);
}

/// From now on the caller's clocks are recorded, whichever thread uses MPI.
pub(crate) fn name_this_thread() {
    IS_NAMED.set(true);
    MESSAGES.set(MESSAGES.get() + 1);
}

pub(crate) fn is_named() -> bool {
    IS_NAMED.get()
}

/// Within an outermost [`turns::Call`]. A replay's threads may wait here for each other.
pub(crate) fn read_in_order(clock: Clock, place: u16, live: impl FnOnce() -> Value) -> Value {
    let mut began = None;
    while visit().is_reading_early(clock, place) {
        let now = seconds(ClockId::Monotonic);
        if (0.0..PATIENCE).contains(&(now - *began.get_or_insert(now))) {
            visit().elapsed.excuse_stall();
            turns::await_reading();
        } else {
            visit().unnumbered.is_unordered = true;
        }
    }
    let mut runtime = visit();
    let unread = runtime.unnumbered.unread.len();
    let value = runtime.read_clock_unnumbered(clock, place, live);
    if runtime.unnumbered.unread.len() != unread {
        turns::announce_reading();
    }
    value
}

impl Unnumbered {
    /// A record replaces those that an earlier process made from there on, and that its successor had no use for.
    fn keep(&mut self, bytes: &[u8]) {
        let (key @ (thread, messages, site, _), value, repeats): Record =
            postcard::from_bytes(bytes).expect("`read_afresh` made it");
        self.forget(key..(thread, messages, site, u64::MAX));
        let number = self.order.last_key_value().map_or(0, |(last, _)| last + 1);
        self.order.insert(number, thread);
        self.unread.insert(key, (value, repeats, number));
    }

    fn take(&mut self, key: Key) -> Option<(Value, u16)> {
        let (value, repeats, number) = self.unread.remove(&key)?;
        self.order.remove(&number);
        Some((value, repeats))
    }

    fn forget(&mut self, keys: std::ops::Range<Key>) {
        while let Some((&key, _)) = self.unread.range(keys.clone()).next() {
            self.take(key);
        }
    }

    /// For a record that the replay has passed, and that ends at `end` of its tape.
    pub fn set_aside(&mut self, bytes: &[u8], end: u64) {
        if self.searched.is_none_or(|searched| searched.offset < end) {
            self.keep(bytes);
        }
    }

    /// A reading that the thread is known to have made after its next message.
    fn later(&self, (thread, messages, ..): Key) -> Option<Key> {
        let first = self.unread.range((thread, messages + 1, (0, i32::MIN, 0), 0)..).next();
        first.map(|(&key, _)| key).filter(|key| key.0 == thread)
    }

    fn has_later(&self, key: Key) -> bool {
        self.later(key).is_some()
    }

    /// The least value of this clock, from `floor` on, that the thread is due at any site up to those of `last`.
    fn next_due(&self, (thread, messages, (kind, number, _), _): Key, last: Key, floor: i64) -> Option<i64> {
        let first_from =
            |from: Key| self.unread.range(from..).next().filter(|(key, _)| (key.0, key.1) <= (thread, last.1));
        std::iter::successors(first_from((thread, messages, (0, i32::MIN, 0), 0)), |(key, _)| {
            first_from((thread, key.1, key.2, u64::MAX))
        })
        .filter(|(key, _)| (key.2.0, key.2.1) == (kind, number))
        .map(|(_, (value, ..))| i64::from_le_bytes(*value))
        .filter(|&value| value >= floor)
        .min()
    }

    pub fn after_restore(&mut self) {
        (self.searched, self.is_unordered, self.restored_at) = (None, false, seconds(ClockId::Monotonic));
    }

    #[inline]
    pub fn note_message(&mut self) {
        self.messages += 1;
        if holdfast_image::has_started_threads() {
            MESSAGES.set(MESSAGES.get() + 1);
        }
    }
}

impl Runtime {
    /// Gives `act` the caller's name, its count of messages, and what it has read.
    fn with_own_reader<T>(&mut self, act: impl FnOnce(&mut Self, u64, u64, &mut Reader) -> T) -> T {
        if turns::is_recorded().is_none() && !is_named() {
            let (messages, mut reader) = (self.unnumbered.messages, std::mem::take(&mut self.unnumbered.reader));
            let result = act(self, MPI_THREAD, messages, &mut reader);
            self.unnumbered.reader = reader;
            return result;
        }
        let key = *READERS.get().expect("the process has joined");
        // SAFETY: the box is this thread's own, and the runtime is not entered twice.
        let reader = unsafe {
            if libc::pthread_getspecific(key).is_null() {
                libc::pthread_setspecific(key, Box::into_raw(Box::<Reader>::default()).cast());
            }
            &mut *libc::pthread_getspecific(key).cast::<Reader>()
        };
        act(self, holdfast_image::thread_name(), MESSAGES.get(), reader)
    }

    /// How many such readings the caller has made.
    pub fn unnumbered_readings(&mut self) -> u64 {
        if holdfast_image::has_started_threads() { self.with_own_reader(|_, _, _, reader| reader.made) } else { 0 }
    }

    /// Whether another thread has yet to be given a reading that came before the caller's next.
    fn is_reading_early(&mut self, clock: Clock, place: u16) -> bool {
        self.with_own_reader(|runtime, thread, messages, reader| {
            let site = (clock.kind, clock.number, place);
            let made = reader.sites.get(&site).filter(|run| run.messages == messages).map_or(0, |run| run.made);
            let key = (thread, messages, site, made);
            runtime.search_journal(key);
            let Unnumbered { unread, order, is_unordered, .. } = &runtime.unnumbered;
            let is_behind_another = order.first_key_value().is_some_and(|(_, &first)| first != thread);
            !is_unordered && is_behind_another && unread.contains_key(&key) && runtime.is_replay_at(key)
        })
    }

    fn is_replay_at(&mut self, key: Key) -> bool {
        self.has_more_to_replay() || self.may_be_repeating() || self.unnumbered.has_later(key)
    }

    pub fn read_clock_unnumbered(&mut self, clock: Clock, place: u16, live: impl FnOnce() -> Value) -> Value {
        self.with_own_reader(|runtime, thread, messages, reader| {
            if std::mem::replace(&mut reader.messages, messages) != messages {
                runtime.unnumbered.forget((thread, 0, (0, i32::MIN, 0), 0)..(thread, messages, (0, i32::MIN, 0), 0));
            }
            let (site, now) = ((clock.kind, clock.number, place), seconds(ClockId::Monotonic));
            let run = reader.sites.entry(site).or_default();
            if run.messages != messages {
                *run = Run { messages, ..Run::default() };
            }
            let key = (thread, messages, site, run.made);
            if !runtime.read_again(key, run) {
                // A replay is behind the time. Were it told the true one, a time limit that held at first would be over.
                let latest = reader.latest.get(&(clock.kind, clock.number));
                let ceiling = runtime.ceiling(key, latest.map(|(value, _)| *value));
                let latest = latest.filter(|_| runtime.has_more_to_replay());
                let restored_at = runtime.unnumbered.restored_at;
                let since = |at| (now - if (restored_at..=now).contains(at) { *at } else { restored_at }).max(0.0);
                let behind = clock.later.zip(latest).map(|(later, (value, at))| later(*value, since(at)));
                runtime.read_afresh(key, run, || {
                    i64::from_le_bytes(behind.unwrap_or_else(live)).min(ceiling.unwrap_or(i64::MAX)).to_le_bytes()
                });
                if ceiling == Some(i64::from_le_bytes(run.value)) {
                    let (count, since) = if run.held.0 == 0 { (0, now) } else { run.held };
                    run.held = (count.saturating_add(1), since);
                    if count >= HELD_READINGS && !(0.0..HELD_SECONDS).contains(&(now - since)) {
                        runtime.unnumbered.awaited.insert(site);
                    }
                }
            }
            run.made += 1;
            reader.made += 1;
            reader.latest.insert((clock.kind, clock.number), (run.value, now));
            let stream = thread ^ (u64::from(place) + 1) << 32;
            runtime
                .rerun
                .as_mut()
                .map_or(run.value, |rerun| rerun.in_place_of(clock.kind, clock.number, stream, run.value))
        })
    }

    /// Puts in `run` what an earlier process read here, if it is known to have.
    fn read_again(&mut self, key: Key, run: &mut Run) -> bool {
        self.search_journal(key);
        // A thread that sends nothing may have left many. Once nothing can depend on those, they would only be out of date.
        if !self.is_replay_at(key) {
            self.unnumbered.forget(key..(key.0, key.1, key.2, u64::MAX));
            return false;
        }
        if let Some((value, repeats_left)) = self.unnumbered.take(key) {
            *run = Run { value, repeats_left, was_repeated: false, read_by: None, ..*run };
        } else if run.repeats_left > 0 && run.read_by != Some(self.unnumbered.restored_at) {
            (run.repeats_left, run.was_repeated) = (run.repeats_left - 1, true);
        } else {
            return false;
        }
        self.readings.forget(key.2.0, key.2.1);
        true
    }

    /// What a reading that a replay adds must not exceed.
    fn ceiling(&mut self, key: Key, latest: Option<Value>) -> Option<i64> {
        if !self.is_replay_at(key) || self.unnumbered.awaited.contains(&key.2) {
            return None;
        }
        let last = self.unnumbered.later(key).unwrap_or(key);
        self.search_journal(last);
        self.unnumbered.next_due(key, last, latest.map_or(i64::MIN, i64::from_le_bytes))
    }

    /// Looks ahead until all of a thread's readings before its next message are known.
    fn search_journal(&mut self, key: Key) {
        let (arena, replay, readings) = (&self.link.arena, self.link.ticket.replay, &mut self.unnumbered);
        let mut cursor = readings.searched.filter(|searched| searched.offset > replay.offset).unwrap_or(replay);
        while cursor.available(arena) > 0 && !readings.has_later(key) {
            let header = OutcomeHeader::read(&mut cursor, arena);
            let bytes = cursor.read_to_vec(arena, header.length as usize);
            if header.kind == UNNUMBERED {
                readings.keep(&bytes);
            }
        }
        readings.searched = Some(cursor);
    }

    fn read_afresh(&mut self, key: Key, run: &mut Run, live: impl FnOnce() -> Value) {
        let (value, stands_still) = self.tick(key.2.0, key.2.1, live);
        let is_repeat = stands_still && run.made > 0 && value == run.value;
        if is_repeat && run.repeats_left > 0 {
            (run.repeats_left, run.was_repeated) = (run.repeats_left - 1, true);
            return;
        }
        let repeats_left = if is_repeat || run.was_repeated { REPEATS } else { 0 };
        *run = Run { value, repeats_left, was_repeated: false, read_by: Some(self.unnumbered.restored_at), ..*run };
        let record: Record = (key, value, repeats_left);
        self.append(UNNUMBERED, postcard::to_slice(&record, &mut [0; 64]).expect("it has room"));
    }
}
