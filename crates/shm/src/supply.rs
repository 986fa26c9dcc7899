//! Free lists of blocks and tapes.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::*};

/// A lock-free supply of numbers: those given back first, then fresh ones. Zero means none. Whoever takes one checks it.
#[repr(C, align(64))]
pub(crate) struct Supply {
    /// The top of the stack, and above it a count of changes that defeats ABA.
    top: AtomicU64,
    pub fresh: AtomicU32,
    pub used: AtomicU32,
}

impl Supply {
    /// The first of up to `most` numbers that were given back, which `links` chains, and how many they are.
    pub fn reuse(&self, links: &[AtomicU32], most: u32) -> Option<(u32, u32)> {
        let mut count = 0;
        let popped = self.top.fetch_update(AcqRel, Acquire, |top| {
            let mut rest = top as u32;
            count = 0;
            while rest != 0 && count < most {
                (rest, count) = (links.get(rest as usize).map_or(0, |link| link.load(Relaxed)), count + 1);
            }
            (count > 0).then(|| Self::changed(top, rest))
        });
        let first = popped.ok()? as u32;
        self.used.fetch_add(count, Relaxed);
        Some((first, count))
    }

    /// As [`Self::reuse`], for consecutive numbers below `limit` that have never been taken. `most` is given the first.
    pub fn take_fresh(&self, links: &[AtomicU32], limit: u32, most: impl Fn(u32) -> u32) -> Option<(u32, u32)> {
        let after = |fresh: u32| (fresh < limit).then(|| limit.min(fresh + most(fresh)));
        let first = self.fresh.fetch_update(Relaxed, Relaxed, after).ok()?;
        let end = after(first)?;
        (first + 1..end).for_each(|number| links[number as usize - 1].store(number, Relaxed));
        self.used.fetch_add(end - first, Relaxed);
        Some((first, end - first))
    }

    pub fn take(&self, links: &[AtomicU32], limit: u32, most: u32) -> Option<(u32, u32)> {
        self.reuse(links, most).or_else(|| self.take_fresh(links, limit, |_| most))
    }

    /// Gives back `count` numbers, which `links` already chains from `first` to `last`.
    pub fn give_back(&self, links: &[AtomicU32], (first, last): (u32, u32), count: u32) {
        let _ = self.top.fetch_update(AcqRel, Acquire, |top| {
            links.get(last as usize)?.store(top as u32, Relaxed);
            Some(Self::changed(top, first))
        });
        self.used.fetch_sub(count, Relaxed);
    }

    /// Whether no number has been given back.
    pub fn is_empty(&self) -> bool {
        self.top.load(Relaxed) as u32 == 0
    }

    fn changed(top: u64, number: u32) -> u64 {
        (top >> 32).wrapping_add(1) << 32 | u64::from(number)
    }
}
