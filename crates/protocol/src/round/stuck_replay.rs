//! Finding that an unverified replay (`cluster/recovery/verification.rs`) waits for a message that will never come.
//!
//! Whatever a replay from whole logs waits for is in a sender's log or is about to be written again, and a poll that is
//! replayed does not count as waiting. So until it is over, some rank computes or some bytes are on their way.

use crate::cluster::{LauncherState, ReplayFailure};
use crate::io::frame::RoundReply;
use crate::membership::context::Context;
use crate::types::ids::*;

/// Any other cause of a wait has been reported well before this (`machine/stalls.rs`).
const STANDSTILL_MAX: Millis = 20_000;
/// No more than this counts of the time between two roll calls, since the job may have been held up as a whole.
pub(super) const CALL_MAX: Millis = 1_000;

/// For how long the tree root's roll calls have found every rank waiting.
#[derive(Default)]
pub(crate) struct Standstill {
    lasted: Millis,
    seen_at: Millis,
}

impl Standstill {
    pub fn note_round(&mut self, context: &mut Context, reply: &RoundReply) {
        let job = context.job;
        let is_still = job.is_unverified()
            && reply.owes_messages
            && !reply.computing
            && !reply.unsettled
            && job.launcher_state == LauncherState::Heard
            && job.pause(context.members).is_none()
            && job.stall.is_none_or(|(_, stall)| stall.is_recovery());
        let elapsed = (context.now - std::mem::replace(&mut self.seen_at, context.now)).min(CALL_MAX);
        self.lasted = if is_still { self.lasted + elapsed } else { 0 };
        if self.lasted >= STANDSTILL_MAX {
            let failure = ReplayFailure::Differs("a replay waits for a message that no rank sends".into());
            job.report(&failure).into_iter().for_each(|log_entry| context.propose(log_entry));
        }
    }
}
