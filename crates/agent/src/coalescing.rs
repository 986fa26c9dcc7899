//! Sending an exchange as one write for each neighbour, where ranks share cores (journal/coalescing.md).
//!
//! Such ranks make their sends one after another, milliseconds apart, and each would be a packet of its own. So the agent
//! leaves their notes unread until the last of them waits, or one polls, and calls it. Only speed depends on any of this.

use std::time::{Duration, Instant};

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
}

struct Hold {
    began: Instant,
    check_after: Duration,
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
        let are_messages = || host.jobs.values().all(Job::notes_only_messages);
        self.hold = match self.hold.take() {
            _ if !may_hold => None,
            None => are_messages().then_some(Hold { began: now, check_after: FIRST_CHECK }),
            Some(hold) if is_called || now >= hold.began + LONGEST => None,
            Some(hold) if now < hold.began + hold.check_after => Some(hold),
            // The other ranks here stand still during a replay, so none has anything to add.
            Some(_) if host.jobs.values().any(Job::replays_on_free_cores) => None,
            Some(Hold { began, .. }) => (are_messages() && host.jobs.values().any(Job::has_runnable_rank))
                .then(|| Hold { began, check_after: (2 * (now - began)).min(LONGEST) }),
        };
        self.hold.is_some()
    }
}
