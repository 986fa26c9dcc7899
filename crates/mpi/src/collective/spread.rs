//! Barrier and broadcast.

use super::tiers::Tiers;
use super::tree::Tree;
use super::{Round, Team};
use crate::buffer::Buffer;

/// About log p steps.
pub async fn barrier(round: &Round) {
    let team = round.local();
    let tiers = Tiers::new(team.me, team.size, 0);
    for child in tiers.children().flatten() {
        team.receive_bytes(child).await;
    }
    let partners = tiers.parent().map_or(tiers.summit(), |parent| (parent..parent + 1).step_by(1));
    let partners = partners.filter(|&partner| partner != team.me);
    partners.clone().for_each(|partner| team.send_bytes(partner, &[]));
    for partner in partners {
        team.receive_bytes(partner).await;
    }
    tiers.descend(|child| team.send_bytes(child, &[]));
    if let Some(remote) = round.remote() {
        swap(team, remote, Vec::new()).await;
    }
}

/// log p steps of n bytes. The farthest child goes first, since it has the most left to do.
pub async fn broadcast(team: Team<'_>, root: usize, data: &Buffer) {
    let tree = Tree::new(team.me, team.size, root);
    if let Some(parent) = tree.parent {
        team.receive(parent, data).await;
    }
    tree.children().rev().for_each(|child| team.send(child.start, data));
}

/// As [`broadcast`], where only the root knows the length.
pub async fn broadcast_bytes(team: Team<'_>, root: usize, mut bytes: Vec<u8>) -> Vec<u8> {
    let tree = Tree::new(team.me, team.size, root);
    if let Some(parent) = tree.parent {
        bytes = team.receive_bytes(parent).await;
    }
    tree.children().rev().for_each(|child| team.send_bytes(child.start, &bytes));
    bytes
}

/// Gives all of each group the bytes of the other group's first rank.
pub async fn swap(local: Team<'_>, remote: Team<'_>, mut bytes: Vec<u8>) -> Vec<u8> {
    if local.me == 0 {
        remote.send_bytes(0, &bytes);
        bytes = remote.receive_bytes(0).await;
    }
    broadcast_bytes(local, 0, bytes).await
}
