//! Letting in the ranks that move to this machine, one for each core at a time.
//!
//! A rank that shares a core can stand still for a moment unnoticed, since the others use its turn. Were all to come at
//! once, each would stand still until the last had arrived. Their logs all come first, on idle time: once ranks live
//! here, there is little of that.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::frame::{Handover, JobFrame, Reply};
use crate::host::{Storage, TransferError};
use crate::ids::*;
use crate::manifest::Manifest;
use crate::pool::JobDecree;

/// A rank that takes longer than this to halt loses its turn, though it may still come.
const TURN: Millis = 300;
/// A rank whose log is here waits this long at most for the others' logs.
const LOGS_FIRST: Millis = 4_000;

enum Step {
    FetchingLog,
    Queued(Millis),
    Invited(Millis),
    FetchingRest(Box<Handover>),
    Fetched(Box<Handover>),
}

struct Arrival {
    from: (Epoch, MachineId),
    number: u32,
    log: Manifest,
    step: Step,
}

impl Arrival {
    fn answer(&self, context: &mut Context, rank: Rank, done: bool) {
        let frame = Reply::Received { number: self.number, done };
        context.send(self.from.1, JobFrame::ToHost { rank, epoch: self.from.0, frame });
    }
}

#[derive(Default)]
pub(crate) struct Door {
    arrivals: BTreeMap<Rank, Arrival>,
}

impl Door {
    pub fn handle_knock(
        &mut self,
        context: &Context,
        storage: &mut dyn Storage,
        rank: Rank,
        from: (Epoch, MachineId),
        number: u32,
        log: Manifest,
    ) {
        storage.discard(rank);
        let source = &context.members.live[&from.1];
        storage.fetch(rank, &log, &source.spec, source.draining);
        self.arrivals.insert(rank, Arrival { from, number, log, step: Step::FetchingLog });
    }

    pub fn handle_handover(
        &mut self,
        context: &Context,
        storage: &mut dyn Storage,
        rank: Rank,
        handover: Box<Handover>,
    ) {
        let arrival = self.arrivals.get_mut(&rank).expect("a rank is handed over only when it has been invited");
        storage.fetch(rank, &handover.manifest, &context.members.live[&arrival.from.1].spec, true);
        (arrival.number, arrival.step) = (handover.number, Step::FetchingRest(handover));
    }

    pub fn expects(&self, rank: Rank) -> bool {
        self.arrivals.contains_key(&rank)
    }

    pub fn handle_fetched(
        &mut self,
        context: &mut Context,
        storage: &mut dyn Storage,
        rank: Rank,
        result: Result<(), TransferError>,
    ) {
        let Some(mut arrival) = self.arrivals.remove(&rank) else { return };
        if result.is_err() || matches!(arrival.step, Step::FetchingRest(_)) {
            arrival.answer(context, rank, result.is_ok());
        }
        arrival.step = match (result, arrival.step) {
            (Ok(()), Step::FetchingRest(handover)) => Step::Fetched(handover),
            (Ok(()), _) => Step::Queued(context.now),
            (Err(error), _) => {
                if let TransferError::Unfit(reason) = error {
                    context.propose(JobDecree::Unfit { machine: context.me, rank: None, reason });
                }
                return storage.discard(rank);
            }
        };
        self.arrivals.insert(rank, arrival);
    }

    /// The first part of the log and all the rest, of a rank whose move has been decreed.
    pub fn admit(&mut self, rank: Rank) -> Option<(Manifest, Handover)> {
        match self.arrivals.remove(&rank)? {
            Arrival { log, step: Step::Fetched(handover), .. } => Some((log, *handover)),
            _ => None,
        }
    }

    /// Forgets the ranks that are no longer where they knocked from; all, for `everybody`.
    pub fn turn_away(&mut self, context: &Context, storage: &mut dyn Storage, everybody: bool) {
        let gone = |rank: &Rank, arrival: &mut Arrival| everybody || context.job.locate(*rank) != Some(arrival.from);
        self.arrivals.extract_if(.., gone).for_each(|(rank, _)| storage.discard(rank));
    }

    pub fn advance(&mut self, context: &mut Context) {
        let now = context.now;
        let has_turn = |arrival: &&Arrival| match arrival.step {
            Step::Invited(at) => now < at + TURN,
            _ => matches!(arrival.step, Step::FetchingRest(_)),
        };
        let cores = context.members.live[&context.me].spec.cores.max(1) as usize;
        let free = cores.saturating_sub(self.arrivals.values().filter(has_turn).count());
        let logs_are_in = !self.arrivals.values().any(|arrival| matches!(arrival.step, Step::FetchingLog));
        let is_due = |step: &Step| matches!(*step, Step::Queued(since) if logs_are_in || now >= since + LOGS_FIRST);
        for (rank, arrival) in self.arrivals.iter_mut().filter(|(_, arrival)| is_due(&arrival.step)).take(free) {
            arrival.answer(context, *rank, true);
            arrival.step = Step::Invited(now);
        }
    }
}
