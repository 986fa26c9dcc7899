//! Cartesian and graph topologies. Ranks are never reordered: placement changes while the job runs.

use std::ops::Range;

use crate::abi::PROC_NULL;
use crate::error::{Result, ensure};

pub enum Topology {
    Graph(Graph),
    Cartesian(Grid),
    Distributed(Adjacency),
}

impl Topology {
    /// The ranks that `rank` hears from and those that it sends to, in the order of their blocks.
    pub fn neighbours(&self, rank: usize) -> (Vec<i32>, Vec<i32>) {
        let both = |ranks: Vec<i32>| (ranks.clone(), ranks);
        match self {
            Topology::Graph(graph) => both(graph.edges[graph.edges_of(rank)].to_vec()),
            Topology::Cartesian(grid) => {
                both((0..grid.axes.len()).flat_map(|axis| [-1, 1].map(|by| grid.shift(rank, axis, by))).collect())
            }
            Topology::Distributed(adjacency) => {
                let ranks = |edges: &[Edge]| edges.iter().map(|edge| edge.rank).collect();
                (ranks(&adjacency.sources), ranks(&adjacency.destinations))
            }
        }
    }
}

pub struct Graph {
    /// Where each node's edges end.
    pub ends: Vec<i32>,
    pub edges: Vec<i32>,
}

impl Graph {
    pub fn edges_of(&self, rank: usize) -> Range<usize> {
        rank.checked_sub(1).map_or(0, |previous| self.ends[previous] as usize)..self.ends[rank] as usize
    }
}

#[derive(Clone, Copy)]
pub struct Edge {
    pub rank: i32,
    pub weight: i32,
}

/// One rank's part of a distributed graph.
pub struct Adjacency {
    pub sources: Vec<Edge>,
    pub destinations: Vec<Edge>,
    pub weighted: bool,
}

#[derive(Clone, Copy)]
pub struct Axis {
    pub length: usize,
    pub periodic: bool,
}

/// Ranks in row-major order.
pub struct Grid {
    pub axes: Vec<Axis>,
}

impl Grid {
    pub fn size(&self) -> usize {
        self.axes.iter().fold(1, |size, axis| size.saturating_mul(axis.length))
    }

    fn stride(&self, axis: usize) -> usize {
        self.axes[axis + 1..].iter().map(|axis| axis.length).product()
    }

    pub fn coordinates(&self, rank: usize) -> impl Iterator<Item = usize> {
        (0..self.axes.len()).map(move |axis| rank / self.stride(axis) % self.axes[axis].length)
    }

    /// `None` if the point is off the edge of an axis that does not wrap.
    pub fn rank_at(&self, point: impl IntoIterator<Item = i64>) -> Option<usize> {
        self.axes.iter().zip(point).try_fold(0, |rank, (axis, at)| {
            let wrapped = at.rem_euclid(axis.length as i64);
            (axis.periodic || wrapped == at).then_some(rank * axis.length + wrapped as usize)
        })
    }

    pub fn shift(&self, rank: usize, axis: usize, by: i64) -> i32 {
        let point =
            self.coordinates(rank).enumerate().map(|(other, at)| at as i64 + if other == axis { by } else { 0 });
        self.rank_at(point).map_or(PROC_NULL, |rank| rank as i32)
    }

    /// The grid of the kept axes, and the ranks of the one that passes through `rank`.
    pub fn slice(&self, rank: usize, keep: &[bool]) -> (Grid, Vec<usize>) {
        let mut ranks = vec![0];
        for (axis, at) in self.coordinates(rank).enumerate() {
            let (taken, stride) = (if keep[axis] { 0..self.axes[axis].length } else { at..at + 1 }, self.stride(axis));
            ranks = ranks.iter().flat_map(|base| taken.clone().map(move |at| base + at * stride)).collect();
        }
        let axes = self.axes.iter().zip(keep).filter(|(_, keep)| **keep).map(|(axis, _)| *axis).collect();
        (Grid { axes }, ranks)
    }
}

/// Fills the zeros of `lengths` so that the product is `size`, as evenly as can be and largest first.
pub fn balance(size: i32, lengths: &mut [i32]) -> Result {
    ensure!(size > 0 && lengths.iter().all(|&length| length >= 0), Dims, "a size is negative, or the total is zero");
    let fixed =
        lengths.iter().filter(|&&length| length > 0).fold(1i64, |all, &length| all.saturating_mul(length.into()));
    let free = lengths.iter().filter(|&&length| length == 0).count();
    let fits = i64::from(size) % fixed == 0 && (free > 0 || fixed == i64::from(size));
    ensure!(fits, Dims, "{size} ranks do not fill a grid with the given dimensions");
    let rest = i64::from(size) / fixed;
    let mut divisors: Vec<i64> = (1..=rest.isqrt()).filter(|d| rest % d == 0).flat_map(|d| [d, rest / d]).collect();
    divisors.sort_unstable();
    divisors.dedup();
    let mut best = Vec::new();
    if crate::abi::is_for_open_mpi() {
        best = deal_primes(rest, free, &divisors);
    } else {
        factorise(rest, free, &divisors, &mut Vec::new(), &mut best);
    }
    lengths.iter_mut().filter(|length| **length == 0).zip(best).for_each(|(length, factor)| *length = factor as i32);
    Ok(())
}

/// Open MPI's `count` factors, falling. Each prime, from the largest, goes to the factor that is then the smallest.
fn deal_primes(mut rest: i64, count: usize, divisors: &[i64]) -> Vec<i64> {
    let (mut primes, mut factors) = (Vec::new(), vec![1; count]);
    for &divisor in &divisors[1..] {
        while rest % divisor == 0 {
            primes.push(divisor);
            rest /= divisor;
        }
    }
    for prime in primes.into_iter().rev() {
        factors.iter_mut().min().into_iter().for_each(|smallest| *smallest *= prime);
    }
    factors.sort_unstable_by(|a, b| b.cmp(a));
    factors
}

/// Tries the falling sequences of `left` more factors, and keeps the one whose ends differ least. Ties go as in
/// MPICH, to the larger small factors, so that a program splits its domain in the same way on both.
fn factorise(rest: i64, left: usize, divisors: &[i64], chosen: &mut Vec<i64>, best: &mut Vec<i64>) {
    if rest == 1 {
        let candidate = [chosen.as_slice(), &vec![1; left]].concat();
        let spread = |factors: &[i64]| {
            let smallest_first: Vec<i64> = factors.iter().rev().map(|factor| -factor).collect();
            Some((factors.first()? - factors.last()?, smallest_first))
        };
        if best.is_empty() || spread(&candidate) < spread(best) {
            *best = candidate;
        }
        return;
    }
    for (place, &factor) in divisors.iter().enumerate() {
        if rest % factor == 0 && factor.saturating_pow(left as u32) >= rest {
            chosen.push(factor);
            factorise(rest / factor, left - 1, &divisors[..=place], chosen, best);
            chosen.pop();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grids_are_as_square_as_their_fixed_axes_allow() {
        let balanced = |size, mut lengths: Vec<i32>| balance(size, &mut lengths).ok().map(|()| lengths);
        assert_eq!(balanced(16_000, vec![0, 0]), Some(vec![128, 125]));
        assert_eq!(balanced(72, vec![0, 0, 0]), Some(vec![6, 4, 3]));
        assert_eq!(balanced(6, vec![0, 3, 0]), Some(vec![2, 3, 1]));
        assert_eq!(balanced(7, vec![0, 3, 0]), None);
    }
}
