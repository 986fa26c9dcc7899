//! The job that Holdfast exists for, at its real sizes, and the share of its time that is useful work.
//!
//! Each rank has a core, and each machine has 20 GB of state. One machine is lost in every 70 s, as in a pool of 2,000.
//! The protocol is the real one, but it sees the toy program's short logs, so it never waits for a trim.

use fastrand::Rng;
use holdfast_protocol::Millis;

use crate::campaign::run;
use crate::scenario::{Fault::*, Hardware, Rates, Scenario, Target::Unstruck, When::At};
use crate::world::Outcome;

const STATE: u64 = 20_000_000_000;
const POOL: usize = 2_000;
const SPARES: usize = 6;
pub(crate) const START: Millis = 6_000;
/// The mean time between losses, and the time until a lost machine is replaced.
pub(crate) const GAP: Millis = 70_000;
pub(crate) const REPLACED_AFTER: Millis = 180_000;
/// Of ten losses, so many come with the notice.
const WARNED_OF_TEN: u32 = 9;
/// A round computes for a time between these, and then waits for its slowest neighbour.
const PACE: (Millis, Millis) = (400, 800);
/// Shared among a machine's ranks, this makes its logs grow by about 200 MB a second.
const BYTES_A_LOGGED_BYTE: u64 = 1_040_000;

/// What may be varied of that job.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct FullSize {
    /// How many machines run ranks.
    #[arg(long, default_value_t = 36)]
    pub machines: usize,
    /// How many ranks share the state of each. Fewer are simulated sooner.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    pub ranks_each: u32,
    /// A round of the program takes about 0.75 s.
    #[arg(long, default_value_t = 2_400)]
    pub rounds: u32,
    /// What a link carries each way beside the messages, in MB a second.
    #[arg(long, default_value_t = 2_900)]
    pub link: u64,
    /// What a disk reads or writes beside the logs, in MB a second.
    #[arg(long, default_value_t = 1_000)]
    pub disk: u64,
    /// Seconds for which losses spare the copysets that have been struck, as among 2,000 machines they nearly always would.
    #[arg(long, default_value_t = 70)]
    pub spare_for: u64,
    /// Seconds between saves. Without it the schedule decides.
    #[arg(long)]
    pub checkpoint_every: Option<u64>,
    /// Milliseconds for which each snapshot holds its rank up, with all the processor time that its copies take.
    #[arg(long, default_value_t = 0)]
    pub snapshot_cost: Millis,
    /// Milliseconds from the arrival of a rank's image until its process runs.
    #[arg(long, default_value_t = 0)]
    pub start_cost: Millis,
    /// Lets a stall reach all ranks within a few rounds. Otherwise it spreads round a ring, where it may hide in another.
    #[arg(long)]
    pub tight: bool,
    /// Losses go on for about so many times the job's undisturbed length. A job that is slower still gets a goodput that is too high.
    #[arg(long, default_value_t = 20)]
    pub most_slowdown: u64,
    #[arg(skip)]
    pub generations_in_memory: bool,
}

/// One run of that job.
pub struct Measurement {
    /// How long the job takes without losses or checkpoints.
    pub undisturbed: Millis,
    /// The most bytes that the logs have had, as a mean over the machines.
    pub most_log: u64,
    pub outcome: Outcome,
}

impl Measurement {
    /// How long it has taken.
    pub fn disturbed(&self) -> Millis {
        self.outcome.duration - START
    }

    /// None unless the job has run to its end.
    pub fn goodput(&self) -> Option<f64> {
        let is_complete = matches!(&self.outcome.endings[..], [ending] if ending.code == 0);
        (is_complete && self.outcome.violation.is_none()).then(|| self.undisturbed as f64 / self.disturbed() as f64)
    }
}

impl FullSize {
    fn bytes_a_logged_byte(&self) -> u64 {
        BYTES_A_LOGGED_BYTE / u64::from(self.ranks_each)
    }

    /// The job without faults.
    fn calm(&self, seed: u64) -> Scenario {
        let rates = Rates {
            image_bytes: STATE / u64::from(self.ranks_each),
            bytes_a_logged_byte: self.bytes_a_logged_byte(),
            link_bytes_a_second: self.link * 1_000_000,
            disk_bytes_a_second: self.disk * 1_000_000,
        };
        let FullSize { snapshot_cost, start_cost, .. } = *self;
        let hardware = Hardware { memory: 5 * STATE, snapshot_cost, start_cost, stands_for: POOL };
        let mut scenario = Scenario::plain(seed, self.machines, self.machines as u32 * self.ranks_each);
        (scenario.machines, scenario.cores, scenario.zones) = (self.machines + SPARES, self.ranks_each, 3);
        (scenario.rates, scenario.hardware) = (Some(rates), Some(hardware));
        (scenario.sync_determinants, scenario.limits_wait) = (true, false);
        scenario.generations_in_memory = self.generations_in_memory;
        scenario.calm_at = START + self.most_slowdown * u64::from(self.rounds) * PACE.1;
        scenario.deadline = 2 * scenario.calm_at;
        let job = &mut scenario.jobs[0];
        (job.at, job.checkpoint_every) = (START, self.checkpoint_every.map(|seconds| seconds * 1_000));
        let program = &mut job.program;
        (program.seed, (program.least_pace, program.pace), program.is_tight) = (0, PACE, self.tight);
        (program.rounds, program.large_ranks) = (self.rounds, Some((1, rates.image_bytes)));
        (program.clock_rate, program.wildcard_rate, program.print_rate) = (0, 0, 0);
        scenario
    }

    /// The job through losses at random times, most of which come with this `notice`. A loss always spares a machine that has
    /// some rank's last saved copy.
    pub fn scenario(&self, seed: u64, notice: Option<Millis>) -> Scenario {
        let (mut scenario, mut rng, mut at) = (self.calm(seed), Rng::with_seed(seed), START);
        while at < scenario.calm_at {
            at += (-(GAP as f64) * (1.0 - rng.f64()).ln()) as Millis;
            let (victim, is_warned) =
                (Unstruck(rng.usize(..self.machines), self.spare_for * 1_000), rng.u32(..10) < WARNED_OF_TEN);
            let loss = notice.filter(|_| is_warned).map_or(Destroy(victim), |notice| Reclaim(victim, 0, notice));
            scenario.faults.extend([(At(at), loss), (At(at + REPLACED_AFTER), Join)]);
        }
        scenario
    }

    /// How long the job takes without losses or checkpoints. Its program is the same for every seed.
    pub fn undisturbed(&self) -> Millis {
        let mut scenario = FullSize { start_cost: 0, generations_in_memory: false, ..*self }.calm(0);
        scenario.jobs[0].checkpoint_every = Some(scenario.deadline);
        run(&scenario, false).duration - START
    }

    /// Runs the job through the losses of this seed.
    pub fn measure(&self, seed: u64, notice: Option<Millis>, undisturbed: Millis) -> Measurement {
        let outcome = run(&self.scenario(seed, notice), false);
        let most_log = outcome.usage.iter().map(|usage| usage.log_bytes).max().unwrap_or(0);
        Measurement { undisturbed, most_log: most_log * self.bytes_a_logged_byte() / self.machines as u64, outcome }
    }
}
