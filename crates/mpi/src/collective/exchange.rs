//! All-to-all and neighbourhood exchanges.

use super::gather::{bundle_bytes, unbundle};
use super::{Blocks, Team};
use crate::abi::PROC_NULL;

/// Equal blocks of up to this size, among more ranks than this, are relayed.
const RELAYED_BYTES: usize = 512;
const DIRECT_RANKS: usize = 16;

/// Everything is sent before anything is received, so `outgoing` may be `incoming`. Empty blocks make no message,
/// which keeps a sparse exchange from opening a channel between every pair.
pub async fn alltoall(team: Team<'_>, outgoing: &Blocks, incoming: &Blocks) {
    let is_local = team.me < team.size;
    if matches!(incoming, Blocks::Equal(block) if block.bytes() <= RELAYED_BYTES)
        && is_local
        && team.size > DIRECT_RANKS
    {
        return relay(team, outgoing, incoming).await;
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

/// Bruck's algorithm: a block that has `d` ranks to go makes one hop for each bit of `d`. log p steps of p/2 blocks.
async fn relay(team: Team<'_>, outgoing: &Blocks, incoming: &Blocks) {
    let ahead = |distance: usize| (team.me + distance) % team.size;
    let mut held: Vec<Vec<u8>> = (0..team.size).map(|distance| outgoing.get(ahead(distance)).pack()).collect();
    for hop in (0..team.size.next_power_of_two().ilog2()).map(|power| 1 << power) {
        let moving = (0..team.size).filter(|distance| distance & hop != 0);
        let leaving: Vec<u8> = moving.clone().flat_map(|distance| bundle_bytes(&held[distance])).collect();
        team.send_bytes(ahead(hop), &leaving);
        let arrived = team.receive_bytes(ahead(team.size - hop)).await;
        moving.zip(unbundle(&arrived)).for_each(|(distance, block)| block.clone_into(&mut held[distance]));
    }
    for (distance, block) in held.iter().enumerate() {
        team.unpack(block, &incoming.get(ahead(team.size - distance)));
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
