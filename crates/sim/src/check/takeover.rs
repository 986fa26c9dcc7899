//! Promise 2, at a live migration: a follower takes over only if it has repeated all that the halted process did.

use holdfast_protocol::{Epoch, JobId, Rank};
use rustc_hash::FxHashMap;

use super::{Sight, Verdict};
use crate::program::Toy;

#[derive(Default)]
pub(super) struct Takeover {
    /// Each process as it last halted, and whether it had had an effect since its snapshot.
    halted: FxHashMap<(JobId, Rank, Epoch), (Toy, bool)>,
}

impl Takeover {
    pub fn see(&mut self, sight: &Sight) -> Verdict {
        match *sight {
            Sight::Halted { job, rank, epoch, toy, has_effect } => {
                self.halted.insert((job, rank, epoch), (toy.clone(), has_effect));
            }
            Sight::TookOver { job, rank, epoch, toy } => {
                let flaw = match self.halted.get(&(job, rank, Epoch(epoch.0 - 1))) {
                    None => "a process that has not halted",
                    Some((_, true)) => "a process whose effect it will repeat",
                    Some((live, _)) if toy.received != live.received => "a process that has read other messages",
                    Some((live, _)) if !toy.outcomes.starts_with(&live.outcomes) => "a process with other outcomes",
                    Some(_) => return Ok(()),
                };
                return Err(format!("the follower of job {job} rank {rank} takes over from {flaw}"));
            }
            _ => {}
        }
        Ok(())
    }
}
