//! A process starts only from a determinant log that is stable (journal/bugs/h2-stable-starts.md).
//!
//! So whatever a running process depends on is stable or has been piggybacked, and a power cut finds nothing in between.
//!
//! - A rank that migrates or has crashed keeps its epoch until its determinants are stable. The entry that gives it the
//!   next one says below which round they lie.
//! - A rank that is restored is *unstable* until a round has put its log on its replicas' disks. It is placed and fetched
//!   meanwhile, but does not start. Survivors keep the piggybacks of its last process, and a disk recovery decides its log again.

use serde::{Deserialize, Serialize};

use crate::cluster::{Job, LogEnd, Members, Origin, Place, Post, Protect};
use crate::marks::mark;
use crate::types::determinant_log::Mark;
use crate::types::ids::*;

/// What a disk recovery needs to know of a rank that waits for its determinant log to be stable.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Unstable {
    /// The lost process whose piggybacks may complete the log.
    pub(in crate::cluster) recorded_by: Option<(Epoch, MachineId)>,
}

impl Post {
    /// Whether its process must not start yet.
    pub(crate) fn is_unstable(&self) -> bool {
        self.unstable.is_some()
    }

    /// The lost process that made its latest determinants, unless those are stable.
    pub(in crate::cluster) fn recorded_by(&self) -> Option<(Epoch, MachineId)> {
        match (&self.unstable, self.place) {
            (Some(unstable), _) => unstable.recorded_by,
            (None, Place::Lost(host)) => Some((self.epoch, host)),
            (None, _) => None,
        }
    }
}

impl Job {
    /// Gives a rank a new epoch, whose process starts once the log that its replicas now have is stable.
    pub(in crate::cluster) fn restore(&mut self, rank: Rank, origin: Origin, tip: Option<Mark>, view: View) {
        let post = &mut self.posts[rank.0 as usize];
        let recorded_by = post.recorded_by();
        post.renew(Place::Waiting, origin, view);
        post.log_tip = tip;
        if self.spec.protect == Protect::Log {
            (post.unstable, self.unstable_since) = (Some(Unstable { recorded_by }), Some(view));
        }
    }

    /// The same after a determinant recovery. If the logs of all the lost machine's `ranks` are stable already, they need not wait.
    pub(in crate::cluster) fn restore_lost(&mut self, ranks: Vec<(Rank, Option<LogEnd>)>, view: View) {
        let is_stable = |(rank, end): &(Rank, Option<LogEnd>)| {
            end.is_some_and(|end| end.is_stable) && !self.posts[rank.0 as usize].is_unstable()
        };
        let all_are_stable = ranks.iter().all(is_stable);
        for (rank, end) in ranks {
            match end.filter(|_| all_are_stable) {
                Some(LogEnd { tip, .. }) => {
                    self.inherited_below = self.inherited_below.max(tip.outcomes_below());
                    let post = &mut self.posts[rank.0 as usize];
                    post.renew(Place::Waiting, Origin::Failure, view);
                    post.log_tip = Some(tip);
                }
                None => self.restore(rank, Origin::Failure, end.map(|end| end.tip), view),
            }
        }
    }

    /// Whether some rank waits for its determinant log to be stable.
    pub(crate) fn has_unstable(&self) -> bool {
        self.unstable_since.is_some()
    }

    /// Lets the unstable ranks start, if their logs were all decided by `tree_version`. Those are stamped below `settled`.
    pub(in crate::cluster) fn stabilise(&mut self, tree_version: View, settled: Stamp, members: &Members) {
        if self.unstable_since.is_none_or(|since| since > tree_version) || self.has_outcomes_in_doubt(members) {
            return;
        }
        (self.unstable_since, self.inherited_below) = (None, self.inherited_below.max(settled));
        for rank in self.unstable_ranks() {
            self.posts[rank.0 as usize].unstable = None;
        }
    }

    /// Full disks must not stop the job, so ranks start at once if no replica of one can write. A disk recovery then needs disks
    /// that reach this view.
    pub(in crate::cluster) fn excuse_full_disks(&mut self, members: &Members, view: View) {
        let cannot_write =
            |post: &Post| post.sources(members).map(|it| members.has_full_disk(it, &self.spec)).min() == Some(true);
        if self.has_unstable()
            && !self.has_outcomes_in_doubt(members)
            && self.posts.iter().any(|post| post.is_unstable() && cannot_write(post))
        {
            mark("ranks start from logs that full disks cannot make stable");
            self.stabilise(view, first_stamp(view), members);
        }
    }

    fn unstable_ranks(&self) -> Vec<Rank> {
        self.ranks().filter(|(_, post)| post.is_unstable()).map(|(rank, _)| rank).collect()
    }
}
