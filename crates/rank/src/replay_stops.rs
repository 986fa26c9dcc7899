//! The ways in which a replay stops. The agent decides by the cause whether to try again, and `--auto-restart` whether to restart.

use holdfast_shm::{Note, ReplayStop};

use crate::runtime::{Runtime, exit, under_agent, visit};

impl Runtime {
    fn stop_replay(&mut self, cause: ReplayStop, message: String) -> ! {
        self.link.note(&Note::StopsReplay { cause, message });
        exit(1)
    }

    /// As [`diverge`].
    pub fn diverge(&mut self, difference: &str) -> ! {
        let message = format!("rank {} is not deterministic: on replay, {difference}", self.link.ticket.rank);
        self.stop_replay(ReplayStop::Differs, message)
    }

    /// As [`refuse_replay`].
    pub fn refuse_replay(&mut self, message: &str) -> ! {
        self.stop_replay(ReplayStop::Refused, message.into())
    }
}

/// Ends a replay that has departed from the first run. The `difference` goes on from "on replay, ". Any thread may call this.
pub fn diverge(difference: &str) -> ! {
    visit().diverge(difference)
}

/// Halts the job with this line, since its replay could do harm or give a wrong answer. Any thread may call this.
pub fn refuse_replay(message: &str) -> ! {
    if !under_agent() {
        crate::abort(1, message);
    }
    visit().refuse_replay(message)
}
