//! Holds stdout and stderr back until the files have what any rank wrote before them, since a line may announce that.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use holdfast_protocol::{Rank, Stream};

use super::Session;

/// For each owner that a round of flush barriers has asked, so long passes before the next begins.
const REST_FOR_AN_OWNER: Duration = Duration::from_millis(1);
const REST_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct HeldOutput {
    pub chunks: VecDeque<(Stream, Vec<u8>)>,
    /// The file service's moment at which the round under way began, and how many chunks had come by then.
    round: Option<(u64, usize)>,
    next_round: Option<Instant>,
}

impl HeldOutput {
    pub fn deadline(&self) -> Option<Instant> {
        self.next_round.filter(|it| self.round.is_none() && !self.chunks.is_empty() && *it > Instant::now())
    }
}

impl Session {
    /// Prints what need wait no longer.
    pub(super) fn release_output(&mut self) {
        while self.is_on_record()
            && let Some(count) = self.count_free_output()
        {
            self.print_held(count);
        }
    }

    pub(super) fn print_held(&mut self, count: usize) {
        let free = Vec::from_iter(self.held_output.chunks.drain(..count));
        free.into_iter().for_each(|(stream, bytes)| self.print(stream, bytes));
    }

    fn count_free_output(&mut self) -> Option<usize> {
        let (held, now) = (&mut self.held_output, Instant::now());
        held.chunks.front()?;
        let runs = |rank| self.launcher.job().is_some_and(|(_, job)| job.locate(rank).is_some());
        // The user must see what survivors print while a rank replays, a disk is full or the job fails.
        let is_troubled = self.exits.is_aborted() || self.launcher.ending().is_some() || self.files.no_room().is_some();
        let counts = |owner| !is_troubled && runs(Rank(owner)) && !self.chronicle.is_replaying(Rank(owner));
        if held.round.is_none() {
            let mut owners = self.files.owners().filter(|it| counts(*it)).peekable();
            if owners.peek().is_some() && held.next_round.is_some_and(|it| now < it) {
                return None;
            }
            held.next_round = Some(now + (REST_FOR_AN_OWNER * owners.count() as u32).min(REST_MAX));
            held.round = Some((self.files.new_moment(), held.chunks.len()));
        }
        held.round.take_if(|(moment, _)| self.files.has_writes_before(*moment, counts)).map(|(_, count)| count)
    }
}
