//! Reductions.
//!
//! Reduce, allreduce and reduce-scatter all bracket their operands as the [`Tree`] does: ((0 1) (2 3)) ((4 5) 6), in
//! rank order. So their bits depend on the number of ranks alone, and not on the root, the count or the algorithm.

use std::iter::once;
use std::mem::swap;

use super::Team;
use super::tiers::Tiers;
use super::tree::Tree;
use crate::buffer::{Buffer, Scratch};
use crate::reduction::Reduction;

/// Above this size an allreduce is bound by copying rather than by latency.
const LARGE_BYTES: usize = 32 << 10;

/// The result, at the root. log p steps of n bytes.
pub async fn reduce(team: Team<'_>, root: usize, input: &Buffer, reduction: &Reduction) -> Option<Scratch> {
    let tree = Tree::new(team.me, team.size, root);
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

/// `input` may be `output`.
pub async fn allreduce(team: Team<'_>, input: &Buffer, output: &Buffer, reduction: &Reduction) {
    if input.bytes() >= LARGE_BYTES && team.size.is_multiple_of(2) {
        output.copy_from(input);
        return allreduce_by_halves(team, output, reduction).await;
    }
    allreduce_by_tree(team, input, output, reduction).await;
}

/// About log p steps of n bytes if those are few, and twice as many otherwise. Some two messages a machine cross the network.
async fn allreduce_by_tree(team: Team<'_>, input: &Buffer, output: &Buffer, reduction: &Reduction) {
    let tiers = Tiers::new(team.me, team.size, input.bytes());
    let mut partial = None;
    for children in tiers.children() {
        let own = partial.unwrap_or_else(|| Scratch::copy_of(input));
        partial = Some(merge(team, input, own, once(team.me).chain(children), reduction).await);
    }
    if let Some(parent) = tiers.parent() {
        team.send(parent, partial.as_deref().unwrap_or(input));
        team.receive(parent, output).await;
    } else {
        let own = partial.unwrap_or_else(|| Scratch::copy_of(input));
        tiers.summit().filter(|&leader| leader != team.me).for_each(|leader| team.send(leader, &own));
        output.copy_from(&*merge(team, input, own, tiers.summit(), reduction).await);
    }
    tiers.descend(|child| team.send(child, output));
}

/// Combines the parts of up to 16 `leaders` of equal blocks in pairs, and those in pairs. This rank is among them.
async fn merge(
    team: Team<'_>,
    input: &Buffer,
    own: Scratch,
    leaders: impl Iterator<Item = usize>,
    reduction: &Reduction,
) -> Scratch {
    let mut own = Some(own);
    // Like the digits of a binary counter: the combination of 1, 2, 4, ... parts, where it awaits its neighbour.
    let mut waiting: [Option<Scratch>; 5] = Default::default();
    for leader in leaders {
        let part = own.take_if(|_| leader == team.me).unwrap_or_else(|| Scratch::like(input));
        if leader != team.me {
            team.receive(leader, &part).await;
        }
        let carries = waiting.iter_mut().map_while(Option::take).inspect(|left| reduction.combine(left, &part)).count();
        waiting[carries] = Some(part);
    }
    let mut rest = waiting.into_iter().flatten();
    let total = rest.next().expect("this rank's own part is among them");
    rest.for_each(|left| reduction.combine(&left, &total));
    total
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
