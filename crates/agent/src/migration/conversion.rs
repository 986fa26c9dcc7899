//! What a pool keeps of a history in format 1: its identity, its machines, and the list of its jobs.
//!
//! This release lacks format 1's rules for jobs, so of a job's entries only those that tell of its end are read.

use holdfast_protocol::pool::{Decree, Ending, JobDecree, JobSpec, MachineSpec, Pool};
use holdfast_protocol::{Annals, DiskId, Era, JobId, Lineage, MachineId, View};
use holdfast_wire::{decode, encode};
use std::collections::BTreeMap;
use std::sync::Arc;

use super::format_1 as old;

/// The reason of a job that may still run, for all that the history shows.
pub const UNRECORDED: &str = "its end was not on record when the pool was upgraded";

pub struct OldJob {
    pub spec: holdfast_wire::format_1::JobSpec,
    losses: u32,
    pub ending: Option<old::Ending>,
    /// What has befallen it since its last checkpoint, and may have ended it.
    mishap: Option<old::Ending>,
}

#[derive(Default)]
pub struct Conversion {
    /// Has only the machines.
    pool: Pool,
    length: View,
    foundings: Vec<(View, old::Era)>,
    pub jobs: BTreeMap<u32, OldJob>,
}

fn machine(spec: old::MachineSpec) -> Arc<MachineSpec> {
    let old::MachineSpec { id, disk, name, address, zone, slots, cores, memory, processor, .. } = spec;
    let (id, disk, processor) = (MachineId(id), DiskId(disk), processor.into());
    Arc::new(MachineSpec {
        id,
        disk,
        process: id,
        name,
        address,
        zone,
        slots,
        cores,
        memory,
        processor,
        ..Default::default()
    })
}

impl Conversion {
    pub fn add(&mut self, entry: old::Entry) {
        match entry {
            old::Entry::Annals(annals) => self.begin(annals),
            old::Entry::Decree(decree) => {
                self.convert(decree).inspect(|decree| _ = self.pool.apply(decree));
                self.length += 1;
            }
        }
    }

    fn begin(&mut self, annals: old::Annals) {
        *self = Conversion { length: annals.view, foundings: annals.foundings, ..Conversion::default() };
        for (id, spec, flags) in annals.live {
            self.pool.apply(&Decree::Join(machine(spec)));
            if let Some(member) = self.pool.members.live.get_mut(&MachineId(id)) {
                [member.draining, member.disk_full, member.seated, member.resigned] = flags;
            }
        }
        self.pool.members.seats = annals.seats.into_iter().map(MachineId).collect();
        for (id, old::Job { spec, losses, ending, .. }) in annals.jobs {
            self.jobs.insert(id, OldJob { spec, losses, ending, mishap: None });
        }
    }

    /// Notes what the entry says of jobs, and returns what it says of machines.
    fn convert(&mut self, decree: old::Decree) -> Option<Decree> {
        Some(match decree {
            old::Decree::Found(era, founder) => {
                self.foundings.push((self.length, era));
                let founder = machine(founder);
                self.pool.apply(&Decree::Join(founder.clone()));
                self.pool.members.seats = Vec::from_iter(Some(founder.id).filter(|id| self.pool.members.is_live(*id)));
                Decree::Seated(founder.id)
            }
            old::Decree::Join(spec) => Decree::Join(machine(spec)),
            old::Decree::Seated(id) => Decree::Seated(MachineId(id)),
            old::Decree::Resign(id) => Decree::Resign(MachineId(id)),
            old::Decree::Drain(id) => Decree::Drain(MachineId(id)),
            old::Decree::DiskFull(id, is_full) => Decree::DiskFull(MachineId(id), is_full),
            old::Decree::Lost(id) | old::Decree::Left(id) => Decree::Lost(MachineId(id)),
            old::Decree::Submit(spec) => {
                if self.jobs.values().all(|job| job.spec.submitter != spec.submitter) && spec.size <= 1 << 20 {
                    let id = self.jobs.last_key_value().map_or(1, |(last, _)| last + 1);
                    self.jobs.insert(id, OldJob { spec, losses: 0, ending: None, mishap: None });
                }
                return None;
            }
            old::Decree::Job(id, decree) => {
                self.jobs.get_mut(&id)?.note(decree);
                return None;
            }
        })
    }

    /// In these every job has ended, and there are no recent entries.
    pub fn into_annals(self) -> Annals {
        let Conversion { mut pool, length, foundings, jobs } = self;
        pool.view = length;
        pool.jobs = jobs.into_iter().filter_map(|(id, job)| Some((JobId(id), job.ended()?))).collect();
        let foundings = foundings.into_iter().map(|(index, [pool, number, lot])| (index, Era { pool, number, lot }));
        Annals { pool: pool.into(), lineage: Lineage::migrated(length, foundings.collect()), recent: Vec::new() }
    }
}

impl OldJob {
    fn note(&mut self, decree: old::JobDecree) {
        use old::JobDecree::{Commit, Crashed, End, GiveUp, ReplayFailed, Unfit};
        match decree {
            End(ending) => _ = self.ending.get_or_insert(ending),
            Commit(_) => self.mishap = None,
            Crashed { rank, signal, description, .. } => {
                self.mishap = Some((128 + signal, Some(format!("rank {rank} crashed: {description}"))));
            }
            Unfit(.., reason) | ReplayFailed(_, old::Failure::Differs(reason)) => self.mishap = Some((1, Some(reason))),
            GiveUp(_) => self.mishap = Some((1, Some("the copies of some ranks did not come back".into()))),
            _ => {}
        }
    }

    fn ended(self) -> Option<holdfast_protocol::pool::Job> {
        let program = decode(&self.spec.program).map(holdfast_wire::format_1::Program::into_summary);
        let program = program.map(|program| encode(&program).into()).unwrap_or_default();
        let spec =
            JobSpec { submitter: MachineId(self.spec.submitter), size: self.spec.size, program, ..Default::default() };
        let ((code, reason), mut alone) =
            (self.ending.or(self.mishap).unwrap_or((1, Some(UNRECORDED.into()))), Pool::default());
        alone.apply(&Decree::Submit(spec.into()));
        alone.apply(&Decree::Job(JobId(1), JobDecree::End(Ending { code, reason })));
        let (_, mut job) = alone.jobs.pop_first()?;
        job.losses = self.losses;
        Some(job)
    }
}
