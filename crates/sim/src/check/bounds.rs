//! A disk holds only a few parcels of any rank. That logs and journals level off is tested on long runs.

use super::{Sight, Verdict};

/// An image and a log for each of the usable checkpoint, the provisional one, one that is being sealed, and one that
/// the records on disk still name.
const MOST_PARCELS: usize = 8;

pub(super) fn see(sight: &Sight) -> Verdict {
    let Sight::Stock { site, parcels } = *sight else { return Ok(()) };
    match parcels.chunk_by(|a, b| a.rank == b.rank).find(|alike| alike.len() > MOST_PARCELS) {
        Some(alike) => Err(format!("site {site} has {} parcels of rank {}", alike.len(), alike[0].rank)),
        None => Ok(()),
    }
}
