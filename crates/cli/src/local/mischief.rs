//! Does harm to a local pool while a job runs on it.

use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use anyhow::Result;
use holdfast_launcher::event::{Event, Record};
use holdfast_protocol::cluster::{Job, Members};

use super::pool::{Disk, LocalPool};
use super::wiring::Damage;
use crate::tally::Tally;

/// How long to wait for the pool to notice a fault. A machine that holds nothing may be missed only slowly.
const NOTICING_TIME: Duration = Duration::from_secs(30);
/// The shortest notice that clouds give.
const DRAINING_TIME: Duration = Duration::from_secs(30);
/// The least that a fault of the network lasts.
const DAMAGE_TIME: Duration = Duration::from_secs(5);
/// Long enough to see the job stand still after the 15 s in which it must pause.
const OUTAGE_TIME: Duration = Duration::from_secs(19);
const DELAY: Duration = Duration::from_millis(100);
const BACKUP_AGE: Duration = Duration::from_secs(3);

/// What can be done to a machine.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Fault {
    /// One of its ranks is killed
    Kill,
    /// It falls silent and is destroyed with its disk; a new one joins
    Destroy,
    /// It loses all its processes, and starts again with its disk
    Reboot,
    /// It stands still until it has been given up, and then wakes
    Freeze,
    /// It gets notice and leaves in good order; a new one joins
    Drain,
    /// It starts again with its disk as that was some seconds before
    OldDisk,
    /// It starts again with an empty disk
    EmptyDisk,
    /// It is cut off from all other machines, both ways
    Isolate,
    /// It is heard by all, and hears none
    Deaf,
    /// It hears all, and none hears it
    Mute,
    /// It and one other cannot reach each other, though both reach the rest
    Cut,
    /// It is cut off again and again, for up to a second and a half
    Flap,
    /// What it sends and receives is delayed by up to 0.1 s
    Slow,
    /// Most coordinators are cut off for 19 s, so the job must pause
    Outage,
    /// All machines lose their processes at once, and start again with their disks
    PowerCut,
}

impl Fault {
    /// Whether it needs a pool with real coordinators and a network that can fail.
    pub fn needs_wiring(self) -> bool {
        !matches!(self, Fault::Kill | Fault::Destroy | Fault::Reboot | Fault::Freeze | Fault::Drain)
    }

    fn name(self) -> String {
        clap::ValueEnum::to_possible_value(&self).expect("none is hidden").get_name().to_owned()
    }
}

/// Follows a job's events, and injects faults.
pub struct Mischief<'a> {
    pub pool: &'a mut LocalPool,
    pub tally: Tally,
    pub random: fastrand::Rng,
    /// From then on the job counts as over.
    pub deadline: Option<Instant>,
    pub is_over: bool,
    heard: Receiver<Record>,
    records: Sender<Record>,
}

impl<'a> Mischief<'a> {
    /// It hears the job's events on `heard`, and adds its own through `records`.
    pub fn new(pool: &'a mut LocalPool, heard: Receiver<Record>, records: Sender<Record>, seed: u64) -> Self {
        let (tally, random) = (Tally::default(), fastrand::Rng::with_seed(seed));
        Mischief { pool, tally, random, deadline: None, is_over: false, heard, records }
    }

    /// Whether `condition` comes to hold in time, and before the job ends.
    pub fn wait(&mut self, limit: Duration, condition: impl Fn(&Tally) -> bool) -> bool {
        let began = Instant::now();
        while !self.is_over && !condition(&self.tally) {
            let left =
                self.deadline.map_or(Duration::MAX, |deadline| deadline.saturating_duration_since(Instant::now()));
            let limit = limit.saturating_sub(began.elapsed());
            match self.heard.recv_timeout(limit.min(left)) {
                Ok(record) => {
                    self.tally.add(&record);
                    self.is_over = matches!(record.event, Event::Finished { .. });
                }
                Err(RecvTimeoutError::Timeout) if limit < left => return false,
                Err(_) => self.is_over = true,
            }
        }
        !self.is_over
    }

    /// Waits until every rank runs and none replays. False if the job ends first.
    pub fn wait_for_calm(&mut self) -> bool {
        while !self.is_over && !self.pool.is_whole() {
            self.linger(Duration::from_millis(100));
        }
        self.wait(Duration::MAX, |tally| tally.all_started() && tally.recovering.is_empty() && tally.pause.is_none())
    }

    /// Like [`Mischief::wait_for_calm`], and gives the pool time to replace the copies that it has lost.
    pub fn wait_for_repair(&mut self) -> bool {
        self.wait_for_calm();
        self.linger_while(NOTICING_TIME, |job, members| job.short_of_copies(members).next().is_some());
        self.wait_for_calm()
    }

    fn linger_while(&mut self, limit: Duration, condition: fn(&Job, &Members) -> bool) {
        let began = Instant::now();
        while !self.is_over && self.pool.may_have_job(condition) && began.elapsed() < limit {
            self.linger(Duration::from_millis(20));
        }
    }

    pub fn linger(&mut self, time: Duration) {
        self.wait(time, |_| false);
    }

    /// Lets ranks run a quarter of the time, so that a short job does not end before `condition` holds.
    pub fn slow_ranks_until(&mut self, condition: impl Fn(&Tally) -> bool) {
        const TURN: Duration = Duration::from_millis(50);
        while !self.wait(TURN, &condition) && !self.is_over {
            self.pool.set_ranks_frozen(true);
            self.wait(3 * TURN, &condition);
            self.pool.set_ranks_frozen(false);
        }
    }

    /// Kills the processes of these ranks at once, and returns when all have new ones.
    pub fn kill_ranks(&mut self, ranks: impl Iterator<Item = u32>) {
        let old: Vec<_> = ranks.filter_map(|rank| Some((rank, self.tally.process(rank)?))).collect();
        for (rank, (machine, pid)) in old.iter().filter(|_| !self.is_over) {
            let event = Event::Injected { fault: Fault::Kill.name(), machine: machine.clone(), rank: Some(*rank) };
            self.records.send(Record::now(event)).ok();
            self.pool.kill_rank(machine, *pid);
        }
        self.wait(NOTICING_TIME, |tally| old.iter().all(|(rank, old)| tally.process(*rank).as_ref() != Some(old)));
    }

    /// Does `fault` to a rank or its machine, and returns once the pool has noticed.
    pub fn inject(&mut self, fault: Fault, rank: u32) -> Result<()> {
        let Some((machine, pid)) = self.tally.process(rank) else { return Ok(()) };
        if fault == Fault::OldDisk {
            self.pool.back_up(&machine)?;
            self.linger(BACKUP_AGE);
        }
        let (name, victim) = (fault.name(), (fault == Fault::Kill).then_some(rank));
        self.records.send(Record::now(Event::Injected { fault: name, machine: machine.clone(), rank: victim })).ok();
        let is_gone = |tally: &Tally| !tally.machines.contains(&machine);
        match fault {
            Fault::Kill => {
                self.pool.kill_rank(&machine, pid);
                self.wait(NOTICING_TIME, |tally| tally.process(rank) != Some((machine.clone(), pid)));
            }
            Fault::Destroy => {
                // A killed agent's sockets would tell the others at once, and a lost machine's do not.
                self.pool.set_frozen(&machine, true);
                self.wait(NOTICING_TIME, is_gone);
                self.replace(&machine)?;
            }
            Fault::Reboot => self.reboot(&[machine], Disk::Own)?,
            Fault::OldDisk => self.reboot(&[machine], Disk::Old)?,
            Fault::EmptyDisk => self.reboot(&[machine], Disk::Empty)?,
            Fault::PowerCut => self.reboot(&self.pool.machines(), Disk::Own)?,
            Fault::Isolate | Fault::Deaf | Fault::Mute | Fault::Cut | Fault::Slow | Fault::Flap | Fault::Outage => {
                self.disturb_network(fault, &machine);
            }
            Fault::Freeze => {
                self.pool.set_frozen(&machine, true);
                self.wait(NOTICING_TIME, is_gone);
                let oversleep = Duration::from_millis(self.random.u64(..1000));
                self.linger(oversleep);
                self.pool.set_frozen(&machine, false);
                self.wait(NOTICING_TIME, |tally| !is_gone(tally));
            }
            Fault::Drain => {
                self.pool.give_notice(&machine);
                self.wait(DRAINING_TIME, is_gone);
                self.replace(&machine)?;
            }
        }
        Ok(())
    }

    fn reboot(&mut self, machines: &[String], with: Disk) -> Result<()> {
        let losses = self.tally.losses + machines.len();
        self.pool.reboot(machines, with)?;
        self.wait(NOTICING_TIME, |tally| tally.losses >= losses);
        Ok(())
    }

    /// The lines that a fault of the network damages, by sender and receiver.
    fn lines(&mut self, fault: Fault, machine: &str) -> Vec<(String, String)> {
        let (mut victims, mut others) = (vec![machine.to_owned()], self.pool.machines());
        if fault == Fault::Outage {
            victims = self.pool.seats().unwrap_or_else(|| others.clone());
            self.random.shuffle(&mut victims);
            victims.truncate(victims.len().div_ceil(2));
        } else if fault == Fault::Cut {
            others.retain(|other| other != machine);
            // One with ranks if there is any, since a spare may have nothing to say to this one.
            let is_busy = |other: &String| !self.tally.ranks_on(other).is_empty();
            if others.iter().any(is_busy) {
                others.retain(is_busy);
            }
            others = Vec::from_iter(self.random.choice(others));
        }
        let pairs = victims.iter().flat_map(|victim| others.iter().map(move |other| (victim.clone(), other.clone())));
        let pairs = pairs.filter(|(victim, other)| victim != other);
        let inward = pairs.clone().filter(|_| fault != Fault::Mute).map(|(victim, other)| (other, victim));
        pairs.filter(|_| fault != Fault::Deaf).chain(inward).collect()
    }

    /// The launcher still reaches every machine, so that it hears whatever a replaced process has to say.
    fn disturb_network(&mut self, fault: Fault, machine: &str) {
        let (lines, losses) = (self.lines(fault, machine), self.tally.losses);
        let damage = if fault == Fault::Slow { Damage::Slow(DELAY) } else { Damage::Cut };
        let mut spell = |most| Duration::from_millis(self.random.u64(..most));
        let spells = match fault {
            Fault::Flap => (0..4).map(|_| (spell(1000), spell(1500))).collect(),
            Fault::Outage => vec![(Duration::ZERO, OUTAGE_TIME)],
            // The kernels still answer, so it takes some seconds to find the link dead and to relay it.
            Fault::Cut => vec![(Duration::ZERO, 2 * DAMAGE_TIME)],
            _ => vec![(Duration::ZERO, DAMAGE_TIME)],
        };
        for (index, &(sound, damaged)) in spells.iter().enumerate() {
            self.linger(sound);
            self.pool
                .wiring
                .iter()
                .for_each(|wiring| lines.iter().for_each(|(from, to)| wiring.damage(from, to, damage)));
            self.linger(damaged);
            if matches!(fault, Fault::Isolate | Fault::Deaf | Fault::Mute) {
                self.wait(NOTICING_TIME - DAMAGE_TIME, |tally| tally.losses > losses);
            }
            if index + 1 == spells.len() {
                self.records.send(Record::now(Event::Mended { fault: fault.name() })).ok();
            }
            self.pool.wiring.iter().for_each(|wiring| wiring.mend());
        }
    }

    fn replace(&mut self, machine: &str) -> Result<()> {
        if let Some(shape) = self.pool.destroy(machine).filter(|_| !self.is_over) {
            let newcomer = self.pool.add(shape)?;
            self.wait(NOTICING_TIME, |tally| tally.machines.contains(&newcomer));
        }
        Ok(())
    }
}
