//! Free blocks within the budget, kept for the tape that last had them.
//!
//! A page costs each process that maps it several times the copy into it. With one list, every rank of a machine would in
//! time map every page. With a list for each tape, only its writer and its reader do (journal/mapped-pages.md).

use std::sync::atomic::Ordering::Relaxed;

use crate::arena::Arena;
use crate::supply::Supply;
use crate::tape::{Cursor, TapeId};

/// More tapes than this share lists.
pub(crate) const FREE_LISTS: usize = 1024;
/// A busy tape gets this many consecutive blocks at once, since a fault maps a page's neighbours too.
const RUN: u32 = 16;
/// A tape is busy once it has carried so many bytes. The block of a quiet one may stay all but empty.
const BUSY_FROM: u64 = 64 << 10;
/// Tapes keep their free blocks while those are under one in so many, which bounds the memory that this costs.
const SLACK: u32 = 8;

impl Cursor {
    /// How many blocks its tape should get at once, if it needs `most` and has none left.
    pub(crate) fn run(&self, most: u32) -> u32 {
        if self.offset >= BUSY_FROM || most > 1 { RUN } else { 1 }
    }
}

impl Arena {
    fn free_list(&self, tape: TapeId) -> &Supply {
        &self.free_lists()[tape.0 as usize % FREE_LISTS]
    }

    /// The first of a chain of up to `most` blocks, and its length. The rest of a `run` is kept for the tape.
    pub(crate) fn take_within_budget(&self, tape: TapeId, most: u32, run: u32) -> Option<(u32, u32)> {
        let memory = &self.header().memory;
        let refill = || {
            let touched = memory.fresh.load(Relaxed);
            let has_plenty = touched.saturating_sub(memory.used.load(Relaxed)) > touched / SLACK + 1;
            let steal = || self.steal(most.max(run));
            has_plenty.then(steal).flatten().or_else(|| self.take_fresh(most, run)).or_else(steal)
        };
        let (first, count) = self.reuse(self.free_list(tape), most).or_else(refill)?;
        if count > most {
            let after = |block, steps| (0..steps).fold(block, |block, _| self.link(block).load(Relaxed));
            let rest = after(first, most);
            self.keep_for(tape, (rest, after(rest, count - most - 1)), count - most);
        }
        Some((first, count.min(most)))
    }

    fn reuse(&self, list: &Supply, most: u32) -> Option<(u32, u32)> {
        let (first, count) = list.reuse(self.block_links(), most)?;
        self.header().memory.used.fetch_add(count, Relaxed);
        Some((first, count))
    }

    /// Takes from the lists in turn, so that no tape loses all of its blocks to one that grows.
    fn steal(&self, most: u32) -> Option<(u32, u32)> {
        let header = self.header();
        let lists = header.tapes.fresh.load(Relaxed).min(FREE_LISTS as u32);
        let turn = header.next_to_steal_from.0.load(Relaxed).min(lists);
        (turn..lists).chain(0..turn).find_map(|index| {
            let chain = self.reuse(&self.free_lists()[index as usize], most)?;
            header.next_to_steal_from.0.store(index + 1, Relaxed);
            Some(chain)
        })
    }

    /// Frees a chain of `count` blocks within the budget, given by its first and its last.
    pub(crate) fn keep_for(&self, tape: TapeId, chain: (u32, u32), count: u32) {
        self.free_list(tape).give_back(self.block_links(), chain, count);
        self.header().memory.used.fetch_sub(count, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::arena::{BLOCK, Pressure};
    use crate::tape::tests::arena_of;
    use std::collections::BTreeSet;

    #[test]
    fn busy_tapes_get_their_own_pages_back_after_each_trim() {
        let (arena, mut mapped) = (arena_of(1 << 30), BTreeSet::new());
        let mut tapes = [0; 4].map(|offset| [Cursor::new_tape(&arena, offset); 2]);
        for _ in 0..8 {
            for turn in 0..2048 {
                let [_, tail] = &mut tapes[turn % 4];
                tail.write(&arena, &[1; BLOCK], Pressure::Spill);
                tail.publish(&arena);
                mapped.insert((turn % 4, tail.block / 4));
            }
            tapes.iter_mut().for_each(|[head, tail]| head.trim(&arena, tail.offset));
        }
        // A fault maps four blocks. With one list, each tape would come to nearly all 512 of those.
        assert!(mapped.len() < 2 * 512, "{} faults", mapped.len());
    }

    #[test]
    fn tapes_that_are_busy_in_turn_use_the_same_memory() {
        let arena = arena_of(1 << 30);
        for _ in 0..8 {
            let [mut head, mut tail] = [Cursor::new_tape(&arena, 0); 2];
            (0..400).for_each(|_| tail.write(&arena, &[1; BLOCK], Pressure::Spill));
            tail.publish(&arena);
            head.trim(&arena, tail.offset);
        }
        assert!(arena.header().memory.fresh.load(Relaxed) <= 410 * SLACK / (SLACK - 1) + RUN);
        assert_eq!(arena.used(), 8 * BLOCK as u64);
    }
}
