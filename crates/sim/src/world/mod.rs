//! The simulated world: a queue of events in time order, and the machines that they happen to.

mod account;
mod agent;
mod archive;
mod children;
mod cluster_log;
mod cold_start;
mod copies;
mod cores;
mod direct;
mod faults;
mod fork;
mod halts;
mod launcher;
mod links;
mod meddlers;
mod operator;
mod ranks;
mod rates;
mod seats;
mod standby;
mod storage;
mod strangers;
mod trace;

use fastrand::Rng;
use holdfast_protocol::cluster::{Ending, LogEntry};
use holdfast_protocol::membership::survey::Survey;
use holdfast_protocol::types::manifest::Parcel;
use holdfast_protocol::{DiskId, Epoch, JobId, LogSnapshot, Machine, MachineId, Millis, Rank, Stream};
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use crate::check::{Checkers, Promise, Sight, SiteId, Violation};
use crate::disk::Disk;
use crate::host::connections::Record;
use crate::host::{Blob, Body};
use crate::scenario::{Fault, Scenario, When};
pub use account::{Account, Stall};
use cluster_log::ClusterLog;
use launcher::Console;
use links::{Cut, Links};

/// How a run went.
#[derive(Debug, Default)]
pub struct Outcome {
    pub violation: Option<Violation>,
    /// How often each mark was reached.
    pub marks: BTreeMap<&'static str, u64>,
    pub endings: Vec<Ending>,
    /// What the pool held, about once a second.
    pub usage: Vec<Usage>,
    pub duration: Millis,
    pub events: u64,
    /// How many machines were destroyed.
    pub destroyed: u64,
    /// How many [`Target::Unstruck`](crate::Target::Unstruck) were destroyed, or given notice of that.
    pub losses: u64,
    /// Some job could go on only if its survivors went back.
    pub has_halted: bool,
    /// Empty unless it was asked for.
    pub trace: Vec<String>,
    pub cluster_log: Vec<LogEntry>,
    /// Only if the scenario has [`Hardware`](crate::Hardware).
    pub account: Option<Account>,
}

/// What all machines together hold for jobs.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub log_bytes: u64,
    pub journal_bytes: u64,
    pub parcels: u64,
}

enum Role {
    Agent(Box<Machine>),
    Launcher(Box<Console>),
}

/// One life of an agent or a launcher.
struct Node {
    id: MachineId,
    role: Role,
    body: Body,
    poll_at: Option<Millis>,
    scout_at: Millis,
}

/// A computer, which may be off.
#[derive(Default)]
struct Site {
    node: Option<Node>,
    /// Counts its nodes, so that one's events never reach the next.
    life: u32,
    disk: Disk,
    /// Its disk as it was before, for a fault that needs an old one.
    backups: Vec<Disk>,
    /// The disk has lost or garbled something that was durable.
    harmed: bool,
    /// Its agent's standing with the coordinators, if the scenario has a store.
    office: Option<seats::Office>,
    /// When it was last switched on, or is next to be.
    boots_at: Millis,
    clock_has_jumped: bool,
    has_notice: bool,
    /// When a machine of one of its copysets was last destroyed, or given notice of that.
    struck_at: Option<Millis>,
    /// When its disk last came to harm.
    harmed_at: Millis,
    full_until: Millis,
    small_until: Millis,
    stalled_until: Millis,
    unreadable_until: Millis,
    /// Until when its disk is taken by parcels.
    writing_until: Millis,
    paused_until: Millis,
    lossy_until: Millis,
    /// The extra delay on its links, and until when.
    slow: (Millis, Millis),
    /// The same on its disk.
    slow_disk: (Millis, Millis),
    clock_offset: Millis,
    /// How far its clock goes in a hundred true milliseconds.
    clock_rate: u64,
}

/// What happens to one node.
enum Local {
    Poll,
    Reports,
    /// A rank may run. Only a timer ends its computing.
    Step {
        job: JobId,
        rank: Rank,
        epoch: Epoch,
        timer: bool,
    },
    /// Some bytes arrive on the direct connection of this number.
    Record {
        job: JobId,
        socket: u64,
        record: Record,
    },
    Dial {
        job: JobId,
        stream: Stream,
        to: MachineId,
        invitation: u64,
    },
    Transferred(storage::Transfer),
    Written {
        job: JobId,
        parcel: Parcel,
        blob: Blob,
        token: u64,
    },
    Synced(JobId),
    Unarchived {
        job: JobId,
        rank: Rank,
        token: u64,
    },
    /// Its seat or its scout has news.
    ReadClusterLog,
    Scouted(u64, Vec<LogEntry>),
    Briefed(LogSnapshot),
    Surveyed(SiteId, Box<Survey>),
    /// The agent there says that it knows more.
    Consult(SiteId),
    Serving(bool),
    Refused(MachineId),
    Publish,
}

enum Event {
    At(SiteId, u32, Local),
    Deliver(MachineId, MachineId),
    Commit(SiteId, LogEntry),
    Elect,
    /// A fault, and the site that reached its mark.
    Strike(Fault, SiteId),
    Boot(SiteId),
    Launch(usize),
    Cut(Cut),
    /// A cut or a pause may be over.
    Reconnect,
    /// The user resumes the jobs.
    Resume,
    Survey,
    TendFork,
    /// The links have carried parcels for a while.
    Carry,
    /// Shared cores have computed for a while.
    Compute,
}

pub(crate) struct World<'a> {
    scenario: &'a Scenario,
    /// The faults that wait for a mark.
    aimed: Vec<&'a (When, Fault)>,
    rng: Rng,
    now: Millis,
    /// Times, numbers that keep ties in order, and places in `events`.
    agenda: BinaryHeap<Reverse<(Millis, u64, u32)>>,
    events: Vec<Option<Event>>,
    vacant: Vec<u32>,
    scheduled: u64,
    /// The launchers come first, one for each job.
    sites: Vec<Site>,
    directory: FxHashMap<MachineId, SiteId>,
    links: Links,
    flows: Vec<rates::Flow>,
    cores: cores::Cores,
    cluster_log: ClusterLog,
    fork: Option<fork::Fork>,
    meddler: Option<meddlers::Meddler>,
    stranger: Option<strangers::Stranger>,
    /// What each launcher leaves for one that attaches.
    legacies: BTreeMap<SiteId, launcher::Legacy>,
    /// The launchers that are lost, with the jobs that their standbys watch.
    standbys: BTreeMap<SiteId, JobId>,
    /// By launcher.
    archives: BTreeMap<SiteId, archive::Archive>,
    checkers: Checkers,
    epochs: FxHashMap<JobId, halts::Epochs>,
    /// The pool is no more, or has lost log entries in a way that nobody can detect. Nothing is promised from there on.
    is_over: bool,
    tracing: bool,
    outcome: &'a mut Outcome,
}

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario, tracing: bool, outcome: &'a mut Outcome) -> World<'a> {
        outcome.account = scenario.hardware.map(|_| Account::default());
        let mut world = World {
            scenario,
            aimed: scenario.faults.iter().filter(|(when, _)| matches!(when, When::After { .. })).collect(),
            rng: Rng::with_seed(scenario.seed),
            now: 0,
            agenda: BinaryHeap::new(),
            events: Vec::new(),
            vacant: Vec::new(),
            scheduled: 0,
            sites: Vec::new(),
            directory: FxHashMap::default(),
            links: Links::default(),
            flows: Vec::new(),
            cores: cores::Cores::default(),
            cluster_log: ClusterLog::default(),
            fork: None,
            meddler: None,
            stranger: None,
            legacies: BTreeMap::new(),
            standbys: BTreeMap::new(),
            archives: BTreeMap::new(),
            checkers: Checkers::new(scenario.retries_replays),
            epochs: FxHashMap::default(),
            is_over: false,
            tracing,
            outcome,
        };
        for job in &scenario.jobs {
            let site = world.add_site();
            world.schedule(job.at, Event::Launch(site));
        }
        let founder = world.add_site();
        for _ in 1..scenario.machines {
            let (site, delay) = (world.add_site(), world.up_to(100));
            world.schedule(delay, Event::Boot(site));
        }
        world.boot(founder);
        if scenario.store.is_some() {
            world.init()
        } else {
            world.found_cluster_log(founder)
        }
        for (when, fault) in &scenario.faults {
            if let When::At(at) = when {
                let site = world.rng.usize(world.machines());
                world.schedule(*at, Event::Strike(fault.clone(), site));
            }
        }
        world.schedule(1_000, Event::Survey);
        world
    }

    /// Runs until every launcher has seen its job end, or a promise is broken.
    pub fn run(&mut self) {
        while self.outcome.violation.is_none() && !self.is_over && self.outcome.endings.len() < self.scenario.jobs.len()
        {
            let Reverse((at, _, place)) = self.agenda.pop().expect("there is always another survey");
            let event = self.events[place as usize].take().expect("scheduled");
            self.vacant.push(place);
            (self.now, self.outcome.duration) = (at, at);
            self.outcome.events += 1;
            self.handle(event);
        }
        self.outcome.cluster_log = std::mem::take(&mut self.cluster_log.log_entries);
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::At(site, life, _) if self.sites[site].life != life => {}
            Event::At(site, ..) if self.is_paused(site) => {
                // In its old order, and before whatever is scheduled once the site is awake.
                self.schedule(self.sites[site].paused_until - self.now, event);
            }
            Event::At(site, _, local) => self.handle_local(site, local),
            Event::Deliver(from, to) => self.deliver(from, to),
            Event::Commit(site, log_entry) => self.commit(site, log_entry),
            Event::Elect => self.elect(),
            Event::Strike(fault, marked) => self.strike(fault, marked),
            Event::Boot(site) => self.boot(site),
            Event::Launch(site) => self.launch(site),
            Event::Cut(cut) => self.cut(cut),
            Event::Reconnect => self.reconnect(),
            Event::Resume => self.switch_jobs(false),
            Event::Survey => self.survey(),
            Event::TendFork => self.tend_fork(),
            Event::Carry => self.carry(),
            Event::Compute => self.share_out_cores(),
        }
    }

    fn handle_local(&mut self, site: SiteId, local: Local) {
        match local {
            Local::Poll if self.node(site).poll_at.is_some_and(|at| at <= self.now) => {
                self.node(site).poll_at = None;
                self.poll(site);
            }
            Local::Poll => {}
            Local::Reports => self.hand_in_reports(site),
            Local::Step { job, rank, epoch, timer } => self.step(site, job, rank, epoch, timer),
            Local::Record { job, socket, record } => self.receive_record(site, job, socket, record),
            Local::Dial { job, stream, to, invitation } => self.dial(site, job, stream, (to, invitation)),
            Local::Transferred(transfer) => self.transferred(site, transfer),
            Local::Written { job, parcel, blob, token } => self.written(site, job, parcel, blob, token),
            Local::Synced(job) => self.synced(site, job),
            Local::Unarchived { job, rank, token } => self.unarchived(site, job, rank, token),
            Local::ReadClusterLog => self.read_cluster_log(site),
            Local::Scouted(from, log_entries) => self.hand_in_log_entries(site, from, log_entries),
            Local::Briefed(log_snapshot) => self.hand_in_log_snapshot(site, log_snapshot),
            Local::Surveyed(other, survey) => self.hand_in_survey(site, other, *survey),
            Local::Consult(other) => self.ask(site, other),
            Local::Serving(serving) => self.hand_in_serving(site, serving),
            Local::Refused(peer) => self.tell_agent(site, |machine, now| machine.handle_refused(peer, now)),
            Local::Publish => self.publish(site),
        }
    }

    fn schedule(&mut self, delay: Millis, event: Event) {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() as u32 - 1
        });
        self.events[place as usize] = Some(event);
        self.scheduled += 1;
        self.agenda.push(Reverse((self.now + delay, self.scheduled, place)));
    }

    fn schedule_at(&mut self, site: SiteId, delay: Millis, local: Local) {
        self.schedule(delay, Event::At(site, self.sites[site].life, local));
    }

    fn up_to(&mut self, most: Millis) -> Millis {
        self.rng.u64(..=most)
    }

    fn is_flaky(&mut self) -> bool {
        self.rng.u32(..100) < self.scenario.flakiness
    }

    fn add_site(&mut self) -> SiteId {
        let disk = Disk { id: DiskId(self.rng.u64(..)), ..Disk::default() };
        let clock_rate = self.rng.u64(95..=105);
        // Idle time would not be told from a fast clock.
        let clock_rate = if self.scenario.shared_cores.is_some() { 100 } else { clock_rate };
        self.sites.push(Site { disk, clock_rate, ..Site::default() });
        self.sites.len() - 1
    }

    /// The sites that are not launchers'.
    fn machines(&self) -> std::ops::Range<SiteId> {
        self.scenario.jobs.len()..self.sites.len()
    }

    fn running_machines(&self) -> Vec<SiteId> {
        self.machines().filter(|site| self.sites[*site].node.is_some()).collect()
    }

    /// A fresh id, whose last digits are the site's number for the sake of traces.
    fn new_id(&mut self, site: SiteId) -> MachineId {
        let id = MachineId(self.rng.u64(1 << 40..u64::MAX - 1_000_000) / 1_000_000 * 1_000_000 + site as u64);
        self.directory.insert(id, site);
        id
    }

    fn node(&mut self, site: SiteId) -> &mut Node {
        self.sites[site].node.as_mut().expect("only running sites have events")
    }

    fn is_paused(&self, site: SiteId) -> bool {
        self.sites[site].paused_until > self.now
    }

    fn is_awake(&self, site: SiteId) -> bool {
        self.sites[site].node.is_some() && !self.is_paused(site)
    }

    fn is_alive(&self, id: MachineId) -> bool {
        self.sites[self.directory[&id]].node.as_ref().is_some_and(|node| node.id == id)
    }

    /// What the site's own clock says.
    fn clock(&self, site: SiteId) -> Millis {
        let site = &self.sites[site];
        site.clock_offset.wrapping_add(self.now * site.clock_rate / 100)
    }

    /// Counts a mark, and sets off the faults that wait for it.
    fn mark(&mut self, site: SiteId, name: &'static str) {
        self.outcome.account.iter_mut().for_each(|account| account.note_mark(self.now, name));
        let reached = self.outcome.marks.entry(name).or_default();
        *reached += 1;
        let (reached, calm_to_come) = (*reached, self.now < self.scenario.calm_at);
        for (when, fault) in self.aimed.clone().into_iter().filter(|_| calm_to_come) {
            match *when {
                When::After { mark, count, delay } if count == reached && mark == name => {
                    self.schedule(delay, Event::Strike(fault.clone(), site));
                }
                _ => {}
            }
        }
    }

    fn see(&mut self, sight: Sight) {
        self.follow_saves(&sight);
        self.outcome.account.iter_mut().for_each(|account| account.see(self.now, &sight));
        if let Err((promise, what)) = self.checkers.see(self.now, &sight) {
            self.violate(promise, what);
        }
    }

    fn violate(&mut self, promise: Promise, what: String) {
        self.outcome.violation.get_or_insert(Violation { promise, what });
    }
}
