//! What goes down the tree of a job's machines in a roll call, and what comes back.

use serde::{Deserialize, Serialize};

use crate::io::event::{Activity, Progress};
use crate::types::idle_time::Slacks;
use crate::types::ids::*;

/// What the ranks should do about the present generation.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order {
    pub generation: Generation,
    /// The layout in which it was given. Ranks join in no other, so only one process of each does.
    pub layout: View,
    /// Every rank has its snapshot or is left out, so what is still owed is known.
    pub pack: bool,
    /// It waits no longer for ranks that losses or moves have struck, and once packed it outlasts its layout.
    pub is_late: bool,
    /// It goes to memory. Then it is never late, and waits for no repair.
    pub in_memory: bool,
    /// It is to be saved, so every rank needs a new snapshot. Otherwise one may stand by its last (`local_rank/in_memory.rs`).
    pub saves: bool,
}

/// What becomes of the moves that could be put off (`round/batches.rs`).
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Moves {
    /// They are cheap, so each begins at once, and halts its rank in a lull.
    #[default]
    InTurn,
    Later,
    /// They begin now, and the job stands still until they are over.
    Together,
}

/// The thousandths of the time for which the busiest machine works, by the last minutes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Busiest {
    pub now: u16,
    /// If every rank were at its home.
    pub after_moves: u16,
}

/// Goes down the tree of a job's machines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub number: Stamp,
    /// The layout in which it was made.
    pub layout: View,
    /// Holders have every outcome stamped below this, and are to put them on disk.
    pub settled: Stamp,
    /// The `settled` of the last call to be completed.
    pub relied_on: Stamp,
    /// Every outcome stamped below this is on its holders' disks.
    pub durable: Stamp,
    /// At the last two calls, no rank was replaying.
    pub all_caught_up: bool,
    /// Nor was any short of the end of its journal. So nothing depends on a choice that a rank has yet to make again.
    pub all_replayed: bool,
    pub order: Option<Order>,
    /// The generation in memory that is being saved.
    pub saving: Option<Generation>,
    /// The time between saves, as the tree root has last worked it out.
    pub interval: Millis,
    /// Transfers are to take what they need, and not to wait for idle time.
    pub haste: bool,
    /// As the last call found.
    pub computing: bool,
    /// Likewise: full logs may be waiting for a rank that computes, or for a recovery.
    pub backlogged: bool,
    /// Likewise: a rank has failed to take a snapshot, and has none for a generation.
    pub unsavable: bool,
    /// Likewise: ranks are being restored, replay or stand still for a move.
    pub has_halted_ranks: bool,
    /// And none does anything new.
    pub awaits_recovery: bool,
    /// What the last round found going on.
    pub activity: Activity,
    /// Each machine is to say how idle it has been.
    pub wants_slacks: bool,
    pub moves: Moves,
}

/// Comes back up the tree. Each field is the most that any machine says.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoundReply {
    /// One more than the latest stamp of any outcome.
    pub outcomes_below: Stamp,
    /// A rank has yet to catch up.
    pub replaying: bool,
    /// A rank has yet to write all that its receivers have, or to come to the end of its journal; or its replay has failed.
    pub unreplayed: bool,
    /// Among that are messages. Mere output may come from another thread or a child while the rank waits.
    pub owes_messages: bool,
    /// A rank is being restored, is starting or is moving.
    pub unsettled: bool,
    /// A rank stands still until the rest of it has moved.
    pub halted: bool,
    /// A rank lacks a holder.
    pub insecure: bool,
    /// A rank is being restored from the only replica of its determinant log, which it will give to a second.
    pub unreplicated: bool,
    /// The ranks that a late generation should leave out. They count as neither `unpledged` nor `unsealed`.
    pub absent: Vec<Rank>,
    /// A rank has no snapshot for the ordered generation.
    pub unpledged: bool,
    /// And has failed to take one.
    pub unsavable: bool,
    /// A rank's checkpoint of that generation is not at its holders yet.
    pub unsealed: bool,
    /// A log is filling, or a snapshot is left over from a generation that a loss broke off.
    pub wants_generation: bool,
    /// A rank needs no other for now, or is being restored or repaired. So the job is not deadlocked.
    pub computing: bool,
    /// A rank that has nothing to replay computes, or has sent something since the last call of a recovery or move.
    pub advancing: bool,
    /// A rank that computes has much to read, so full logs may be waiting for it.
    pub backlogged: bool,
    pub urgency: Urgency,
    /// What the last checkpoint cost a core.
    pub cost: Millis,
    /// The size of each rank's image. Only a commit needs them, so there are none while a rank is `unsealed`.
    pub images: Vec<(Rank, u64)>,
    pub ranks_a_core: u32,
    /// The thousandths of a core that a rank takes.
    pub busiest_rank: u32,
    /// The last generation held the job up although it gave way.
    pub wants_haste: bool,
    /// Only if the call wants them.
    pub slacks: Slacks,
    /// What has been sent is summed.
    pub progress: Progress,
    pub save: SaveReply,
    pub busiest: Busiest,
}

/// What such an answer says about saves from memory (`round/saves.rs`).
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SaveReply {
    /// So many ranks are ready for the commit of the one under way. This is summed.
    pub sealed: u32,
    /// A rank never will be.
    pub is_impossible: bool,
    /// A log is filling.
    pub is_wanted: bool,
    /// A rank can get holders again only by a generation that goes straight to their disks.
    pub needs_disks: bool,
    /// So many machines have ranks that would stand by their last checkpoints in memory. This is summed.
    pub standing_by: u32,
    /// A machine seems to lack the memory for a job's first generation.
    pub is_cramped: bool,
    /// How long ago the last save began, and how long it took.
    pub age: Millis,
    pub took: Option<Millis>,
    /// That age when a machine was last lost, if no save has been committed since.
    pub age_at_loss: Millis,
}

impl SaveReply {
    fn merge(&mut self, other: &SaveReply) {
        self.sealed = self.sealed.saturating_add(other.sealed);
        self.is_impossible |= other.is_impossible;
        self.is_wanted |= other.is_wanted;
        self.standing_by = self.standing_by.saturating_add(other.standing_by);
        self.is_cramped |= other.is_cramped;
        self.age_at_loss = self.age_at_loss.max(other.age_at_loss);
        self.needs_disks |= other.needs_disks;
        (self.age, self.took) = (self.age.max(other.age), self.took.max(other.took));
    }
}

/// Who waits for the next roll call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    #[default]
    Nobody,
    Somebody,
    /// A rank that is blocked in a file call until output is committed.
    FileCall,
}

impl RoundReply {
    pub(crate) fn merge(&mut self, other: &RoundReply) {
        self.outcomes_below = self.outcomes_below.max(other.outcomes_below);
        self.replaying |= other.replaying;
        self.unreplayed |= other.unreplayed;
        self.owes_messages |= other.owes_messages;
        self.unsettled |= other.unsettled;
        self.halted |= other.halted;
        self.insecure |= other.insecure;
        self.unreplicated |= other.unreplicated;
        self.absent.extend(&other.absent);
        self.unpledged |= other.unpledged;
        self.unsavable |= other.unsavable;
        self.unsealed |= other.unsealed;
        self.wants_generation |= other.wants_generation;
        self.computing |= other.computing;
        self.advancing |= other.advancing;
        self.backlogged |= other.backlogged;
        self.urgency = self.urgency.max(other.urgency);
        self.cost = self.cost.max(other.cost);
        match self.unsealed {
            true => self.images.clear(),
            false => self.images.extend(&other.images),
        }
        self.ranks_a_core = self.ranks_a_core.max(other.ranks_a_core);
        self.busiest_rank = self.busiest_rank.max(other.busiest_rank);
        self.wants_haste |= other.wants_haste;
        self.slacks.merge(&other.slacks);
        self.progress.merge(&other.progress);
        self.save.merge(&other.save);
        self.busiest.now = self.busiest.now.max(other.busiest.now);
        self.busiest.after_moves = self.busiest.after_moves.max(other.busiest.after_moves);
    }
}
