//! Divides a communication graph into compact parts of given sizes (journal/regrouping.md).
//!
//! Heavy-edge matching merges ranks into clusters of 2, 4, 8 and so on, and parts are grown from the clusters of one level.
//! Both go in the order of the ranks, and so tile a grid with equal blocks, whose machines have few neighbours.

use std::collections::BTreeMap;

use crate::types::traffic::RankTraffic;

/// Measured weights that are within this many percent of the heaviest count as equal to it.
const TIE_PERCENT: u64 = 85;

/// Clusters of ranks in the order of their lowest, and the bytes between them, both ways.
struct Level {
    members: Vec<Vec<usize>>,
    edges: Vec<Vec<(usize, u64)>>,
}

/// The first of the heaviest.
fn heaviest(candidates: impl Iterator<Item = (usize, u64)> + Clone) -> Option<usize> {
    let most = candidates.clone().map(|(_, weight)| weight).max()?;
    candidates.filter(|(_, weight)| *weight >= most - most / 100 * (100 - TIE_PERCENT)).map(|(at, _)| at).min()
}

impl Level {
    fn new(members: Vec<Vec<usize>>, arcs: impl Iterator<Item = (usize, usize, u64)>) -> Level {
        let mut edges = vec![Vec::new(); members.len()];
        arcs.filter(|(from, to, bytes)| from != to && *bytes > 0)
            .for_each(|(from, to, bytes)| edges[from].push((to, bytes)));
        for list in &mut edges {
            list.sort_unstable();
            *list =
                list.chunk_by(|a, b| a.0 == b.0).map(|same| (same[0].0, same.iter().map(|it| it.1).sum())).collect();
        }
        Level { members, edges }
    }

    /// Merges clusters in pairs, up to `largest` ranks. One whose strong neighbours are taken stays alone.
    fn coarsen(&self, largest: usize) -> Level {
        let (mut merged_into, mut members) = (vec![None; self.members.len()], Vec::new());
        for (at, own) in self.members.iter().enumerate() {
            if merged_into[at].is_some() {
                continue;
            }
            let strong = self.edges[at].iter().map(|(_, weight)| weight / 4).max().unwrap_or(0);
            let suits = |(other, weight): &(usize, u64)| {
                merged_into[*other].is_none() && *weight >= strong && own.len() + self.members[*other].len() <= largest
            };
            let pair = [Some(at), heaviest(self.edges[at].iter().copied().filter(suits))];
            pair.iter().flatten().for_each(|it| merged_into[*it] = Some(members.len()));
            members.push(Vec::from_iter(pair.iter().flatten().flat_map(|it| &self.members[*it]).copied()));
        }
        let merged_into = &Vec::from_iter(merged_into.into_iter().flatten());
        let arcs = self.edges.iter().zip(merged_into);
        Level::new(
            members,
            arcs.flat_map(|(list, from)| list.iter().map(|(to, bytes)| (*from, merged_into[*to], *bytes))),
        )
    }

    /// Each part takes the cluster that is most closely tied to it, or as much of that as fits.
    fn grow(&self, sizes: &[usize]) -> Vec<Vec<usize>> {
        let mut left = Vec::from_iter(self.members.iter().map(Vec::as_slice));
        let mut first = 0;
        let part = |&size: &usize| {
            let (mut part, mut ties) = (Vec::new(), BTreeMap::<usize, u64>::new());
            while part.len() < size {
                first += left[first..].iter().take_while(|it| it.is_empty()).count();
                let near = ties.iter().filter(|(at, _)| !left[**at].is_empty());
                let next =
                    heaviest(near.map(|(at, bytes)| (*at, bytes / self.members[*at].len() as u64))).unwrap_or(first);
                let (taken, rest) = left[next].split_at(left[next].len().min(size - part.len()));
                part.extend(taken);
                left[next] = rest;
                self.edges[next].iter().for_each(|(other, bytes)| *ties.entry(*other).or_default() += bytes);
            }
            part
        };
        sizes.iter().map(part).collect()
    }
}

/// One division for each level. The `sizes` add up to the number of ranks.
pub(crate) fn divisions(traffic: &[RankTraffic], sizes: &[usize]) -> impl Iterator<Item = Vec<Vec<usize>>> {
    let sent = traffic
        .iter()
        .enumerate()
        .flat_map(|(from, it)| it.sent.iter().map(move |(to, bytes)| (from, to.0 as usize, *bytes)));
    let arcs = sent.flat_map(|(from, to, bytes)| [(from, to, bytes), (to, from, bytes)]);
    let ranks = Level::new((0..traffic.len()).map(|rank| vec![rank]).collect(), arcs);
    let largest = sizes.iter().copied().max().unwrap_or(1);
    let levels = std::iter::successors(Some(ranks), move |level| Some(level.coarsen(largest)));
    levels.take(largest.ilog2() as usize + 2).map(|level| level.grow(sizes))
}
