//! What a job does when the disks that it has gone on from prove to be old (journal/bugs/s13-old-disks.md).
//!
//! A disk recovery takes a synced log to be whole, and cannot always tell one that has lost its last writes. Only the replay
//! shows that. Until it is over the job is *unverified*: nothing more is called stable, so nothing is published or saved,
//! and a global rollback can still take back all that may depend on a lost determinant. A replay that differs halts the job.
//!
//! If the disks lack what has been published or saved, no rollback helps. The job then stands still until its user ends it.

use serde::{Deserialize, Serialize};

use crate::cluster::{Ending, Job, JobLogEntry, Protect, ReplayFailure};
use crate::types::ids::*;

/// Ranks that replay from synced logs, and have yet to repeat all that others have seen them do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::cluster) struct Unverified {
    ranks: Vec<Rank>,
    since: View,
    /// No determinant below this can have been lost, and nothing later has been published or saved.
    sound_below: Stamp,
}

impl Job {
    pub(crate) fn is_unverified(&self) -> bool {
        self.unverified.is_some()
    }

    /// Whether some rank is unavailable, but nothing casts doubt on what the others have computed.
    pub(crate) fn lacks_only_copies(&self) -> bool {
        !self.unavailable.is_empty() && !self.is_unverified() && self.failure.is_none()
    }

    pub(in crate::cluster) fn await_verification(&mut self, mut ranks: Vec<Rank>, mut sound_below: Stamp, view: View) {
        if let Some(earlier) = self.unverified.take() {
            ranks.extend(earlier.ranks);
            sound_below = sound_below.min(earlier.sound_below);
        }
        self.unverified = Some(Unverified { ranks, since: view, sound_below });
        // Every machine has synced its logs before it gave its account. One that still waited for a roll call to say so
        // would now wait for good.
        self.piggybacked_below = Some(0);
    }

    /// A round of this tree version has found that every replay is over.
    pub(in crate::cluster) fn verify(&mut self, tree_version: View) {
        self.unverified.take_if(|unverified| unverified.since <= tree_version && self.failure.is_none());
    }

    /// Where a global rollback must cut the logs at the latest.
    pub(in crate::cluster) fn sound_below(&self) -> Stamp {
        self.unverified.as_ref().map_or(Stamp::MAX, |unverified| unverified.sound_below)
    }

    /// What to propose about a failure, unless the job has acted on it.
    pub(crate) fn report(&self, failure: &ReplayFailure) -> Option<JobLogEntry> {
        if self.spec.protect == Protect::None {
            let reason =
                "a rank or the launcher has started afresh, and under --protect none no messages are kept for it";
            return Some(JobLogEntry::End(Ending::failure(reason.into())));
        }
        self.is_news(failure).then(|| JobLogEntry::ReplayFailed { layout: self.layout, failure: failure.clone() })
    }

    pub(in crate::cluster) fn is_news(&self, failure: &ReplayFailure) -> bool {
        self.failure.is_none() || !self.is_outdated() && matches!(failure, ReplayFailure::Outdated(_))
    }

    pub(in crate::cluster) fn fail_replay(&mut self, failure: ReplayFailure) {
        match failure {
            ReplayFailure::Differs(reason) if !self.is_unverified() => self.end(Ending::failure(reason)),
            _ => (self.failure, self.halt) = (Some(failure), None),
        }
    }

    /// Whether only a global rollback can help, since a replay has differed.
    pub fn has_diverged(&self) -> bool {
        matches!(self.failure, Some(ReplayFailure::Differs(_)))
    }

    /// Why the job has halted, if the program does not replay; and whether another launcher would have it try again.
    pub fn why_unrepeatable(&self) -> Option<(&str, bool)> {
        let ReplayFailure::Unrepeatable { reason, may_retry } = self.failure.as_ref()? else { return None };
        Some((reason, *may_retry))
    }

    /// Whether not even a global rollback can help.
    pub(crate) fn is_outdated(&self) -> bool {
        matches!(self.failure, Some(ReplayFailure::Outdated(_)))
    }

    /// The ranks that count as unavailable for either reason.
    pub(in crate::cluster) fn failed_ranks(&self) -> &[Rank] {
        match (&self.failure, &self.unverified) {
            (Some(ReplayFailure::Outdated(ranks)), _)
            | (Some(ReplayFailure::Differs(_)), Some(Unverified { ranks, .. })) => ranks,
            _ => &[],
        }
    }

    /// For the user.
    pub(in crate::cluster) fn describe_failure(&self) -> Option<String> {
        let ranks = name_ranks(&self.unavailable);
        Some(match self.failure.as_ref()? {
            ReplayFailure::Differs(_) => format!(
                "the replay of {ranks} differs from what surviving ranks have acted on, most likely because a disk has \
                 lost its last writes in the power cut"
            ),
            ReplayFailure::Unrepeatable { .. } => return None,
            ReplayFailure::Outdated(_) => format!(
                "no current copy of {ranks} is left: the disks that came back are older than the job's output or \
                 messages. Cancel the job, and start it again or from its archive"
            ),
        })
    }
}
