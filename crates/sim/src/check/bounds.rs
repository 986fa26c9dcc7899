//! A disk holds only a few parcels of any rank. That logs and journals level off is tested on long runs.

use super::{Sight, Verdict};

/// The usable checkpoint's and the next one's.
const MOST_IMAGES: usize = 2;
/// A log for each of those, and one more if the rank goes on alone while its generation may yet be committed.
const MOST_LOGS: usize = 3;

pub(super) fn see(sight: &Sight) -> Verdict {
    let Sight::Stock { site, parcels } = *sight else { return Ok(()) };
    for alike in parcels.chunk_by(|(a, _), (b, _)| a.rank == b.rank) {
        let images = alike.iter().filter(|(_, is_image)| *is_image).count();
        if images > MOST_IMAGES || alike.len() > MOST_IMAGES + MOST_LOGS {
            return Err(format!("site {site} has {images} images of one rank, among {alike:?}"));
        }
    }
    Ok(())
}
