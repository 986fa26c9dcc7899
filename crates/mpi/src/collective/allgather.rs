//! Allgather, with equal or varying blocks. Every rank knows how long each block is, so blocks go straight to their places.

use std::ops::Range;

use super::gather::{bundle, collect, unbundle_into};
use super::spread::swap;
use super::tiers::Tiers;
use super::{Blocks, Round, Team};
use crate::buffer::Buffer;

/// From this size on, of the mean block and of all together, an allgather is bound by copying rather than by latency.
const LARGE_BYTES: (usize, usize) = (1 << 10, 32 << 10);
/// A block of this size is worth a message of its own, which spares it two copies.
const ALONE_BYTES: usize = 16 << 10;

pub async fn allgather(round: &Round, mine: &Buffer, blocks: &Blocks) {
    let team = round.local();
    if let Some(remote) = round.remote() {
        let ours = collect(team, 0, bundle([mine.clone()])).await;
        return unbundle_into(remote, &swap(team, remote, ours).await, blocks);
    }
    team.copy(mine, &blocks.get(team.me));
    let (total, largest) = match blocks {
        Blocks::Equal(block) => (block.bytes() * team.size, block.bytes()),
        Blocks::Listed(all) => all.iter().fold((0, 0), |(sum, most), it| (sum + it.bytes(), it.bytes().max(most))),
    };
    let ring = team.strided(1 << team.size.trailing_zeros());
    // Each step of a ring takes as long as the largest block does.
    let is_even_enough = largest * (ring.size - 1) <= 4 * total;
    if total >= LARGE_BYTES.1.max(LARGE_BYTES.0 * team.size) && is_even_enough {
        by_ring_and_doubling(team, ring, blocks).await;
    } else {
        by_tiers(team, Tiers::new(team.me, team.size, total), blocks).await;
    }
}

/// The messages of a barrier.
async fn by_tiers(team: Team<'_>, tiers: Tiers, blocks: &Blocks) {
    let of = |ranks| consecutive(blocks, ranks);
    for child in tiers.children().flatten() {
        receive(team, child, of(tiers.block(child))).await;
    }
    if let Some(parent) = tiers.parent() {
        send(team, parent, of(tiers.block(team.me)));
        receive(team, parent, of(0..team.size)).await;
    } else {
        for exchange in tiers.exchanges() {
            exchange.destinations().for_each(|leader| send(team, leader, of(exchange.block(team.me))));
            for leader in exchange.sources().filter(|&leader| leader != team.me) {
                receive(team, leader, of(exchange.block(leader))).await;
            }
        }
    }
    team.tell_children(tiers.descent(), |child| send(team, child, of(0..team.size)));
}

/// Blocks go round a ring for the odd factor of p, and then partners at distances ..., 4, 2, 1 swap all that they have. The
/// farthest come first, while there is least to send, so a block enters each machine once. Each rank sends p - 1 blocks.
async fn by_ring_and_doubling(team: Team<'_>, ring: Team<'_>, blocks: &Blocks) {
    let stride = team.size / ring.size;
    let behind = |steps: usize| std::iter::once(blocks.get((team.me + team.size - steps * stride) % team.size));
    for step in 1..ring.size {
        send(ring, (ring.me + 1) % ring.size, behind(step - 1));
        receive(ring, (ring.me + ring.size - 1) % ring.size, behind(step)).await;
    }
    for distance in (0..stride.ilog2()).rev().map(|power| 1 << power) {
        let (partner, period) = (team.me ^ distance, 2 * distance);
        let held_by = |rank: usize| (rank % period..team.size).step_by(period).map(|rank| blocks.get(rank));
        send(team, partner, held_by(team.me));
        receive(team, partner, held_by(partner)).await;
    }
}

/// The blocks of some ranks. Equal ones make one buffer.
fn consecutive(blocks: &Blocks, ranks: Range<usize>) -> impl Iterator<Item = Buffer> + Clone {
    let (joined, listed) = match blocks {
        Blocks::Equal(first) => (Some(first.part(ranks.start * first.count()..ranks.end * first.count())), &[][..]),
        Blocks::Listed(all) => (None, &all[ranks]),
    };
    joined.into_iter().chain(listed.iter().cloned())
}

/// The blocks that have a message each, and those that share one.
fn split(
    blocks: impl Iterator<Item = Buffer> + Clone,
) -> (impl Iterator<Item = Buffer>, Option<impl Iterator<Item = Buffer> + Clone>) {
    let least = if blocks.clone().nth(1).is_some() { ALONE_BYTES } else { 0 };
    let shared = blocks.clone().filter(move |block| block.bytes() < least);
    (blocks.filter(move |block| block.bytes() >= least), shared.clone().next().map(|_| shared))
}

fn send(team: Team, to: usize, blocks: impl Iterator<Item = Buffer> + Clone) {
    let (alone, shared) = split(blocks);
    alone.for_each(|block| team.send(to, &block));
    if let Some(shared) = shared {
        let mut packed = Vec::with_capacity(shared.clone().map(|block| block.bytes()).sum());
        shared.for_each(|block| block.append_to(&mut packed));
        team.send_bytes(to, &packed);
    }
}

async fn receive(team: Team<'_>, from: usize, blocks: impl Iterator<Item = Buffer> + Clone) {
    let (alone, shared) = split(blocks);
    for block in alone {
        team.receive_exactly(from, &block).await;
    }
    if let Some(shared) = shared {
        let packed = team.receive_bytes(from).await;
        if team.agrees(from, packed.len(), shared.clone().map(|block| block.bytes()).sum()) {
            let mut rest = &packed[..];
            shared.for_each(|block| block.unpack(rest.split_off(..block.bytes()).expect("it was measured")));
        }
    }
}
