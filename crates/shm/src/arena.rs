//! The mapping, its blocks, and the bells that wake ranks and the agent.

use rustix::fs::{FallocateFlags, MemfdFlags};
use rustix::mm::{Advice, MapFlags, ProtFlags};
use rustix::thread::futex;
use serde::{Deserialize, Serialize};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::*, fence};
use std::time::Duration;

use crate::doorbell::{Doorbell, DoorbellState};
use crate::tape::{Cursor, TapeHeader, TapeId};

/// Tapes grow and shrink by this many bytes.
pub const BLOCK: usize = 16 << 10;

const BERTHS: usize = 1 << 14;
const TAPES: usize = 1 << 21;
/// Memory and spill together: 1 TiB.
const BLOCKS: usize = 1 << 26;
/// A writer is slowed no further once this many budgets have spilled.
const MOST_EXCESS: u32 = 50;
/// The most blocks that are touched before they are needed: 256 MiB.
const WARM_AHEAD: u32 = 1 << 14;

const BERTHS_AT: usize = 4096;
const TAPES_AT: usize = BERTHS_AT + BERTHS * size_of::<Berth>();
const TAPE_LINKS_AT: usize = TAPES_AT + TAPES * size_of::<TapeHeader>();
const BLOCK_LINKS_AT: usize = TAPE_LINKS_AT + TAPES * 4;
const BLOCKS_AT: usize = (BLOCK_LINKS_AT + BLOCKS * 4).next_multiple_of(2 << 20);
const SPAN: usize = BLOCKS_AT + BLOCKS * BLOCK;

/// Asks for a cache line.
#[inline]
pub(crate) fn prefetch(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: a prefetch is a hint, and cannot fault.
    unsafe { _mm_prefetch(address.cast(), _MM_HINT_T0) }
}

/// A lock-free supply of numbers: those given back first, then fresh ones. Zero means none.
#[repr(C, align(64))]
struct Supply {
    /// The top of the stack, and above it a count of changes that defeats ABA.
    top: AtomicU64,
    fresh: AtomicU32,
    used: AtomicU32,
}

impl Supply {
    /// The first of up to `most` numbers that were given back, which `links` chains, and how many they are.
    fn reuse(&self, links: &[AtomicU32], most: u32) -> Option<(u32, u32)> {
        let mut count = 0;
        let popped = self.top.fetch_update(AcqRel, Acquire, |top| {
            let mut rest = top as u32;
            count = 0;
            while rest != 0 && count < most {
                (rest, count) = (links[rest as usize].load(Relaxed), count + 1);
            }
            (count > 0).then(|| Self::changed(top, rest))
        });
        let first = popped.ok()? as u32;
        self.used.fetch_add(count, Relaxed);
        Some((first, count))
    }

    /// As [`Self::reuse`], for consecutive numbers below `limit` that have never been taken.
    fn take_fresh(&self, links: &[AtomicU32], limit: u32, most: u32) -> Option<(u32, u32)> {
        let after = |fresh: u32| (fresh < limit).then_some(limit.min(fresh + most));
        let first = self.fresh.fetch_update(Relaxed, Relaxed, after).ok()?;
        let end = after(first)?;
        (first + 1..end).for_each(|number| links[number as usize - 1].store(number, Relaxed));
        self.used.fetch_add(end - first, Relaxed);
        Some((first, end - first))
    }

    fn take(&self, links: &[AtomicU32], limit: u32, most: u32) -> Option<(u32, u32)> {
        self.reuse(links, most).or_else(|| self.take_fresh(links, limit, most))
    }

    /// Gives back `count` numbers, which `links` already chains from `first` to `last`.
    fn give_back(&self, links: &[AtomicU32], (first, last): (u32, u32), count: u32) {
        let _ = self.top.fetch_update(AcqRel, Acquire, |top| {
            links[last as usize].store(top as u32, Relaxed);
            Some(Self::changed(top, first))
        });
        self.used.fetch_sub(count, Relaxed);
    }

    fn changed(top: u64, number: u32) -> u64 {
        (top >> 32).wrapping_add(1) << 32 | u64::from(number)
    }
}

#[repr(C, align(64))]
struct Line(AtomicU32);

#[repr(C)]
struct Header {
    memory: Supply,
    spill: Supply,
    tapes: Supply,
    doorbell: DoorbellState,
    round: Line,
    /// Blocks of memory below this have been touched, or soon will be.
    warmed: Line,
    memory_blocks: AtomicU32,
    spinning: AtomicU32,
    saving: AtomicBool,
}

/// Which berth a rank's process has in the arena. Never zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BerthId(pub u32);

/// What one rank's process shows to the others.
#[repr(C, align(128))]
pub struct Berth {
    /// A futex: the tape that the rank sleeps on, [`Berth::ANY`], or zero while it is awake.
    asleep_on: Line,
    _apart: Line,
    /// The tape that the rank spins on or zero, and its place there. Like `core`, only ever a hint.
    spins_on: AtomicU32,
    spins_at: AtomicU64,
    /// Where the rank last spun for long.
    pub core: AtomicU32,
    /// For how many microseconds something else had its core while it spun. The agent takes the count.
    pub displaced: AtomicU32,
    /// Every choice before this one was made; those without a record came out as usual.
    pub polled: AtomicU64,
    /// The process that took the berth.
    pub pid: AtomicU32,
}

impl Berth {
    const ANY: u32 = u32::MAX;

    /// Says where the rank spins until there is more to read, or that it has stopped.
    #[inline]
    pub fn set_spinning(&self, on: Option<Cursor>) {
        self.spins_at.store(on.map_or(0, |cursor| cursor.offset), Relaxed);
        self.spins_on.store(on.map_or(0, |cursor| cursor.tape.0), Relaxed);
    }

    /// Whether the rank has no better use for its core than to spin.
    pub fn spins_in_vain(&self, arena: &Arena) -> bool {
        let tape = self.spins_on.load(Relaxed);
        tape != 0 && TapeId(tape).end(arena) == self.spins_at.load(Relaxed)
    }

    /// Whether the rank sleeps, and so would not call an agent that dozes.
    pub fn is_asleep(&self) -> bool {
        self.asleep_on.0.load(Relaxed) != 0
    }

    /// Sleeps until `tape` (or any, for `None`) grows, mail comes or `timeout` passes; not at all if `ready`.
    pub fn sleep(&self, tape: Option<TapeId>, timeout: Duration, ready: impl FnOnce() -> bool) {
        let key = tape.map_or(Self::ANY, |tape| tape.0);
        self.asleep_on.0.store(key, Relaxed);
        fence(SeqCst);
        if !ready() {
            let timeout = futex::Timespec { tv_sec: timeout.as_secs() as _, tv_nsec: timeout.subsec_nanos().into() };
            let _ = futex::wait(&self.asleep_on.0, futex::Flags::empty(), key, Some(&timeout));
        }
        self.asleep_on.0.store(0, Relaxed);
    }

    /// The address of the futex in [`Self::sleep`], for the rank's other threads to end that early.
    pub fn futex_address(&self) -> usize {
        self.asleep_on.0.as_ptr() as usize
    }

    /// Wakes the rank if it waits for `tape`; with `None`, whatever it waits for. A fence must come first.
    #[inline]
    pub(crate) fn wake(&self, tape: Option<TapeId>) {
        let key = self.asleep_on.0.load(Relaxed);
        if key != 0 && (key == Self::ANY || tape.is_none_or(|tape| tape.0 == key)) {
            self.asleep_on.0.store(0, Relaxed);
            let _ = futex::wake(&self.asleep_on.0, futex::Flags::empty(), 1);
        }
    }
}

/// What a writer does when the log's memory is used up.
#[derive(Clone, Copy, PartialEq)]
pub enum Pressure {
    /// Spill at once. The agent must never wait.
    Spill,
    /// Slow down first, so that checkpoints can catch up and free memory.
    SlowDown,
}

/// Whether a waiting rank spins before it sleeps.
#[derive(Clone, Copy, PartialEq)]
pub enum Spinning {
    /// Ranks share cores.
    Never,
    /// It has a core to itself, and a transfer could use the idle time.
    Briefly,
    /// It has a core to itself.
    Freely,
}

/// One job's shared memory on one machine. Blocks beyond the budget lie in a spill file.
pub struct Arena {
    base: *mut u8,
    memory: OwnedFd,
    spill: OwnedFd,
    doorbell: OwnedFd,
}

// SAFETY: the mapping is made to be shared; it is reached through atomics, or through blocks that have one writer.
unsafe impl Send for Arena {}
// SAFETY: as for `Send`.
unsafe impl Sync for Arena {}

impl Arena {
    /// Where a rank maps the arena: far from anything that the kernel would give the program.
    pub const IN_RANKS: std::ops::Range<usize> = 0x2000_0000_0000..0x2000_0000_0000 + SPAN;
    /// The most processes that can have berths at once.
    pub const BERTHS: u32 = BERTHS as u32 - 1;

    /// A new arena with `budget` bytes of memory for tapes. Ranks wake the agent through the eventfd `doorbell`.
    pub fn create(budget: u64, spill: OwnedFd, doorbell: OwnedFd) -> io::Result<Arena> {
        let blocks = (budget as usize / BLOCK).clamp(64, BLOCKS / 2);
        let memory = rustix::fs::memfd_create("holdfast-log", MemfdFlags::CLOEXEC)?;
        rustix::fs::ftruncate(&memory, (BLOCKS_AT + blocks * BLOCK) as u64)?;
        let arena = Self::map(None, memory, spill, doorbell)?;
        let header = arena.header();
        header.memory_blocks.store(blocks as u32, Relaxed);
        header.memory.fresh.store(1, Relaxed);
        header.tapes.fresh.store(1, Relaxed);
        header.spill.fresh.store(blocks as u32, Relaxed);
        Ok(arena)
    }

    /// Maps an existing arena in a rank.
    pub fn join(memory: OwnedFd, spill: OwnedFd, doorbell: OwnedFd) -> io::Result<Arena> {
        Self::map(Some(Self::IN_RANKS.start), memory, spill, doorbell)
    }

    fn map(at: Option<usize>, memory: OwnedFd, spill: OwnedFd, doorbell: OwnedFd) -> io::Result<Arena> {
        let size = rustix::fs::fstat(&memory)?.st_size as usize;
        let access = ProtFlags::READ | ProtFlags::WRITE;
        let shared = MapFlags::SHARED | MapFlags::NORESERVE;
        let placed = if at.is_some() { MapFlags::FIXED_NOREPLACE } else { MapFlags::empty() };
        // SAFETY: the first mapping replaces nothing, and the second only the tail of the first.
        let base = unsafe {
            let base = rustix::mm::mmap(at.unwrap_or(0) as _, SPAN, access, shared | placed, &memory, 0)?;
            rustix::mm::mmap(base.add(size), SPAN - size, access, shared | MapFlags::FIXED, &spill, 0)?;
            // Otherwise the kernel ranks each page by its use when a process ends, which takes 0.4 s a GiB.
            let _ = rustix::mm::madvise(base, size, Advice::Sequential);
            base
        };
        Ok(Arena { base: base.cast(), memory, spill, doorbell })
    }

    /// The memory, spill file and doorbell, for a rank to inherit.
    pub fn descriptors(&self) -> [BorrowedFd<'_>; 3] {
        [self.memory.as_fd(), self.spill.as_fd(), self.doorbell.as_fd()]
    }

    #[inline]
    fn table<T>(&self, at: usize, count: usize) -> &[T] {
        // SAFETY: callers name a table of the layout above, whose items are atomics and valid when zeroed.
        unsafe { std::slice::from_raw_parts(self.base.add(at).cast(), count) }
    }

    #[inline]
    fn header(&self) -> &Header {
        &self.table(0, 1)[0]
    }

    /// The berth of this number.
    #[inline]
    pub fn berth(&self, berth: BerthId) -> &Berth {
        &self.table(BERTHS_AT, BERTHS)[berth.0 as usize]
    }

    #[inline]
    pub(crate) fn tape(&self, tape: TapeId) -> &TapeHeader {
        &self.table(TAPES_AT, TAPES)[tape.0 as usize]
    }

    #[inline]
    pub(crate) fn block_links(&self) -> &[AtomicU32] {
        self.table(BLOCK_LINKS_AT, BLOCKS)
    }

    #[inline]
    pub(crate) fn block(&self, block: u32) -> *mut u8 {
        assert!((1..BLOCKS).contains(&(block as usize)), "a tape's chain of blocks is damaged");
        self.base.wrapping_add(BLOCKS_AT + block as usize * BLOCK)
    }

    pub(crate) fn take_tape(&self) -> TapeId {
        let taken = self.header().tapes.take(self.table(TAPE_LINKS_AT, TAPES), TAPES as u32, 1);
        TapeId(taken.expect("a machine has at most two million open streams").0)
    }

    pub(crate) fn give_back_tape(&self, tape: TapeId) {
        self.header().tapes.give_back(self.table(TAPE_LINKS_AT, TAPES), (tape.0, tape.0), 1);
    }

    /// The first of a chain of up to `most` blocks, and its length.
    pub(crate) fn take_blocks(&self, most: u32, pressure: Pressure) -> (u32, u32) {
        let header = self.header();
        let memory_blocks = header.memory_blocks.load(Relaxed);
        if let Some(chain) = header.memory.reuse(self.block_links(), most) {
            return chain;
        }
        if let Some((first, count)) = header.memory.take_fresh(self.block_links(), memory_blocks, most) {
            // A single block may be a quiet tape's, and stay all but empty.
            if most > 1 && first + count > header.warmed.0.load(Relaxed) {
                self.populate(first, count);
            }
            return (first, count);
        }
        // A rank never waits for room outright, since its receiver may be waiting for this very rank. It only slows
        // down, the more the further it is over budget.
        let spilled = header.spill.used.load(Relaxed);
        if pressure == Pressure::SlowDown && spilled.is_multiple_of(16) {
            // With relief on its way it all but stops, which also leaves the core to the transfer.
            let awaits_relief = spilled >= memory_blocks / 2 && header.saving.load(Relaxed);
            let excess = if awaits_relief { MOST_EXCESS } else { (spilled / memory_blocks).min(MOST_EXCESS) };
            std::thread::sleep(Duration::from_millis(2 + 2 * u64::from(excess)));
        }
        let (block, _) = header.spill.take(self.block_links(), BLOCKS as u32, 1).expect("a log holds at most 1 TiB");
        let at = u64::from(block - memory_blocks) * BLOCK as u64;
        while let Err(error) = rustix::fs::fallocate(&self.spill, FallocateFlags::empty(), at, BLOCK as u64) {
            assert!(pressure == Pressure::SlowDown, "the log is over its budget and cannot spill to disk: {error}");
            std::thread::sleep(Duration::from_millis(50));
            if let Some(freed) = header.memory.take(self.block_links(), memory_blocks, most) {
                self.give_back_blocks(block, 1);
                return freed;
            }
        }
        (block, 1)
    }

    /// Readies a block of one's own for writing.
    #[inline]
    pub(crate) fn enter_block(&self, block: u32) {
        // A block last used by another process is not mapped in this one. A read maps its neighbours too, where a write
        // would fault on each page.
        // SAFETY: the block is mapped, and nobody else writes to it.
        unsafe { self.block(block).read_volatile() };
        // The link names the block that is likely to be next, whose read then need not wait for memory.
        prefetch(self.block(self.block_links()[block as usize].load(Relaxed).max(1)));
    }

    /// Frees a chain of `count` blocks. They keep their order, and go in one step where writers would contend for each.
    pub(crate) fn give_back_blocks(&self, mut first: u32, mut count: u32) {
        let (header, links) = (self.header(), self.block_links());
        let in_memory = |block: u32| block < header.memory_blocks.load(Relaxed);
        let after = |block: u32| links[block as usize].load(Relaxed);
        while count > 0 {
            let (mut last, mut run) = (first, 1);
            while run < count && in_memory(after(last)) == in_memory(first) {
                (last, run) = (after(last), run + 1);
            }
            let (supply, next) = (if in_memory(first) { &header.memory } else { &header.spill }, after(last));
            supply.give_back(links, (first, last), run);
            (first, count) = (next, count - run);
        }
    }

    /// Has the first `bytes` of memory for tapes backed by pages, without changing them. This takes a while.
    pub fn warm(&self, bytes: u64) {
        let blocks = self.header().memory_blocks.load(Relaxed).min((bytes / BLOCK as u64) as u32);
        for block in (1..blocks.saturating_sub(64)).step_by(64) {
            self.populate(block, 64);
        }
    }

    /// Has consecutive blocks of memory backed by pages, which in one call costs less than a fault for each.
    fn populate(&self, first: u32, count: u32) {
        let (start, length) = (self.block(first).cast(), count as usize * BLOCK);
        // SAFETY: the blocks are mapped, and the advice changes no byte.
        let _ = unsafe { rustix::mm::madvise(start, length, Advice::LinuxPopulateWrite) };
    }

    /// Touches one block of those that a growing log will take next, if any is left. Fresh pages cost several times
    /// the copy into them, and a rank that waits has the time.
    pub fn warm_ahead(&self) -> bool {
        let header = self.header();
        let fresh = header.memory.fresh.load(Relaxed);
        let limit = header.memory_blocks.load(Relaxed).min(fresh + (fresh / 2).min(WARM_AHEAD));
        let next = |warmed: u32| Some(warmed.max(fresh) + 1).filter(|next| *next <= limit);
        let Ok(warmed) = header.warmed.0.fetch_update(Relaxed, Relaxed, next) else { return false };
        self.populate(warmed.max(fresh), 1);
        true
    }

    /// Says whether every rank here has a checkpoint on its way to being saved.
    pub fn set_saving(&self, saving: bool) {
        self.header().saving.store(saving, Relaxed);
    }

    /// Bytes that tapes hold, spilled ones included.
    pub fn used(&self) -> u64 {
        let header = self.header();
        u64::from(header.memory.used.load(Relaxed) + header.spill.used.load(Relaxed)) * BLOCK as u64
    }

    /// What a waiting rank may do with its core.
    #[inline]
    pub fn spinning(&self) -> Spinning {
        [Spinning::Never, Spinning::Briefly, Spinning::Freely][self.header().spinning.load(Relaxed) as usize]
    }

    /// Sets [`Self::spinning`].
    pub fn set_spinning(&self, spinning: Spinning) {
        if self.spinning() != spinning {
            self.header().spinning.store(spinning as u32, Relaxed);
        }
    }

    /// The number that ranks stamp their outcomes with; see [`crate::collect_outcomes`].
    #[inline]
    pub fn round(&self) -> &AtomicU32 {
        &self.header().round.0
    }

    /// How ranks call the agent.
    #[inline]
    pub fn doorbell(&self) -> Doorbell<'_> {
        Doorbell { state: &self.header().doorbell, eventfd: self.doorbell.as_fd() }
    }
}

impl Drop for Arena {
    fn drop(&mut self) {
        // SAFETY: every reference into the mapping borrows `self`.
        let _ = unsafe { rustix::mm::munmap(self.base.cast(), SPAN) };
    }
}
