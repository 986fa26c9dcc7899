//! How a launcher makes sure that no replay is left unchecked when its job ends (journal/replay-checksums.md).
//!
//! An exit may be from a process that has since been lost, with the checksums of all that it had received. Whether its senders'
//! replays agree with those bytes then shows only in what its own replay writes.

use std::collections::BTreeMap;

use super::Launcher;
use super::flush_barriers::RETRY;
use crate::cluster::{Ending, Job};
use crate::io::frame::JobFrame;
use crate::membership::context::Context;
use crate::types::ids::*;

/// It asks as a flush barrier does, which is answered once the rank is abreast. None of those has this serial.
pub(super) const SERIAL: u64 = 0;

#[derive(Default)]
pub(super) struct LastReplays {
    /// Set once every rank's exit is in.
    ending: Option<Ending>,
    checked: BTreeMap<Rank, Epoch>,
    ask_at: Millis,
}

impl Launcher {
    /// Every rank has exited, and its output is published. Does [`Self::end`] once each rank that has had several processes has
    /// repeated in its last all that the others wrote.
    pub fn finish(&mut self, ending: Ending) {
        self.last_replays.ending.get_or_insert(ending);
    }

    /// Asks the pool to end the job. The first call decides how.
    pub fn end(&mut self, ending: Ending) {
        self.ending.get_or_insert(ending);
        self.next_tick = 0;
    }

    /// How this launcher asks the pool to end the job.
    pub fn ending(&self) -> Option<&Ending> {
        self.ending.as_ref()
    }
}

impl LastReplays {
    pub fn handle_checked(&mut self, rank: Rank, epoch: Epoch) {
        self.checked.insert(rank, epoch);
    }

    /// Gives the ending once it may be proposed.
    pub fn advance(&mut self, context: &mut Context) -> Option<Ending> {
        self.ending.as_ref()?;
        let job = context.job;
        if self.unchecked(job).next().is_none() {
            return self.ending.take();
        }
        if self.ask_at <= context.now {
            self.ask_at = context.now + RETRY;
            for (rank, (epoch, machine)) in self.unchecked(job).filter_map(|rank| Some((rank, job.locate(rank)?))) {
                context.send(machine, JobFrame::Sound { rank, epoch, serial: SERIAL });
            }
        }
        None
    }

    fn unchecked<'a>(&'a self, job: &'a Job) -> impl Iterator<Item = Rank> + 'a {
        let checked = |rank: &Rank| self.checked.get(rank).copied().unwrap_or(Epoch(0));
        (0..job.spec.size).map(Rank).filter(move |rank| job.post(*rank).is_some_and(|it| it.epoch > checked(rank)))
    }
}
