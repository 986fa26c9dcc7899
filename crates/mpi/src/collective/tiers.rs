//! The tree of the collectives that have no root.
//!
//! As in [`super::tree`], aligned blocks of consecutive ranks merge, each led by its first rank. But short messages are
//! bound by hops, so more than two blocks merge at once. That counts most in a replay, when ranks that shared a machine are
//! spread over many. The top leaders all tell each other, which takes one hop where a root would take two.

use std::iter::{StepBy, successors};
use std::ops::Range;

/// The most leaders at the top.
const SUMMIT: usize = 4;
/// A message of up to this many bytes costs much less to handle than a hop takes.
const SHORT_BYTES: usize = 1 << 10;
/// How many blocks merge at once for such messages: at first, when they mostly share a machine, and further up.
const SHORT_FAN_IN: (usize, usize) = (16, 4);

/// One rank's place.
#[derive(Clone, Copy)]
pub struct Tiers {
    me: usize,
    size: usize,
    /// The ranks that each leader at the summit stands for, a power of two.
    width: usize,
    fan_in: (usize, usize),
}

impl Tiers {
    pub fn new(me: usize, size: usize, bytes: usize) -> Tiers {
        let width = size.div_ceil(SUMMIT).next_power_of_two();
        Tiers { me, size, width, fan_in: if bytes <= SHORT_BYTES { SHORT_FAN_IN } else { (2, 2) } }
    }

    /// The sizes of the blocks before and after each merging.
    fn mergings(self) -> impl Iterator<Item = (usize, usize)> {
        let merging = move |from: usize, fan_in| (from < self.width).then(|| (from, self.width.min(from * fan_in)));
        successors(merging(1, self.fan_in.0), move |&(_, merged)| merging(merged, self.fan_in.1))
    }

    /// The other ranks of each merging that this one leads, the lowest tier first.
    pub fn children(self) -> impl Iterator<Item = StepBy<Range<usize>>> {
        let led = self.mergings().take_while(move |(_, merged)| self.me.is_multiple_of(*merged));
        led.map(move |(block, merged)| (self.me + block..self.size.min(self.me + merged)).step_by(block))
    }

    /// Calls `tell` for each child. The farthest goes first, since it has the most left to do.
    pub fn descend(self, mut tell: impl FnMut(usize)) {
        for tier in (0..self.children().count()).rev() {
            self.children().nth(tier).into_iter().flatten().for_each(&mut tell);
        }
    }

    /// The ranks that `leader` stands for, itself included.
    pub fn block(self, leader: usize) -> Range<usize> {
        let led = self.mergings().map(|(_, merged)| merged).take_while(|&merged| leader.is_multiple_of(merged));
        leader..leader + led.last().unwrap_or(1)
    }

    /// None at the summit.
    pub fn parent(self) -> Option<usize> {
        self.mergings().map(|(_, merged)| self.me / merged * merged).find(|leader| *leader != self.me)
    }

    /// The leaders at the top, in order.
    pub fn summit(self) -> StepBy<Range<usize>> {
        (0..self.size).step_by(self.width)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_rank_hears_once_from_its_parent_or_is_at_the_summit() {
        for (size, bytes) in (1..300).chain([1_024, 1_500]).flat_map(|size| [(size, 8), (size, 1 << 20)]) {
            let mut parents = vec![None; size];
            for me in 0..size {
                Tiers::new(me, size, bytes).descend(|child| assert_eq!(parents[child].replace(me), None));
            }
            for (me, parent) in parents.into_iter().enumerate() {
                let tiers = Tiers::new(me, size, bytes);
                assert_eq!(parent, tiers.parent());
                assert_eq!(parent.is_none(), tiers.summit().any(|leader| leader == me));
            }
        }
    }

    #[test]
    fn a_short_message_climbs_from_16000_ranks_in_five_hops() {
        let hops = |me| successors(Some(me), |&rank| Tiers::new(rank, 16_000, 8).parent()).count() - 1;
        assert_eq!((0..16_000).map(hops).max(), Some(5));
    }
}
