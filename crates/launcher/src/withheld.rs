//! Output and file requests that wait until every replay is checked. To the file service that is a slow link.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use holdfast_files::FileService;
use holdfast_protocol::{Lane, Millis, Rank, Stream};

/// How much later than the machines a launcher may hear of a replay, and how long it may take to catch up once it starts or wakes.
const NEWS: Millis = 3_000;

#[derive(Default)]
pub(crate) struct Withheld {
    /// In the order in which they came. The streams' windows bound them.
    arrivals: Vec<(Stream, Vec<u8>)>,
    /// The ranks with requests among them, and whether a flush of each is complete but for those.
    writers: BTreeMap<Rank, bool>,
    /// Such flushes, once the requests are released.
    pub flushed: Vec<Rank>,
    /// No replay that is unchecked now had begun by then.
    pub checked_until: Option<SystemTime>,
    pub woke_at: Millis,
}

impl Withheld {
    pub fn is_empty(&self) -> bool {
        self.arrivals.is_empty()
    }

    /// Takes from `bytes` whatever would publish something, and all that follows it in its stream.
    pub fn sift(&mut self, stream: Stream, bytes: &mut Vec<u8>, files: &FileService) {
        let passing = match stream.lane {
            Lane::Files if !self.writers.contains_key(&stream.from) => files.unpublishing_length(stream.from.0, bytes),
            Lane::Files | Lane::Stdout => 0,
            _ => bytes.len(),
        };
        if passing < bytes.len() {
            self.arrivals.push((stream, bytes.split_off(passing)));
            if stream.lane == Lane::Files {
                self.writers.entry(stream.from).or_default();
            }
        }
    }

    /// Whether the service must not hear yet that all of `rank`'s writes have come.
    pub fn delays_flush(&mut self, rank: Rank) -> bool {
        self.writers.get_mut(&rank).map(|is_flushed| *is_flushed = true).is_some()
    }

    /// Called whenever no replay is known to be unchecked.
    pub fn release(&mut self, now: Millis) -> Vec<(Stream, Vec<u8>)> {
        if now >= self.woke_at + NEWS {
            self.checked_until = Some(SystemTime::now() - Duration::from_millis(NEWS));
        }
        let writers = std::mem::take(&mut self.writers).into_iter();
        self.flushed.extend(writers.filter_map(|(rank, is_flushed)| is_flushed.then_some(rank)));
        std::mem::take(&mut self.arrivals)
    }
}
