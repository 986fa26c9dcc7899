//! The first use of the logs' memory, which costs far more on some machines than on others (journal/mapped-pages.md).
//!
//! A huge page costs a fraction of its small ones to get, map, write and free. But where the kernel must make room for it, or
//! a hypervisor has taken it back, it costs several times as much, and in one stall. So they are taken while they prove quick.

use rustix::mm::Advice;
use rustix::time::{ClockId, clock_gettime};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::arena::{Arena, BLOCK, FIRST_ON_DISK};

/// The blocks of a huge page.
const HUGE: u32 = ((2 << 20) / BLOCK) as u32;
/// Logs that stay below this block get no huge page.
const FIRST_HUGE: u32 = 4 * HUGE;
/// What the small pages of a huge one cost in all.
const WORTH: Duration = Duration::from_micros(2500);
/// The most that quick huge pages make up for a slow one.
const MOST_SAVED: Duration = Duration::from_millis(20);
/// After a slow one, the next is tried once the logs have grown by this factor.
const BACK_OFF: u32 = 4;
/// The most blocks that are touched before they are needed: 256 MiB.
const WARM_AHEAD: u32 = 1 << 14;

/// Only speed depends on any of this.
#[repr(C, align(64))]
pub(crate) struct FreshPages {
    /// Blocks of memory below this have been touched, or soon will be.
    pub warmed: AtomicU32,
    /// No huge page is tried below this block.
    small_until: AtomicU32,
    saved_nanos: AtomicU64,
    spent_nanos: AtomicU64,
}

fn timed<T>(clock: ClockId, work: impl FnOnce() -> T) -> (T, Duration) {
    let now = || Duration::try_from(clock_gettime(clock)).unwrap_or_default();
    let began = now();
    (work(), now().saturating_sub(began))
}

impl FreshPages {
    /// The first block from `block` on at which a huge page will be tried.
    fn next_huge(&self, block: u32) -> u32 {
        let small_until = self.small_until.load(Relaxed).max(self.warmed.load(Relaxed));
        block.max(small_until).clamp(FIRST_HUGE, FIRST_ON_DISK).next_multiple_of(HUGE)
    }

    /// Takes note of how long the huge page at `block` took, or that it was refused.
    fn judge(&self, block: u32, took: Option<Duration>) {
        let allowed = Duration::from_nanos(self.saved_nanos.load(Relaxed)).min(MOST_SAVED) + WORTH;
        let saved = took.and_then(|took| allowed.checked_sub(took));
        self.saved_nanos.store(saved.unwrap_or_default().as_nanos() as u64, Relaxed);
        if saved.is_none() {
            self.small_until.fetch_max(BACK_OFF * block, Relaxed);
        }
    }
}

impl Arena {
    /// Consecutive blocks that have never been used: `most`, rounded up to the end of a `run`, within one huge page.
    /// Only runs get their pages at once.
    pub(crate) fn take_fresh(&self, most: u32, run: u32) -> Option<(u32, u32)> {
        let (header, pages) = (self.header(), &self.header().fresh_pages);
        let is_huge = |first| run > 1 && pages.next_huge(first) == first;
        let wanted = |first: u32| {
            let count = if is_huge(first) { HUGE } else { (first + most).next_multiple_of(run) - first };
            count.min(HUGE - first % HUGE)
        };
        let limit = header.memory_blocks.load(Relaxed).min(FIRST_ON_DISK);
        let (first, count) = header.memory.take_fresh(self.block_links(), limit, wanted)?;
        if run > 1 {
            let ((), took) = timed(ClockId::ThreadCPUTime, || {
                if !(count == HUGE && is_huge(first) && self.make_huge(first)) {
                    self.populate(first, count);
                }
            });
            pages.spent_nanos.fetch_add(took.as_nanos() as u64, Relaxed);
        }
        Some((first, count))
    }

    /// Asks for one huge page from block `first` on. Since Linux 6.1 that works whatever is set for shared memory, but `deny`.
    fn make_huge(&self, first: u32) -> bool {
        const SYS_MADVISE: isize = 28;
        const MADV_COLLAPSE: usize = 25;
        let (is_made, took) = timed(ClockId::Monotonic, || {
            // The kernel collapses no range that is all a hole.
            self.populate(first, 1);
            let mut result = SYS_MADVISE;
            // SAFETY: the blocks are mapped, and the advice changes no byte. rustix lacks it, and libc's would set `errno`.
            unsafe {
                std::arch::asm!("syscall", inout("rax") result, in("rdi") self.block(first), in("rsi") HUGE as usize * BLOCK,
                    in("rdx") MADV_COLLAPSE, out("rcx") _, out("r11") _, options(nostack));
            }
            result == 0
        });
        self.header().fresh_pages.judge(first, is_made.then_some(took));
        is_made
    }

    /// Has consecutive blocks of memory backed by pages and mapped, which in one call costs less than a fault for each.
    pub(crate) fn populate(&self, first: u32, count: u32) {
        let (start, length) = (self.block(first).cast(), count as usize * BLOCK);
        // Shared memory that is mapped by a read is writable too, and only a read maps the pages that exist in batches.
        // SAFETY: the blocks are mapped, and the advice changes no byte.
        let _ = unsafe { rustix::mm::madvise(start, length, Advice::LinuxPopulateRead) };
    }

    /// Touches up to `most` blocks of those that a growing log will take next, if any is left. Fresh pages cost several times
    /// the copy into them, and a rank that waits has the time.
    pub fn warm_ahead(&self, most: u32) -> bool {
        let (header, pages) = (self.header(), &self.header().fresh_pages);
        let fresh = header.memory.fresh.load(Relaxed);
        let ahead = pages.next_huge(fresh).min(fresh + (fresh / 2).min(WARM_AHEAD));
        let limit = header.memory_blocks.load(Relaxed).min(ahead);
        let next = |warmed: u32| (warmed.max(fresh) < limit).then(|| limit.min(warmed.max(fresh) + most));
        let Ok(warmed) = pages.warmed.fetch_update(Relaxed, Relaxed, next) else { return false };
        self.populate(warmed.max(fresh), most.min(limit - warmed.max(fresh)));
        true
    }

    /// The processor time that writers have spent on fresh pages since this was last asked. Only a hint.
    pub fn take_fresh_page_time(&self) -> Duration {
        Duration::from_nanos(self.header().fresh_pages.spent_nanos.swap(0, Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tape::tests::arena_of;

    #[test]
    fn huge_pages_are_taken_while_they_save_time_and_tried_ever_more_rarely_otherwise() {
        let arena = arena_of(1 << 30);
        let pages = &arena.header().fresh_pages;
        let after = |block, took| {
            pages.judge(block, took);
            pages.next_huge(block + 1)
        };
        assert_eq!(pages.next_huge(1), 4 * HUGE);
        assert_eq!(after(4 * HUGE, Some(WORTH / 5)), 5 * HUGE);
        assert_eq!(after(5 * HUGE, Some(WORTH * 3 / 2)), 6 * HUGE);
        assert_eq!(after(6 * HUGE, Some(WORTH * 3 / 2)), 24 * HUGE);
        assert_eq!(after(24 * HUGE, None), 96 * HUGE);
    }
}
