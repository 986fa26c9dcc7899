//! A job may not halt, or take survivors back, if the lost ranks' machines and holders have come back with their disks.
//! The exceptions are those of docs/faults.md, and no others.

use holdfast_protocol::cluster::{Job, JobLogEntry, LogEntry, Place, Pool, Post, Protect};
use holdfast_protocol::{Epoch, Generation, JobId, MachineId, Millis, Rank, Stamp, View};
use rustc_hash::FxHashMap;

use super::{SiteId, World};
use crate::check::Promise;

/// When a job's ranks were given their epochs.
#[derive(Default)]
pub(super) struct Epochs {
    began: FxHashMap<Rank, (Epoch, View)>,
    /// Set once the job has been told to sync its determinants.
    syncs: bool,
    generation: Generation,
    /// When the last two generations were committed. No rank needs anything that was written before the first.
    committed_at: [Millis; 2],
    /// Until when the pool has taken each site's disk to be full.
    full_until: FxHashMap<SiteId, Millis>,
}

impl Epochs {
    fn follow(&mut self, job: &Job, view: View) {
        for (rank, post) in job.posts.changed().iter().filter_map(|rank| Some((*rank, job.post(*rank)?))) {
            if post.epoch > self.began.get(&rank).map_or(Epoch(0), |(epoch, _)| *epoch) {
                self.began.insert(rank, (post.epoch, view));
            }
        }
    }
}

impl World<'_> {
    /// Judges a log entry before it is applied.
    pub(super) fn check_halt(&mut self, log_entry: &LogEntry) {
        if let LogEntry::Job(id, JobLogEntry::SyncDeterminants) = *log_entry {
            self.epochs.entry(id).or_default().syncs = true;
        }
        let LogEntry::Job(id, JobLogEntry::Halt { layout } | JobLogEntry::Revive { layout }) = *log_entry else {
            return;
        };
        let Some(job) = self.cluster_log.pool.jobs.get(&id).filter(|job| job.layout == layout) else { return };
        let has_survivors = job.posts.iter().any(|post| matches!(post.place, Place::On(_)));
        if job.spec.protect != Protect::Log || job.unavailable.is_empty() || !has_survivors {
            return;
        }
        self.outcome.has_halted = true;
        // Whether that had a cause is judged when it happens.
        if job.has_diverged() {
            return self.mark(0, "a job halts since a replay differs");
        }
        let host = |rank, post: &Post| match post.place {
            Place::Lost(host) => Some(host),
            _ => self.cluster_log.hosts.get(&(id, rank)).copied(),
        };
        let is_whole = |(rank, post): (Rank, &Post)| {
            post.holders
                .iter()
                .map(|holder| holder.machine)
                .chain(host(rank, post))
                .all(|it| self.is_back_whole(id, it))
        };
        if job.posts.unplaced().all(is_whole) {
            let what = format!("job {id} halts, though the machines and holders of {:?} are back", job.unavailable);
            return self.violate(Promise::Saved, what);
        }
        self.mark(0, "a job halts since a disk is gone, old or full");
    }

    /// Whether its disk is in the pool, and has been neither harmed nor full while it took anything that is still needed.
    fn is_back_whole(&self, job: JobId, machine: MachineId) -> bool {
        let (at, epochs) = (self.directory[&machine], &self.epochs[&job]);
        let excused_until = epochs.full_until.get(&at).copied().unwrap_or(0);
        let troubled_at = self.sites[at].harmed_at.max(self.sites[at].full_until).max(excused_until);
        troubled_at <= epochs.committed_at[0] && self.cluster_log.pool.members.heir_to_disk(machine).is_some()
    }

    /// How far the log is settled that a machine's disk has of a process which ran there.
    fn synced_log(&self, host: MachineId, job: JobId, rank: Rank, epoch: Epoch) -> Option<Stamp> {
        let records = &self.sites[self.directory[&host]].disk.folders.get(&job)?.records;
        records
            .iter()
            .rfind(|record| record.rank == rank && record.own.as_ref().is_some_and(|(of, _)| *of == epoch))
            .map(|record| record.settled)
    }

    /// After a log entry has been applied.
    pub(super) fn follow_epochs(&mut self, log_entry: &LogEntry) {
        let Pool { view, ref members, .. } = self.cluster_log.pool;
        for (id, job) in self.cluster_log.pool.running() {
            let epochs = self.epochs.entry(id).or_default();
            epochs.follow(job, view);
            if let LogEntry::Job(of, JobLogEntry::Commit { generation, .. }) = *log_entry
                && (of, generation) == (id, job.generation)
                && std::mem::replace(&mut epochs.generation, generation) != generation
            {
                epochs.committed_at = [epochs.committed_at[1], self.now];
                let full = members.live.iter().filter(|(_, member)| member.disk_full.contains(&job.spec));
                epochs.full_until.extend(full.map(|(machine, _)| (self.directory[machine], self.now + 1)));
            }
            if let LogEntry::DiskFull(machine, _) | LogEntry::DiskFullFor { machine, .. } = log_entry {
                epochs.full_until.insert(self.directory[machine], self.now);
            }
        }
    }

    /// The jobs of which a disk recovery may now trust a disk that has gone back by less than a roll call, which nothing shows.
    pub(super) fn may_trust_short_logs(&self, log_entry: &LogEntry) -> Vec<JobId> {
        let is_short = |id: JobId, job: &Job| {
            let Some(epochs) = self.epochs.get(&id).filter(|it| it.syncs || job.spec.sync_determinants) else {
                return false;
            };
            job.unavailable.iter().any(|rank| {
                let post = &job.posts[rank.0 as usize];
                let host = if let Place::Lost(host) = post.place {
                    Some(host)
                } else {
                    self.cluster_log.hosts.get(&(id, *rank)).copied()
                };
                let is_harmed = |host: &MachineId| self.sites[self.directory[host]].harmed;
                let Some(host) =
                    host.filter(is_harmed).filter(|it| self.cluster_log.pool.members.heir_to_disk(*it).is_some())
                else {
                    return false;
                };
                let began = epochs.began.get(rank).map_or(0, |(_, view)| view << 32);
                self.synced_log(host, id, *rank, post.epoch).unwrap_or(began) >= self.known_relied_on(id, log_entry)
            })
        };
        // Within one copyset the numbers of the writes show it.
        if self.cluster_log.given_up.len() <= 3 {
            return Vec::new();
        }
        self.cluster_log.pool.running().filter(|(id, job)| is_short(*id, job)).map(|(id, _)| id).collect()
    }

    /// The most that any machine has said in the job's last disk recovery to have been relied on.
    fn known_relied_on(&self, job: JobId, next: &LogEntry) -> Stamp {
        let log_entries = std::iter::once(next).chain(self.cluster_log.log_entries.iter().rev());
        let inventories = log_entries.filter_map(|log_entry| match log_entry {
            LogEntry::Job(of, JobLogEntry::Inventory { global_rollback, claims, account, .. }) if *of == job => {
                Some((*global_rollback, claims.iter().map(|claim| claim.relied_on).fold(account.relied_on, Stamp::max)))
            }
            _ => None,
        });
        inventories.max().map_or(0, |(_, relied_on)| relied_on)
    }
}
