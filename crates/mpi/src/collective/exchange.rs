//! All-to-all and neighbourhood exchanges.

use super::gather::{bundle_bytes, unbundle};
use super::{Blocks, Team};
use crate::abi::PROC_NULL;
use crate::buffer::Buffer;

/// Equal blocks of up to this size, among more ranks than this, are relayed.
const RELAYED_BYTES: usize = 512;
const DIRECT_RANKS: usize = 16;
/// Large blocks go in pieces of this size, with receives between, so that all that is on its way fits in the ranks' own
/// sockets and caches. A message of exactly this size is always followed by another.
const PIECE: usize = 256 << 10;

/// `outgoing` may be `incoming`. Empty blocks make no message,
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
    let mut unsent = Vec::new();
    for rank in others.clone() {
        let block = outgoing.get(rank);
        // What arrives must not overwrite what has yet to leave.
        let may_split = block.bytes() >= PIECE && !block.is_same_as(&incoming.get(rank));
        match may_split.then(|| block.rest_from(0)).flatten() {
            Some(bytes) => unsent.push((rank, bytes)),
            None if block.bytes() > 0 => team.send(rank, &block),
            None => {}
        }
        if block.bytes() == PIECE && unsent.last().is_none_or(|(to, _)| *to != rank) {
            team.send_bytes(rank, &[]);
        }
    }
    send_pieces(team, &mut unsent);
    if is_local {
        team.copy(&outgoing.get(team.me), &incoming.get(team.me));
    }
    let blocks = others.rev().map(|rank| (rank, incoming.get(rank))).filter(|(_, block)| block.bytes() > 0);
    let mut scattered = Vec::new();
    send_pieces(team, &mut unsent);
    let mut awaited = receive_pieces(team, blocks, &mut scattered).await;
    while !awaited.is_empty() || !unsent.is_empty() {
        send_pieces(team, &mut unsent);
        awaited = receive_pieces(team, awaited.into_iter(), &mut scattered).await;
    }
    for (rank, block) in scattered {
        let mut packed = block.pack();
        packed.truncate(PIECE);
        let mut length = PIECE;
        while length == PIECE {
            let piece = team.receive_bytes(rank).await;
            packed.extend_from_slice(&piece);
            length = piece.len();
        }
        team.unpack(&packed, &block);
    }
}

fn send_pieces(team: Team<'_>, unsent: &mut Vec<(usize, Buffer)>) {
    unsent.retain_mut(|(rank, bytes)| {
        let length = bytes.count().min(PIECE);
        team.send(*rank, &bytes.part(0..length));
        *bytes = bytes.part(length..bytes.count());
        length == PIECE
    });
}

/// Takes one message into each block, and returns what is left of those that more will come for. Such a block goes to
/// `scattered` instead if it is not contiguous.
async fn receive_pieces(
    team: Team<'_>,
    blocks: impl Iterator<Item = (usize, Buffer)>,
    scattered: &mut Vec<(usize, Buffer)>,
) -> Vec<(usize, Buffer)> {
    let mut awaited = Vec::new();
    for (rank, block) in blocks {
        if team.receive(rank, &block).await == PIECE {
            match block.rest_from(PIECE) {
                Some(rest) => awaited.push((rank, rest)),
                None => scattered.push((rank, block)),
            }
        }
    }
    awaited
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
