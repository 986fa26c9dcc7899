//! What a pool keeps of a history in format 1: its identity, its machines, and the list of its jobs.
//!
//! This release lacks format 1's rules for jobs, so of a job's entries only those that tell of its end are read.

use holdfast_protocol::cluster::{Ending, JobLogEntry, JobSpec, LogEntry, MachineSpec, Pool};
use holdfast_protocol::{ClusterHistory, DiskId, Era, JobId, LogSnapshot, MachineId, View};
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
            old::Entry::LogSnapshot(log_snapshot) => self.begin(log_snapshot),
            old::Entry::LogEntry(log_entry) => {
                self.convert(log_entry).inspect(|log_entry| _ = self.pool.apply(log_entry));
                self.length += 1;
            }
        }
    }

    fn begin(&mut self, log_snapshot: old::LogSnapshot) {
        *self = Conversion { length: log_snapshot.view, foundings: log_snapshot.foundings, ..Conversion::default() };
        for (id, spec, flags) in log_snapshot.live {
            self.pool.apply(&LogEntry::Join(machine(spec)));
            if let Some(member) = self.pool.members.live.get_mut(&MachineId(id)) {
                [member.draining, _, member.seated, member.resigned] = flags;
                member.disk_full = flags[1].into();
            }
        }
        self.pool.members.seats = log_snapshot.seats.into_iter().map(MachineId).collect();
        for (id, old::Job { spec, losses, ending, .. }) in log_snapshot.jobs {
            self.jobs.insert(id, OldJob { spec, losses, ending, mishap: None });
        }
    }

    /// Notes what the entry says of jobs, and returns what it says of machines.
    fn convert(&mut self, log_entry: old::LogEntry) -> Option<LogEntry> {
        Some(match log_entry {
            old::LogEntry::Found(era, founder) => {
                self.foundings.push((self.length, era));
                let founder = machine(founder);
                self.pool.apply(&LogEntry::Join(founder.clone()));
                self.pool.members.seats = Vec::from_iter(Some(founder.id).filter(|id| self.pool.members.is_live(*id)));
                LogEntry::Seated(founder.id)
            }
            old::LogEntry::Join(spec) => LogEntry::Join(machine(spec)),
            old::LogEntry::Seated(id) => LogEntry::Seated(MachineId(id)),
            old::LogEntry::Resign(id) => LogEntry::Resign(MachineId(id)),
            old::LogEntry::Drain(id) => LogEntry::Drain(MachineId(id)),
            old::LogEntry::DiskFull(id, is_full) => LogEntry::DiskFull(MachineId(id), is_full),
            old::LogEntry::Lost(id) | old::LogEntry::Left(id) => LogEntry::Lost(MachineId(id)),
            old::LogEntry::Submit(spec) => {
                if self.jobs.values().all(|job| job.spec.submitter != spec.submitter) && spec.size <= 1 << 20 {
                    let id = self.jobs.last_key_value().map_or(1, |(last, _)| last + 1);
                    self.jobs.insert(id, OldJob { spec, losses: 0, ending: None, mishap: None });
                }
                return None;
            }
            old::LogEntry::Job(id, log_entry) => {
                self.jobs.get_mut(&id)?.note(log_entry);
                return None;
            }
        })
    }

    /// In these every job has ended, and there are no recent entries.
    pub fn into_log_snapshot(self) -> LogSnapshot {
        let Conversion { mut pool, length, foundings, jobs } = self;
        pool.view = length;
        pool.jobs = jobs.into_iter().filter_map(|(id, job)| Some((JobId(id), job.ended()?))).collect();
        let foundings = foundings.into_iter().map(|(index, [pool, number, lot])| (index, Era { pool, number, lot }));
        LogSnapshot {
            pool: pool.into(),
            cluster_history: ClusterHistory::migrated(length, foundings.collect()),
            recent: Vec::new(),
        }
    }
}

impl OldJob {
    fn note(&mut self, log_entry: old::JobLogEntry) {
        use old::JobLogEntry::{Commit, Crashed, End, GiveUp, ReplayFailed, Unfit};
        match log_entry {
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

    fn ended(self) -> Option<holdfast_protocol::cluster::Job> {
        let program = decode(&self.spec.program).map(holdfast_wire::format_1::Program::into_summary);
        let program = program.map(|program| encode(&program).into()).unwrap_or_default();
        let spec =
            JobSpec { submitter: MachineId(self.spec.submitter), size: self.spec.size, program, ..Default::default() };
        let ((code, reason), mut alone) =
            (self.ending.or(self.mishap).unwrap_or((1, Some(UNRECORDED.into()))), Pool::default());
        alone.apply(&LogEntry::Submit(spec.into()));
        alone.apply(&LogEntry::Job(JobId(1), JobLogEntry::End(Ending { code, reason })));
        let (_, mut job) = alone.jobs.pop_first()?;
        job.losses = self.losses;
        Some(job)
    }
}
