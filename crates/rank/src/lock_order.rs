//! The order in which threads take the program's own locks, where they make MPI calls under them.
//!
//! Only *sections* are ordered: the times for which a thread holds a lock and communicates. They are counted, and one leaves
//! a record if the last was another thread's. A replay keeps a thread from the lock until the sections before its own have begun.
//! The code of a section may also pass without a call, as when it finds a queue empty, and must then not come sooner either.
//! A thread waits for the end of the replay once its records have run out, so passes are recorded by the next call of any kind.
//!
//! Nothing here decides a result, which the replay check still judges. So a wait that may be in vain is given up.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::*};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use holdfast_image::{has_started_threads, stack, thread_name};
use holdfast_shm::OutcomeHeader;
use rustix::thread::futex;

use crate::runtime::{Caller, Runtime, caller, under_agent, visit};
use crate::{PAGE, deadlock, hooks, turns, unnumbered};

/// The kind of such a record, which takes no index.
pub(crate) const LOCKED: u8 = 248;
/// A thread that waits looks again after one to two of these, so that two seldom find each other running.
const PAUSE: Duration = Duration::from_millis(25);
/// The order is given up if the replay has stood still for so long, or if so many threads had to be let through.
/// One that goes against its own record counts for more.
const PATIENCE: Duration = Duration::from_secs(30);
const EXCEPTIONS_MAX: u32 = 64;
/// A thread's first passes are recorded even if no section came between, and so many of all threads' between two calls.
const PASSES_IN_A_ROW: u64 = 8;
const PASSES_MAX: usize = 4096;
/// So many calls in a row record passes without any message between them. A loop of polls would else fill the journal.
const IDLE_CALLS_MAX: u64 = 64;

static IS_WATCHED: AtomicBool = AtomicBool::new(false);
/// Whether two threads have had sections. Until then nobody waits.
static IS_SHARED: AtomicBool = AtomicBool::new(false);
static IS_REPLAY: AtomicBool = AtomicBool::new(false);
/// The threads of a restored process run before it has read its journal.
static IS_CAPTURED: AtomicBool = AtomicBool::new(false);
/// Whether there are passes to record.
static HAS_PASSES: AtomicBool = AtomicBool::new(false);
static SECTIONS: AtomicU64 = AtomicU64::new(0);
/// A bit for each half of each section's [`Site`].
static SITES: [AtomicU64; 2 * PAGE / 64] = [const { AtomicU64::new(0) }; 2 * PAGE / 64];
/// Counts a replay's sections. It is a futex.
static CHANGES: AtomicU32 = AtomicU32::new(0);
/// Taken after the runtime, and mostly without it, since a thread may stay in that for long.
static ORDER: Mutex<Order> = Mutex::new(Order::new());

/// A thread, how many sections it has had, and how often it has passed without a call since.
type Key = (u64, u64, u64);
/// Where in its page the code lies that takes a lock. Unoptimised C++ takes all at one place, so the other half tells the
/// program's static locks apart, from [`PAGE`] up. The addresses of others may differ in a replay.
type Site = [u16; 2];

#[derive(Clone, Copy)]
struct Taken {
    site: Site,
    /// How many sections had begun.
    after: u64,
    is_section: bool,
}

struct Order {
    /// Whose the last section was.
    holder: Option<u64>,
    /// Passes without a call, which are recorded with the next call. Of each thread's others only the last is.
    passes: Vec<(Key, Taken)>,
    last_passes: BTreeMap<u64, (Key, Taken)>,
    /// The rank's count of messages at the last call that found passes, and how many have found it so.
    idle_calls: (u64, u64),
    /// What the journal has, and the numbers of its sections.
    recorded: BTreeMap<Key, Taken>,
    changes: BTreeSet<u64>,
    exceptions: u32,
}

#[derive(Clone, Copy, Default)]
struct Thread {
    /// The outermost lock that it has taken since its last call: where, and how many times over.
    lock: usize,
    site: Site,
    depth: u32,
    sections: u64,
    passes: u64,
    /// The count of all sections at its last recorded pass.
    passed_after: u64,
}

thread_local!(static THREAD: Cell<Thread> = Cell::default());

#[derive(Clone, Copy, PartialEq)]
enum Wait {
    /// For the sections that first came before.
    Recorded,
    /// For the end of the replay, since the journal ends before this.
    Unrecorded,
}

fn order() -> MutexGuard<'static, Order> {
    ORDER.lock().expect("a panic ends the process")
}

fn is_known(site: Site) -> bool {
    site.into_iter().all(|bit| SITES[usize::from(bit) / 64].load(Relaxed) >> (bit % 64) & 1 == 1)
}

fn learn(site: Site) {
    for bit in site {
        SITES[usize::from(bit) / 64].fetch_or(1 << (bit % 64), Relaxed);
    }
}

impl Thread {
    fn key(self) -> Key {
        (thread_name(), self.sections, self.passes)
    }
}

impl Order {
    const fn new() -> Order {
        Order {
            holder: None,
            passes: Vec::new(),
            last_passes: BTreeMap::new(),
            idle_calls: (0, 0),
            recorded: BTreeMap::new(),
            changes: BTreeSet::new(),
            exceptions: 0,
        }
    }

    /// Whether the journal has the thread come so far.
    fn reaches(&self, key @ (thread, ..): Key) -> bool {
        self.recorded.range(key..=(thread, u64::MAX, u64::MAX)).next().is_some()
    }

    fn wait(&self, key @ (thread, sections, _): Key, site: Site) -> Option<Wait> {
        let begun = SECTIONS.load(SeqCst);
        let latest = self.recorded.range((thread, sections, 0)..=key).next_back();
        if latest.is_some_and(|(_, taken)| taken.site == site && taken.after > begun) {
            return Some(Wait::Recorded);
        }
        let goes_on = self.holder == Some(thread) && !self.changes.contains(&begun);
        (!self.reaches(key) && !goes_on).then_some(Wait::Unrecorded)
    }

    fn record_passes(&mut self, runtime: &mut Runtime) {
        HAS_PASSES.store(false, SeqCst);
        let (passes, last) = (std::mem::take(&mut self.passes), std::mem::take(&mut self.last_passes));
        let passes = passes.into_iter().filter(|(key, _)| !self.recorded.contains_key(key));
        for (key, taken) in passes.chain(last.into_values().filter(|(key, _)| !self.reaches(*key))) {
            runtime.append_taken(key, taken);
        }
    }

    /// The last holder's further sections have no records, so only the roll call can tell that they have been repeated.
    fn notice_end(&mut self, runtime: &mut Runtime) {
        let has_changes = self.changes.last().is_some_and(|last| *last >= SECTIONS.load(SeqCst));
        if !has_changes && !runtime.has_more_to_replay() && !runtime.may_be_repeating() {
            self.end_replay();
        }
    }

    fn end_replay(&mut self) {
        (self.recorded, self.changes) = Default::default();
        IS_REPLAY.store(false, SeqCst);
    }
}

impl Runtime {
    /// Reads all such records ahead, when a process starts.
    pub fn read_lock_order(&self) {
        if !IS_WATCHED.load(Relaxed) {
            return;
        }
        let (arena, mut replay, mut order) = (&self.link.arena, self.link.ticket.replay, order());
        while replay.available(arena) > 0 {
            let header = OutcomeHeader::read(&mut replay, arena);
            let bytes = replay.read_to_vec(arena, header.length as usize);
            if header.kind == LOCKED {
                let (key, site, after, is_section) = postcard::from_bytes(&bytes).expect("`append_taken` made it");
                learn(site);
                order.recorded.insert(key, Taken { site, after, is_section });
                order.changes.extend(is_section.then_some(after));
            }
        }
        order.exceptions = 0;
        // The very first section has a record too, which shows no second thread.
        IS_REPLAY.store(IS_SHARED.load(SeqCst) || order.changes.last().is_some_and(|last| *last > 0), SeqCst);
    }

    fn append_taken(&mut self, key: Key, Taken { site, after, is_section }: Taken) {
        self.append(LOCKED, postcard::to_slice(&(key, site, after, is_section), &mut [0; 64]).expect("it has room"));
    }
}

pub(crate) fn set_captured(is_captured: bool) {
    IS_CAPTURED.store(is_captured, SeqCst);
}

/// From now on more than one thread may make MPI calls.
pub fn watch_locks() {
    if under_agent() && !IS_WATCHED.swap(true, SeqCst) {
        visit().read_lock_order();
        hooks::run(|hooks| (hooks.watch_locks)());
    }
}

/// Takes the program's `lock` by `acquire`, which says whether it has succeeded.
pub fn take_lock(lock: usize, is_static: bool, mut acquire: impl FnMut() -> bool, release: impl Fn()) {
    let which = if is_static { (lock % PAGE) | 1 } else { 0 };
    let (thread, site) = (THREAD.get(), [(stack::return_address() % PAGE) as u16, (PAGE + which) as u16]);
    if thread.depth > 0 || !matches!(caller(), Caller::MpiThread | Caller::OtherThread) {
        if acquire() && thread.depth > 0 && thread.lock == lock {
            THREAD.set(Thread { depth: thread.depth + 1, ..thread });
        }
        return;
    }
    // The lock comes first, since the process may be captured and restored while the thread waits for that.
    let mut is_excepted = false;
    while acquire() {
        if !IS_CAPTURED.load(SeqCst) && (is_excepted || wait_at(thread, site).is_none()) {
            return THREAD.set(Thread { lock, site, depth: 1, ..thread });
        }
        release();
        while IS_CAPTURED.load(SeqCst) {
            // Libc's sleep is a cancellation point and may set `errno`, unlike the function that this stands in for.
            let _ = rustix::thread::nanosleep(&futex::Timespec { tv_sec: 0, tv_nsec: 1_000_000 });
        }
        is_excepted = !await_place(thread, site);
    }
}

fn wait_at(thread: Thread, site: Site) -> Option<Wait> {
    (IS_REPLAY.load(SeqCst) && is_known(site)).then(|| order().wait(thread.key(), site)).flatten()
}

/// False if the thread must go out of its turn, since all others are blocked.
fn await_place(thread: Thread, site: Site) -> bool {
    let pause = PAUSE + PAUSE * u32::from(thread_name() as u8) / 256;
    let timeout = futex::Timespec { tv_sec: 0, tv_nsec: pause.subsec_nanos().into() };
    let (mut progress, mut waited, mut found_stuck) = (0, Duration::ZERO, 0);
    loop {
        let seen = CHANGES.load(SeqCst);
        let Some(wait) = wait_at(thread, site) else { return true };
        let has_timed_out = futex::wait(&CHANGES, futex::Flags::PRIVATE, seen, Some(&timeout)).is_err();
        if !has_timed_out || CHANGES.load(SeqCst) != seen {
            continue;
        }
        let mut runtime = visit();
        runtime.elapsed.excuse_stall();
        order().notice_end(&mut runtime);
        let now = runtime.journal.index + SECTIONS.load(SeqCst);
        drop(runtime);
        if std::mem::replace(&mut progress, now) != now {
            (waited, found_stuck) = (Duration::ZERO, 0);
        }
        waited += pause;
        found_stuck += u32::from(deadlock::all_others_wait(&[&CHANGES, &turns::CHANGES]));
        // Those of which the journal says nothing go first.
        let is_stuck = found_stuck >= if wait == Wait::Unrecorded { 2 } else { 6 };
        if is_stuck || waited > PATIENCE {
            let mut order = order();
            order.exceptions += if wait == Wait::Unrecorded { 1 } else { EXCEPTIONS_MAX / 4 };
            if !is_stuck || order.exceptions > EXCEPTIONS_MAX {
                order.end_replay();
            }
            return false;
        }
    }
}

/// The caller is about to release the program's `lock`.
pub fn leave_lock(lock: usize) {
    let mut thread = THREAD.get();
    if thread.depth == 0 || thread.lock != lock {
        return;
    }
    thread.depth -= 1;
    if thread.depth == 0 && is_known(thread.site) {
        let after = SECTIONS.load(SeqCst);
        let is_news = std::mem::replace(&mut thread.passed_after, after) != after || thread.passes < PASSES_IN_A_ROW;
        if IS_SHARED.load(SeqCst) && under_agent() {
            let (mut order, key) = (order(), thread.key());
            let pass = (key, Taken { site: thread.site, after, is_section: false });
            if is_news && order.passes.len() < PASSES_MAX {
                order.passes.push(pass);
            } else if order.last_passes.len() < PASSES_MAX {
                order.last_passes.insert(key.0, pass);
            }
            HAS_PASSES.store(true, SeqCst);
        }
        thread.passes += 1;
    }
    THREAD.set(thread);
}

/// At the start of each MPI call that communicates. The passes go into the journal first, since a replay must repeat the turn.
#[inline]
pub(crate) fn before_turn() {
    if HAS_PASSES.load(SeqCst) && under_agent() {
        call_after_passes();
    }
}

/// Once that call has its turn.
#[inline]
pub(crate) fn note_call() {
    if IS_WATCHED.load(Relaxed) && THREAD.get().depth > 0 && has_started_threads() && under_agent() {
        begin_section();
    }
}

#[cold]
fn call_after_passes() {
    let mut runtime = visit();
    let (mut order, messages) = (order(), runtime.unnumbered.messages);
    let calls = if order.idle_calls.0 == messages { order.idle_calls.1 + 1 } else { 1 };
    order.idle_calls = (messages, calls);
    if calls <= IDLE_CALLS_MAX {
        order.record_passes(&mut runtime);
    }
}

#[cold]
fn begin_section() {
    let thread = THREAD.get();
    THREAD.set(Thread { depth: 0, sections: thread.sections + 1, passes: 0, ..thread });
    learn(thread.site);
    let (mut runtime, key) = (visit(), thread.key());
    let mut order = order();
    let after = SECTIONS.fetch_add(1, SeqCst);
    let last = order.holder.replace(key.0);
    let change = (last != Some(key.0)).then_some((key, Taken { site: thread.site, after, is_section: true }));
    order.record_passes(&mut runtime);
    if let Some((key, taken)) = change.filter(|(key, _)| !order.recorded.contains_key(key)) {
        runtime.append_taken(key, taken);
    }
    if last.is_some() && change.is_some() {
        IS_SHARED.store(true, SeqCst);
    }
    if IS_REPLAY.load(SeqCst) {
        order.notice_end(&mut runtime);
        CHANGES.fetch_add(1, SeqCst);
        let _ = futex::wake(&CHANGES, futex::Flags::PRIVATE, i32::MAX as u32);
    }
}

/// Under `MPI_THREAD_SERIALIZED` only the last thread to communicate has its clocks recorded. Where timing decides which that
/// is, all of them must. So must the first thread, if it calls `MPI_Wtime` after another has communicated.
pub(crate) fn before_reading(is_mpis_clock: bool) {
    if !IS_WATCHED.load(Relaxed) || turns::is_recorded().is_some() || unnumbered::is_named() {
        return;
    }
    let is_first = thread_name() == unnumbered::FIRST_THREAD;
    let takes_turns = IS_SHARED.load(Relaxed) && (is_first || THREAD.get().sections > 0);
    if takes_turns || is_first && is_mpis_clock && caller() == Caller::OtherThread {
        unnumbered::name_this_thread();
    }
}
