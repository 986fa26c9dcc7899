//! This agent's dealings with the ledger: its seat, if the pool gives it one, and finding the pool when it has none.

use holdfast_coordinators::{Backend, Event, Ledger, Seat};
use holdfast_net::AskError;
use holdfast_protocol::pool::{Decree, MachineSpec};
use holdfast_protocol::{Annals, Era, Kinship, Machine, MachineId, Millis, Standing, View};
use holdfast_wire::{Response, Scout, Survey, decode, encode, random_id};
use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use crate::data_dir::DataDir;
use crate::history::History;
use crate::installation::Installation;
use crate::mailbox::{Mailbox, News};
use crate::{Config, Store};

/// A machine restarts the seat on its disk after finding no living pool for this long. By then a living pool that it
/// cannot reach has struck that seat off.
const COLD_START_AFTER: Millis = 3_000;
/// How often a seat asks another machine whether the coordinators have been replaced.
const PATROL_EVERY: Millis = 2_000;
/// The machines that replaced coordinators gave up last are those that went on without them.
const PATROL_LOST: usize = 8;

const STRANGER: &str = "some agents that this machine knows of are in another pool, founded by a second `holdfast init`; \
                        to move a machine from one to the other, stop its agent and empty its --data-dir";

/// What it takes to open the ledger of any era.
struct Opener {
    store: Store,
    seats: PathBuf,
    etcd: PathBuf,
    listen: SocketAddr,
    host: String,
    secret: Vec<u8>,
    mailbox: Mailbox,
}

impl Opener {
    fn dir(&self, era: Era) -> PathBuf {
        self.seats.join(era.to_string())
    }

    /// Each era has its own folder, keys and prefix, so the coordinators of two can never meet.
    fn open(&self, era: Era) -> Ledger {
        let backend = match self.store.clone() {
            Store::Seats => Backend::Seats {
                etcd: self.etcd.clone(),
                dir: self.dir(era),
                listen: self.listen,
                advertise_host: self.host.clone(),
                secret: [&self.secret, era.to_string().as_bytes()].concat(),
            },
            Store::Site(endpoints) => Backend::Site { endpoints, prefix: format!("holdfast/{era}") },
            Store::Embedded(socket) => Backend::Embedded { socket },
        };
        let mailbox = self.mailbox.clone();
        Ledger::start(backend, Box::new(move |event| mailbox.send(News::Ledger(era, event))))
    }

    fn remove_seats_but(&self, era: Era) {
        let folders = fs::read_dir(&self.seats).into_iter().flatten().flatten().map(|entry| entry.path());
        folders.filter(|folder| *folder != self.dir(era)).for_each(|folder| _ = fs::remove_dir_all(folder));
    }
}

pub(crate) struct Coordination {
    pub ledger: Ledger,
    era: Era,
    opener: Opener,
    serving: bool,
    history: History,
    scout: Scout,
    roster: (MachineId, Vec<MachineId>),
    has_old_seat: bool,
    /// The view in which the ledger was resumed; it may since serve without being in the roster.
    resumed: Option<View>,
    /// When some agent last said that it was in touch with a majority.
    pool_seen_at: Millis,
    next_patrol: Millis,
    /// After starting over, this machine follows nothing older than the era that made it do so.
    floor: Era,
    complaint: String,
}

fn seat(spec: &MachineSpec) -> Seat {
    let (host, port) = spec.address.rsplit_once(':').unwrap_or((&spec.address, ""));
    Seat { id: spec.id.0, host: host.into(), port: port.parse().unwrap_or(0) }
}

fn seated_since(machine: &Machine, view: View) -> bool {
    let (from, decrees) = machine.excerpt(view);
    decrees.iter().skip(view.saturating_sub(from) as usize).any(|decree| matches!(decree, Decree::Seated(_)))
}

impl Coordination {
    /// Also tells `machine` what the disk has of the ledger.
    pub fn start(
        config: &Config,
        machine: &mut Machine,
        listen: SocketAddr,
        data: &DataDir,
        installation: &Installation,
        mailbox: &Mailbox,
    ) -> Coordination {
        let history = History::open(&data.path, machine);
        let (era, spec) = (machine.lineage().era(), machine.spec());
        let opener = Opener {
            store: config.store.clone(),
            seats: data.path.join("seats"),
            etcd: installation.etcd.clone(),
            listen,
            host: seat(spec).host,
            secret: config.secret.clone(),
            mailbox: mailbox.clone(),
        };
        let others = config.join.iter().filter(|address| **address != spec.address).cloned().collect();
        let mailbox = mailbox.clone();
        let on_answer = move |address: &str, answer| mailbox.send(News::Surveyed(address.into(), answer));
        Coordination {
            ledger: opener.open(era),
            era,
            has_old_seat: Ledger::has_seat_data(&opener.dir(era)),
            opener,
            serving: false,
            history,
            scout: Scout::new(others, &config.secret, on_answer),
            roster: Default::default(),
            resumed: None,
            pool_seen_at: 0,
            next_patrol: 0,
            floor: Era::default(),
            complaint: String::new(),
        }
    }

    pub fn handle_event(&mut self, machine: &mut Machine, era: Era, event: Event, now: Millis) {
        if era != self.era || era != machine.lineage().era() {
            return;
        }
        match event {
            Event::Entry { index, bytes } => {
                let decree: Decree = decode(&bytes).expect("the ledger was written by another version of Holdfast");
                machine.handle_decrees(index, vec![decree]);
            }
            Event::Serving(serving) => {
                tracing::info!(serving, "this machine's seat has changed");
                self.serving = serving;
                if serving {
                    self.complaint.clear();
                }
                machine.handle_serving(serving, now);
            }
            Event::Trouble(trouble) => self.complain(trouble),
        }
    }

    fn has_outlived(&self, era: Era) -> bool {
        era.pool == self.floor.pool && era < self.floor
    }

    /// The annals in an answer, if `machine` should take them.
    pub fn annals_for(&self, machine: &Machine, survey: &Survey) -> Option<Annals> {
        survey.annals().filter(|annals| annals.overtake(machine.lineage()) && !self.has_outlived(annals.lineage.era()))
    }

    /// True if the answer voids what `machine` knows, so that the caller must have it start over.
    pub fn handle_survey(
        &mut self,
        machine: &mut Machine,
        address: &str,
        answer: Result<Survey, holdfast_wire::Error>,
        now: Millis,
    ) -> bool {
        if let Err(holdfast_wire::Error::Ask(refusal @ (AskError::WrongSecret | AskError::WrongVersion { .. }))) =
            &answer
            && machine.lineage().length() == 0
        {
            self.complain(format!("cannot join the pool that --join names: {refusal}"));
        }
        let Ok(survey) = answer.inspect_err(|error| tracing::debug!(address, %error, "no answer")) else {
            return false;
        };
        let (era, name) = (survey.lineage.era(), survey.name);
        if self.has_outlived(era) {
            return false;
        }
        let why = match machine.handle_survey(&survey.lineage, survey.from, survey.decrees) {
            Kinship::Supersedes => {
                format!(
                    "{name} is in era {} of the pool, which replaced the coordinators that this machine followed",
                    era.number
                )
            }
            Kinship::Contradicts if survey.serving && !self.serving => {
                format!("the coordinator {name} has gone on from an old disk, without decrees that this machine knew")
            }
            Kinship::Stranger => {
                self.complain(STRANGER.into());
                return false;
            }
            Kinship::Agrees if survey.in_touch => {
                self.pool_seen_at = now;
                return false;
            }
            Kinship::Agrees | Kinship::Outdated | Kinship::Contradicts => return false,
        };
        self.complain(format!("{why}; it drops its ranks and copies, and joins as a newcomer"));
        self.floor = era;
        self.scout.add(address);
        self.scout.ask(address.into(), 0);
        true
    }

    pub fn is_voting(&self) -> bool {
        self.serving && matches!(self.opener.store, Store::Seats)
    }

    /// What this agent tells one that has `known` decrees.
    pub fn survey(&self, machine: &Machine, known: View, now: Millis) -> Survey {
        let (from, decrees) = machine.excerpt(known);
        Survey {
            name: machine.spec().name.clone(),
            lineage: machine.lineage().clone(),
            from,
            decrees: decrees.to_vec(),
            pool: (known == 0 || known < from).then(|| machine.annals().pool),
            in_touch: !machine.is_adrift(now),
            serving: self.serving,
            complaint: Some(self.complaint.clone()).filter(|complaint| !complaint.is_empty()),
        }
    }

    fn complain(&mut self, complaint: String) {
        if complaint != self.complaint {
            tracing::warn!("{complaint}");
            self.complaint = complaint;
        }
    }

    pub fn found(&mut self, machine: &mut Machine, now: Millis) -> Response {
        if machine.lineage().length() > 0 || self.floor != Era::default() {
            return Response::Refused(format!("{} already belongs to a pool", machine.spec().name));
        }
        self.begin_era(machine, now)
    }

    pub fn rebuild(&mut self, machine: &mut Machine, now: Millis) -> Response {
        let name = &machine.spec().name;
        if machine.lineage().length() == 0 {
            return Response::Refused(format!("{name} is in no pool"));
        }
        if self.serving || !machine.is_adrift(now) {
            return Response::Refused(format!("{name} is in touch with a majority of the coordinators"));
        }
        // The founder must know its own id, and the log must be whole.
        if machine.lineage().length() > machine.pool().view || machine.standing() == Standing::Left {
            return Response::Refused(format!("the pool has just changed for {name}; try again"));
        }
        self.begin_era(machine, now)
    }

    fn begin_era(&mut self, machine: &mut Machine, now: Millis) -> Response {
        if matches!(self.opener.store, Store::Embedded(_)) {
            return Response::Refused("a local pool's ledger is its launcher's".into());
        }
        let era = machine.lineage().era().next(random_id());
        let founding = Decree::Found { era, founder: Arc::new(machine.spec().clone()) };
        let (first, recent) = machine.excerpt(0);
        let entries = recent.iter().chain([&founding]).map(encode).collect();
        machine.handle_decrees(machine.pool().view, vec![founding]);
        self.follow_era(machine, now);
        self.ledger.found_from(seat(machine.spec()), first, entries);
        Response::Done
    }

    fn follow_era(&mut self, machine: &mut Machine, now: Millis) {
        let era = machine.lineage().era();
        if std::mem::replace(&mut self.era, era) == era {
            return;
        }
        tracing::info!(era = era.number, "following new coordinators");
        self.ledger = self.opener.open(era);
        self.opener.remove_seats_but(era);
        self.history.restart();
        (self.serving, self.has_old_seat, self.resumed, self.roster) = Default::default();
        self.pool_seen_at = now;
        machine.handle_serving(false, now);
    }

    /// Follows the pool's state, after the protocol has run.
    pub fn tend(&mut self, machine: &mut Machine, now: Millis) {
        self.follow_era(machine, now);
        self.ledger.follow_from(machine.pool().view);
        self.ledger.forget_before(machine.excerpt(0).0);
        self.follow_roster(machine);
        machine.handle_voting(self.is_voting());
        if !matches!(self.opener.store, Store::Embedded(_)) {
            self.history.store(machine, now);
        }
        if self.serving {
            self.pool_seen_at = now;
            self.patrol(machine, now);
        } else if machine.is_adrift(now) {
            self.scout.search(machine.pool(), machine.pool().view);
            // A site's store needs no disk of ours, so any machine can stand in for the seats.
            let can_serve = self.has_old_seat || matches!(self.opener.store, Store::Site(_)) && self.era.number > 0;
            if can_serve && self.resumed.is_none() && now >= self.pool_seen_at + COLD_START_AFTER {
                tracing::info!("no coordinator answers; resuming the ledger here");
                self.resumed = Some(machine.pool().view);
                self.ledger.resume(machine.pool().view);
            }
        } else {
            self.pool_seen_at = now;
            // Nobody tells a machine that it has left, since it is then no member.
            let (pool, me) = (machine.pool(), machine.spec().id);
            if pool.members.live.get(&me).is_some_and(|member| member.draining) && pool.is_idle(me) {
                self.scout.search(pool, pool.view);
            }
        }
        // A stand-in stays until a machine has been seated since it began, which shows that the roster is alive.
        let relieved =
            !machine.is_adrift(now) && (!self.serving || self.resumed.is_some_and(|view| seated_since(machine, view)));
        if relieved && (self.has_old_seat || self.resumed.is_some()) {
            (self.has_old_seat, self.resumed) = (false, None);
            self.ledger.forget_old_seat();
        }
    }

    fn follow_roster(&mut self, machine: &Machine) {
        let (members, me) = (&machine.pool().members, machine.spec());
        // The embedded store is also how an agent finds a local pool.
        let connects = matches!(self.opener.store, Store::Embedded(_));
        let seats = if connects { std::slice::from_ref(&me.id) } else { &members.seats[..] };
        if (self.roster.0, &self.roster.1[..]) != (me.id, seats) && !seats.is_empty() {
            self.roster = (me.id, seats.to_vec());
            self.ledger.set_roster(me.id.0, seats.iter().map(|id| seat(members.spec(*id).unwrap_or(me))).collect());
        }
    }

    /// Coordinators that were replaced while they slept still have their majority, and nobody tells them. So seats ask.
    fn patrol(&mut self, machine: &Machine, now: Millis) {
        if now < self.next_patrol || self.era.number == 0 {
            return;
        }
        self.next_patrol = now + PATROL_EVERY;
        let pool = machine.pool();
        let lost = machine.excerpt(0).1.iter().rev().filter_map(|decree| match decree {
            Decree::Lost(id) => pool.members.spec(*id),
            _ => None,
        });
        let lost: Vec<_> = lost.take(PATROL_LOST).collect();
        match lost.get(random_id() as usize % (2 * lost.len()).max(1)) {
            Some(spec) => self.scout.ask(spec.address.clone(), pool.view),
            None => self.scout.search(pool, pool.view),
        }
    }
}
