//! Blocks that the agent keeps for its inboxes.
//!
//! An inbox's bytes are done with as soon as they are read. Were its blocks freed, a log would take them, and the inbox
//! would for ever get others, which are not mapped in the agent or in the reader.

use std::sync::atomic::Ordering::Relaxed;

use crate::arena::{Arena, FIRST_ON_DISK, Pressure};
use crate::tape::TapeId;

/// The most blocks that are kept: 4 MiB.
const MOST: usize = 256;
/// Inboxes share their blocks, and so a free list.
const INBOXES: TapeId = TapeId(0);

/// Trimmed blocks, which count as used until they are [released](Stash::release).
#[derive(Default)]
pub struct Stash(Vec<u32>);

impl Stash {
    /// Takes over a chain of `count` blocks, and frees what it has no room for.
    pub(crate) fn put(&mut self, arena: &Arena, mut first: u32, mut count: u32) {
        while count > 0 && self.0.len() < MOST && first < FIRST_ON_DISK {
            self.0.push(first);
            (first, count) = (arena.link(first).load(Relaxed), count - 1);
        }
        arena.give_back_blocks(INBOXES, first, count);
    }

    /// As [`Arena::take_blocks`].
    pub(crate) fn take(&mut self, arena: &Arena, most: u32) -> (u32, u32) {
        self.0.pop().map_or_else(|| arena.take_blocks(INBOXES, most, most, Pressure::Spill), |block| (block, 1))
    }

    /// Frees them all.
    pub fn release(&mut self, arena: &Arena) {
        self.0.drain(..).for_each(|block| arena.give_back_blocks(INBOXES, block, 1));
    }
}
