//! The goodput of a job of many small ranks, on one-core machines of uneven speed whose network takes their cores.
//!
//! The costs are those of real machines (journal/real-step.md). Ranks find no lulls here, and the protocol sees short logs.

use fastrand::Rng;
use holdfast_protocol::Millis;
use holdfast_protocol::cluster::{JobLogEntry, LogEntry};

use crate::campaign::run;
use crate::goodput::{GAP, REPLACED_AFTER, START};
use crate::scenario::{Fault::*, Hardware, Rates, Scenario, SharedCores, Target::Dispensable, When::At};
use crate::world::Outcome;

/// That of each machine.
const STATE: u64 = 320_000_000;
/// For each millisecond of a rank's round. This makes a machine's logs grow by about 5 MB a second.
const BYTES_A_LOGGED_BYTE: u64 = 140;
/// Losses go on for so many times as long as a usual core computes.
const MOST_SLOWDOWN: u64 = 5;

/// What may be varied of that job.
#[derive(Clone, Copy, Debug, clap::Args)]
#[group(skip)]
pub struct MainJob {
    /// How many machines run ranks.
    #[arg(long, default_value_t = 135)]
    pub machines: usize,
    #[arg(long, default_value_t = 6)]
    pub spares: usize,
    /// Fewer are simulated sooner.
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..=64))]
    pub ranks_each: u32,
    #[arg(long, default_value_t = 800)]
    pub rounds: u32,
    /// The milliseconds that a round takes of a usual core. The shorter it is, the less a rank can stand still unnoticed.
    #[arg(long, default_value_t = 576, value_parser = clap::value_parser!(u64).range(192..))]
    pub round: Millis,
    /// The share of a machine's work that goes on messages to other machines.
    #[arg(long, default_value_t = 0.15)]
    pub message_share: f64,
    /// What a transfer takes of a usual core, at each end.
    #[arg(long, default_value_t = 7.0)]
    pub millis_a_megabyte: f64,
}

impl MainJob {
    /// The job without faults.
    pub fn calm(&self, seed: u64) -> Scenario {
        let [image_bytes, pace] = [STATE, self.round].map(|whole| whole / u64::from(self.ranks_each));
        let mut scenario = Scenario::plain(seed, self.machines, self.machines as u32 * self.ranks_each);
        scenario.machines += self.spares;
        scenario.rates = Some(Rates {
            image_bytes,
            bytes_a_logged_byte: BYTES_A_LOGGED_BYTE * pace,
            link_bytes_a_second: 100_000_000,
            disk_bytes_a_second: 300_000_000,
        });
        scenario.hardware =
            Some(Hardware { memory: 4 << 30, snapshot_cost: 50, start_cost: 200, stands_for: self.machines });
        scenario.shared_cores =
            Some(SharedCores { message_share: self.message_share, millis_a_megabyte: self.millis_a_megabyte });
        (scenario.sync_determinants, scenario.limits_wait) = (true, false);
        scenario.calm_at = START + u64::from(self.rounds) * self.round * MOST_SLOWDOWN;
        scenario.deadline = 2 * scenario.calm_at;
        let job = &mut scenario.jobs[0];
        (job.at, job.checkpoint_every) = (START, None);
        let program = &mut job.program;
        (program.seed, program.least_pace, program.pace, program.pipeline) = (0, pace, pace, true);
        (program.rounds, program.large_ranks) = (self.rounds, Some((1, image_bytes)));
        (program.clock_rate, program.wildcard_rate, program.print_rate) = (0, 0, 0);
        scenario
    }

    /// The job through silent losses at random times.
    pub fn scenario(&self, seed: u64) -> Scenario {
        let (mut scenario, mut rng, mut at) = (self.calm(seed), Rng::with_seed(seed), START);
        while at < scenario.calm_at {
            at += (-(GAP as f64) * (1.0 - rng.f64()).ln()) as Millis;
            let loss = Destroy(Dispensable(rng.usize(..self.machines)));
            scenario.faults.extend([(At(at), loss), (At(at + REPLACED_AFTER), Join)]);
        }
        scenario
    }

    /// How long the job takes without losses, checkpoints or balancing.
    fn undisturbed(&self) -> Millis {
        let mut scenario = self.calm(0);
        scenario.jobs[0].checkpoint_every = Some(scenario.deadline);
        run(&scenario, false).duration - START
    }

    /// Prints the goodput of each seed. False unless every job has run to its end.
    pub fn measure(&self, seeds: std::ops::Range<u64>, undisturbed: Option<Millis>) -> bool {
        let undisturbed = undisturbed.unwrap_or_else(|| self.undisturbed());
        println!("undisturbed: {undisturbed} ms");
        let measure = |seed| {
            let outcome = run(&self.scenario(seed), false);
            let (time, count) = (outcome.duration - START, |mark| outcome.marks.get(mark).unwrap_or(&0));
            println!(
                "seed {seed}: {:.3}; {} s, {} losses, {} commits, {} moves; {} batches in recoveries, and {} others",
                undisturbed as f64 / time as f64,
                time / 1_000,
                outcome.destroyed,
                count("decree Commit"),
                outcome.moves(),
                count("a batch of moves hides in a recovery"),
                count("a batch of moves repays its stall"),
            );
            outcome.violation.iter().for_each(|it| println!("seed {seed} breaks {:?}: {}", it.promise, it.what));
            outcome.violation.is_none() && outcome.endings.iter().all(|ending| ending.code == 0)
        };
        std::thread::scope(|scope| {
            let threads = Vec::from_iter(seeds.map(|seed| scope.spawn(move || measure(seed))));
            threads.into_iter().all(|thread| thread.join().expect("a run catches its panics"))
        })
    }
}

impl Outcome {
    /// How many ranks have been handed over alive.
    pub fn moves(&self) -> usize {
        let moved = |log_entry: &LogEntry| match log_entry {
            LogEntry::Job(_, JobLogEntry::Moved { ranks, .. }) => ranks.len(),
            _ => 0,
        };
        self.cluster_log.iter().map(moved).sum()
    }
}
