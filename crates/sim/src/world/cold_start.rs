//! The whole pool loses power, and its cluster log comes back as it was some seconds before, with nothing to show for it.

use holdfast_protocol::machine::coordinator_lifecycle::{Store, audit};
use holdfast_protocol::{Millis, View};

use super::{SiteId, World};
use crate::check::{Promise, Sight};
use crate::disk::Disk;
use crate::scenario::DiskFate;

/// A machine that has been on and within everybody's reach for this long is no late witness.
const HEARD_WITHIN: Millis = 2_000;

/// Whether the store may have lost the end of the cluster log.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Doubt {
    #[default]
    None,
    /// That depends on which seats restart first.
    OldSeats,
    /// It has only so many log entries.
    Short(View),
    /// A seat has noticed, and has stored its verdict.
    Behind,
}

impl World<'_> {
    pub(super) fn cold_start(&mut self, old_seats: u32, old_others: u32, lasting: Millis) {
        if self.cluster_log.doubt != Doubt::None {
            return;
        }
        let (age, era) = (self.rng.usize(..3), self.cluster_log.era);
        let mut backed_up = None;
        for site in self.running_machines() {
            let share = if self.cluster_log.voters.contains(&site) { old_seats } else { old_others };
            let (delay, is_old) = (lasting + self.up_to(lasting), self.rng.u32(..100) < share);
            self.restart(site, DiskFate::Same, delay);
            let place = &mut self.sites[site];
            let Some(old) = place.backups.get(age).or(place.backups.last()) else { continue };
            let log = old.history.as_ref().filter(|it| it.cluster_history.era() == era).map(|it| it.pool.view);
            backed_up = backed_up.max(log);
            if is_old && log.is_some() {
                (place.disk, place.harmed) = (Disk { id: place.disk.id, old_log: log, ..old.clone() }, true);
                place.harmed_at = self.now;
                self.see(Sight::Reverted(site));
            }
        }
        self.cluster_log.doubt = match self.scenario.store {
            Some(Store::Site) => backed_up.map_or(Doubt::None, Doubt::Short),
            _ => Doubt::OldSeats,
        };
    }

    /// Whether these seats, which could serve, do so. They all read the log before any appends to it.
    pub(super) fn passes_audit(&mut self, seats: &[SiteId]) -> bool {
        let whole = self.cluster_log.log_entries.len() as View;
        let length = match self.cluster_log.doubt {
            Doubt::None => return true,
            Doubt::Behind => return false,
            Doubt::Short(length) => length,
            Doubt::OldSeats => {
                // Any seat may be elected whose log is as long as those of a majority.
                let mut logs: Vec<_> = seats.iter().map(|it| self.sites[*it].disk.old_log.unwrap_or(whole)).collect();
                logs.sort();
                let elected = logs[self.rng.usize(self.cluster_log.voters.len() / 2..logs.len())];
                self.check_election(seats, elected);
                elected
            }
        };
        let objects = seats.iter().any(|seat| audit(length, self.office(*seat).0.known).is_err());
        self.take_marks(seats[0]);
        self.trace(seats[0], || format!("AUDIT of {length} decrees, of {whole}, by {seats:?}; objection: {objects}"));
        self.cluster_log.doubt = if objects { Doubt::Behind } else { Doubt::None };
        self.sites.iter_mut().for_each(|site| site.disk.old_log = None);
        match (objects, length < whole) {
            (true, false) => self.violate(Promise::Liveness, "a whole ledger is refused".into()),
            (false, false) => self.mark(seats[0], "a cold start finds the ledger whole"),
            (false, true) => self.go_on_from_old_log(seats, length),
            (true, true) => {}
        }
        !objects
    }

    /// No seat that the electors know of, on or off, may have a longer log than the one that they have elected.
    fn check_election(&mut self, electors: &[SiteId], elected: View) {
        let is_known = |voter: SiteId, elector: &SiteId| {
            self.machine(*elector).pool().members.seats.iter().any(|seat| self.directory[seat] == voter)
        };
        let is_outvoted =
            |voter: &&SiteId| self.log_of(**voter) > Some(elected) && electors.iter().all(|it| is_known(**voter, it));
        if let Some(voter) = self.cluster_log.voters.iter().find(is_outvoted) {
            self.violate(
                Promise::Returned,
                format!("old disks elect a log of {elected} decrees, though seat {voter} has more"),
            );
        }
    }

    /// That is excused only if every witness is old too, or comes late.
    fn go_on_from_old_log(&mut self, seats: &[SiteId], length: View) {
        let mut witnesses = self.running_machines();
        witnesses.retain(|site| self.machine(*site).pool().view > length);
        let is_settled = |at: Millis| at + HEARD_WITHIN <= self.now;
        let is_calm = is_settled(self.links.whole_at)
            && self.running_machines().iter().all(|site| is_settled(self.sites[*site].paused_until));
        // A seat whose clock has jumped does not wait to hear anybody.
        let has_waited = seats.iter().any(|seat| is_settled(self.sites[*seat].boots_at));
        if !has_waited && !seats.iter().any(|seat| self.sites[*seat].clock_has_jumped) {
            return self.violate(Promise::Returned, "the coordinators go on before any witness could be heard".into());
        }
        let has_known = |site: SiteId| {
            let place = &self.sites[site];
            is_settled(place.boots_at) && place.office.as_ref().is_some_and(|office| office.booted_with > length)
        };
        // Dead links that leave no way round are a partition.
        let is_reachable = |site: SiteId| seats.iter().any(|seat| self.is_connected(site, *seat));
        let is_in_time =
            |site: &&SiteId| seats.contains(site) || is_calm && has_waited && has_known(**site) && is_reachable(**site);
        if let Some(site) = witnesses.iter().find(is_in_time) {
            let what = format!("the coordinators go on from {length} decrees, although site {site} has more");
            return self.violate(Promise::Returned, what);
        }
        let has_more = |site: SiteId| self.sites[site].disk.history.as_ref().is_some_and(|it| it.pool.view > length);
        let is_late = !witnesses.is_empty() || self.machines().any(has_more);
        let why = if is_late { "undetectable: the witness comes late" } else { "undetectable: every witness is old" };
        self.mark(seats[0], why);
        self.is_over = true;
    }
}
