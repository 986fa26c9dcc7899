//! Machines with log entries that the pool's cluster log lacks: coordinators that were taken to be gone for good and went on, or a
//! seat that is heard only after the others have gone on from old disks.
//!
//! To the pool and its checkers their side is destroyed. Its agents run here, but its ranks and disks stand still.

use holdfast_protocol::cluster::LogEntry;
use holdfast_protocol::io::frame::Packet;
use holdfast_protocol::{Era, HistoryRelation, Machine, MachineId, Millis, Standing, View};

use super::{Event, Node, Role, SiteId, World};
use crate::check::{Promise, Sight};
use crate::disk::Disk;
use crate::host::{Body, Request};
use crate::planted::Bug;

const TURN: Millis = 50;
/// Once the cut has healed, a machine asks across it in one of so many turns.
const PATROL_TURNS: u32 = 20;
/// An agent refuses to rebuild until it has been out of touch for about this long.
const REBUILD_AFTER: Millis = 3_500;
/// What has not come back this long after the cut healed is switched off.
const LINGERS: Millis = 20_000;

struct Exile {
    site: SiteId,
    machine: Box<Machine>,
    body: Body,
    has_seat: bool,
}

/// The old coordinators' side.
pub(super) struct Fork {
    exiles: Vec<Exile>,
    era: Era,
    log_entries: Vec<LogEntry>,
    /// How many of them the pool's cluster log has too.
    common: View,
    /// What they have sent across the cut since the cluster logs parted.
    held_up: Vec<(MachineId, MachineId, Packet)>,
    rebuild_at: Option<Millis>,
    heals_at: Millis,
}

impl World<'_> {
    /// Cuts off a majority of the seats, and perhaps a machine without one.
    pub(super) fn fork(&mut self, lasting: Millis) {
        let (majority, running) = (self.cluster_log.voters.len() / 2 + 1, self.running_machines());
        let mut sites: Vec<_> = self.cluster_log.in_touch.iter().copied().take(majority).collect();
        if self.fork.is_some() || sites.len() < majority || running.len() <= majority {
            return;
        }
        // Under a site's etcd a machine may be in touch before it is counted as a voter.
        let follower = running.iter().find(|site| !self.cluster_log.voters.contains(site) && !sites.contains(site));
        sites.extend(follower.filter(|_| self.rng.bool()));
        self.banish(sites, majority, Some(self.now + REBUILD_AFTER), REBUILD_AFTER + lasting);
    }

    /// Cuts off one seat, which goes on to learn log entries that the others' disks do not have.
    pub(super) fn forget_log_entries(&mut self, lasting: Millis) {
        if self.fork.is_none() && self.cluster_log.in_touch.len() > self.cluster_log.voters.len() / 2 + 1 {
            self.banish(vec![self.cluster_log.in_touch[0]], 1, None, lasting);
        }
    }

    /// The first so many `seats` of these sites share a cluster log from now on.
    fn banish(&mut self, sites: Vec<SiteId>, seats: usize, rebuild_at: Option<Millis>, lasting: Millis) {
        // The links among them are not cut, and so lose nothing.
        let ids: Vec<_> = sites.iter().map(|site| self.node(*site).id).collect();
        let in_flight: Vec<_> = ids.iter().map(|id| self.take_in_flight(&ids, *id)).collect();
        let mut exiles = Vec::new();
        for ((turn, site), packets) in sites.into_iter().enumerate().zip(in_flight) {
            let Some(Node { id, role: Role::Agent(mut machine), mut body, .. }) = self.sites[site].node.take() else {
                unreachable!("only agents have been chosen")
            };
            machine.handle_serving(turn < seats, self.clock(site));
            packets.into_iter().for_each(|(from, packet)| machine.handle_packet(from, packet, self.clock(site)));
            body.folds = Default::default();
            exiles.push(Exile { site, machine, body, has_seat: turn < seats });
            let place = &mut self.sites[site];
            (place.disk, place.harmed) = (Disk { id: place.disk.id, ..Disk::default() }, true);
            place.harmed_at = self.now;
            self.bury(site, id);
            self.see(Sight::Reverted(site));
        }
        let (era, log_entries) = (self.cluster_log.era, self.cluster_log.log_entries.clone());
        let (common, heals_at) = (log_entries.len() as View, self.now + lasting);
        self.fork = Some(Fork { exiles, era, log_entries, common, held_up: Vec::new(), rebuild_at, heals_at });
        self.schedule(TURN, Event::TendFork);
    }

    pub(super) fn tend_fork(&mut self) {
        let Some(mut fork) = self.fork.take().filter(|fork| self.now < fork.heals_at + LINGERS) else { return };
        self.run_exiles(&mut fork);
        if self.cluster_log.era == fork.era && fork.rebuild_at.is_some_and(|at| self.now >= at) {
            let is_member = |site: &SiteId| {
                self.sites[*site].node.as_ref().is_some_and(|node| self.cluster_log.pool.members.is_live(node.id))
            };
            if let Some(site) = self.machines().filter(is_member).find(|site| self.is_awake(*site)) {
                self.mark(site, "the coordinators are rebuilt while the old ones live");
                self.found_cluster_log(site);
            }
        }
        if self.now >= fork.heals_at {
            for (from, to, packet) in std::mem::take(&mut fork.held_up) {
                let site = self.directory[&to];
                if self.is_alive(to) && self.knows_better(site, fork.era) {
                    self.mark(site, "a packet from a forked ledger arrives");
                    self.tell_agent(site, |machine, now| machine.handle_packet(from, packet, now));
                }
            }
            let exiles = std::mem::take(&mut fork.exiles);
            fork.exiles = exiles.into_iter().filter_map(|exile| self.patrol(exile, &fork)).collect();
        }
        self.schedule(TURN, Event::TendFork);
        self.fork = Some(fork).filter(|fork| !fork.exiles.is_empty());
    }

    fn run_exiles(&mut self, fork: &mut Fork) {
        let mut sent = Vec::new();
        for Exile { site, machine, body, has_seat } in &mut fork.exiles {
            let known = machine.cluster_history().length();
            if *has_seat {
                machine.handle_log_entries(known, fork.log_entries[known as usize..].to_vec());
            }
            machine.poll(self.clock(*site), body);
            for request in body.requests.drain(..) {
                match request {
                    Request::Append(log_entry) => fork.log_entries.push(log_entry),
                    Request::Send { to, packet, .. } => sent.push((machine.spec().id, to, packet)),
                    Request::Forget(_) | Request::EndJob(..) => {}
                }
            }
        }
        for (from, to, packet) in sent {
            match fork.exiles.iter_mut().find(|exile| exile.machine.spec().id == to) {
                Some(exile) => exile.machine.handle_packet(from, packet, self.clock(exile.site)),
                None if packet.view > fork.common => fork.held_up.push((from, to, packet)),
                None => {}
            }
        }
        fork.exiles.retain(|exile| exile.machine.standing() != Standing::Left);
        // Coverage counts only what the checkers watch.
        holdfast_protocol::marks::take();
    }

    /// Whether an agent is awake there that has heard of the rebuilding. Any other would rightly follow the old side.
    fn knows_better(&self, site: SiteId, old: Era) -> bool {
        let role = self.sites[site].node.as_ref().map(|node| &node.role);
        !self.is_paused(site) && matches!(role, Some(Role::Agent(machine)) if machine.cluster_history().era() > old)
    }

    /// What an exile makes of the agent at `other`, and what it must make of it, if their cluster logs have parted.
    fn survey_pool(
        &mut self,
        exile: &mut Machine,
        other: SiteId,
        fork: &Fork,
    ) -> Option<(HistoryRelation, HistoryRelation)> {
        let alike =
            fork.log_entries.iter().zip(&self.cluster_log.log_entries).take_while(|(a, b)| a == b).count() as View;
        let (is_rebuilt, bug) = (self.knows_better(other, fork.era), self.scenario.bug);
        let serves = self.cluster_log.in_touch.contains(&other);
        let Role::Agent(agent) = &mut self.sites[other].node.as_mut()?.role else { return None };
        // A rebuilding that came after all the log entries that the exile knows does not tell the two apart.
        let has_learnt = is_rebuilt && agent.cluster_history().era_at(exile.cluster_history().length()) > fork.era;
        // Nor does one that the agent has yet to apply, since it answers with what it has applied.
        let is_rebuilt =
            has_learnt && agent.applied_cluster_history().era_at(exile.cluster_history().length()) > fork.era;
        if has_learnt && !is_rebuilt {
            return None;
        }
        if exile.pool().view <= alike || !(is_rebuilt || serves && agent.pool().view > alike) {
            return None;
        }
        let ((from, log_entries), mut cluster_history) =
            (agent.excerpt(exile.pool().view), agent.applied_cluster_history());
        if from > exile.pool().view && !is_rebuilt {
            return None;
        }
        if bug == Some(Bug::NoDigest) && !is_rebuilt {
            cluster_history = exile.cluster_history().clone();
            log_entries
                .iter()
                .skip((cluster_history.length() - from) as usize)
                .for_each(|log_entry| cluster_history.push(log_entry));
        }
        let history_relation = exile.handle_survey(&cluster_history, from, log_entries.to_vec());
        if !is_rebuilt {
            return Some((history_relation, HistoryRelation::Contradicts));
        }
        // It is asked in turn, which `check_log_entries` watches.
        let (from, log_entries) = exile.excerpt(agent.pool().view);
        agent.handle_survey(&exile.applied_cluster_history(), from, log_entries.to_vec());
        Some((history_relation, HistoryRelation::Supersedes))
    }

    /// An exile must take nothing from an agent that has learnt of the rebuilding and has yet to apply it. That lasts only a
    /// moment, so it is tried at every turn.
    fn survey_before_applying(&mut self, exile: &mut Machine, other: SiteId, fork: &Fork) {
        let (length, view) = (exile.cluster_history().length(), exile.pool().view);
        let Some(agent) = self.knows_better(other, fork.era).then(|| self.machine(other)) else { return };
        if agent.cluster_history().era_at(length) <= fork.era
            || agent.applied_cluster_history().era_at(length) > fork.era
        {
            return;
        }
        if view > fork.log_entries.iter().zip(&self.cluster_log.log_entries).take_while(|(a, b)| a == b).count() as View
        {
            let (before, (from, log_entries)) = (exile.cluster_history().clone(), agent.excerpt(view));
            exile.handle_survey(&agent.applied_cluster_history(), from, log_entries.to_vec());
            if *exile.cluster_history() != before {
                self.violate(Promise::Fence, format!("a forked ledger is continued from site {other}"));
            }
            self.mark(other, "an agent is surveyed before it has applied a rebuilding");
        }
    }

    /// Perhaps has an exile survey an agent of the pool. Returns the exile unless it has started over.
    fn patrol(&mut self, mut exile: Exile, fork: &Fork) -> Option<Exile> {
        self.machines().for_each(|other| self.survey_before_applying(&mut exile.machine, other, fork));
        let other = self.rng.usize(self.machines());
        let asks = self.rng.u32(..PATROL_TURNS) == 0;
        let answer = if asks { self.survey_pool(&mut exile.machine, other, fork) } else { None };
        let Some((history_relation, due)) = answer else { return Some(exile) };
        if history_relation != due {
            self.violate(
                Promise::Fence,
                format!("site {} says {history_relation:?} of a ledger that {due:?}", exile.site),
            );
        }
        let Exile { site, mut machine, mut body, has_seat } = exile;
        let mut id = machine.spec().id;
        if self.scenario.bug != Some(Bug::NoStartOver) {
            id = self.new_id(site);
            machine.start_over(id, self.clock(site), &mut body);
        }
        body.folds = self.cluster_log.folds.clone();
        self.sites[site].node = Some(Node { id, role: Role::Agent(machine), body, poll_at: None, scout_at: 0 });
        self.trace(site, || format!("STARTS OVER as {id}"));
        let name = match (history_relation, has_seat) {
            (HistoryRelation::Contradicts, _) => "a seat that knew better is heard too late",
            (_, true) => "an old coordinator starts over",
            (_, false) => "a follower of old coordinators starts over",
        };
        self.mark(site, name);
        self.check_log_entries(site);
        self.call_election();
        self.poll(site);
        None
    }
}
