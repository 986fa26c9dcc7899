//! What the launcher tells the user of.

use serde::{Deserialize, Serialize};

use crate::types::ids::*;

/// What happened to one of a rank's processes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RankEvent {
    Started {
        pid: u32,
    },
    Saved {
        checkpoint: CheckpointId,
        holders: Vec<MachineId>,
        image_bytes: u64,
        /// All that the rank had sent, from its start.
        logged_bytes: u64,
        /// How long ago its snapshot was taken.
        age: Millis,
    },
    /// The holders have fenced the epochs before this one, and agreed on their outcomes.
    Replaced,
    Restored {
        pid: u32,
        checkpoint: CheckpointId,
    },
    /// Its replay is over.
    CaughtUp,
    Moved {
        pid: u32,
    },
    /// Its own agent has ended it, on learning that the pool gave the machine up.
    Fenced,
    Warning(String),
    /// A follower of it is to start on this machine, once the launcher has answered with this number.
    Followed {
        number: u32,
    },
    /// That follower has been given up. Its `pid` is 0 if it is not known to have run.
    Unfollowed {
        pid: u32,
    },
}

/// What the runtime is doing beside the program. Where several go on at once, the last of these counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Activity {
    #[default]
    Quiet,
    /// Checkpoints are copied to new replicas.
    Repair,
    Migration,
    Checkpoint,
    Replay,
    Restore,
}

/// What a stability round has found, for the launcher's account of the job's time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// All that the ranks have sent from their start. It falls when one is restored, until that has caught up.
    pub sent: u64,
    pub activity: Activity,
    pub overhead: Overhead,
    pub peak_load: PeakLoad,
}

/// The thousandths of the time for which the busiest machine has lately worked. It sets the job's pace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PeakLoad {
    pub actual: u16,
    /// What that would be if each machine ran its own ranks: no guests, and none offloaded. It may be over 1,000.
    pub unbalanced: u16,
}

/// For how long protection has held ranks up so far, in microseconds, summed over the ranks. It falls when a machine leaves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Overhead {
    /// Their cores have worked for it.
    pub logging: u64,
    /// Their cores have been idle while messages waited in the gate.
    pub determinants: u64,
}

impl Progress {
    pub(crate) fn merge(&mut self, other: &Progress) {
        self.sent = self.sent.saturating_add(other.sent);
        self.activity = self.activity.max(other.activity);
        self.overhead.logging = self.overhead.logging.saturating_add(other.overhead.logging);
        self.overhead.determinants = self.overhead.determinants.saturating_add(other.overhead.determinants);
        self.peak_load.actual = self.peak_load.actual.max(other.peak_load.actual);
        self.peak_load.unbalanced = self.peak_load.unbalanced.max(other.peak_load.unbalanced);
    }
}

/// What happened to a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    Rank {
        rank: Rank,
        epoch: Epoch,
        machine: MachineId,
        what: RankEvent,
    },
    Lost(MachineId),
    DiskFull(MachineId),
    /// A machine, or else the launcher, reaches another only through a relay.
    Relayed(Option<MachineId>, MachineId),
    /// The machine cannot run the program, for this reason.
    PassedOver(MachineId, String),
    /// Survivors go back too, since outcomes of these ranks that they may depend on are gone.
    RolledBack(Vec<Rank>),
    Paused(String),
    Resumed,
    Progress(Progress),
}
