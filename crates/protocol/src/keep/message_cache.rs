//! A replica's part of [the message cache](crate::streams), which is only ever in memory.

use super::{Estate, Keep};
use crate::frame::CachedMessages;
use crate::ids::*;

/// No more is kept for one rank. It goes in one frame, and holds the rank's restore up meanwhile.
const BYTES_A_RANK: usize = 16 << 20;

impl Estate {
    pub(super) fn trim_cache(&mut self) {
        let received = &self.checkpoints.usable.received;
        self.cached.retain(|run| received.iter().all(|(stream, read)| *stream != run.stream || *read < run.end()));
        self.cached_bytes = self.cached.iter().map(|run| run.bytes.len()).sum();
    }
}

impl Keep {
    pub fn handle_cached(&mut self, rank: Rank, cached: Vec<CachedMessages>) {
        if let Some(estate) = self.estates.get_mut(&rank).filter(|estate| estate.cached_bytes < BYTES_A_RANK) {
            estate.cached_bytes += cached.iter().map(|run| run.bytes.len()).sum::<usize>();
            estate.cached.extend(cached);
        }
    }

    pub fn cached(&self, rank: Rank) -> Option<Vec<CachedMessages>> {
        self.estates.get(&rank).map(|estate| estate.cached.clone()).filter(|cached| !cached.is_empty())
    }
}
