//! The names of things.

use serde::{Deserialize, Serialize};
use std::fmt;

macro_rules! identifier {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

identifier! {
    /// One life of one agent or launcher. A machine that was given up returns under a new id.
    MachineId(u64)
}
identifier! {
    /// One data folder. It outlives its agent, and tells which copies a returning machine may have.
    DiskId(u64)
}
identifier! {
    /// One run of one program.
    JobId(u32)
}
identifier! {
    /// A rank of `MPI_COMM_WORLD`, or [`Rank::LAUNCHER`].
    Rank(u32)
}
identifier! {
    /// How many times a rank has been given a new process.
    Epoch(u32)
}
identifier! {
    /// A rank's checkpoints count from 1; 0 is the program's start.
    CheckpointId(u32)
}

impl Rank {
    /// The launcher takes part in a job as one more end of streams.
    pub const LAUNCHER: Rank = Rank(u32::MAX);
}

/// Separates streams between the same two ends, so that each one's bytes are deterministic by themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// MPI messages.
    Data,
    /// Acknowledgements of synchronous sends, and one-sided requests and replies. When they are sent, relative to data,
    /// depends on timing.
    Ack,
    /// Requests to the launcher's file service, and its replies.
    Files,
    Stdout,
    Stderr,
    /// How the rank ended.
    Exit,
}

impl Lane {
    /// Those that the launcher publishes.
    pub const OUTPUT: [Lane; 3] = [Lane::Stdout, Lane::Stderr, Lane::Files];
}

/// A one-way sequence of bytes. Given the sender's recorded outcomes, every replay writes the same ones, so an offset
/// serves as the sequence number and any copy of a byte is as good as another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stream {
    pub from: Rank,
    pub to: Rank,
    pub lane: Lane,
}

impl Stream {
    /// One of the streams on which a rank's output, file requests and exit reach the launcher.
    pub const fn to_launcher(from: Rank, lane: Lane) -> Stream {
        Stream { from, to: Rank::LAUNCHER, lane }
    }

    /// The stream in the other direction.
    pub const fn reversed(self) -> Stream {
        Stream { from: self.to, to: self.from, lane: self.lane }
    }

    /// A rank's requests to the file service.
    pub const fn file_requests(from: Rank) -> Stream {
        Stream::to_launcher(from, Lane::Files)
    }
}

/// A count of bytes from the start of a stream or journal.
pub type Offset = u64;

/// Milliseconds on the caller's monotonic clock. Only liveness rests on it.
pub type Millis = u64;

/// How many log entries a node has applied.
pub type View = u64;

/// A job's logical time: the number of the latest roll call that a machine has heard of, even at second hand. Whatever
/// an outcome depends on has a stamp no later than its own.
pub type Stamp = u64;
/// For each of some machines, the number of a write to its own disk.
pub type Writes = Vec<(MachineId, u64)>;

/// Every roll call of a tree version has a higher number than all of those before.
pub(crate) fn first_stamp(tree_version: View) -> Stamp {
    tree_version << 32
}

/// Names one attempt of all ranks to save at about the same time: the stamp at which it began.
pub type Generation = Stamp;

/// Counts the batches of outcomes that one machine sends to its holders, from 1.
pub type Batch = u64;

/// One set of coordinators, and so one continuation of the cluster log. Of two in one pool, the greater stands.
/// A pool on the embedded store has only the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era {
    /// Drawn when the pool is founded.
    pub pool: u32,
    /// 1 at the founding, and one more at each rebuilding.
    pub number: u32,
    /// Decides between two rebuildings that did not know of each other.
    pub lot: u32,
}

impl Era {
    /// The era that follows this one, or the first of a new pool.
    pub fn next(self, random: u64) -> Era {
        let pool = if self.number == 0 { (random >> 32) as u32 } else { self.pool };
        Era { pool, number: self.number + 1, lot: random as u32 }
    }
}

impl fmt::Display for Era {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:08x}-{}-{:08x}", self.pool, self.number, self.lot)
    }
}

/// "rank 3", or "ranks 0-7, 12", of ranks in rising order.
pub fn name_ranks(ranks: &[Rank]) -> String {
    let runs = ranks.chunk_by(|a, b| a.0 + 1 == b.0).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    format!("rank{} {}", if ranks.len() == 1 { "" } else { "s" }, runs.collect::<Vec<_>>().join(", "))
}
