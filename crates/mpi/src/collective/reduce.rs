//! Reductions.
//!
//! Reduce, allreduce and reduce-scatter all bracket their operands as the [`Tree`] does: ((0 1) (2 3)) ((4 5) 6), in
//! rank order. So their bits depend on the number of ranks alone, and not on the root, the count or the algorithm.

use std::mem::swap;

use super::Team;
use super::spread::{SUMMIT, foothills};
use super::tree::Tree;
use crate::buffer::{Buffer, Scratch};
use crate::reduction::Reduction;

/// Above this size an allreduce is bound by copying rather than by latency.
const LARGE_BYTES: usize = 32 << 10;

/// Combines the ranks that this one leads, and passes the result to its parent or else returns it.
async fn climb(team: Team<'_>, tree: Tree, input: &Buffer, reduction: &Reduction) -> Option<Scratch> {
    if let (Some(parent), None) = (tree.parent, tree.children().next()) {
        team.send(parent, input);
        return None;
    }
    let (mut partial, mut spare) = (Scratch::copy_of(input), None);
    for child in tree.children() {
        let arrived = spare.get_or_insert_with(|| Scratch::like(input));
        team.receive(child.start, arrived).await;
        if child.start > team.me {
            swap(&mut partial, arrived);
        }
        reduction.combine(arrived, &partial);
    }
    let Some(parent) = tree.parent else { return Some(partial) };
    team.send(parent, &partial);
    None
}

/// The result, at the root. log p steps of n bytes.
pub async fn reduce(team: Team<'_>, root: usize, input: &Buffer, reduction: &Reduction) -> Option<Scratch> {
    climb(team, Tree::new(team.me, team.size, root), input, reduction).await
}

/// `input` may be `output`.
pub async fn allreduce(team: Team<'_>, input: &Buffer, output: &Buffer, reduction: &Reduction) {
    if input.bytes() >= LARGE_BYTES && team.size.is_multiple_of(2) {
        output.copy_from(input);
        return allreduce_by_halves(team, output, reduction).await;
    }
    allreduce_by_tree(team, input, output, reduction).await;
}

/// 2 log p - 3 steps of n bytes, and about two messages a machine across the network.
async fn allreduce_by_tree(team: Team<'_>, input: &Buffer, output: &Buffer, reduction: &Reduction) {
    let (tree, width) = foothills(team);
    if let Some(partial) = climb(team, tree, input, reduction).await {
        let leaders = (0..team.size).step_by(width).filter(|&leader| leader != team.me);
        leaders.clone().for_each(|leader| team.send(leader, &partial));
        let mut partials: [Option<Scratch>; SUMMIT] = Default::default();
        partials[team.me / width] = Some(partial);
        for leader in leaders {
            team.receive(leader, partials[leader / width].insert(Scratch::like(input))).await;
        }
        let merge = |left: Option<Scratch>, right: Option<Scratch>| {
            left.iter().zip(&right).for_each(|(left, right)| reduction.combine(left, right));
            right.or(left)
        };
        let [first, second, third, fourth] = partials;
        let total = merge(merge(first, second), merge(third, fourth));
        output.copy_from(&total.expect("this rank's own part is among them"));
    }
    if let Some(parent) = tree.parent {
        team.receive(parent, output).await;
    }
    tree.children().rev().for_each(|child| team.send(child.start, output));
}

/// Neighbours at distances 1, 2, 4, ... each take half of what is left to combine, for as long as the ranks pair off
/// evenly; the tree does the rest. With p a power of two, each rank moves 2n bytes in 2 log p steps.
async fn allreduce_by_halves(team: Team<'_>, data: &Buffer, reduction: &Reduction) {
    let spare = Scratch::like(&data.part(0..data.count().div_ceil(2)));
    let (mut kept, mut distance, mut given) = (data.clone(), 1, Vec::new());
    while team.size.is_multiple_of(2 * distance) && 2 * kept.bytes() >= LARGE_BYTES {
        let partner = team.me ^ distance;
        let (low, high) = (kept.part(0..kept.count() / 2), kept.part(kept.count() / 2..kept.count()));
        let (mine, theirs) = if team.me < partner { (low, high) } else { (high, low) };
        let arrived = spare.part(0..mine.count());
        team.send(partner, &theirs);
        team.receive(partner, &arrived).await;
        if partner < team.me {
            reduction.combine(&arrived, &mine);
        } else {
            reduction.combine(&mine, &arrived);
            mine.copy_from(&arrived);
        }
        given.push((partner, mine.clone(), theirs));
        (kept, distance) = (mine, 2 * distance);
    }
    if distance < team.size {
        allreduce_by_tree(team.strided(distance), &kept, &kept, reduction).await;
    }
    for (partner, mine, theirs) in given.iter().rev() {
        team.send(*partner, mine);
        team.receive(*partner, theirs).await;
    }
}

/// The combination of all lower ranks, with and without this one.
pub struct Prefix {
    pub inclusive: Scratch,
    pub exclusive: Option<Scratch>,
}

/// Each step doubles the window of lower ranks that is combined. log p steps of n bytes.
pub async fn scan(team: Team<'_>, input: &Buffer, reduction: &Reduction) -> Prefix {
    let (window, mut below) = (Scratch::copy_of(input), None::<Scratch>);
    for distance in (0..team.size.next_power_of_two().ilog2()).map(|power| 1 << power) {
        if team.me + distance < team.size {
            team.send(team.me + distance, &window);
        }
        if team.me >= distance {
            let arrived = Scratch::like(input);
            team.receive(team.me - distance, &arrived).await;
            reduction.combine(&arrived, &window);
            match &below {
                Some(below) => reduction.combine(&arrived, below),
                None => below = Some(arrived),
            }
        }
    }
    Prefix { inclusive: window, exclusive: below }
}
