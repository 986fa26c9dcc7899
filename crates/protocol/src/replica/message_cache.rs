//! A replica's part of [the message cache](crate::channel), which is only ever in memory.

use super::{ReplicaStore, StoredReplica};
use crate::io::frame::CachedMessages;
use crate::types::ids::*;

/// No more is kept for one rank. It goes in one frame, and holds the rank's restore up meanwhile.
const BYTES_A_RANK: usize = 16 << 20;

impl StoredReplica {
    pub(super) fn trim_cache(&mut self) {
        let received = &self.checkpoints.usable.received;
        self.cached.retain(|run| received.iter().all(|(stream, read)| *stream != run.stream || *read < run.end()));
        self.cached_bytes = self.cached.iter().map(|run| run.bytes.len()).sum();
    }
}

impl ReplicaStore {
    pub fn handle_cached(&mut self, rank: Rank, cached: Vec<CachedMessages>) {
        if let Some(stored_replica) =
            self.stored_replicas.get_mut(&rank).filter(|stored_replica| stored_replica.cached_bytes < BYTES_A_RANK)
        {
            stored_replica.cached_bytes += cached.iter().map(|run| run.bytes.len()).sum::<usize>();
            stored_replica.cached.extend(cached);
        }
    }

    pub fn cached(&self, rank: Rank) -> Option<Vec<CachedMessages>> {
        self.stored_replicas
            .get(&rank)
            .map(|stored_replica| stored_replica.cached.clone())
            .filter(|cached| !cached.is_empty())
    }
}
