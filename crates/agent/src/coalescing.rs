//! Sending an exchange as one write for each neighbour, where ranks share cores (journal/coalescing.md).
//!
//! Such ranks make their sends one after another, milliseconds apart, and each would be a packet of its own. So the agent
//! leaves their notes unread until the last of them waits, or one polls, and calls it. Only speed depends on any of this.

use holdfast_protocol::{JobId, Offset, Stream};
use std::time::{Duration, Instant};

use crate::backoff::Backoff;
use crate::host::RealHost;
use crate::job::Job;

/// When the agent first checks that holding is of use. Each later check comes after twice as long.
const FIRST_CHECK: Duration = Duration::from_millis(1);
/// No message is held for longer, since its receiver's core may be idle.
const LONGEST: Duration = Duration::from_millis(16);

/// Decides when the notes of ranks on shared cores are read.
#[derive(Default)]
pub(crate) struct Coalescing {
    hold: Option<Hold>,
    /// Keeps holds short in a pipeline, whose ranks never all wait.
    backoff: Backoff,
}

struct Hold {
    began: Instant,
    check_after: Duration,
    /// Where the held logs ended at the last check.
    ends: Vec<(JobId, (Stream, Offset))>,
}

impl Coalescing {
    /// While messages are held, when [`Self::holds`] must be asked again.
    pub fn due(&self) -> Option<Instant> {
        self.hold.as_ref().map(|hold| hold.began + hold.check_after)
    }

    /// Whether to leave the notes unread in this turn. The call that a first message makes does not count.
    pub fn holds(&mut self, host: &RealHost, is_called: bool, now: Instant) -> bool {
        let may_wait = |job: &Job| !job.has_news() || job.fills_shared_cores() && !job.has_output();
        let may_hold = !host.ranks_have_cores() && host.has_news() && host.jobs.values().all(may_wait);
        self.hold = match self.hold.take() {
            None if may_hold => unsent(host).map(|ends| Hold { began: now, check_after: FIRST_CHECK, ends }),
            None => None,
            Some(_) if is_called || !may_hold => {
                self.backoff.paid();
                None
            }
            Some(hold) if now < hold.began + hold.check_after => Some(hold),
            Some(hold) => self.prolong(hold, host, now),
        };
        self.hold.is_some()
    }

    fn prolong(&mut self, Hold { began, ends, .. }: Hold, host: &RealHost, now: Instant) -> Option<Hold> {
        // A rank has gone on to its next message, so the one before is being waited for.
        if ends.into_iter().any(|(job, end)| host.jobs.get(&job).is_none_or(|job| job.has_grown(end))) {
            self.backoff.was_in_vain();

            return None;
        }
        let is_of_use =
            now < began + LONGEST && self.backoff.is_worth_trying() && host.jobs.values().any(Job::has_runnable_rank);
        Some(Hold { began, check_after: (2 * (now - began)).min(LONGEST), ends: is_of_use.then(|| unsent(host))?? })
    }
}

fn unsent(host: &RealHost) -> Option<Vec<(JobId, (Stream, Offset))>> {
    let mut ends = Vec::new();
    for (id, job) in host.jobs.iter().filter(|(_, job)| job.has_news()) {
        ends.extend(job.unsent()?.into_iter().map(|end| (*id, end)));
    }
    Some(ends)
}
