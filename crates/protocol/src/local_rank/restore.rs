//! Getting a failed rank's checkpoint and journal from one of its holders.

use std::collections::BTreeMap;

use super::doomed::choose_leaving_source;
use super::memory_search::MemorySearch;
use crate::cluster::{Job, JobLogEntry, Origin};
use crate::io::frame::{Handover, HostFrame, JobFrame};
use crate::io::host::{Storage, TransferError};
use crate::marks::mark;
use crate::membership::context::Context;
use crate::replica::Original;
use crate::replica::read_repair::ReadRepair;
use crate::types::determinant_log::Journal;
use crate::types::ids::*;
use crate::types::manifest::Manifest;
use crate::types::memory_checkpoint::MemoryCheckpoints;
use crate::types::priority::Priority;

/// A holder is given up after this many unsound answers. One may only mean that it had just replaced its checkpoint.
const TRIES: u32 = 2;
/// Failed reads count as unsound answers once they have gone on for this long.
const UNREADABLE_MAX: Millis = 60_000;

enum Step {
    Choosing {
        after: Millis,
    },
    Asking(MachineId),
    Fetching(MachineId, Box<(Manifest, Journal)>),
    /// It starts once its determinant log is stable.
    Fetched(Box<(Manifest, Journal)>),
    Unfit(String),
    /// It will not start here.
    HandedBack,
}

pub(crate) struct Restore {
    rank: Rank,
    pub epoch: Epoch,
    step: Step,
    /// It is for a second run, whose rank is parked here.
    pub is_parked: bool,
    memory: MemorySearch,
    /// By holder: all failures, and those that were unsound answers.
    failures: BTreeMap<MachineId, (u32, u32)>,
    /// When each holder has first failed a read.
    unreadable_since: BTreeMap<MachineId, Millis>,
}

impl Restore {
    pub fn new(rank: Rank, epoch: Epoch) -> Restore {
        Restore {
            rank,
            epoch,
            step: Step::Choosing { after: 0 },
            is_parked: false,
            memory: MemorySearch::default(),
            failures: BTreeMap::new(),
            unreadable_since: BTreeMap::new(),
        }
    }

    /// A rank of a job that is restarted from an archive, for the first time.
    pub fn from_seed(context: &Context, storage: &mut dyn Storage, rank: Rank, epoch: Epoch) -> Restore {
        storage.fetch_seed(rank);
        Restore { step: Step::Fetching(context.me, Box::default()), ..Restore::new(rank, epoch) }
    }

    /// This machine cannot run the rank, and has it placed elsewhere.
    pub fn unfit(rank: Rank, epoch: Epoch, reason: String) -> Restore {
        Restore { step: Step::Unfit(reason), ..Restore::new(rank, epoch) }
    }

    /// The determinant log that the rank is to start with, once a holder has given it.
    pub fn journal(&self) -> Option<&Journal> {
        if let Step::Fetching(_, stored_replica) | Step::Fetched(stored_replica) = &self.step {
            Some(&stored_replica.1)
        } else {
            None
        }
    }

    /// Roll calls settle the log while the checkpoint is fetched. So this machine keeps it from then on, for the earlier one's
    /// checkpoint, which is of no use without it.
    pub fn original(&self) -> Option<Original<'_>> {
        let (Step::Fetching(_, stored_replica) | Step::Fetched(stored_replica)) = &self.step else { return None };
        let (rank, epoch, (base, journal)) = (self.rank, self.epoch, &**stored_replica);
        base.image.map(|_| Original {
            rank,
            epoch,
            journal,
            base,
            source: None,
            is_due: false,
            image: None,
            sealing: None,
            saved_from: None,
        })
    }

    /// Whether it waits for the archive.
    pub fn reads_archive(&self, job: &Job) -> bool {
        matches!(&self.step, Step::Fetching(_, stored_replica) if job.spec.seeded && stored_replica.0.id == CheckpointId(0))
    }

    /// Whether more has gone wrong than one try at each holder.
    pub fn has_failed(&self) -> bool {
        self.failures.values().any(|(all, _)| *all > 1)
    }

    fn failed(&mut self, holder: MachineId, unsound: bool, now: Millis) {
        mark("a restore turns to another holder");
        let (all, unsound_ones) = self.failures.entry(holder).or_default();
        (*all, *unsound_ones) = (*all + 1, *unsound_ones + u32::from(unsound));
        self.step = Step::Choosing { after: if *all > 1 { now + 200 } else { now } };
    }

    pub fn handle_stored_replica(
        &mut self,
        context: &Context,
        storage: &mut dyn Storage,
        from: MachineId,
        stored_replica: Option<Box<(Manifest, Journal)>>,
    ) {
        match (&self.step, stored_replica) {
            (Step::Asking(asked), Some(stored_replica)) if *asked == from => {
                storage.discard(self.rank);
                let in_memory = self.memory.choose(context, &stored_replica.0, &stored_replica.1);
                let (from, manifest) = in_memory.map_or((from, &stored_replica.0), |it| (it.keeper, &it.manifest));
                match context.is_seed(manifest) {
                    true => storage.fetch_seed(self.rank),
                    false => storage.fetch(self.rank, manifest, &context.members.live[&from].spec, Priority::Restore),
                }
                self.step = Step::Fetching(from, stored_replica);
            }
            (Step::Asking(asked), None) if *asked == from => self.failed(from, true, context.now),
            _ => {}
        }
    }

    pub fn handle_in_memory(&mut self, from: MachineId, checkpoints: MemoryCheckpoints) {
        self.memory.handle_answer(from, checkpoints);
    }

    pub fn handle_fetched(&mut self, result: Result<(), TransferError>, read_repair: &mut ReadRepair, now: Millis) {
        let Step::Fetching(holder, stored_replica) = &mut self.step else { return };
        let holder = *holder;
        match result {
            Ok(()) => self.step = Step::Fetched(std::mem::take(stored_replica)),
            Err(TransferError::Unfit(reason)) => self.step = Step::Unfit(reason),
            Err(_) if self.memory.is_chosen => {
                self.memory.failed();
                self.step = Step::Choosing { after: now };
            }
            Err(error @ (TransferError::Unsound | TransferError::Unreadable)) => {
                read_repair.suspect(holder, self.rank, stored_replica.0.parcels().collect());
                let may_pass = error == TransferError::Unreadable
                    && now < *self.unreadable_since.entry(holder).or_insert(now) + UNREADABLE_MAX;
                self.failed(holder, !may_pass, now)
            }
            Err(_) => self.failed(holder, false, now),
        }
    }

    /// The checkpoint and journal, once both are here.
    pub fn take_fetched(&mut self) -> Option<Handover> {
        let Step::Fetched(stored_replica) = &mut self.step else { return None };
        let (base, journal) = std::mem::take(&mut **stored_replica);
        Some(self.memory.handover(base, journal))
    }

    /// Whether this machine would only have to pass the rank on, while its holders' time is running out.
    fn is_better_elsewhere(&self, context: &Context) -> bool {
        let post = context.post(self.rank);
        matches!(self.step, Step::Choosing { .. } | Step::Asking(_) | Step::Fetching(..))
            && post.origin != Origin::Launch
            && !self.is_parked
            && post.is_doomed(context.members)
            && post.home.is_some_and(|home| home != context.me)
    }

    pub fn advance(&mut self, context: &mut Context, storage: &mut dyn Storage) {
        let (rank, epoch) = (self.rank, self.epoch);
        if self.is_better_elsewhere(context) {
            mark("a restore is handed back by a machine that is leaving");
            storage.discard(rank);
            self.step = Step::HandedBack;
        }
        match &self.step {
            Step::HandedBack => return context.propose(JobLogEntry::HandBack { rank, epoch }),
            Step::Unfit(reason) => {
                let reason = reason.clone();
                return context.propose(JobLogEntry::Unfit { machine: context.me, rank: Some((rank, epoch)), reason });
            }
            Step::Choosing { after } if context.now >= *after => {}
            Step::Asking(holder) | Step::Fetching(holder, _) if !context.members.is_live(*holder) => {
                storage.discard(rank)
            }
            // Only replicas can make the log stable.
            Step::Fetched(_) if context.post(rank).sources(context.members).next().is_none() => storage.discard(rank),
            _ => return,
        }
        // A second run must write what came before that, and a disk recovery has gone by the saved checkpoint.
        let may_be_in_memory = context.job.in_memory.latest >= context.job.generation.max(1)
            && context.post(rank).origin == Origin::Failure
            && !self.is_parked;
        if may_be_in_memory && !self.memory.is_over(context, rank, epoch) {
            return;
        }
        let failures = |holder: &MachineId| self.failures.get(holder).copied().unwrap_or_default();
        let sources = context.post(rank).sources(context.members).filter(|holder| failures(holder).1 < TRIES);
        let leaving = context.post(rank).sources(context.members).filter(|holder| context.members.is_leaving(*holder));
        let chosen = choose_leaving_source(context, rank, &Vec::from_iter(leaving));
        // Neighbouring ranks ask different holders, which then share the work. One that is leaving must send its own ranks too.
        let preference = |&(turn, holder): &(u32, MachineId)| {
            let place_if_leaving = context.members.is_leaving(holder).then_some(chosen != Some(holder));
            // One broken connection does not turn it to a link that has its share already.
            let failed = if chosen == Some(holder) && failures(&holder) == (1, 0) { 0 } else { failures(&holder).0 };
            (failed, holder != context.me, place_if_leaving, (turn + rank.0) % 2)
        };
        if let Some((_, holder)) = (0..).zip(sources).min_by_key(preference) {
            context.send(holder, JobFrame::FromHost { rank, epoch, frame: HostFrame::Query });
            self.step = Step::Asking(holder);
        } else {
            self.step = Step::Choosing { after: 0 };
            context.propose(JobLogEntry::Unrestorable { rank, epoch });
        }
    }
}
