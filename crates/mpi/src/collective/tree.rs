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

/// The tree for the pieces of a pipeline, where what a rank sends counts for more than the depth. Eight blocks merge at once,
/// and their leaders pass a piece along in a line. It too enters each aligned block once.
pub struct Chains {
    pub parent: Option<usize>,
    /// The farthest first.
    pub children: Vec<usize>,
}

impl Chains {
    const LINKS: usize = 8;

    pub fn new(me: usize, size: usize, root: usize) -> Chains {
        let leader = |rank: usize, width: usize| if rank / width == root / width { root } else { rank / width * width };
        let (mut chains, mut width) = (Chains { parent: None, children: Vec::new() }, 1);
        while width < size && chains.parent.is_none() {
            let head = leader(me, width * Self::LINKS);
            let line = (0..Self::LINKS).map(|link| leader(head ^ (link * width), width)).filter(|&rank| rank < size);
            chains.parent = line.clone().take_while(|&rank| rank != me).last();
            chains.children.extend(line.skip_while(|&rank| rank != me).nth(1));
            width *= Self::LINKS;
        }
        chains.children.reverse();
        chains
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chains_reach_every_rank_and_enter_each_machine_once() {
        for (size, root) in (1..140).flat_map(|size| (0..size).map(move |root| (size, root))) {
            let (mut edges, mut reached) = (Vec::new(), vec![(None, root)]);
            while let Some((parent, me)) = reached.pop() {
                let chains = Chains::new(me, size, root);
                assert_eq!(chains.parent, parent);
                assert!(chains.children.len() <= if size <= 8 { 1 } else { 3 });
                edges.extend(parent.map(|parent| (parent, me)));
                reached.extend(chains.children.iter().map(|&child| (Some(me), child)));
            }
            for each in [1, 2, 4, 8, 16] {
                assert_eq!(edges.iter().filter(|(from, to)| from / each != to / each).count(), size.div_ceil(each) - 1);
            }
        }
    }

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
