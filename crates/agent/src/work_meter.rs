//! How much of the agent's processor time goes to protection (journal/accounting.md).
//!
//! All of the other threads' time does: they spill logs and write determinants. The event loop also carries messages, which an
//! unprotected job needs too, so each of its turns is shared out among the frames that it has sent and received.

use holdfast_protocol::io::frame::{Frame, JobFrame, Packet};
use std::time::Duration;

#[derive(Default)]
pub(crate) struct WorkMeter {
    /// The frames of this turn: all, and those of the ranks' streams.
    frames: u32,
    stream_frames: u32,
    /// The wall time of the turns since the last reading, and the part of it that streams took.
    turns: Duration,
    on_streams: Duration,
    /// The other threads' processor time at that reading.
    other_threads: Duration,
}

impl WorkMeter {
    pub fn count(&mut self, packet: &Packet) {
        self.frames += 1;
        self.stream_frames += u32::from(matches!(packet.frame, Frame::Job(_, JobFrame::Stream { .. })));
    }

    pub fn end_turn(&mut self, took: Duration) {
        self.turns += took;
        self.on_streams += took * std::mem::take(&mut self.stream_frames) / std::mem::take(&mut self.frames).max(1);
    }

    /// Protection's time since the last reading, in which the loop has `worked` so long. `other_threads` is a running total.
    pub fn read(&mut self, worked: Duration, other_threads: Duration) -> Duration {
        let (turns, on_streams) = (std::mem::take(&mut self.turns), std::mem::take(&mut self.on_streams));
        // The loop may lose its core during a turn, and spin on an idle one between turns. Neither is work.
        let running = if worked < turns { worked.div_duration_f64(turns) } else { 1.0 };
        let before = self.other_threads;
        self.other_threads = before.max(other_threads);
        (turns - on_streams).mul_f64(running) + (self.other_threads - before)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn carrying_messages_spinning_and_being_preempted_are_not_counted() {
        let (mut meter, seconds) = (WorkMeter::default(), Duration::from_secs);
        for (worked, other_threads, expected) in [(8, 0, 2), (20, 0, 2), (4, 0, 1), (8, 5, 7), (8, 6, 3)] {
            (meter.frames, meter.stream_frames) = (4, 3);
            meter.end_turn(seconds(8));
            assert_eq!(meter.read(seconds(worked), seconds(other_threads)), seconds(expected));
        }
    }
}
