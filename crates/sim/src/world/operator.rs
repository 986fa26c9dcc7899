//! `holdfast init` and `holdfast rebuild`, in scenarios that have a store.

use holdfast_protocol::cluster::LogEntry;
use holdfast_protocol::machine::coordinator_lifecycle::Store;
use holdfast_protocol::membership::resumption::{could_resume, silent};
use holdfast_protocol::membership::survey::{Answer, choose_founder, choose_rebuilder};
use holdfast_protocol::{Millis, View};

use super::cold_start::Doubt;
use super::{SiteId, World};
use crate::check::Promise;

/// The operator acts when there has been no majority for this long, and jobs must have paused.
const NOTICES_AFTER: Millis = 17_000;
/// So long does the command wait for seats that have their logs.
const RESUMES_WITHIN: Millis = 9_000;

impl World<'_> {
    fn survey_all(&mut self) -> Vec<Answer> {
        let sites = self.running_machines();
        let answer = |site: SiteId| {
            let (office, machine, now) = self.office(site);
            (site.to_string(), office.coordinator_lifecycle.survey(machine, 0, now))
        };
        sites.into_iter().map(answer).collect()
    }

    /// Founds a pool, unless that is refused. Only the first is followed any further.
    pub(super) fn init(&mut self) {
        let (answers, random) = (self.survey_all(), self.rng.u64(..));
        let knows = |site: SiteId| self.machine(site).cluster_history().length() > 0;
        let veteran = self.running_machines().into_iter().find(|site| knows(*site));
        // The command may have been given that address alone, and an agent must refuse by itself.
        let chosen = choose_founder(&answers).ok().flatten().map(site_of);
        let Some(site) = chosen.or(veteran) else { return };
        let (office, machine, _) = self.office(site);
        let founding = office.coordinator_lifecycle.found(machine, random);
        self.take_marks(site);
        match (founding, veteran) {
            (Ok(_), Some(veteran)) => {
                self.violate(Promise::Fence, format!("a second pool is founded, though site {veteran} is in the first"))
            }
            (Ok(founding), None) if self.cluster_log.log_entries.is_empty() => self.begin_era(site, founding),
            (Ok(_), None) => {
                if let Some(site) = self.disk_with_more_than(0) {
                    let what = format!("a second pool is founded, though the disk of site {site} has the first");
                    return self.violate(Promise::Fence, what);
                }
                self.mark(site, "an emptied pool waits until an operator founds another");
                self.is_over = true;
            }
            (Err(why), None) => self.violate(Promise::Liveness, format!("no pool can be founded: {why}")),
            (Err(_), Some(_)) => {}
        }
    }

    /// Once no machine is away that will come back, tries the wrong command and then the right one.
    pub(super) fn revive_pool_if_need_be(&mut self) {
        if !self.cluster_log.in_touch.is_empty()
            || self.now < self.cluster_log.out_until.max(self.cluster_log.majority_at + NOTICES_AFTER)
            || !self.is_whole()
        {
            return;
        }
        self.init();
        // At a site's store any member who knows the era can stand in, and no operator is needed.
        let is_sound = self.scenario.store == Some(Store::Site) && self.cluster_log.doubt != Doubt::Behind;
        if is_sound && self.running_machines().into_iter().any(|site| self.knows_era(site) && self.may_stand_in(site)) {
            return;
        }
        let (answers, random) = (self.survey_all(), self.rng.u64(..));
        let Some(site) = choose_rebuilder(&answers).ok().flatten().map(site_of) else { return };
        if self.declare_destroyed(site, &answers) {
            return;
        }
        let (office, machine, now) = self.office(site);
        let Ok(founding) = office.coordinator_lifecycle.rebuild(machine, random, now) else { return };
        let length = machine.cluster_history().length();
        if let Some(other) = self.running_machines().into_iter().find(|it| self.machine(*it).pool().view > length) {
            let what = format!("the coordinators are rebuilt from {length} decrees, although site {other} has more");
            return self.violate(Promise::Returned, what);
        }
        if length < self.cluster_log.log_entries.len() as View {
            if let Some(other) = self.disk_with_more_than(length) {
                let what = format!("the rebuilding from {length} decrees ignores more on the disk of site {other}");
                return self.violate(Promise::Returned, what);
            }
            self.mark(site, "undetectable: the last decrees are on no copy");
            return self.is_over = true;
        }
        let name = match self.cluster_log.doubt {
            Doubt::Behind => "coordinators that are behind are rebuilt from a witness",
            _ => "lost coordinators are rebuilt from an agent's copy",
        };
        self.mark(site, name);
        self.begin_era(site, founding);
    }

    fn may_stand_in(&mut self, site: SiteId) -> bool {
        let (office, machine, _) = self.office(site);
        office.coordinator_lifecycle.may_stand_in(machine)
    }

    /// Names the seats that `site` knows of and that do not answer. True while the others may yet resume.
    fn declare_destroyed(&mut self, site: SiteId, answers: &[Answer]) -> bool {
        let (members, heard) = (&self.machine(site).pool().members, answers.iter().map(|(_, it)| &it.respondent));
        let (destroyed, could_resume) = (silent(members, heard.clone()), could_resume(members, heard));
        if !could_resume || self.cluster_log.doubt == Doubt::Behind {
            return false;
        }
        if self.cluster_log.declared_at <= self.cluster_log.majority_at {
            self.cluster_log.declared_at = self.now;
            self.mark(site, "the operator lets the seats resume without the destroyed");
        }
        for other in self.running_machines() {
            self.office(other).0.coordinator_lifecycle.handle_destroyed(destroyed.clone());
        }
        self.now < self.cluster_log.declared_at + RESUMES_WITHIN
    }

    /// A run ends unjudged only if the log entries are really gone, and not if an agent has merely forgotten them.
    fn disk_with_more_than(&self, length: View) -> Option<SiteId> {
        let has_more = |site: &SiteId| self.sites[*site].disk.history.as_ref().is_some_and(|it| it.pool.view > length);
        self.running_machines().into_iter().find(has_more)
    }

    fn begin_era(&mut self, site: SiteId, founding: LogEntry) {
        let (_, machine, _) = self.office(site);
        machine.handle_log_entries(machine.pool().view, vec![founding.clone()]);
        self.cluster_log.era = machine.cluster_history().era();
        self.follow_era(site, true);
        self.seat_founder(site);
        self.enter(site, founding);
    }
}

/// The operator knows machines by their numbers.
fn site_of((address, _): &Answer) -> SiteId {
    address.parse().expect("a number")
}
