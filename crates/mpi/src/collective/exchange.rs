//! All-to-all and neighbourhood exchanges.

use std::iter::successors;

use super::{Blocks, Team};
use crate::abi::PROC_NULL;

/// Among more than so many ranks, equal blocks of up to so many bytes are relayed: in log p levels, or else in two. A relay sends
/// and logs a block again, which for longer ones costs more than a stream to every rank does.
const MANY_LEVELS: (usize, usize) = (16, 512);
const TWO_LEVELS: (usize, usize) = (64, 16 << 10);

/// Everything is sent before anything is received, so `outgoing` may be `incoming`. Empty blocks make no message,
/// which keeps a sparse exchange from opening a channel between every pair.
pub async fn alltoall(team: Team<'_>, outgoing: &Blocks, incoming: &Blocks) {
    let is_local = team.me < team.size;
    if let (Blocks::Equal(block), true) = (incoming, is_local) {
        let suits = |(ranks, bytes)| team.size > ranks && block.bytes() <= bytes;
        if suits(MANY_LEVELS) || suits(TWO_LEVELS) {
            let radix = if suits(MANY_LEVELS) { 2 } else { (team.size - 1).isqrt() + 1 };
            return relay(team, radix, outgoing, incoming).await;
        }
    }
    let start = if is_local { team.me } else { 0 };
    let others = (0..team.size).map(|distance| (start + distance) % team.size).filter(|&rank| rank != team.me);
    for rank in others.clone() {
        let block = outgoing.get(rank);
        if block.bytes() > 0 {
            team.send(rank, &block);
        }
    }
    if is_local {
        team.copy(&outgoing.get(team.me), &incoming.get(team.me));
    }
    for rank in others.rev() {
        let block = incoming.get(rank);
        if block.bytes() > 0 {
            team.receive(rank, &block).await;
        }
    }
}

/// Bruck's algorithm: a block that has `d` ranks to go makes one hop for each digit of `d` that is not zero. On its way it rests
/// in `incoming`, in the place of the block that comes from `d` ranks behind.
async fn relay(team: Team<'_>, radix: usize, outgoing: &Blocks, incoming: &Blocks) {
    let ahead = |distance: usize| (team.me + distance) % team.size;
    let place = |distance: usize| incoming.get(ahead(team.size - distance));
    let (in_place, mut packed) = (outgoing.get(0).is_same_as(&incoming.get(0)), Vec::new());
    team.copy(&outgoing.get(team.me), &place(0));
    for distance in (1..team.size.div_ceil(2)).filter(|_| in_place) {
        packed.clear();
        place(distance).append_to(&mut packed);
        place(distance).copy_from(&place(team.size - distance));
        place(team.size - distance).unpack(&packed);
    }
    for unit in successors(Some(1), |unit| Some(unit * radix)).take_while(|&unit| unit < team.size) {
        let hops = (unit..team.size.min(unit * radix)).step_by(unit);
        let moving = |hop| (hop..team.size).step_by(unit * radix).flat_map(|first| first..team.size.min(first + unit));
        for hop in hops.clone() {
            packed.clear();
            for distance in moving(hop) {
                let is_at_rest = in_place || !distance.is_multiple_of(unit);
                if is_at_rest { place(distance) } else { outgoing.get(ahead(distance)) }.append_to(&mut packed);
            }
            team.send_bytes(ahead(hop), &packed);
        }
        for hop in hops {
            let (from, bytes) = (ahead(team.size - hop), place(0).bytes());
            let arrived = team.receive_bytes(from).await;
            team.agrees(from, arrived.len(), moving(hop).count() * bytes);
            moving(hop).zip(arrived.chunks(bytes.max(1))).for_each(|(distance, block)| place(distance).unpack(block));
        }
    }
}

/// A rank's neighbours in the order of their blocks.
pub struct Neighbours {
    pub sources: Vec<i32>,
    pub destinations: Vec<i32>,
    pub cartesian: bool,
}

pub async fn with_neighbours(team: Team<'_>, neighbours: &Neighbours, outgoing: &Blocks, incoming: &Blocks) {
    for (block, &rank) in neighbours.destinations.iter().enumerate() {
        if rank != PROC_NULL {
            team.send(rank as usize, &outgoing.get(block));
        }
    }
    for turn in 0..neighbours.sources.len() {
        // On a short periodic axis both neighbours are one rank. What it sent downwards, first, arrives from above.
        let block = if neighbours.cartesian { turn ^ 1 } else { turn };
        if neighbours.sources[block] != PROC_NULL {
            team.receive(neighbours.sources[block] as usize, &incoming.get(block)).await;
        }
    }
}
