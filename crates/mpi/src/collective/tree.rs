//! The binomial tree that all rooted collectives share.
//!
//! Aligned blocks of 1, 2, 4, ... consecutive ranks merge in pairs. A block is led by the root if the root is in it,
//! and otherwise by its first rank. Two things follow. Ranks that share a machine combine before anything crosses the
//! network, whatever the root. And the brackets of a reduction are the same for every root.

use std::ops::Range;

#[derive(Clone, Copy)]
pub struct Tree {
    me: usize,
    size: usize,
    root: usize,
    /// This rank leads blocks of up to `1 << height` ranks.
    height: u32,
    pub parent: Option<usize>,
}

impl Tree {
    pub fn new(me: usize, size: usize, root: usize) -> Tree {
        let width = size.next_power_of_two();
        let leader = |height: u32| if me >> height == root >> height { root } else { me >> height << height };
        let height = (0..width.ilog2()).find(|&height| leader(height + 1) != me);
        Tree {
            me,
            size,
            root,
            height: height.unwrap_or(width.ilog2()),
            parent: height.map(|height| leader(height + 1)),
        }
    }

    /// The ranks below each child, nearest first. The child is the first of its range.
    pub fn children(self) -> impl DoubleEndedIterator<Item = Range<usize>> {
        (0..self.height).filter_map(move |height| {
            let start = ((self.me >> height) ^ 1) << height;
            let ranks = start..self.size.min(start + (1 << height));
            debug_assert!(!ranks.contains(&self.root));
            (start < self.size).then_some(ranks)
        })
    }

    /// The first of the ranks that this one leads.
    pub fn first(self) -> usize {
        self.me >> self.height << self.height
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_rank_hears_once_and_each_machine_is_entered_once() {
        for size in 1..70 {
            for root in 0..size {
                let mut parents = vec![None; size];
                for me in 0..size {
                    for child in Tree::new(me, size, root).children() {
                        assert_eq!(parents[child.start].replace(me), None);
                    }
                }
                for (me, parent) in parents.iter().enumerate() {
                    assert_eq!(*parent, Tree::new(me, size, root).parent);
                    assert_eq!(parent.is_none(), me == root);
                }
                let crossings = (0..size).filter(|&me| parents[me].is_some_and(|parent| parent / 8 != me / 8));
                assert_eq!(crossings.count(), size.div_ceil(8) - 1);
            }
        }
    }
}
