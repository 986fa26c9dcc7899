//! How large each of a job's ranks is, in a form that stays short in any job.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::types::extended::Extended;
use crate::types::ids::Rank;

/// Neighbours count as alike if they differ by no more than this and an eighth. That doubles until the runs are few enough.
const ALIKE_BYTES: u64 = 2 << 20;
const RUNS_MAX: usize = 1_024;

/// The sizes of the images of one generation. Up to format 3, only the largest was stored.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ImageSizes {
    largest: u64,
    /// The first rank of each run of like ones, and the largest among those. Empty if only `largest` is known.
    runs: Vec<(Rank, u64)>,
}

impl ImageSizes {
    /// Zero before the first commit.
    pub fn largest(&self) -> u64 {
        self.largest
    }

    /// At least the size of the rank's image, and never zero.
    pub(crate) fn of(&self, rank: Rank) -> u64 {
        let run = self.runs.partition_point(|(first, _)| *first <= rank).checked_sub(1);
        run.map_or(self.largest, |at| self.runs[at].1).max(1)
    }

    pub(crate) fn sum<'a>(&self, ranks: impl IntoIterator<Item = &'a Rank>) -> u64 {
        ranks.into_iter().fold(0, |sum, rank| sum.saturating_add(self.of(*rank)))
    }

    /// In a job of so many `ranks`.
    pub(crate) fn mean(&self, ranks: u32) -> u64 {
        let ends = self.runs.iter().skip(1).map(|(first, _)| first.0).chain([ranks]);
        let bytes =
            |(&(first, each), end): (&(Rank, u64), u32)| each.saturating_mul(end.saturating_sub(first.0).into());
        let sum = self.runs.iter().zip(ends).map(bytes).reduce(u64::saturating_add);
        sum.map_or(self.largest, |sum| sum.div_ceil(ranks.max(1).into()))
    }

    /// Keeps only the largest.
    pub(crate) fn forget_ranks(&mut self) {
        self.runs = Vec::new();
    }

    pub(crate) fn are_known(&self) -> bool {
        !self.runs.is_empty()
    }
}

impl FromIterator<(Rank, u64)> for ImageSizes {
    fn from_iter<T: IntoIterator<Item = (Rank, u64)>>(sizes: T) -> ImageSizes {
        let mut sizes = Vec::from_iter(sizes);
        sizes.sort_unstable();
        let runs = (0..u64::BITS).map(|doublings| runs(&sizes, 1 << doublings)).find(|runs| runs.len() <= RUNS_MAX);
        ImageSizes { largest: sizes.iter().map(|(_, bytes)| *bytes).max().unwrap_or(0), runs: runs.unwrap_or_default() }
    }
}

fn runs(sizes: &[(Rank, u64)], coarseness: u64) -> Vec<(Rank, u64)> {
    let are_alike = |small: u64, large: u64| large - small <= (ALIKE_BYTES + small / 8).saturating_mul(coarseness);
    let (mut runs, mut smallest) = (Vec::<(Rank, u64)>::new(), 0);
    for &(rank, bytes) in sizes {
        match runs.last_mut().filter(|(_, largest)| are_alike(bytes.min(smallest), bytes.max(*largest))) {
            Some((_, largest)) => (smallest, *largest) = (bytes.min(smallest), bytes.max(*largest)),
            None => {
                runs.push((rank, bytes));
                smallest = bytes;
            }
        }
    }
    runs
}

impl Serialize for ImageSizes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.are_known() {
            true => Extended::More(&self.runs),
            false => Extended::Number(self.largest),
        }
        .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ImageSizes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<ImageSizes, D::Error> {
        Ok(match Extended::<Vec<(Rank, u64)>>::deserialize(deserializer)? {
            Extended::Number(largest) => ImageSizes { largest, runs: Vec::new() },
            Extended::More(runs) => {
                ImageSizes { largest: runs.iter().map(|(_, bytes)| *bytes).max().unwrap_or(0), runs }
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_rank_is_taken_for_smaller_than_it_is_however_ragged_the_job() {
        let bytes = |rank: u32| if rank == 7 { 1 << 40 } else { u64::from(rank * 7_919 % 100) << 24 };
        let sizes = ImageSizes::from_iter((0..16_000).rev().map(|rank| (Rank(rank), bytes(rank))));
        assert!((0..16_000).all(|rank| sizes.of(Rank(rank)) >= bytes(rank)));
        assert!(sizes.runs.len() <= RUNS_MAX && sizes.of(Rank(8)) < 1 << 31 && sizes.mean(16_000) < 1 << 31);
    }

    #[test]
    fn the_single_size_of_format_3_stands_for_every_rank() {
        let stored = postcard::to_allocvec(&(300u64, 9u8)).unwrap();
        let read: (ImageSizes, u8) = postcard::from_bytes(&stored).unwrap();
        assert_eq!((read.0.of(Rank(5)), read.1, postcard::to_allocvec(&read).unwrap()), (300, 9, stored));
        let unlike = ImageSizes::from_iter([(Rank(0), 1 << 30), (Rank(1), 5)]);
        assert_eq!(postcard::from_bytes(&postcard::to_allocvec(&unlike).unwrap()), Ok(unlike));
    }
}
