//! Does harm to a local pool while a job runs on it.

use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use anyhow::Result;
use holdfast_launcher::event::{Event, Record};

use crate::local_pool::LocalPool;
use crate::tally::Tally;

/// How long to wait for the pool to notice a fault. A machine that holds nothing may be missed only slowly.
const NOTICING_TIME: Duration = Duration::from_secs(30);
/// The shortest notice that clouds give.
const DRAINING_TIME: Duration = Duration::from_secs(30);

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
}

/// Follows a job's events, and injects faults.
pub struct Mischief<'a> {
    pub pool: &'a mut LocalPool,
    pub tally: Tally,
    pub random: fastrand::Rng,
    /// The job's warnings.
    pub warnings: Vec<String>,
    pub is_over: bool,
    heard: Receiver<Record>,
    records: Sender<Record>,
}

impl<'a> Mischief<'a> {
    /// It hears the job's events on `heard`, and adds its own through `records`.
    pub fn new(pool: &'a mut LocalPool, heard: Receiver<Record>, records: Sender<Record>, seed: u64) -> Self {
        let (tally, random) = (Tally::default(), fastrand::Rng::with_seed(seed));
        Mischief { pool, tally, random, warnings: Vec::new(), is_over: false, heard, records }
    }

    /// Whether `condition` comes to hold in time, and before the job ends.
    pub fn wait(&mut self, limit: Duration, condition: impl Fn(&Tally) -> bool) -> bool {
        let began = Instant::now();
        while !self.is_over && !condition(&self.tally) {
            match self.heard.recv_timeout(limit.saturating_sub(began.elapsed())) {
                Ok(record) => {
                    self.tally.add(&record);
                    match record.event {
                        Event::Warning { message } => self.warnings.push(message),
                        Event::Finished { .. } => self.is_over = true,
                        _ => {}
                    }
                }
                Err(RecvTimeoutError::Timeout) => return false,
                Err(RecvTimeoutError::Disconnected) => self.is_over = true,
            }
        }
        !self.is_over
    }

    /// Waits until every rank runs and none replays. False if the job ends first.
    pub fn wait_for_calm(&mut self) -> bool {
        self.wait(Duration::MAX, |tally| tally.all_started() && tally.recovering.is_empty())
    }

    /// Does `fault` to a rank or its machine, and returns once the pool has noticed.
    pub fn inject(&mut self, fault: Fault, rank: u32) -> Result<()> {
        let Some((machine, pid)) = self.tally.process(rank) else { return Ok(()) };
        let name = clap::ValueEnum::to_possible_value(&fault).expect("none is hidden").get_name().to_owned();
        let victim = (fault == Fault::Kill).then_some(rank);
        self.records.send(Record::now(Event::Injected { fault: name, machine: machine.clone(), rank: victim })).ok();
        let (is_gone, losses) = (|tally: &Tally| !tally.machines.contains(&machine), self.tally.losses);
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
            Fault::Reboot => {
                self.pool.reboot(&machine)?;
                self.wait(NOTICING_TIME, |tally| tally.losses > losses);
            }
            Fault::Freeze => {
                self.pool.set_frozen(&machine, true);
                self.wait(NOTICING_TIME, is_gone);
                let oversleep = Duration::from_millis(self.random.u64(..1000));
                self.wait(oversleep, |_| false);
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

    fn replace(&mut self, machine: &str) -> Result<()> {
        if let Some(shape) = self.pool.destroy(machine).filter(|_| !self.is_over) {
            let newcomer = self.pool.add(shape)?;
            self.wait(NOTICING_TIME, |tally| tally.machines.contains(&newcomer));
        }
        Ok(())
    }
}
