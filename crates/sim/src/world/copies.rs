//! A job may be lost only with every copy of some rank. What the protocol calls a holder does not decide that.

use holdfast_protocol::cluster::{JobLogEntry, LogEntry, Pool};
use holdfast_protocol::io::event::{Event, RankEvent};
use holdfast_protocol::io::frame::JobFrame;
use holdfast_protocol::{JobId, MachineId, Rank};

use super::World;
use super::cluster_log::ClusterLog;
use crate::check::Sight;

/// The ranks whose old holders a log entry may strike off.
pub(super) fn secured_by(log_entry: &LogEntry) -> Option<(&JobId, Vec<Rank>)> {
    match log_entry {
        LogEntry::Job(id, JobLogEntry::Secured(ranks)) => Some((id, ranks.iter().map(|(rank, ..)| *rank).collect())),
        LogEntry::Job(id, JobLogEntry::Commit { repaired, .. }) if !repaired.is_empty() => Some((id, repaired.clone())),
        _ => None,
    }
}

impl World<'_> {
    pub(super) fn follow_saves(&mut self, sight: &Sight) {
        if let Sight::Said { job, frame: JobFrame::Event(Event::Rank { rank, what, machine, .. }), .. } = *sight
            && let RankEvent::Saved { holders, .. } = what
            && self.cluster_log.pool.members.is_live(*machine)
        {
            self.cluster_log.saved_on.insert((job, *rank), holders.clone());
        }
    }

    /// After a log entry has been applied.
    pub(super) fn follow_repairs(&mut self, log_entry: &LogEntry) {
        let Some((id, ranks)) = secured_by(log_entry) else { return };
        let ClusterLog { pool, saved_on, .. } = &mut self.cluster_log;
        for (rank, post) in ranks.into_iter().filter_map(|rank| Some((rank, pool.jobs.get(id)?.post(rank)?))) {
            let is_kept = |machine: &MachineId| !post.is_secure() || post.wanted_holders().any(|it| it == *machine);
            saved_on.entry((*id, rank)).or_default().retain(is_kept);
        }
    }

    /// Whether the pool has a disk that has come to no harm, that took a rank's last saved checkpoint, and whose machine
    /// was not given up while the rank ran on.
    pub(super) fn has_current_copy(&self, job: JobId, rank: Rank) -> bool {
        let ClusterLog { given_up, silenced, overflowed, hosts, saved_on, .. } = &self.cluster_log;
        let Pool { jobs, members, .. } = &self.cluster_log.pool;
        let is_sound = |holder: &MachineId| {
            let site = &self.sites[self.directory[holder]];
            !site.harmed && site.node.as_ref().is_some_and(|it| members.is_live(it.id)) && !overflowed.contains(holder)
        };
        let ready = jobs[&job].posts[rank.0 as usize].holders.iter().filter(|it| it.ready).map(|it| &it.machine);
        let ran_until = hosts.get(&(job, rank)).map_or(0, |host| silenced.get(host).copied().unwrap_or(self.now));
        let mut holders = ready.chain(saved_on.get(&(job, rank)).into_iter().flatten());
        holders.any(|holder| is_sound(holder) && given_up.get(holder).is_none_or(|at| *at >= ran_until))
    }
}
