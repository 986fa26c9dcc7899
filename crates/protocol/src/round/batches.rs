//! When ranks that need not move at once do so (journal/moves-in-batches.md).
//!
//! A rank stands still while it moves, and in a tightly coupled job so does everybody else. Where transfers are dear that stall takes
//! seconds, however many machines use it. So guests and offloaded ranks stay where they are, and then all go together:
//! when a recovery stalls the job anyway, or when their moves repay a stall of their own before the next loss.

use crate::cluster::Job;
use crate::cluster::placement::pending_moves::PendingMoves;
use crate::io::event::Activity;
use crate::io::frame::{Moves, RoundReply};
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::ids::*;

/// Lulls hide much of a shorter stall than this, for a whole machine's ranks.
const DEAR: Millis = 1_500;
/// A generation carries each image four times over a machine's link, and a move once. But it also starts a process.
const GENERATION_TO_MOVE: u64 = 3;
/// The bytes in a millisecond of the slowest network that is believed. A generation's cost has its noise, and its syncs.
const SLOWEST_RATE: u64 = 20_000;
/// What a batch takes beside those: its givers are the slowest machines, and most have yet to meet their takers.
const LATENCY: Millis = 2_000;
/// Within so long of a commit, ranks have next to no log to take along. Later that makes a move cost this many times as much.
pub(crate) const LIGHT_FOR: Millis = 10_000;
const WITH_LOGS: u64 = 2;
/// The rebalancing that follows a commit has given its homes by then.
const REBALANCED_IN: Millis = 2_000;
/// Ranks are let go for so long, so that all hear of it.
const OPEN_FOR: Millis = 1_000;
/// What a recovery takes beside its replay.
const RESTORE: Millis = 1_500;

/// Moves that would load the busiest machine by so much more wait for the next rebalancing, as when a loss has sent ranks back.
const HARMFUL: f64 = 0.1;
/// Other machines soon become the busiest, so a relief is expected to last no longer than this.
const RELIEF_LASTS: Millis = 30_000;
/// Among wavering machines each rebalancing finds some relief, and no one batch would have brought them all. So only this share of
/// what has been forgone counts, which is enough for a small relief that does last to be taken in the end.
const FORGONE_RELIEF: f64 = 0.25;

/// What is expected of the job's future.
#[derive(Clone, Copy)]
pub(crate) struct Outlook {
    /// The time between losses.
    pub gap: Millis,
    /// Until the next generation.
    pub until_due: Millis,
}

/// Kept by the root of the tree. A new root begins to count afresh.
#[derive(Default)]
pub(crate) struct Batching {
    /// When the logs were last trimmed, and what the ranks had sent at the first round after that.
    committed_at: Millis,
    sent_at_trim: Option<u64>,
    /// When the last round ended, and whether it found a recovery.
    last_round: Option<(Millis, bool)>,
    open_until: Millis,
    /// What the moves that are put off would have gained so far.
    forgone: f64,
}

/// For how long the job would stand still while one machine took in a whole machine's ranks.
fn stall_of_a_machine(job: &Job, reply: &RoundReply) -> Millis {
    (reply.cost / GENERATION_TO_MOVE).min(u64::from(reply.ranks_a_core) * job.mean_image() / SLOWEST_RATE)
}

/// The shares of its time that the job would gain by the moves.
#[derive(Clone, Copy, Default)]
struct Gain {
    /// What they would take off the busiest machine.
    relief: f64,
    /// Guests leave their homes idle, and each is in a copyset of its own. So they cost something even where they slow nobody.
    guests: f64,
}

impl Gain {
    /// None if the moves would be harmful.
    fn of(job: &Job, reply: &RoundReply, pending: &PendingMoves) -> Option<Gain> {
        let relief = (f64::from(reply.busiest.now) - f64::from(reply.busiest.after_moves)) / 1_000.0;
        let guests = f64::from(pending.guests) / f64::from(job.spec.size);
        (relief > -HARMFUL).then_some(Gain { relief: relief.max(0.0), guests })
    }

    fn forgone_in(self, elapsed: Millis) -> f64 {
        (self.relief * FORGONE_RELIEF + self.guests) * elapsed as f64
    }

    fn expected(self, outlook: Outlook) -> f64 {
        let horizon = outlook.gap.min(outlook.until_due);
        self.relief * horizon.min(RELIEF_LASTS) as f64 + self.guests * horizon as f64
    }
}

impl Batching {
    pub fn committed(&mut self, now: Millis) {
        (self.committed_at, self.sent_at_trim) = (now, None);
    }

    /// Follows each round.
    pub fn decide(&mut self, context: &Context, reply: &RoundReply, outlook: Outlook) -> Moves {
        let (job, now, recovers) = (context.job, context.now, reply.progress.activity >= Activity::Replay);
        let (last_round, recovered) = self.last_round.replace((now, recovers)).unwrap_or((now, recovers));
        let logged = reply.progress.sent.saturating_sub(*self.sent_at_trim.get_or_insert(reply.progress.sent));
        let whole_stall = stall_of_a_machine(job, reply);
        if whole_stall < DEAR {
            return Moves::InTurn;
        }
        let pending = job.pending_moves(context.members);
        let (gain, age) = (Gain::of(job, reply, &pending), now - self.committed_at);
        let has_moved = reply.halted || pending.most_a_core == 0;
        self.forgone =
            if has_moved { 0.0 } else { self.forgone + gain.unwrap_or_default().forgone_in(now - last_round) };
        let transfer = whole_stall * u64::from(pending.most_a_core) / u64::from(reply.ranks_a_core);
        let cost = match recovers {
            // Ranks run on while their logs go, but the recovery is then nearer to its end. No batch is free, since
            // the idlest machines both take ranks and replay.
            true => {
                let for_logs = transfer as f64 * logged as f64 / (job.mean_image() * u64::from(job.spec.size)) as f64;
                let recovery = RESTORE + age / u64::from(reply.ranks_a_core);
                (LATENCY + transfer + for_logs as Millis).saturating_sub(recovery).max(LATENCY)
            }
            false if age < LIGHT_FOR => LATENCY + transfer,
            false => WITH_LOGS * (LATENCY + transfer),
        };
        let is_time = if recovers { !recovered } else { age >= REBALANCED_IN || outlook.until_due <= LIGHT_FOR };
        let repays = gain.is_some_and(|gain| self.forgone + gain.expected(outlook) >= cost as f64);
        let opens = is_time && repays && pending.most_a_core > 0 && now >= self.open_until;
        match (opens, recovers) {
            (true, true) => mark("a batch of moves hides in a recovery"),
            (true, false) => mark("a batch of moves repays its stall"),
            (false, _) => {}
        }
        self.open_until = if opens { now + OPEN_FOR } else { self.open_until };
        if now < self.open_until { Moves::Together } else { Moves::Later }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many seconds a steady gain repays a stall of 5 s.
    fn wait(relief: f64, guests: f64) -> Option<Millis> {
        let (gain, outlook) = (Gain { relief, guests }, Outlook { gap: 100_000, until_due: 150_000 });
        (0..1_000).step_by(10).find(|seconds| gain.forgone_in(seconds * 1_000) + gain.expected(outlook) >= 5_000.0)
    }

    #[test]
    fn a_large_relief_is_taken_at_once_and_a_small_one_only_if_it_lasts() {
        assert_eq!([0.25, 0.09, 0.03, 0.0].map(|relief| wait(relief, 0.0)), [Some(0), Some(110), Some(550), None]);
        assert_eq!(wait(0.0, 0.09), Some(0));
    }
}
