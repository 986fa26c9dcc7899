//! What follows when a rank's process dies. Only the program's own fault ends a job. A signal from outside leads to
//! another try, then to another machine, and at last to a pause that keeps everything.

use serde::{Deserialize, Serialize};

use crate::cluster::{Crash, Ending, Job, Members, Origin, Place, Protect, ReplayFailure};
use crate::types::ids::*;

/// So many deaths at one point are no chance.
const REPEATS: u8 = 3;

/// How often a rank has died without getting further.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::cluster) struct Crashes {
    progress: u64,
    own: u8,
    from_outside: u8,
}

impl Crashes {
    /// Gives the number of such crashes so far.
    fn count(&mut self, crash: &Crash) -> u8 {
        if crash.progress > self.progress {
            *self = Crashes { progress: crash.progress, ..Crashes::default() };
        }
        let count = if crash.is_from_outside { &mut self.from_outside } else { &mut self.own };
        *count = count.saturating_add(1);
        *count
    }
}

impl Job {
    /// How the job ends at this crash, if it is the last.
    pub(crate) fn ending_by(&self, rank: Rank, crash: &Crash) -> Option<Ending> {
        let is_unprotected = self.spec.protect == Protect::None;
        let repeats = !crash.is_from_outside && self.post(rank)?.crashes.clone().count(crash) >= REPEATS;
        let again = if is_unprotected { "" } else { " at the same point again and again" };
        let reason = format!("rank {rank} crashed{again}: {}", crash.description);
        (is_unprotected || repeats).then_some(Ending::new(128 + crash.signal, Some(reason)))
    }

    /// Ends a halt at a replay that has kept differing, if more tries may help.
    pub(in crate::cluster) fn retry_replays(&mut self) {
        if self.why_unrepeatable().is_some_and(|(_, may_retry)| may_retry) {
            self.failure = None;
            for rank in Vec::from_iter(self.ranks().filter(|(_, post)| post.crashes.own > 0).map(|(rank, _)| rank)) {
                self.posts[rank.0 as usize].crashes.own = 0;
            }
        }
    }

    /// To all but its own machine, a step of a deferred replay is a crash that does not count. True if the layout changed.
    pub(in crate::cluster) fn next_process(
        &mut self,
        (rank, epoch): (Rank, Epoch),
        depends: Stamp,
        is_parked: bool,
        view: View,
    ) -> bool {
        self.inherited_below = self.inherited_below.max(depends);
        let Some(post) = self.running(rank, epoch) else { return false };
        let host = post.host();
        post.renew(post.place, Origin::Failure, view);
        (post.crashed_on, post.parked_on) = (host, host.filter(|_| is_parked));
        true
    }

    /// A rank that was parked on a machine which has departed is no survivor.
    pub(in crate::cluster) fn forget_parked_on(&mut self, machine: MachineId) {
        let unplaced = self.posts.unplaced().map(|(rank, _)| rank);
        let ranks = unplaced.chain(self.posts.hosted_by(machine).iter().copied());
        for rank in Vec::from_iter(ranks.filter(|rank| self.posts[rank.0 as usize].parked_on == Some(machine))) {
            self.posts[rank.0 as usize].parked_on = None;
        }
    }

    /// True if the layout changed.
    pub(in crate::cluster) fn crashed(
        &mut self,
        rank: Rank,
        epoch: Epoch,
        crash: &Crash,
        members: &Members,
        view: View,
    ) -> bool {
        let (protect, ending) = (self.spec.protect, self.ending_by(rank, crash));
        let Some(post) = self.running(rank, epoch) else { return false };
        let (count, host) = (post.crashes.count(crash), post.host().expect("it runs"));
        if let Some(ending) = ending {
            match self.is_unverified() {
                true => _ = self.failure.get_or_insert(ReplayFailure::Differs(ending.reason.unwrap_or_default())),
                false => self.end(ending),
            }
            return true;
        }
        // Without a holder, only this machine has the journal.
        let can_leave = post.sources(members).next().is_some() && post.parked_on != Some(host);
        if can_leave && crash.is_from_outside && count >= REPEATS {
            let signal = crash.description.lines().next().unwrap_or_default().split('.').next().unwrap_or_default();
            self.unfit.insert(host, format!("rank {rank} is killed again and again, by {signal}; is memory short?"));
        }
        // The last try before the program is blamed is on another machine, since this one may have bad memory.
        let other = members.live.iter().find(|(id, it)| **id != host && self.has_room_for(rank, it));
        let other = other.map(|(id, _)| *id).filter(|_| can_leave && !crash.is_from_outside && count == REPEATS - 1);
        let post = &mut self.posts[rank.0 as usize];
        if protect == Protect::Global {
            self.begin_global_rollback(view);
        } else if can_leave && self.unfit.contains_key(&host) {
            post.renew(Place::Waiting, Origin::Failure, view);
        } else if let Some(other) = other {
            post.renew(Place::On(other), Origin::Failure, view);
            post.home = Some(other);
            self.offloaded.remove(&rank);
        } else {
            post.renew(post.place, Origin::Failure, view);
            post.crashed_on = Some(host);
        }
        true
    }
}
