//! How a launcher makes sure that nothing which may depend on an unchecked replay is published, or ends its job with code 0
//! (journal/replay-checksums.md).
//!
//! A lost process takes along the checksums of all that it had received. Whether its senders' replays agree with those bytes
//! shows only in what its own replay writes. So once any replay has begun, all ranks' new output waits until every one is abreast.
//! A replay needs none of it, since each reply that it has had before is in the launcher's log.

use std::collections::BTreeMap;

use super::Launcher;
use super::flush_barriers::RETRY;
use crate::cluster::{Ending, Job, Origin};
use crate::io::event::{Activity, Progress};
use crate::io::frame::JobFrame;
use crate::membership::context::Context;
use crate::types::ids::*;

/// It asks as a flush barrier does, which is answered once the rank is abreast. None of those has this serial.
pub(super) const SERIAL: u64 = 0;
/// The job is said to be paused once output has waited for this long, and no rank has written anything.
const STANDSTILL: Millis = 20_000;
/// How many ranks that message names.
const NAMED: usize = 8;

#[derive(Default)]
pub(super) struct LastReplays {
    /// How the job ends once they are over.
    ending: Option<Ending>,
    /// The processes that are not known to be abreast.
    unchecked: BTreeMap<Rank, Epoch>,
    /// The last that it has seen of each rank, if that is not its first.
    epochs: BTreeMap<Rank, Epoch>,
    ask_at: Millis,
    /// Some replay has begun since all were last checked. A rank that runs nowhere does not count, so a paused job's last output is published.
    has_begun: bool,
    /// What the ranks have written, as the last roll call found; and since when output has waited without a change in that.
    sent: u64,
    still_since: Option<Millis>,
}

impl Launcher {
    /// As [`Self::end`], once every rank's last process has repeated all that its earlier ones wrote.
    pub fn finish(&mut self, ending: Ending) {
        self.last_replays.ending.get_or_insert(ending);
        self.next_tick = 0;
    }

    /// How this launcher has decided to end the job.
    pub fn ending(&self) -> Option<&Ending> {
        self.ending.as_ref()
    }

    /// Whether the driver may print the stdout that has been delivered, and carry out requests that change anything.
    pub fn may_publish(&self) -> bool {
        !self.last_replays.has_begun
    }

    /// Whether `rank` is one of those that this waits for.
    pub fn is_unchecked(&self, rank: Rank) -> bool {
        self.last_replays.unchecked.contains_key(&rank)
    }

    /// The driver has something that it may not publish yet.
    pub fn handle_withheld(&mut self, now: Millis) {
        self.last_replays.still_since.get_or_insert(now);
    }

    /// Whether output has long waited for replays that show no progress.
    pub fn is_output_stuck(&self, now: Millis) -> bool {
        self.last_replays.is_stuck(now)
    }

    /// The user lets the present replays pass for checked.
    pub fn waive_checks(&mut self) {
        self.last_replays.release();
        self.next_tick = 0;
    }
}

impl LastReplays {
    pub fn handle_checked(&mut self, rank: Rank, epoch: Epoch) {
        if self.unchecked.get(&rank) == Some(&epoch) {
            self.unchecked.remove(&rank);
        }
        self.unchecked.is_empty().then(|| self.release());
    }

    fn release(&mut self) {
        self.unchecked.clear();
        (self.has_begun, self.still_since) = (false, None);
    }

    /// A rank has caught up, so the answer is likely to be there.
    pub fn ask_now(&mut self, context: &mut Context, rank: Rank) {
        if let Some((epoch, machine)) = context.job.locate(rank).filter(|_| self.unchecked.contains_key(&rank)) {
            context.send(machine, JobFrame::Sound { rank, epoch, serial: SERIAL });
        }
    }

    pub fn handle_progress(&mut self, progress: &Progress, now: Millis) {
        if std::mem::replace(&mut self.sent, progress.sent) != progress.sent || progress.activity == Activity::Restore {
            self.still_since = self.still_since.and(Some(now));
        }
    }

    fn is_stuck(&self, now: Millis) -> bool {
        self.has_begun && self.still_since.is_some_and(|since| now >= since + STANDSTILL)
    }

    /// A replay that has written less than the original may wait for a new reply. So may a thread, under a lock that a sound
    /// replay needs. Nothing tells those apart. The ranks are left to run, since a sound replay may also compute in silence.
    /// Whatever else the job `is_held_up` by is told first, and that time does not count.
    pub fn why_waiting(&mut self, is_held_up: bool, now: Millis) -> Option<String> {
        if is_held_up {
            self.still_since = self.still_since.and(Some(now));
            return None;
        }
        self.is_stuck(now).then(|| {
            let named = Vec::from_iter(self.unchecked.keys().take(NAMED).map(|rank| format!("rank {rank}"))).join(", ");
            let more = if self.unchecked.len() > NAMED { " and others" } else { "" };
            format!(
                "output waits for the replay of {named}{more} to be checked; if that replay waits for a file call, \
                 send this launcher SIGUSR2 to publish without the check"
            )
        })
    }

    /// A launcher cannot know what earlier ones have checked. In a job from an archive, the first processes replay too.
    pub fn take_over(&mut self, job: &Job) {
        let has_replayed = |rank: &Rank| job.post(*rank).is_some_and(|post| job.spec.seeded || post.epoch > Epoch(0));
        (0..job.spec.size).map(Rank).filter(has_replayed).for_each(|rank| self.suspect(job, rank));
    }

    /// Called for each log entry.
    pub fn follow_layout(&mut self, job: &Job) {
        for (rank, post) in job.posts.changed().iter().filter_map(|rank| Some((*rank, job.post(*rank)?))) {
            let is_new = *self.epochs.get(&rank).unwrap_or(&Epoch(0)) < post.epoch;
            // A move repeats nothing, and takes the checksums along.
            if is_new && post.origin != Origin::Move || self.unchecked.contains_key(&rank) {
                self.suspect(job, rank);
            }
        }
    }

    fn suspect(&mut self, job: &Job, rank: Rank) {
        let epoch = job.post(rank).map(|post| (rank, post.epoch));
        self.unchecked.extend(epoch);
        self.epochs.extend(epoch);
        self.has_begun |= job.locate(rank).is_some();
    }

    /// Asks the unchecked ranks. Gives the ending once it may be proposed.
    pub fn advance(&mut self, context: &mut Context) -> Option<Ending> {
        if self.unchecked.is_empty() {
            return self.ending.take();
        }
        if self.ask_at <= context.now {
            self.ask_at = context.now + RETRY + self.unchecked.len() as Millis / 16;
            Vec::from_iter(self.unchecked.keys().copied()).into_iter().for_each(|rank| self.ask_now(context, rank));
        }
        None
    }
}
