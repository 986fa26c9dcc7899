//! Drives each agent's [`CoordinatorLifecycle`] as a real agent does, in scenarios that have a store.

use holdfast_protocol::machine::coordinator_lifecycle::{CoordinatorLifecycle, Finding, Store};
use holdfast_protocol::membership::resumption::{LogEnd, SeatLog};
use holdfast_protocol::membership::survey::Survey;
use holdfast_protocol::{Machine, Millis, View};

use super::{Event, Local, Node, Role, SiteId, World};
use crate::check::Promise;

/// How many addresses an agent is started with.
const JOIN_ADDRESSES: usize = 3;
/// A site's etcd is cut off with whoever is cut off from all others.
const STORE: SiteId = SiteId::MAX;

/// An agent's standing with the coordinators, and what it has asked of its seat.
pub(super) struct Office {
    pub coordinator_lifecycle: CoordinatorLifecycle,
    pub known: View,
    /// How many log entries its disk had.
    pub booted_with: View,
    /// Its etcd runs. One that an earlier agent left on the disk does not, until it is resumed.
    runs: bool,
    /// It has founded or resumed the cluster log, and no roster has named it since.
    uninvited: bool,
    invited: bool,
}

impl World<'_> {
    pub(super) fn machine(&self, site: SiteId) -> &Machine {
        let Some(Node { role: Role::Agent(machine), .. }) = &self.sites[site].node else { unreachable!("no agent") };
        machine
    }

    pub(super) fn office(&mut self, site: SiteId) -> (&mut Office, &mut Machine, Millis) {
        let quorum = self.cluster_log.voters.len() / 2 + 1;
        let (now, log, place) = (self.clock(site), self.log_of(site), &mut self.sites[site]);
        match (&mut place.office, &mut place.node) {
            (Some(office), Some(Node { role: Role::Agent(machine), .. })) => {
                office
                    .coordinator_lifecycle
                    .handle_seat_log(log.map(|index| SeatLog { end: LogEnd { term: 1, index }, quorum }));
                (office, machine, now)
            }
            _ => unreachable!("only running agents have one"),
        }
    }

    /// The length of the seat's log on that disk.
    pub(super) fn log_of(&self, site: SiteId) -> Option<View> {
        let disk = &self.sites[site].disk;
        disk.has_seat.then(|| disk.old_log.unwrap_or(self.cluster_log.log_entries.len() as View))
    }

    pub(super) fn open_office(&mut self, site: SiteId, machine: &mut Machine) {
        let Some(store) = self.scenario.store else { return };
        let (now, place) = (self.clock(site), &mut self.sites[site]);
        place.disk.history.clone().into_iter().for_each(|log_snapshot| machine.load_log_snapshot(log_snapshot));
        // A seat's folder is found by its era, and is wiped when the seat is given up.
        place.disk.has_seat &=
            self.cluster_log.voters.contains(&site) && machine.cluster_history().era() == self.cluster_log.era;
        let coordinator_lifecycle =
            CoordinatorLifecycle::new(store, machine, &machine.pool().members, place.disk.has_seat, now);
        place.office = Some(Office {
            coordinator_lifecycle,
            known: 0,
            booted_with: machine.pool().view,
            runs: false,
            uninvited: false,
            invited: false,
        });
    }

    pub(super) fn store_history(&mut self, site: SiteId) {
        if let (Some(_), Some(Node { role: Role::Agent(machine), .. })) = (self.scenario.store, &self.sites[site].node)
        {
            self.sites[site].disk.history =
                Some(machine.log_snapshot()).filter(|log_snapshot| log_snapshot.pool.view > 0);
        }
    }

    pub(super) fn has_vote(&self, site: SiteId) -> bool {
        self.sites[site].disk.has_seat && self.sites[site].office.as_ref().is_none_or(|office| office.runs)
    }

    pub(super) fn give_vote(&mut self, site: SiteId) {
        let place = &mut self.sites[site];
        (place.disk.has_seat, place.disk.old_log) = (self.scenario.store != Some(Store::Site), None);
        place.office.iter_mut().for_each(|office| office.runs = true);
    }

    /// Each era has its own keys, so nobody else reaches the cluster log.
    pub(super) fn knows_era(&self, site: SiteId) -> bool {
        self.sites[site].office.as_ref().is_none_or(|office| office.coordinator_lifecycle.era() == self.cluster_log.era)
    }

    pub(super) fn running_seats(&self) -> Vec<SiteId> {
        self.cluster_log.voters.iter().copied().filter(|seat| self.sites[*seat].node.is_some()).collect()
    }

    pub(super) fn connected_to_store(&self) -> Vec<SiteId> {
        let wants = |site: &SiteId| self.sites[*site].office.as_ref().is_some_and(|it| it.invited || it.uninvited);
        let reaches = |&site: &SiteId| self.is_awake(site) && self.passes(site, STORE) && self.passes(STORE, site);
        let is_served = |site: &SiteId| self.now >= self.cluster_log.out_until && self.knows_era(*site);
        self.machines().filter(wants).filter(reaches).filter(is_served).collect()
    }

    pub(super) fn interrupt_store(&mut self, lasting: Millis) {
        self.mark(self.machines().start, "a site's etcd is out");
        self.cluster_log.out_until = self.cluster_log.out_until.max(self.now + lasting);
        self.schedule(lasting, Event::Reconnect);
        self.call_election();
    }

    pub(super) fn hand_in_serving(&mut self, site: SiteId, serving: bool) {
        let is_voting = serving && self.scenario.store != Some(Store::Site);
        if let Role::Agent(machine) = &mut self.node(site).role {
            machine.handle_voting(is_voting);
        }
        if self.sites[site].office.is_none() {
            return self.tell_agent(site, |machine, now| machine.handle_serving(serving, now));
        }
        let (office, machine, now) = self.office(site);
        office.coordinator_lifecycle.handle_serving(machine, serving, now);
        if serving && office.uninvited && self.scenario.store == Some(Store::Site) && self.running_seats().is_empty() {
            self.mark(site, "a machine stands in for seats that are all lost");
        }
        self.poll_soon(site);
    }

    /// Opens the cluster log of the agent's era, if that has changed. True if so.
    pub(super) fn follow_era(&mut self, site: SiteId, has_founded: bool) -> bool {
        let (office, machine, now) = self.office(site);
        let has_changed = office.coordinator_lifecycle.follow_era(machine, now);
        if has_changed {
            (office.runs, office.uninvited) = (false, has_founded);
            self.sites[site].disk.has_seat = false;
        }
        has_changed
    }

    pub(super) fn tend_office(&mut self, site: SiteId) {
        let (has_changed, random) = (self.follow_era(site, false), self.rng.u64(..));
        let (office, machine, now) = self.office(site);
        let (before, duties) = (
            (office.runs, office.uninvited, office.invited),
            office.coordinator_lifecycle.tend(machine, now, || random),
        );
        office.known = duties.known;
        office.runs |= duties.resume;
        office.invited = machine.pool().members.seats.contains(&machine.spec().id);
        office.uninvited = (office.uninvited || duties.resume) && !office.invited && !duties.forget_old_seat;
        let (after, era) = ((office.runs, office.uninvited, office.invited), office.coordinator_lifecycle.era());
        self.sites[site].disk.has_seat &= !duties.forget_old_seat || after.0;
        self.take_marks(site);
        if duties.resume && era.number == 0 {
            self.violate(Promise::Fence, format!("site {site} opens a ledger that no operator has founded"));
        }
        if has_changed || before != after {
            self.trace(site, || format!("  runs, uninvited, invited: {after:?}"));
            self.call_election();
        }
        for other in duties.visit {
            self.ask(site, self.directory[&other]);
        }
        if duties.search {
            self.scout(site);
        }
    }

    /// Asks one of the addresses that the agent was started with, or of the members that it knows.
    pub(super) fn search(&mut self, site: SiteId) {
        let exists = |other: &SiteId| self.sites[*other].node.is_some() || self.sites[*other].boots_at > self.now;
        let given: Vec<_> = self.machines().filter(exists).take(JOIN_ADDRESSES).filter(|it| *it != site).collect();
        let known: Vec<_> = self.machine(site).pool().members.live.keys().map(|id| self.directory[id]).collect();
        let addresses = if known.is_empty() || self.rng.bool() { given } else { known };
        self.rng.choice(addresses).into_iter().for_each(|other| self.ask(site, other));
    }

    pub(super) fn ask(&mut self, site: SiteId, other: SiteId) {
        if self.can_converse(site, other) {
            let known = self.machine(site).pool().view;
            let (office, machine, now) = self.office(other);
            let survey = office.coordinator_lifecycle.survey(machine, known, now);
            let delay = 2 * self.up_to(self.scenario.delays.link);
            self.schedule_at(site, delay, Local::Surveyed(other, survey.into()));
        }
    }

    pub(super) fn hand_in_survey(&mut self, site: SiteId, other: SiteId, survey: Survey) {
        let (office, machine, _) = self.office(site);
        if let Some(log_snapshot) = office.coordinator_lifecycle.log_snapshot_for(machine, &survey) {
            self.hand_in_log_snapshot(site, log_snapshot);
        }
        if self.sites[site].node.is_none() {
            return;
        }
        let (office, machine, now) = self.office(site);
        match office.coordinator_lifecycle.handle_survey(machine, survey, now) {
            Finding::KnowsLess if self.can_converse(site, other) => {
                let delay = self.up_to(self.scenario.delays.link);
                self.schedule_at(other, delay, Local::Consult(site));
            }
            Finding::KnowsLess | Finding::Nothing => {}
            finding => self.violate(Promise::Fence, format!("there is one ledger, but site {site} finds {finding:?}")),
        }
        self.poll_soon(site);
    }
}
