//! Getting a failed rank's checkpoint and journal from one of its holders.

use std::collections::BTreeMap;

use crate::cluster::{Job, JobLogEntry};
use crate::io::frame::{HostFrame, JobFrame};
use crate::io::host::{Storage, TransferError};
use crate::marks::mark;
use crate::membership::context::Context;
use crate::replica::Original;
use crate::replica::read_repair::ReadRepair;
use crate::types::determinant_log::Journal;
use crate::types::ids::*;
use crate::types::manifest::Manifest;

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
}

pub(crate) struct Restore {
    rank: Rank,
    pub epoch: Epoch,
    step: Step,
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
        let (source, image, sealing) = (None, None, None);
        base.image.map(|_| Original {
            rank,
            epoch,
            journal,
            base,
            source,
            is_due: false,
            is_overdue: false,
            image,
            sealing,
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
                match context.is_seed(&stored_replica.0) {
                    true => storage.fetch_seed(self.rank),
                    false => storage.fetch(self.rank, &stored_replica.0, &context.members.live[&from].spec, true),
                }
                self.step = Step::Fetching(from, stored_replica);
            }
            (Step::Asking(asked), None) if *asked == from => self.failed(from, true, context.now),
            _ => {}
        }
    }

    pub fn handle_fetched(&mut self, result: Result<(), TransferError>, read_repair: &mut ReadRepair, now: Millis) {
        let Step::Fetching(holder, stored_replica) = &mut self.step else { return };
        let holder = *holder;
        match result {
            Ok(()) => self.step = Step::Fetched(std::mem::take(stored_replica)),
            Err(TransferError::Unfit(reason)) => self.step = Step::Unfit(reason),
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
    pub fn take_fetched(&mut self) -> Option<(Manifest, Journal)> {
        if let Step::Fetched(stored_replica) = &mut self.step { Some(std::mem::take(stored_replica)) } else { None }
    }

    pub fn advance(&mut self, context: &mut Context, storage: &mut dyn Storage) {
        let (rank, epoch) = (self.rank, self.epoch);
        match &self.step {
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
        let failures = |holder: &MachineId| self.failures.get(holder).copied().unwrap_or_default();
        let sources = context.post(rank).sources(context.members).filter(|holder| failures(holder).1 < TRIES);
        // Neighbouring ranks ask different holders, which then share the work.
        let preference =
            |(turn, holder): &(u32, MachineId)| (failures(holder).0, *holder != context.me, (turn + rank.0) % 2);
        if let Some((_, holder)) = (0..).zip(sources).min_by_key(preference) {
            context.send(holder, JobFrame::FromHost { rank, epoch, frame: HostFrame::Query });
            self.step = Step::Asking(holder);
        } else {
            self.step = Step::Choosing { after: 0 };
            context.propose(JobLogEntry::Unrestorable { rank, epoch });
        }
    }
}
