//! This machine's copy of the ledger, on disk.
//!
//! No decision waits for it. It lets a restarted agent find its pool, shows whether coordinators came back with old
//! disks, and is what they are rebuilt from.

use holdfast_net::Scribe;
use holdfast_protocol::pool::Decree;
use holdfast_protocol::{Annals, Machine, Millis, View};
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::data_dir::{pack_records, unpack_records};

const FILE: &str = "history";
/// Decrees come in bursts, during recoveries, when the disk has better things to do.
const WRITE_EVERY: Millis = 1_000;

/// The file begins with annals, and goes on with the decrees since.
#[derive(Serialize, Deserialize)]
enum Entry {
    Annals(Annals),
    Decree(Decree),
}

pub(crate) struct History {
    scribe: Scribe,
    /// The view that the scribe has been given, and that of the annals.
    written: View,
    begun: View,
    next_write: Millis,
    /// The file's end is torn, or its contents void, so it must be replaced.
    spoilt: Arc<AtomicBool>,
}

impl History {
    /// Also gives `machine` what an earlier agent stored.
    pub fn open(folder: &Path, machine: &mut Machine) -> History {
        for entry in unpack_records(&std::fs::read(folder.join(FILE)).unwrap_or_default()) {
            match entry {
                Entry::Annals(annals) => machine.load_annals(annals),
                Entry::Decree(decree) => machine.handle_decrees(machine.lineage().length(), vec![decree]),
            }
        }
        let spoilt = Arc::new(AtomicBool::new(true));
        let flag = spoilt.clone();
        let scribe = Scribe::new(folder, move |synced| _ = flag.fetch_or(synced.result.is_err(), Relaxed));
        History { scribe, written: machine.lineage().length(), begun: 0, next_write: 0, spoilt }
    }

    /// Has the next [`History::store`] replace the file at once.
    pub fn restart(&mut self) {
        (self.written, self.next_write) = (0, 0);
        self.spoilt.store(true, Relaxed);
    }

    pub fn store(&mut self, machine: &Machine, now: Millis) {
        let view = machine.pool().view;
        if view <= self.written || now < self.next_write {
            return;
        }
        let (from, decrees) = machine.excerpt(self.written);
        let is_long = view > self.begun + machine.decrees_kept() as View;
        if self.spoilt.swap(false, Relaxed) || from > self.written || is_long {
            self.scribe.write_atomically(FILE, pack_records(&[Entry::Annals(machine.annals())]));
            self.begun = view;
        } else {
            let new: Vec<_> = decrees[(self.written - from) as usize..].iter().cloned().map(Entry::Decree).collect();
            self.scribe.append(FILE, pack_records(&new));
        }
        self.scribe.sync(0);
        (self.written, self.next_write) = (view, now + WRITE_EVERY);
    }
}
