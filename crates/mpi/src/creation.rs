//! Agreeing on new communicators, each in a logarithmic number of steps.

use std::iter::once;

use crate::abi::UNDEFINED;
use crate::collective::gather::{bundle_bytes, collect, collect_everywhere, deal, unbundle};
use crate::collective::spread::{broadcast_bytes, swap};
use crate::collective::{Round, Team};
use crate::communicator::{Comm, Identity, Membership};
use crate::error::{Result, ensure};
use crate::group::Members;
use crate::header::Traffic;
use crate::progress::run;
use crate::topology::{Adjacency, Edge};

fn encode(words: impl IntoIterator<Item = i32>) -> Vec<u8> {
    words.into_iter().flat_map(i32::to_le_bytes).collect()
}

fn decode(bytes: &[u8]) -> impl Iterator<Item = i32> {
    bytes.as_chunks().0.iter().map(|word| i32::from_le_bytes(*word))
}

fn encode_members(members: &Members) -> Vec<u8> {
    encode(members.peers().map(|peer| peer as i32))
}

fn decode_members(bytes: &[u8]) -> Members {
    decode(bytes).map(|peer| peer as u32).collect()
}

/// The identity that the first rank mints; between two groups, the lesser of their two. Disjoint new communicators
/// may share it.
///
/// No rank has it before all have asked, as in other MPIs. FEniCSx relies on that to keep two rounds of probes apart.
pub async fn agree(round: &Round) -> Identity {
    let word = |bytes: Vec<u8>| u64::from_le_bytes(bytes.try_into().expect("ranks make the same collective call"));
    let minted = Identity::mint().0.to_le_bytes().to_vec();
    collect(round.local(), 0, Vec::new()).await;
    let ours = broadcast_bytes(round.local(), 0, minted).await;
    match round.remote() {
        Some(remote) => Identity(word(swap(round.local(), remote, ours.clone()).await).min(word(ours))),
        None => Identity(word(ours)),
    }
}

/// A communicator whose members every rank already knows.
pub fn of_known(comm: &Comm, who: Membership) -> Result<Option<Comm>> {
    Ok(comm.derive(run(Round::next(comm).run(agree))?, who))
}

pub fn of_group(comm: &Comm, local: Members) -> Result<Option<Comm>> {
    run(Round::next(comm).run(async |round| {
        let remote = match round.remote() {
            Some(remote) => Some(decode_members(&swap(round.local(), remote, encode_members(&local)).await)),
            None => None,
        };
        comm.derive(agree(round).await, Membership { local, remote, topology: None })
    }))
}

/// Only the members call this.
pub fn among(comm: &Comm, members: Members, tag: i32) -> Result<Option<Comm>> {
    let Some(rank) = members.rank_of(comm.me()) else { return Ok(None) };
    let round = Round::among(members.clone(), rank, None, comm.context(Traffic::Tagged), tag);
    Ok(comm.derive(run(round.run(agree))?, members.into()))
}

pub fn split(comm: &Comm, colour: i32, key: i32) -> Result<Option<Comm>> {
    let of_my_colour = |team: Team, all: &[u8]| -> Members {
        let mut keys: Vec<(i32, usize)> = (unbundle(all).zip(0..))
            .filter_map(|(entry, rank)| {
                let mut words = decode(entry);
                (words.next()? == colour && colour != UNDEFINED).then_some((words.next()?, rank))
            })
            .collect();
        keys.sort_unstable();
        keys.into_iter().map(|(_, rank)| team.peer(rank)).collect()
    };
    run(Round::next(comm).run(async |round| {
        let all = collect_everywhere(round.local(), bundle_bytes(&encode([colour, key]))).await;
        let local = of_my_colour(round.local(), &all);
        let remote = match round.remote() {
            Some(remote) => Some(of_my_colour(remote, &swap(round.local(), remote, all).await)),
            None => None,
        };
        comm.derive(agree(round).await, Membership { local, remote, topology: None })
    }))
}

/// How a leader reaches the leader of the other group.
pub struct Bridge {
    pub comm: Comm,
    pub peer: u32,
    pub tag: i32,
}

/// Joins two groups. Only the leader has a `bridge`.
pub fn connect(comm: &Comm, leader: usize, bridge: Option<Bridge>) -> Result<Option<Comm>> {
    let mut offer = Vec::new();
    if let Some(bridge) = bridge {
        let (me, other) = (Members::range(comm.me(), 1), Members::range(bridge.peer, 1));
        let leaders = Round::among(me, 0, Some(other), bridge.comm.context(Traffic::Tagged), bridge.tag);
        offer = run(leaders.run(async |round| {
            let theirs = swap(round.local(), round.others(), encode_members(&comm.local)).await;
            [agree(round).await.0.to_le_bytes().as_slice(), &theirs].concat()
        }))?;
    }
    let offer = run(Round::next(comm).run(async |round| broadcast_bytes(round.local(), leader, offer).await))?;
    let (identity, remote) = offer.split_first_chunk().expect("the leader sends an identity");
    let remote = decode_members(remote);
    ensure!(!remote.peers().any(|peer| comm.local.contains(peer)), Comm, "the two groups have a rank in common");
    let who = Membership { local: comm.local.clone(), remote: Some(remote), topology: None };
    Ok(comm.derive(Identity(u64::from_le_bytes(*identity)), who))
}

pub fn merge(comm: &Comm, remote: &Members, high: bool) -> Result<Option<Comm>> {
    run(Round::next(comm).run(async |round| {
        let other_high = swap(round.local(), round.others(), vec![high.into()]).await == [1];
        let ours_first = (high, comm.local.peer(0)) < (other_high, remote.peer(0));
        let (first, second) = if ours_first { (&comm.local, remote) } else { (remote, &comm.local) };
        comm.derive(agree(round).await, first.peers().chain(second.peers()).collect::<Members>().into())
    }))
}

/// Tells each rank of the edges that touch it. Any rank may name any edge, as source, destination and weight.
pub fn distribute_edges(comm: &Comm, edges: &[[i32; 3]], weighted: bool) -> Result<Adjacency> {
    let named = encode(edges.iter().flatten().copied());
    let mine = run(Round::next(comm).run(async |round| {
        let team = round.local();
        let all = collect(team, 0, named).await;
        let mut bundle = Vec::new();
        if team.me == 0 {
            let mut by_rank = vec![Vec::new(); team.size];
            for &[source, destination, weight] in decode(&all).collect::<Vec<_>>().as_chunks().0 {
                for rank in once(source).chain((destination != source).then_some(destination)) {
                    by_rank[rank as usize].extend(encode([source, destination, weight]));
                }
            }
            bundle = by_rank.iter().flat_map(|edges| bundle_bytes(edges)).collect();
        }
        deal(team, 0, bundle).await
    }))?;
    let mut adjacency = Adjacency { sources: Vec::new(), destinations: Vec::new(), weighted };
    for &[source, destination, weight] in decode(&mine).collect::<Vec<_>>().as_chunks().0 {
        if destination as usize == comm.rank {
            adjacency.sources.push(Edge { rank: source, weight });
        }
        if source as usize == comm.rank {
            adjacency.destinations.push(Edge { rank: destination, weight });
        }
    }
    Ok(adjacency)
}
