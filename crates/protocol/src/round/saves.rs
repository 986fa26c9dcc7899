//! When a generation in memory is saved, and how the root of the tree sees that through (`cluster/in_memory.rs`).
//!
//! The ranks' processes take no part, so a loss does not break a save off. It is committed once a roll call has found every rank
//! at or beyond its checkpoint, and that on its holders' disks. It is abandoned if some rank will never be so.

use crate::cluster::{Job, JobLogEntry};
use crate::io::frame::{Call, RoundReply, SaveReply};
use crate::round::cost::SAVED_TO_KEPT;
use crate::round::schedule::{LONGEST, SHORTEST};
use crate::types::ids::*;

/// Unless the user has chosen an interval, saves begin so many times as far apart as they take.
const INTERVAL_TO_SAVE: u64 = 2;
/// Likewise generations in memory. They go first on every link, so closer ones would leave none to saves and repairs.
const INTERVAL_TO_GENERATION: u64 = 2;
/// Ranks are told to expect the next save within so many times as long as the last one took. One that gives up sooner has it
/// abandoned for all, and needs a deferred replay if it has a gap.
const PATIENCE: u64 = 8;

/// How long saves take. Every machine keeps the time, since any may become the root.
#[derive(Default)]
pub(crate) struct SaveTimer {
    /// When the first try at the next save began.
    tried_at: Option<Millis>,
    /// When the last one began, or else the first roll call here; and how long it took.
    began_at: Option<Millis>,
    took: Option<Millis>,
    /// How long one takes that no loss holds up.
    saved_in: Option<Millis>,
    /// The job's losses so far; and as [`SaveReply::age_at_loss`].
    losses: u32,
    age_at_loss: Millis,
    /// When the generation under way was ordered, and in which layout; and how long one in memory takes.
    ordered: Option<(Millis, View)>,
    kept_in: Option<Millis>,
    /// How long the last one took.
    last_kept_in: Millis,
}

impl SaveTimer {
    pub fn note_call(&mut self, now: Millis, call: &Call, losses: u32) {
        let began_at = *self.began_at.get_or_insert(now);
        if std::mem::replace(&mut self.losses, losses) != losses {
            self.age_at_loss = now - began_at;
        }
        if call.order.is_some_and(|order| order.in_memory) && self.ordered.is_none() {
            // Nor does one that waits for a replay.
            self.ordered = Some((now, if call.all_caught_up { call.layout } else { 0 }));
        }
        if call.saving.is_some() || call.order.is_some_and(|order| !order.in_memory) {
            self.tried_at.get_or_insert(now);
        }
    }

    /// A generation that a change of layout has held up says nothing of the links.
    pub fn committed(&mut self, now: Millis, layout: View) {
        if let Some((ordered_at, _)) = self.ordered.take().filter(|(_, ordered_in)| *ordered_in == layout) {
            // One that has waited for room in a holder's memory must not put the next ones off for long.
            note_least(&mut self.kept_in, now - ordered_at);
            self.last_kept_in = now - ordered_at;
        }
    }

    pub fn saved(&mut self, now: Millis) {
        self.age_at_loss = 0;
        if let Some(tried_at) = self.tried_at.take() {
            (self.began_at, self.took) = (Some(tried_at), Some(now - tried_at));
            note_least(&mut self.saved_in, now - tried_at);
        }
    }

    /// What the next generation will cost, if the machines have `reported` so much. That may be of one that went to the disks, or
    /// count the saves and repairs beside it. But a generation in memory costs no more than the time that it takes.
    pub fn bound_cost(&self, job: &Job, reported: Millis) -> Millis {
        match self.kept_in {
            _ if !job.keeps_in_memory() => reported,
            Some(kept_in) => reported.min(kept_in),
            None => reported / SAVED_TO_KEPT,
        }
    }

    pub fn reply(&self, now: Millis) -> SaveReply {
        let age = now - self.began_at.unwrap_or(now);
        SaveReply { age, took: self.took, age_at_loss: self.age_at_loss, ..SaveReply::default() }
    }
}

/// Follows a shorter time at once, and a longer one slowly.
fn note_least(least: &mut Option<Millis>, time: Millis) {
    *least = Some(least.map_or(time, |before| time.min(before + before / 8 + 1)));
}

/// What becomes of the next generation.
#[derive(Clone, Copy)]
pub(crate) struct Plan {
    pub in_memory: bool,
    /// If so, whether it is then saved.
    pub saves: bool,
    /// The time between generations, and that which ranks are to expect between saves.
    pub interval: Millis,
    pub save_interval: Millis,
}

impl Plan {
    /// `optimal` is the interval that the schedule would choose.
    pub fn new(job: &Job, optimal: Millis, timer: &SaveTimer, reply: &SaveReply) -> Plan {
        let every = job.spec.checkpoint_every;
        let is_possible =
            (job.keeps_in_memory() || job.may_begin_in_memory() && !reply.is_cramped) && !reply.needs_disks;
        if !is_possible && job.in_memory.saving.is_none() {
            // Nothing goes to memory before the first save, or one that a rank needs, so those do not wait for a long interval.
            let is_first = job.spec.generations_in_memory && job.generation == 0;
            let is_first = is_first || job.keeps_in_memory() && reply.needs_disks;
            let usual = every.unwrap_or(optimal);
            let interval = if is_first { usual.min(optimal) } else { usual };
            // Ranks that went alone would keep generations in memory waiting for their disks, or need their gaps filled.
            let is_patient = job.is_meant_for_memory() || job.in_memory.latest > job.generation;
            let patience = (PATIENCE * reply.took.unwrap_or(0).max(interval)).max(reply.age_at_loss);
            let save_interval = if is_patient { usual.max(patience) } else { usual };
            return Plan { in_memory: false, saves: true, interval, save_interval };
        }
        let spaced = (INTERVAL_TO_GENERATION * timer.kept_in.unwrap_or(0)).min(LONGEST);
        let interval = optimal.max(spaced).min(every.unwrap_or(Millis::MAX));
        let took = reply.took.unwrap_or(if job.generation == 0 { 4 * interval } else { interval });
        // The ranks may have grown since, and a save makes at least one more copy than its generation.
        let least = 2 * timer.last_kept_in;
        let (took, saved_in) = (took.max(least), timer.saved_in.unwrap_or(took).max(least));
        let save_every = every.unwrap_or((INTERVAL_TO_SAVE * saved_in).min(LONGEST).max(interval));
        // Going alone is no quicker than a save that losses put off, and would park every rank that they have struck.
        let save_interval = save_every.max(PATIENCE * took).max(reply.age_at_loss);
        let is_due = job.generation == 0 || reply.age + interval / 2 >= save_every;
        // One that is to be saved waits for every rank, and so would leave all with old checkpoints while a few replay.
        let cannot_wait = reply.is_wanted || job.wants_last_generation() || reply.age >= save_interval;
        let saves = job.in_memory.saving.is_none() && (cannot_wait || is_due && reply.standing_by == 0);
        // Ranks that have stood by the program's start get a checkpoint as soon as they can, and the job its first save.
        let is_first_save = saves && job.generation == 0 && job.newest_generation() > 0;
        let interval = if is_first_save { interval.min(spaced.max(SHORTEST)) } else { interval };
        Plan { in_memory: true, saves, interval, save_interval }
    }
}

/// What to propose about the save that a `call` has asked after. The one before it is `closed`.
pub(crate) fn conclude(job: &Job, call: &Call, reply: &RoundReply, closed: Stamp) -> Option<JobLogEntry> {
    let generation = job.in_memory.saving.filter(|saving| call.saving == Some(*saving))?;
    if reply.save.is_impossible || reply.save.needs_disks {
        return Some(JobLogEntry::AbandonSave(generation));
    }
    // A commit also tells which determinants are stable, and a new tree version takes some rounds to know that.
    let is_known = call.layout == job.layout && call.durable > 0 && !job.has_unstable();
    let (settled, layout) = (call.settled, job.layout);
    (is_known && reply.save.sealed == job.spec.size).then(|| JobLogEntry::Commit {
        generation,
        settled,
        closed,
        layout,
        images: job.images.clone(),
    })
}
