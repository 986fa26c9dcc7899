//! What becomes of the checkpoints and determinant logs that a disk has of a job.
//!
//! They are deleted only on proof that they are not needed: that very job has ended, or its own history has saved the
//! rank elsewhere, which `Keep::follow_layout` sees. Whatever the cluster log cannot account for is of no use to it, since
//! its stamps mean something else there, but may be all that is left of another history. That is set aside for the operator.

use super::{Machine, Standing};
use crate::cluster::Ending;
use crate::io::host::Host;

impl Machine {
    /// Sorts out what the disk has, when the machine has just joined and so knows all that the log has to say of it.
    pub(super) fn review_copies(&mut self, host: &mut dyn Host) {
        let (pool, disk) = (&self.node.pool, self.spec.disk);
        self.shares.retain(|id, share| {
            let job = pool.jobs.get(id).filter(|job| share.keep.is_of(job));
            if job.is_some_and(|job| job.ending.is_some()) {
                return true;
            }
            // Hints are taken by machines that cannot join yet.
            let is_expected = pool.members.has_seen_disk(disk) || share.keep.has_only_hints();
            let job = job.filter(|_| is_expected && !share.keep.has_lost_records());
            if job.map_or(!share.keep.is_empty(), |job| share.keep.forget_other_histories(job)) {
                host.set_aside(*id);
            }
            if job.is_none() {
                host.end_job(*id);
            }
            job.is_some()
        });
    }

    /// Deletes all of the jobs that have ended.
    pub(super) fn delete_ended_jobs(&mut self, host: &mut dyn Host) {
        let (pool, is_member) = (&self.node.pool, self.standing == Standing::Member);
        self.shares.retain(|id, share| {
            let job = pool.jobs.get(id);
            // A member's jobs have all been reviewed, so one that the pool has forgotten has ended.
            let is_over = job.map_or(is_member, |job| job.ending.is_some() && share.keep.is_of(job));
            if is_over {
                let cut_short = job.filter(|job| job.ending.as_ref().is_some_and(Ending::may_precede_output));
                cut_short.inspect(|job| host.keep_output(*id, share.publishable(job.spec.protect)));
                host.end_job(*id);
                job.into_iter().for_each(|job| host.forget(job.launcher.1));
            }
            !is_over
        });
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use crate::cluster::{Ending, JobLogEntry, JobSpec, LogEntry, MachineSpec, Pool};
    use crate::io::frame::Packet;
    use crate::io::host::{Host, JobHost, Network, Record};
    use crate::types::ids::*;
    use crate::types::manifest::Parcel;
    use crate::{Machine, Provenance};

    /// What was done to the disk.
    #[derive(Default)]
    pub struct Disk(Vec<&'static str>);

    impl Network for Disk {
        fn send(&mut self, _: MachineId, _: Option<&str>, _: Packet) {}
        fn forget(&mut self, _: MachineId) {}
        fn is_deaf(&self, _: MachineId) -> bool {
            false
        }
        fn append(&mut self, _: LogEntry) {}
    }

    impl Host for Disk {
        fn job(&mut self, _: JobId, _: &JobSpec) -> &mut dyn JobHost {
            unreachable!("no job is followed")
        }
        fn end_job(&mut self, _: JobId) {
            self.0.push("deleted");
        }
        fn close_job(&mut self, _: JobId) {}
        fn set_aside(&mut self, _: JobId) {
            self.0.push("set aside");
        }
    }

    pub fn spec(id: u64, disk: u64) -> MachineSpec {
        MachineSpec {
            id: MachineId(id),
            disk: DiskId(disk),
            address: id.to_string(),
            slots: 1,
            memory: 1 << 30,
            ..Default::default()
        }
    }

    /// Three machines, a job of this submitter, and the loss of the first machine and of `also_lost`.
    pub fn history(submitter: u64, also_lost: u64) -> Vec<LogEntry> {
        let job = JobSpec { submitter: MachineId(submitter), size: 3, min_machines: 1, ..JobSpec::default() };
        let joins = (1..=3).map(|id| LogEntry::Join(spec(id, id).into()));
        joins
            .chain([LogEntry::Submit(job.into()), LogEntry::Lost(MachineId(also_lost)), LogEntry::Lost(MachineId(1))])
            .collect()
    }

    /// That of a copy of rank 0 from `history(7, 2)`.
    pub fn record() -> Record {
        let mut own = Pool::default();
        history(7, 2).iter().for_each(|log_entry| _ = own.apply(log_entry));
        let (rank, provenance) = (Rank(0), Provenance::of(&own.jobs[&JobId(1)]));
        Record {
            line: 0,
            rank,
            own: None,
            is_own_copy: false,
            is_hint: false,
            journal: None,
            checkpoints: None,
            settled: 1,
            relied_on: 0,
            provenance,
            written_in: provenance,
        }
    }

    /// What becomes of that copy, with or without its records, in a pool with this `log`.
    fn fate(log: Vec<LogEntry>, disk: u64, has_records: bool) -> Vec<&'static str> {
        let (mut machine, mut host) = (Machine::new(spec(9, disk), 1_000, 0), Disk::default());
        let parcel = Parcel { rank: Rank(0), epoch: Epoch(0), serial: 1 };
        machine.load(JobId(1), Vec::from_iter(has_records.then(record)), vec![parcel]);
        machine.handle_log_entries(0, log);
        machine.poll(0, &mut host);
        machine.review_copies(&mut host);
        machine.delete_ended_jobs(&mut host);
        host.0
    }

    #[test]
    fn a_copy_is_deleted_only_when_its_own_job_has_ended() {
        let end = LogEntry::Job(JobId(1), JobLogEntry::End(Ending::new(0, None)));
        let ended = |submitter| [history(submitter, 2), vec![end.clone()]].concat();
        assert!(fate(history(7, 2), 1, true).is_empty());
        assert_eq!(fate(ended(7), 1, true), ["deleted"]);
        assert_eq!(fate(history(7, 3), 1, true), ["set aside"], "another history of the job");
        let kept = ["set aside", "deleted"];
        assert_eq!(fate(ended(8), 1, true), kept, "another job of the same number");
        assert_eq!(fate(history(7, 2)[..3].to_vec(), 1, true), kept, "a log that lacks the job");
        assert_eq!(fate(history(7, 2), 5, true), kept, "a disk that the pool has never seen");
        assert_eq!(fate(history(7, 2), 1, false), kept, "records that cannot be read");
    }
}
