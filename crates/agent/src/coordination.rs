//! This agent's dealings with the ledger: its seat, if the pool gives it one, and finding the pool when it has none.

use holdfast_coordinators::{Backend, Event, Ledger, Seat};
use holdfast_net::Scribe;
use holdfast_protocol::pool::{Decree, MachineSpec};
use holdfast_protocol::{Machine, MachineId, Millis, Standing, View};
use holdfast_wire::{Response, Scout, Survey, decode, encode};
use std::net::SocketAddr;

use crate::data_dir::{DataDir, MEMORY, Memory};
use crate::inbox::{News, Post};
use crate::installation::Installation;
use crate::{Config, Store};

/// A machine with an old seat on its disk restarts it after finding no living pool for this long.
const COLD_START_AFTER: Millis = 3_000;
const REMEMBER_EVERY: Millis = 2_000;
const ADDRESSES_REMEMBERED: usize = 32;

pub(crate) struct Coordination {
    pub ledger: Ledger,
    serving: bool,
    store: Store,
    scout: Scout,
    roster: (MachineId, Vec<MachineId>),
    has_old_seat: bool,
    /// When some agent last said that it was in touch with a majority.
    pool_seen_at: Millis,
    remembered: (View, Millis),
    complaint: String,
}

fn seat(spec: &MachineSpec) -> Seat {
    let (host, port) = spec.address.rsplit_once(':').unwrap_or((&spec.address, ""));
    Seat { id: spec.id.0, host: host.into(), port: port.parse().unwrap_or(0) }
}

impl Coordination {
    pub fn start(
        config: &Config,
        spec: &MachineSpec,
        listen: SocketAddr,
        data: &DataDir,
        installation: &Installation,
        post: &Post,
    ) -> Coordination {
        let dir = data.path.join("seat");
        let has_old_seat = Ledger::has_seat_data(&dir);
        let backend = match config.store.clone() {
            Store::Seats => {
                let (etcd, advertise_host, secret) =
                    (installation.etcd.clone(), seat(spec).host, config.secret.clone());
                Backend::Seats { etcd, dir, listen, advertise_host, secret }
            }
            Store::Site(endpoints) => Backend::Site { endpoints, prefix: "holdfast/".into() },
            Store::Embedded(socket) => Backend::Embedded { socket },
        };
        let (for_ledger, for_scout) = (post.clone(), post.clone());
        let memory = data.memory();
        let mut addresses = config.join.clone();
        addresses.extend(memory.addresses.into_iter().filter(|address| !config.join.contains(address)));
        addresses.retain(|address| *address != spec.address);
        Coordination {
            ledger: Ledger::start(backend, Box::new(move |event| for_ledger.send(News::Ledger(event)))),
            serving: false,
            store: config.store.clone(),
            scout: Scout::new(addresses, &config.secret, move |address, answer| {
                for_scout.send(News::Surveyed(address.into(), answer))
            }),
            roster: Default::default(),
            has_old_seat,
            pool_seen_at: 0,
            remembered: (memory.view, 0),
            complaint: String::new(),
        }
    }

    pub fn handle_event(&mut self, machine: &mut Machine, event: Event, now: Millis) {
        match event {
            Event::Entry { index, bytes } => {
                let decree: Decree = decode(&bytes).expect("the ledger was written by another version of Holdfast");
                machine.handle_decrees(index, vec![decree]);
            }
            Event::Serving(serving) => {
                self.serving = serving;
                machine.handle_serving(serving, now);
            }
            Event::Trouble(trouble) => self.complain(trouble),
        }
    }

    pub fn handle_survey(
        &mut self,
        machine: &mut Machine,
        address: &str,
        answer: Result<Survey, holdfast_wire::Error>,
        now: Millis,
    ) {
        match answer {
            Ok(survey) => {
                self.pool_seen_at = if survey.in_touch { now } else { self.pool_seen_at };
                machine.handle_decrees(survey.from, survey.decrees);
            }
            Err(error) => tracing::debug!(address, %error, "no answer"),
        }
    }

    pub fn is_voting(&self) -> bool {
        self.serving && matches!(self.store, Store::Seats)
    }

    fn complain(&mut self, complaint: String) {
        if complaint != self.complaint {
            tracing::warn!("{complaint}");
            self.complaint = complaint;
        }
    }

    pub fn found(&mut self, machine: &Machine) -> Response {
        if machine.pool().view > 0 || self.has_old_seat || self.remembered.0 > 0 {
            return Response::Refused(format!("{} already belongs to a pool", machine.spec().name));
        }
        if matches!(self.store, Store::Seats) {
            self.ledger.found(seat(machine.spec()));
        }
        Response::Done
    }

    /// Follows the pool's state, after the protocol has run.
    pub fn tend(&mut self, machine: &Machine, scribe: &Scribe, now: Millis) {
        let (pool, me) = (machine.pool(), machine.spec());
        let is_member = machine.standing() == Standing::Member;
        self.ledger.follow_from(pool.view);
        // A store that is not run by the pool is also how an agent finds the pool.
        let connects = matches!((&self.store, is_member), (Store::Embedded(_), _) | (Store::Site(_), false));
        let seats = if connects { std::slice::from_ref(&me.id) } else { &pool.members.seats[..] };
        if (self.roster.0, &self.roster.1[..]) != (me.id, seats) && !seats.is_empty() {
            self.roster = (me.id, seats.to_vec());
            self.ledger
                .set_roster(me.id.0, seats.iter().map(|id| seat(pool.members.spec(*id).unwrap_or(me))).collect());
        }
        if is_member && std::mem::take(&mut self.has_old_seat) {
            self.ledger.forget_old_seat();
        }
        if machine.is_adrift(now) && !self.serving {
            self.scout.search(pool, pool.view);
            if self.has_old_seat && now >= self.pool_seen_at + COLD_START_AFTER {
                self.pool_seen_at = now;
                self.ledger.resume(pool.view.max(self.remembered.0));
            }
        }
        if pool.view > self.remembered.0 && now >= self.remembered.1 + REMEMBER_EVERY {
            self.remembered = (pool.view, now);
            let machines = pool.members.seats.iter().chain(pool.members.live.keys()).take(ADDRESSES_REMEMBERED);
            let mut addresses: Vec<_> = machines.map(|id| pool.members.live[id].spec.address.clone()).collect();
            addresses.sort();
            addresses.dedup();
            scribe.write_atomically(MEMORY, encode(&Memory { view: pool.view, addresses }));
        }
    }
}
