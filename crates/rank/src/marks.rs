//! The mark on messages that tells a rank to look at the files that it has mapped.
//!
//! A rank marks all its messages once the launcher has said that a mapped file may have changed, or it has received a marked
//! message. So a write that messages and files order before a point has left a mark there, and a rank that has seen none need
//! not ask the launcher.

use holdfast_protocol::types::envelope::Envelope;

use crate::runtime::{Runtime, recording, visit};

/// The key of the record of the first marked message, if a thread without MPI was the cause.
const FIRST_MARKED: u64 = u64::MAX;

#[derive(Default)]
pub(crate) struct Marks {
    pub is_on: bool,
    /// Such a thread has asked for them. Scheduling decides which message finds that.
    is_wanted: bool,
    sent: u64,
}

/// Marks the rank's messages from now on. Any thread may call this.
pub fn mark_messages() {
    let is_recorded = recording();
    let marks = &mut visit().marks;
    marks.is_on |= is_recorded;
    marks.is_wanted = true;
}

/// Whether it does. That replays only on the threads whose outcomes are recorded.
pub fn marks_messages() -> bool {
    visit().marks.is_on
}

impl Runtime {
    /// For each message that is about to be sent.
    #[inline]
    pub fn mark(&mut self, envelope: Envelope) -> Envelope {
        self.marks.sent += 1;
        if !self.marks.is_on && holdfast_image::has_started_threads() {
            self.marks.is_on = self.is_first_marked();
        }
        Envelope { is_marked: self.marks.is_on, ..envelope }
    }

    fn is_first_marked(&mut self) -> bool {
        let number = self.marks.sent.to_le_bytes();
        if let Some(recorded) = self.standing_record(FIRST_MARKED) {
            return recorded == number;
        }
        // A receiver may have this message already, without the mark.
        let is_first = self.marks.is_wanted && !self.has_more_to_replay() && !self.may_be_repeating();
        if is_first {
            self.leave_record(FIRST_MARKED, &number);
        }
        is_first
    }
}
