//! Counts the syncs of checkpoints and determinant logs, which are what a slow disk makes dear.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static SYNCS: AtomicU64 = AtomicU64::new(0);

/// How many this process has made.
pub fn syncs() -> u64 {
    SYNCS.load(Relaxed)
}

pub(crate) fn counted(sync: io::Result<()>) -> io::Result<()> {
    SYNCS.fetch_add(1, Relaxed);
    sync
}
