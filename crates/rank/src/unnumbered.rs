//! Clock readings of a program that has threads. Scheduling may decide how many a thread makes, so a replay may make more or fewer.
//!
//! They take no index and no turn, so the choices and outcomes around them keep theirs. A reading is known instead by its
//! thread, by how many messages that has sent and taken, by the call's place in the program, and by how many were made there
//! since the last message. A replay is given the reading that was known in the same way, wherever in the journal it lies, and
//! otherwise a new one. If that makes a difference to a message or to output, the replay check finds it.
//!
//! A clock that threads share never gives less than it has given, whatever the journal says. So that this seldom changes a
//! recorded reading, a new one is held at the next recorded one, and a recorded one waits for other threads' earlier ones.
//! Once one of those has failed to come, a thread that does not communicate is held at them instead.

mod after_polls;
mod holding;
mod in_order;
pub(crate) mod unrecorded;

use holding::{Held, Holding};
pub(crate) use in_order::read_in_order;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_void;
use std::ops::Range;
use std::sync::OnceLock;

use holdfast_shm::{Cursor, OutcomeHeader};
use rustix::time::ClockId;

use crate::link::seconds;
use crate::readings::Value;
use crate::runtime::Runtime;
use crate::{counter, turns};

/// The kind of such a record.
pub(crate) const UNNUMBERED: u8 = 253;
/// Where a clock stands still in a tight loop, a record also stands for so many further readings, or until the next.
const REPEATS: u16 = 4096;
/// In place of that count: the record is no reading, and only replaces earlier ones.
const LEFT_OUT: u16 = u16::MAX;
/// Threads come and go, so only so many of their last readings are kept.
const GIVEN_MAX: usize = 4096;
/// Below `MPI_THREAD_MULTIPLE`, the name of whichever thread last used MPI.
const MPI_THREAD: u64 = 1;
/// The name of the thread that a process begins with.
pub(crate) const FIRST_THREAD: u64 = 0;

/// One of the caller's clocks.
#[derive(Clone, Copy)]
pub struct Clock {
    /// As for [`outcome`](crate::outcome).
    pub kind: u8,
    /// Which of that kind.
    pub number: i32,
    /// All threads read this one clock, and it never goes back.
    pub is_shared: bool,
    /// It counts cycles, and gives no thread one value twice.
    pub is_counter: bool,
    /// For a clock that goes on while the rank is lost: what it reads so many seconds after it read the value.
    pub later: Option<fn(Value, f64) -> Value>,
}

impl Clock {
    /// What it reads so many seconds after `value`. Shared clocks without [`Clock::later`] count nanoseconds.
    fn after(self, value: i64, seconds: f64) -> i64 {
        let later = self.later.map(|later| i64::from_le_bytes(later(value.to_le_bytes(), seconds)));
        later.unwrap_or(value + (seconds * 1e9) as i64)
    }
}

/// The clock's kind and number, whether it is shared, and where it is read.
type Site = (u8, i32, bool, u16);
const FIRST_SITE: Site = (0, i32::MIN, false, 0);
/// A thread, its count of messages, a site, and the count of readings there.
type Key = (u64, u64, Site, u64);
/// With the value, and how often it may be repeated.
type Record = (Key, Value, u16);
/// Readings that can be compared: a clock's kind and number, and the thread unless the clock is shared.
type Series = (u8, i32, u64);
/// The last value of each clock, and when it was given.
type Latest = BTreeMap<(u8, i32), (Value, f64)>;

fn series((thread, _, (kind, number, is_shared, _), _): Key) -> Series {
    (kind, number, if is_shared { 0 } else { thread })
}

#[derive(Default)]
pub(crate) struct Unnumbered {
    /// Readings from the journal that have not been asked for, and how far the journal has been searched for them.
    unread: BTreeMap<Key, (Value, u16)>,
    searched: Option<Cursor>,
    /// The same readings in the order of their values.
    order: BTreeSet<(Series, i64, Key)>,
    /// Those that [`after_polls`] has moved to an earlier count, as they were.
    moved: BTreeMap<Key, (Value, u16)>,
    /// This replay has given up their order.
    is_unordered: bool,
    holding: Holding,
    /// When this process was restored.
    restored_at: f64,
    /// Of the shared clocks, now and at the restore. The journal may show this process readings that its image has had.
    latest: Latest,
    latest_at_restore: Latest,
    /// What each thread was last given by a shared clock of that kind and number.
    given: BTreeMap<(u64, u8, i32), i64>,
    /// The last reading of each shared clock, if it was a repetition and so has no record.
    repeated: BTreeMap<(u8, i32), Record>,
    /// Of the [`MPI_THREAD`].
    reader: Reader,
    shown: unrecorded::Shown,
    pub messages: u64,
    /// How often the rank has slept for a message or a reply.
    pub sleeps: u64,
}

/// What one thread has read.
#[derive(Default)]
struct Reader {
    messages: u64,
    sites: BTreeMap<Site, Run>,
    /// Of the other clocks.
    latest: Latest,
}

/// The readings at one site since the last message.
#[derive(Clone, Copy, Default)]
struct Run {
    messages: u64,
    made: u64,
    value: Value,
    /// What the clock stood at then. Only a counter is ahead of that.
    tick: Value,
    repeats_left: u16,
    was_repeated: bool,
    /// The process that read the value, by its [`Unnumbered::restored_at`]. None for a replayed one.
    read_by: Option<f64>,
    held: Held,
}

thread_local! {
    static MESSAGES: Cell<u64> = const { Cell::new(0) };
    static HAS_COMMUNICATED: Cell<bool> = const { Cell::new(false) };
    static IS_NAMED: Cell<bool> = const { Cell::new(false) };
    static IS_PAST_RECORDS: Cell<bool> = const { Cell::new(false) };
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

/// For the `live` of [`clock_reading`](crate::clock_reading), in a rank with threads: whether the caller's readings are recorded,
/// it has passed the last on record, and no other thread may yet be given one of this clock.
pub fn is_past_recorded_readings() -> bool {
    IS_PAST_RECORDS.get()
}

pub(crate) fn is_named() -> bool {
    IS_NAMED.get()
}

impl Unnumbered {
    /// A record replaces those that an earlier process made from there on, and that its successor had no use for.
    fn keep(&mut self, bytes: &[u8]) {
        let (key @ (thread, messages, site, _), value, repeats): Record =
            postcard::from_bytes(bytes).expect("`read_afresh` made it");
        self.forget(key..(thread, messages, site, u64::MAX));
        if repeats != LEFT_OUT {
            self.order.insert((series(key), i64::from_le_bytes(value), key));
            self.unread.insert(key, (value, repeats));
        }
    }

    fn note_given(&mut self, to: (u64, u8, i32), value: Value) {
        if self.given.len() == GIVEN_MAX {
            self.given.clear();
        }
        self.given.insert(to, i64::from_le_bytes(value));
    }

    fn take(&mut self, key: Key) -> Option<(Value, u16)> {
        let (value, repeats) = self.unread.remove(&key)?;
        self.order.remove(&(series(key), i64::from_le_bytes(value), key));
        Some((value, repeats))
    }

    fn forget(&mut self, keys: Range<Key>) {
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

    /// Whether the thread has unread readings from this count of its messages on.
    fn has_unread(&self, thread: u64, messages: u64) -> bool {
        self.unread.range((thread, messages, FIRST_SITE, 0)..).next().is_some_and(|(key, _)| key.0 == thread)
    }

    /// Whether the thread is known to have made a reading after its next message.
    fn has_later(&self, (thread, messages, ..): Key) -> bool {
        self.has_unread(thread, messages + 1)
    }

    /// The unread readings that can be compared with that of `key`, in order from the value `floor` on.
    fn in_order(&self, key: Key, floor: i64) -> impl Iterator<Item = (i64, Key)> {
        let from_floor = self.order.range((series(key), floor, (0, 0, FIRST_SITE, 0))..);
        from_floor.take_while(move |(of, ..)| *of == series(key)).map(|&(_, value, key)| (value, key))
    }
}

/// Tells this thread's next message from all others, as a replay does, once the rank has threads.
pub fn next_message() -> (u64, u64) {
    (holdfast_image::thread_name(), MESSAGES.get())
}

impl Runtime {
    #[inline]
    pub fn note_message(&mut self) {
        self.unnumbered.messages += 1;
        if holdfast_image::has_started_threads() {
            MESSAGES.set(MESSAGES.get() + 1);
            HAS_COMMUNICATED.set(true);
            self.record_repetitions();
        }
    }

    pub fn resume_readings(&mut self) {
        let known = &mut self.unnumbered;
        (known.searched, known.is_unordered, known.restored_at) = (None, false, seconds(ClockId::Monotonic));
        known.holding = Holding::default();
        known.latest_at_restore = known.latest.clone();
        // The journal may show those of the image again. Found only after they were given, they would seem to be due once more.
        if !known.unread.is_empty() {
            self.search_journal(|_| false);
        }
    }

    /// Gives the last of each clock's repetitions a record, so that in a replay other threads wait for all of them.
    pub fn record_repetitions(&mut self) {
        while let Some((_, record)) = self.unnumbered.repeated.pop_first() {
            self.append_reading(record);
        }
    }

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

    /// The least of these values that a `wanted` thread may yet be given by the clock of `key`.
    fn first_due(&mut self, key: Key, values: Range<i64>, wanted: impl Fn(u64) -> bool) -> Option<(i64, Key)> {
        let is_replay = self.has_more_to_replay() || self.may_be_repeating();
        let had = self.unnumbered.latest_at_restore.get(&(key.2.0, key.2.1));
        let start = had.map_or(i64::MIN, |&(value, _)| i64::from_le_bytes(value) + 1).max(values.start);
        let mut unread = self.unnumbered.in_order(key, start).take_while(|&(value, _)| value < values.end);
        unread.find(|&(_, key)| wanted(key.0) && (is_replay || self.unnumbered.has_later(key)))
    }

    /// `last` is what the clock of `key` has given last.
    fn is_past_records(&mut self, key @ (thread, messages, ..): Key, last: i64) -> bool {
        !self.has_more_to_replay()
            && (self.unnumbered.unread.is_empty()
                || !self.unnumbered.has_unread(thread, messages)
                    && self.first_due(key, last..i64::MAX, |_| true).is_none())
    }

    fn is_replay_at(&mut self, key: Key) -> bool {
        self.has_more_to_replay() || self.may_be_repeating() || self.unnumbered.has_later(key)
    }

    pub fn read_clock_unnumbered(&mut self, clock: Clock, place: u16, live: impl FnOnce() -> Value) -> Value {
        self.with_own_reader(|runtime, thread, messages, reader| {
            if reader.messages != messages {
                runtime.leave_out(thread, messages, reader);
            }
            let (site, now) = ((clock.kind, clock.number, clock.is_shared, place), seconds(ClockId::Monotonic));
            let run = reader.sites.entry(site).or_default();
            if run.messages != messages {
                *run = Run { messages, ..Run::default() };
            }
            let key = (thread, messages, site, run.made);
            let latest = if clock.is_shared { &runtime.unnumbered.latest } else { &reader.latest };
            let latest = latest.get(&(clock.kind, clock.number)).copied();
            let last = latest.map_or(i64::MIN, |(value, _)| i64::from_le_bytes(value));
            let floor = if clock.is_shared { last } else { i64::MIN };
            let shown = runtime.unnumbered.shown.floor(clock);
            let is_own =
                clock.is_counter && runtime.unnumbered.given.get(&(thread, clock.kind, clock.number)) == Some(&floor);
            let is_replayed = runtime.read_again(key, run, if is_own { i64::MIN } else { floor });
            let value = if is_replayed {
                // A thread that takes more of a loop than at first runs ahead, into its readings of later steps.
                let gives_way = !HAS_COMMUNICATED.get() && holdfast_image::thread_name() != FIRST_THREAD;
                let recorded = i64::from_le_bytes(run.value);
                let earlier = gives_way.then(|| runtime.first_due(key, last..recorded, |other| other != thread));
                earlier.flatten().map_or(recorded, |(value, _)| value)
            } else {
                // A replay is behind the time. Were it told the true one, a time limit that held at first would be over.
                let (ceiling, previous) = (runtime.ceiling(key, last), run.tick);
                let latest = latest.filter(|_| runtime.has_more_to_replay());
                let restored_at = runtime.unnumbered.restored_at;
                let since = |at| (now - if (restored_at..=now).contains(&at) { at } else { restored_at }).max(0.0);
                let behind = clock.later.zip(latest).map(|(later, (value, at))| later(value, since(at)));
                IS_PAST_RECORDS.set(runtime.is_past_records(key, last));
                let value = runtime.read_afresh(clock, key, run, || {
                    let value = i64::from_le_bytes(behind.unwrap_or_else(live)).min(ceiling.unwrap_or(i64::MAX));
                    value.max(floor).max(shown).to_le_bytes()
                });
                IS_PAST_RECORDS.set(false);
                if run.tick != previous {
                    run.held = Held::new(now);
                } else if ceiling == Some(i64::from_le_bytes(run.tick)) {
                    runtime.note_held(key, &mut run.held, now);
                }
                i64::from_le_bytes(value)
            };
            let has_record = !run.was_repeated && (!is_replayed || value == i64::from_le_bytes(run.value));
            // A repetition was behind the other threads in the first run too.
            let value = value.max(if run.was_repeated { floor } else { floor.max(shown) }).to_le_bytes();
            run.made += 1;
            let latest = if clock.is_shared { &mut runtime.unnumbered.latest } else { &mut reader.latest };
            latest.insert((clock.kind, clock.number), (value, now));
            if clock.is_shared {
                runtime.unnumbered.note_given((thread, clock.kind, clock.number), value);
            }
            let value = if clock.is_counter {
                runtime.count(clock, key, has_record.then_some(run.value), value)
            } else {
                value
            };
            let stream = thread ^ (u64::from(place) + 1) << 32;
            runtime.rerun.as_mut().map_or(value, |rerun| rerun.in_place_of(clock.kind, clock.number, stream, value))
        })
    }

    /// Drops the readings that the thread did not ask for before its last message. Where the journal ended among them,
    /// this process has gone on from an earlier time than theirs, so its successors must not be given them either.
    fn leave_out(&mut self, thread: u64, messages: u64, reader: &mut Reader) {
        let previous = std::mem::replace(&mut reader.messages, messages);
        let passed = (thread, 0, FIRST_SITE, 0)..(thread, messages, FIRST_SITE, 0);
        while let Some((&key @ (_, since, site, _), _)) = self.unnumbered.unread.range(passed.clone()).next() {
            if since == previous && !self.unnumbered.has_later(key) {
                let made = reader.sites.get(&site).filter(|run| run.messages == since).map_or(0, |run| run.made);
                self.append_reading(((thread, since, site, made), Value::default(), LEFT_OUT));
            }
            self.unnumbered.forget(key..(thread, since, site, u64::MAX));
        }
    }

    /// Puts in `run` what an earlier process read here, if it is known to have.
    fn read_again(&mut self, key: Key, run: &mut Run, floor: i64) -> bool {
        self.search_journal(|known| known.has_later(key));
        // A thread that sends nothing may have left many. Once nothing can depend on those, they would only be out of date.
        if !self.is_replay_at(key) {
            self.unnumbered.forget(key..(key.0, key.1, key.2, u64::MAX));
            return false;
        }
        self.bring_readings_forward(key);
        let (thread, messages, site @ (kind, number, is_shared, _), _) = key;
        if let Some((value, repeats_left)) = self.unnumbered.take(key) {
            self.unnumbered.repeated.remove(&(kind, number));
            *run = Run { value, tick: value, repeats_left, was_repeated: false, read_by: None, ..*run };
        } else if run.repeats_left > 0 && run.read_by != Some(self.unnumbered.restored_at) {
            // A repetition after the last record is this process's own, and must be kept in order like any new reading.
            if is_shared && self.unnumbered.unread.range(key..(thread, messages, site, u64::MAX)).next().is_none() {
                if i64::from_le_bytes(run.value) < floor {
                    return false;
                }
                self.unnumbered.repeated.insert((kind, number), (key, run.value, run.repeats_left - 1));
            }
            (run.repeats_left, run.was_repeated) = (run.repeats_left - 1, true);
        } else {
            return false;
        }
        self.readings.forget(kind, number);
        true
    }

    /// Looks ahead for readings until `enough` are known.
    fn search_journal(&mut self, enough: impl Fn(&Unnumbered) -> bool) {
        let (arena, replay, readings) = (&self.link.arena, self.link.ticket.replay, &mut self.unnumbered);
        let mut cursor = readings.searched.filter(|searched| searched.offset > replay.offset).unwrap_or(replay);
        while cursor.available(arena) > 0 && !enough(readings) {
            let header = OutcomeHeader::read(&mut cursor, arena);
            let bytes = cursor.read_to_vec(arena, header.length as usize);
            if header.kind == UNNUMBERED {
                readings.keep(&bytes);
            }
        }
        readings.searched = Some(cursor);
    }

    /// Gives the reading before a counter's is raised.
    fn read_afresh(&mut self, clock: Clock, key: Key, run: &mut Run, live: impl FnOnce() -> Value) -> Value {
        let (thread, _, (kind, number, is_shared, _), _) = key;
        if self.unnumbered.repeated.get(&(kind, number)).is_some_and(|(last, ..)| last.0 != thread) {
            self.record_repetitions();
        }
        let (tick, stands_still) = self.tick(kind, number, live);
        let is_repeat = stands_still && run.made > 0 && tick == run.tick;
        if is_repeat && run.repeats_left > 0 {
            (run.repeats_left, run.was_repeated) = (run.repeats_left - 1, true);
            if is_shared {
                self.unnumbered.repeated.insert((kind, number), (key, tick, run.repeats_left));
            }
            return tick;
        }
        self.unnumbered.repeated.remove(&(kind, number));
        let repeats_left = if is_repeat || run.was_repeated { REPEATS } else { 0 };
        let (value, read_by) = (counter::above_last(clock, tick), Some(self.unnumbered.restored_at));
        *run = Run { value, tick, repeats_left, was_repeated: false, read_by, ..*run };
        self.append_reading((key, value, repeats_left));
        tick
    }

    /// What a counter gives. A `recorded` reading is given as it is, however many more turns a loop has taken before.
    fn count(&mut self, clock: Clock, key: Key, recorded: Option<Value>, reading: Value) -> Value {
        let given = recorded.map_or_else(|| counter::above_last(clock, reading), counter::exactly);
        let repeated = self.unnumbered.repeated.get_mut(&(clock.kind, clock.number));
        repeated.into_iter().filter(|last| last.0 == key).for_each(|last| last.1 = given);
        given
    }

    fn append_reading(&mut self, record: Record) {
        self.append(UNNUMBERED, postcard::to_slice(&record, &mut [0; 64]).expect("it has room"));
    }
}
