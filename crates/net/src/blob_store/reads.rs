//! The reads of stored parcels that are under way, so that a disk which completes none can be named.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::worker::lock;

#[derive(Default)]
pub(super) struct Reads {
    count: AtomicU64,
    pending: Mutex<BTreeSet<u64>>,
}

impl Reads {
    pub fn track<T>(&self, read: impl FnOnce() -> T) -> T {
        let serial = self.count.fetch_add(1, Ordering::Relaxed);
        lock(&self.pending).insert(serial);
        let result = read();
        lock(&self.pending).remove(&serial);
        result
    }

    pub fn oldest(&self) -> Option<u64> {
        lock(&self.pending).first().copied()
    }
}
