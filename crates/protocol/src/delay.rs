//! How far determinants have delayed a job along its critical path, for the account of its time (journal/accounting.md).
//!
//! Each machine keeps the time by which it is behind a run that records nothing, and each message carries its own. A
//! message falls further behind while it waits for its determinants to be safe, and a saturated machine while it works
//! on batches of them. A machine that waits takes on the delay of the message that ends the wait. Nothing is decided by this.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::frame::JobFrame;
use crate::ids::*;

/// No frame is taken to cost more, in milliseconds, since other programs may be what keeps the cores busy.
const FRAME_COST_MAX: f64 = 1.0;
/// The cost of a frame is averaged over about so many.
const FRAMES_REMEMBERED: f64 = 20_000.0;

/// When a message would have left in a run that records nothing, by this machine's clock.
#[derive(Clone, Copy, Default)]
pub(crate) struct UndelayedTime(i64);

#[derive(Default)]
pub(crate) struct DelayMeter {
    /// In milliseconds.
    delay: f64,
    /// When the ranks last sent or were given a message. Any wait has begun since.
    active_at: Millis,
    /// The delay of the messages that come from each node, and what each has been told of those that go there.
    heard: BTreeMap<MachineId, Millis>,
    told: BTreeMap<MachineId, Millis>,
    /// Frames that have come, and the cores' time outside the ranks meanwhile; and frames that are not among those yet.
    frames: f64,
    overhead: f64,
    new_frames: u32,
}

impl DelayMeter {
    pub fn delay(&self) -> Millis {
        self.delay as Millis
    }

    /// A machine without ranks keeps up with the job, or those that come would seem to make up all its delay.
    pub fn follow(&mut self, job_delay: Millis) {
        self.delay = job_delay as f64;
    }

    pub fn forget_departed(&mut self, context: &Context) {
        for delays in [&mut self.heard, &mut self.told] {
            delays.retain(|machine, _| context.members.is_live(*machine));
        }
    }

    /// A rank has written a message.
    pub fn written(&mut self, now: Millis) -> UndelayedTime {
        self.active_at = now;
        UndelayedTime(now as i64 - self.delay as i64)
    }

    /// That message is about to leave.
    pub fn released(&mut self, context: &mut Context, stream: Stream, written: UndelayedTime) {
        let delay = (context.now as i64 - written.0).max(0) as Millis;
        let Some((_, peer)) = context.job.locate(stream.to).filter(|_| delay > 0) else { return };
        if stream.to != Rank::LAUNCHER {
            if self.told.insert(peer, delay) != Some(delay) {
                context.send(peer, JobFrame::Delay(delay));
            }
        } else if stream.lane == Lane::Files {
            // The reply is as late as the request.
            self.heard.insert(peer, delay);
        }
    }

    pub fn handle_delay(&mut self, from: MachineId, delay: Millis) {
        self.heard.insert(from, delay);
    }

    /// A message has come. On a machine that `is_saturated` it only joins a queue.
    pub fn handle_message(&mut self, from: MachineId, now: Millis, is_saturated: bool) {
        let waited = now.saturating_sub(std::mem::replace(&mut self.active_at, now)) as f64;
        if let Some(&delay) = self.heard.get(&from).filter(|delay| **delay != self.delay as Millis && !is_saturated) {
            self.delay = (self.delay + waited).min(delay as f64);
        }
    }

    /// Any frame of the job's traffic has come.
    pub fn count_frame(&mut self) {
        self.new_frames = self.new_frames.saturating_add(1);
    }

    /// A batch or its acknowledgement has taken a core from the ranks.
    pub fn charge_frame(&mut self) {
        self.delay += (self.overhead / self.frames.max(1.0)).min(FRAME_COST_MAX);
    }

    /// The cores have worked for so long outside the ranks since the last call, if that was a quiet time.
    pub fn note_overhead(&mut self, overhead: Option<Millis>) {
        let frames = f64::from(std::mem::take(&mut self.new_frames));
        if let Some(overhead) = overhead {
            let kept = (1.0 - frames / FRAMES_REMEMBERED).max(0.0);
            (self.frames, self.overhead) = (self.frames * kept + frames, self.overhead * kept + overhead as f64);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_message_delays_only_a_machine_that_waits_and_for_no_longer_than_it_has() {
        let after = |waited: Millis, is_saturated| {
            let mut meter = DelayMeter::default();
            meter.follow(100);
            meter.written(1_000);
            meter.handle_delay(MachineId(1), 130);
            meter.handle_message(MachineId(1), 1_000 + waited, is_saturated);
            meter.delay()
        };
        assert_eq!([after(50, true), after(50, false), after(10, false)], [100, 130, 110]);
    }
}
