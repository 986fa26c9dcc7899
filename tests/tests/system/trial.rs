//! The job that most tests disturb, and the verdict on it.

use std::time::Duration;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::event::{History, Kind};
use holdfast_testbed::job::{Job, Outcome};
use holdfast_testbed::pool::{Hardware, Pool};
use holdfast_testbed::site::Site;
use holdfast_testbed::{programs, promises};

pub const RANKS: usize = 64;
pub const MACHINES: usize = 8;
pub const SLOTS: usize = RANKS / MACHINES;
pub const OFTEN: &str = "--checkpoint-every 2s";

/// Long enough for a few faults, one after another, on a fast processor.
const STEPS: usize = 600;

/// The solver on the grid for [`RANKS`] ranks.
pub fn ocean(steps: usize, seed: u32) -> String {
    format!("{} --profile small --grid-for {RANKS} --steps {steps} --seed {seed}", programs::shipped("ocean"))
}

/// What stock MPICH prints for a command line of the solver.
pub fn oracle(lane: &Lane, ocean: &str) -> String {
    programs::oracle(2, lane.cores(), ocean)
}

/// The oracle spins, so it has its turn before there are agents to starve.
pub fn lane_after_oracle(ocean: &str) -> Lane {
    programs::consult_oracle_first(2, ocean);
    Lane::take()
}

pub fn hardware(lane: &Lane, slots: usize) -> Hardware {
    Hardware { cores: lane.cores().to_vec(), agent_options: format!("--slots {slots}"), disk_size: None }
}

pub fn pool(lane: &Lane, machines: usize, hardware: Hardware) -> Pool {
    Pool::found(Site::open(lane.cores()), &vec![hardware; machines])
}

/// Insists that a job succeeded with these bytes, kept every promise, and gave up no healthy machine.
#[track_caller]
pub fn judge(outcome: Outcome, expected: &str, pool: &Pool) -> History {
    let outcome = outcome.succeeded();
    let difference = outcome.stdout.lines().zip(expected.lines()).find(|(got, wanted)| got != wanted);
    assert_eq!(difference, None, "the output differs");
    assert!(outcome.stdout == expected, "{} bytes of output, not {}", outcome.stdout.len(), expected.len());
    assert_eq!(promises::broken(&outcome.history, &pool.harm), [""; 0]);
    assert_eq!(promises::false_alarms(&outcome.history, &pool.harm), [""; 0], "healthy machines were given up");
    outcome.history
}

/// The solver, running on a pool of its own.
pub struct Trial {
    pub job: Job,
    pub pool: Pool,
    pub expected: String,
    pub lane: Lane,
}

impl Trial {
    /// 64 ranks on 8 machines, once every rank has saved a checkpoint.
    pub fn saved() -> Trial {
        Trial::started(MACHINES, OFTEN).once_saved()
    }

    /// 64 ranks on machines of 8 slots, once every rank has started.
    pub fn started(machines: usize, options: &str) -> Trial {
        Trial::started_on(machines, options, |_| {})
    }

    pub fn started_on(machines: usize, options: &str, adjust: impl FnOnce(&mut Hardware)) -> Trial {
        let lane = lane_after_oracle(&ocean(STEPS, 1));
        let mut hardware = hardware(&lane, SLOTS);
        adjust(&mut hardware);
        let pool = pool(&lane, machines, hardware);
        Trial::on(lane, pool, options)
    }

    /// 64 ranks on any pool, once every rank has started.
    pub fn on(lane: Lane, pool: Pool, options: &str) -> Trial {
        let ocean = ocean(STEPS, 1);
        let expected = oracle(&lane, &ocean);
        let mut job = pool.holdfast("run", &format!("-n {RANKS} {options} {ocean}"));
        job.until_events("every rank started", |history| history.placement().len() == RANKS);
        Trial { job, pool, expected, lane }
    }

    pub fn once_saved(mut self) -> Trial {
        self.job.until_all_saved(RANKS);
        self
    }

    pub fn machine_of(&mut self, rank: u32) -> String {
        self.job.history().machine_of(rank)
    }

    pub fn add_machine(&mut self) -> String {
        self.pool.add(&hardware(&self.lane, SLOTS))
    }

    /// Lets the job run while a fault lasts.
    pub fn endure(&self, duration: Duration) {
        std::thread::sleep(duration);
    }

    /// Destroys machines at once, and waits until the job is past it.
    #[track_caller]
    pub fn destroy_and_recover(&mut self, machines: &[&str]) {
        self.pool.destroy(machines);
        self.job.until_recovered_from(machines);
        self.job.until_printed(2);
    }

    /// Insists that each rank that nothing was done to is still the process that it started as.
    #[track_caller]
    pub fn assert_survivors_kept_their_processes(&mut self) {
        let (history, harm) = (self.job.history(), &self.pool.harm);
        let placement = history.placement();
        for kind in history.kinds() {
            let Kind::Started(first) = kind else { continue };
            if !harm.machines.contains(&first.machine) && !harm.ranks.contains(&(first.rank, first.epoch)) {
                assert_eq!(placement[&first.rank], first, "a survivor has a new process");
                assert!(self.pool.host(&first.machine).process(first.pid).is_some(), "{first:?} is gone");
            }
        }
    }

    /// Waits for the end, and passes [`judge`]ment.
    #[track_caller]
    pub fn finish(self) -> History {
        judge(self.job.finish(), &self.expected, &self.pool)
    }
}
