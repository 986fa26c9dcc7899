//! Gather and scatter, with equal or varying blocks.
//!
//! A small team talks to the root directly, which copies least. A large one passes bundles along the [`Tree`], in
//! log p steps, so that no rank has a channel to every other. A bundle is the blocks of consecutive ranks, each after
//! its length, because only the root knows how long varying blocks are.

use super::spread::broadcast_bytes;
use super::tree::Tree;
use super::{Blocks, Team};
use crate::buffer::Buffer;

/// The most ranks that talk to a root directly.
const DIRECT_RANKS: usize = 16;
const LENGTH_BYTES: usize = size_of::<u64>();

pub fn bundle(blocks: impl IntoIterator<Item = Buffer>) -> Vec<u8> {
    let mut bundle = Vec::new();
    for block in blocks {
        bundle.extend((block.bytes() as u64).to_le_bytes());
        block.append_to(&mut bundle);
    }
    bundle
}

pub fn bundle_bytes(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u64).to_le_bytes(), bytes].concat()
}

pub fn unbundle(mut bundle: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, rest) = bundle.split_first_chunk::<LENGTH_BYTES>()?;
        let block;
        (block, bundle) = rest.split_at_checked(u64::from_le_bytes(*length) as usize)?;
        Some(block)
    })
}

pub fn unbundle_into(team: Team, bundle: &[u8], blocks: &Blocks) {
    unbundle(bundle).zip(0..team.size).for_each(|(bytes, rank)| team.unpack(bytes, &blocks.get(rank)));
}

/// Joins every rank's bundle, in rank order. Only the root's result is complete.
pub async fn collect(team: Team<'_>, root: usize, mut bundle: Vec<u8>) -> Vec<u8> {
    let tree = Tree::new(team.me, team.size, root);
    for child in tree.children() {
        let mut arrived = team.receive_bytes(child.start).await;
        if child.start < team.me {
            std::mem::swap(&mut bundle, &mut arrived);
        }
        bundle.extend(arrived);
    }
    if let Some(parent) = tree.parent {
        team.send_bytes(parent, &bundle);
    }
    bundle
}

/// Every rank's bundle, at every rank.
pub async fn collect_everywhere(team: Team<'_>, bundle: Vec<u8>) -> Vec<u8> {
    let all = collect(team, 0, bundle).await;
    broadcast_bytes(team, 0, all).await
}

/// Hands out the root's bundle, and gives this rank's block.
pub async fn deal(team: Team<'_>, root: usize, mut bundle: Vec<u8>) -> Vec<u8> {
    let tree = Tree::new(team.me, team.size, root);
    if let Some(parent) = tree.parent {
        bundle = team.receive_bytes(parent).await;
    }
    let mut starts = vec![0];
    unbundle(&bundle).for_each(|block| starts.push(starts[starts.len() - 1] + LENGTH_BYTES + block.len()));
    let start_of = |rank: usize| starts[rank - tree.first()];
    for child in tree.children().rev() {
        team.send_bytes(child.start, &bundle[start_of(child.start)..start_of(child.end)]);
    }
    bundle[start_of(team.me) + LENGTH_BYTES..start_of(team.me + 1)].to_vec()
}

/// Only the root has `blocks`.
pub async fn gather(team: Team<'_>, root: usize, mine: &Buffer, blocks: Option<&Blocks>) {
    if team.size > DIRECT_RANKS {
        let all = collect(team, root, bundle([mine.clone()])).await;
        return blocks.into_iter().for_each(|blocks| unbundle_into(team, &all, blocks));
    }
    let Some(blocks) = blocks else { return team.send(root, mine) };
    team.copy(mine, &blocks.get(root));
    for rank in (0..team.size).filter(|&rank| rank != root) {
        team.receive(rank, &blocks.get(rank)).await;
    }
}

/// Only the root has `blocks`, and only the root may leave its own in place.
pub async fn scatter(team: Team<'_>, root: usize, blocks: Option<&Blocks>, mine: Option<&Buffer>) {
    if team.size > DIRECT_RANKS {
        let all = blocks.map(|blocks| bundle((0..team.size).map(|rank| blocks.get(rank))));
        let block = deal(team, root, all.unwrap_or_default()).await;
        return mine.into_iter().for_each(|mine| team.unpack(&block, mine));
    }
    if let Some(blocks) = blocks {
        (0..team.size).filter(|&rank| rank != root).for_each(|rank| team.send(rank, &blocks.get(rank)));
    }
    match (blocks, mine) {
        (Some(blocks), Some(mine)) => team.copy(&blocks.get(root), mine),
        (None, Some(mine)) => team.receive(root, mine).await,
        (_, None) => {}
    }
}
