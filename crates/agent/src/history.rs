//! This machine's copy of the ledger, on disk.
//!
//! No decision waits for it. It lets a restarted agent find its pool, shows whether coordinators came back with old
//! disks, and is what they are rebuilt from.

use holdfast_net::Scribe;
use holdfast_protocol::Millis;
use holdfast_protocol::pool::Decree;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::data_dir::{pack_records, unpack_records};

const FILE: &str = "history";
/// Decrees come in bursts, during recoveries, when the disk has better things to do.
const WRITE_EVERY: Millis = 1_000;

pub(crate) struct History {
    scribe: Scribe,
    /// How many decrees the scribe has been given.
    written: usize,
    next_write: Millis,
    /// The file's end is torn, or its contents void, so it must be replaced.
    spoilt: Arc<AtomicBool>,
}

impl History {
    /// Also returns what an earlier agent stored.
    pub fn open(folder: &Path) -> (History, Vec<Decree>) {
        let decrees = unpack_records(&std::fs::read(folder.join(FILE)).unwrap_or_default());
        let spoilt = Arc::new(AtomicBool::new(true));
        let flag = spoilt.clone();
        let scribe = Scribe::new(folder, move |synced| _ = flag.fetch_or(synced.result.is_err(), Relaxed));
        (History { scribe, written: decrees.len(), next_write: 0, spoilt }, decrees)
    }

    /// Has the next [`History::store`] replace the file at once.
    pub fn restart(&mut self) {
        (self.written, self.next_write) = (0, 0);
        self.spoilt.store(true, Relaxed);
    }

    pub fn store(&mut self, decrees: &[Decree], now: Millis) {
        if decrees.len() <= self.written || now < self.next_write {
            return;
        }
        match self.spoilt.swap(false, Relaxed) {
            true => self.scribe.write_atomically(FILE, pack_records(decrees)),
            false => self.scribe.append(FILE, pack_records(&decrees[self.written..])),
        }
        self.scribe.sync(0);
        (self.written, self.next_write) = (decrees.len(), now + WRITE_EVERY);
    }
}
