//! Launchers that vanish or stand still, and the standbys that take over when the pool misses them.

use holdfast_protocol::Millis;
use holdfast_protocol::cluster::LauncherState;

use super::{Event, SiteId, World};
use crate::check::Sight;

impl World<'_> {
    pub(super) fn lose_launcher(&mut self, site: SiteId) {
        let job = self.remove_launcher(site);
        self.standbys.extend(job.map(|job| (site, job)));
    }

    pub(super) fn pause_launcher(&mut self, site: SiteId, lasting: Millis) {
        if let Some(job) = self.is_awake(site).then(|| self.console(site).job).flatten() {
            self.see(Sight::Frozen { job, lasting });
            self.pause(site, lasting);
        }
    }

    pub(super) fn wake_standbys(&mut self) {
        let pool = &self.cluster_log.pool;
        // A job that stands still for another reason may have no machine to miss its launcher, so its user looks in.
        let is_due = |job: &holdfast_protocol::cluster::Job| {
            job.launcher_state != LauncherState::Heard || job.ending.is_some() || job.pause(&pool.members).is_some()
        };
        let due: Vec<_> = self.standbys.extract_if(.., |_, job| pool.jobs.get(job).is_none_or(is_due)).collect();
        for (site, _) in due {
            self.mark(site, "a standby takes over");
            let delay = self.up_to(2_000);
            self.schedule(delay, Event::Launch(site));
        }
    }
}
