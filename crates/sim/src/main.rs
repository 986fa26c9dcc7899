//! Runs the simulator from the command line.

use clap::{Parser, Subcommand};
use holdfast_sim::{Bug, Outcome, Scenario, run, run_seeds};
use std::process::ExitCode;
use std::time::Instant;

/// Simulates Holdfast's protocol under faults, and checks its promises.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Breaks a rule of the protocol on purpose.
    #[arg(long, global = true)]
    bug: Option<Bug>,
    /// Draws only jobs that record outcomes all the time, and faults that strike neighbours together.
    #[arg(long, global = true)]
    chatty: bool,
    /// Draws only power cuts to a rank's machine and both of its holders, with other faults around them.
    #[arg(long, global = true, conflicts_with = "chatty")]
    blackout: bool,
    /// Draws only runs in which the cluster log's store goes back, is emptied or is out, among other faults.
    #[arg(long, global = true, conflicts_with_all = ["chatty", "blackout"])]
    stores: bool,
    /// Draws only longer runs in which slow machines lend ranks to spares.
    #[arg(long, global = true, conflicts_with_all = ["chatty", "blackout", "stores"])]
    uneven: bool,
    /// Gives the jobs of the usual, chatty and blackout runs a core for each rank, and frequent messages.
    #[arg(long, global = true, conflicts_with_all = ["chatty", "blackout", "stores", "uneven"])]
    direct: bool,
    /// Draws sizes and rates at which checkpoints take about as long as the time between losses.
    #[arg(long, global = true, conflicts_with_all = ["chatty", "blackout", "stores", "uneven", "direct"])]
    large: bool,
    /// Lets the programs see the order in which their waits end.
    #[arg(long, global = true)]
    ordered: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Runs many seeds, and lists those that fail and the marks that were reached.
    Seeds {
        count: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[arg(long, default_value_t = 8)]
        threads: usize,
    },
    /// Runs one seed, and prints all that happens.
    Trace { seed: u64 },
    /// Runs one large pool, of 8 ranks a machine, through a series of losses.
    Attrition {
        machines: usize,
        losses: u64,
        /// Milliseconds between losses.
        #[arg(long, default_value_t = 5_000)]
        gap: u64,
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
    /// Runs one large pool, of 8 ranks a machine, through losses that come in waves.
    Waves {
        machines: usize,
        losses: u64,
        /// The losses in one wave.
        #[arg(long, default_value_t = 60)]
        together: u64,
        /// Milliseconds between waves.
        #[arg(long, default_value_t = 8_000)]
        gap: u64,
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
}

fn main() -> ExitCode {
    let Arguments { command, bug, chatty, blackout, stores, uneven, direct, large, ordered } = Arguments::parse();
    let draw = match () {
        _ if chatty => Scenario::chatty,
        _ if blackout => Scenario::blackout,
        _ if stores => Scenario::stores,
        _ if uneven => Scenario::uneven,
        _ if direct => Scenario::direct,
        _ if large => Scenario::large,
        _ => Scenario::random,
    };
    let draw = |seed| {
        let mut scenario = draw(seed);
        scenario.jobs.iter_mut().for_each(|job| job.program.sees_order = ordered);
        scenario
    };
    let began = Instant::now();
    let passed = match command {
        Command::Seeds { count, first, threads } => {
            let campaign = run_seeds(first..first + count, threads, |seed| Scenario { bug, ..draw(seed) });
            campaign.marks.iter().for_each(|(mark, seeds)| println!("{seeds:>9} {mark}"));
            for (seed, violation) in &campaign.failures {
                println!("seed {seed} breaks {:?}: {}", violation.promise, violation.what);
            }
            let (failed, hours, events) = (campaign.failures.len(), campaign.simulated as f64 / 3.6e6, campaign.events);
            println!(
                "{failed} of {count} seeds failed; {hours:.1} hours and {events} events in {:.0?}",
                began.elapsed()
            );
            failed == 0
        }
        Command::Trace { seed } => {
            let scenario = Scenario { bug, ..draw(seed) };
            let outcome = run(&scenario, true);
            println!("{scenario:?}\n{}", outcome.trace.join("\n"));
            conclude(&outcome, began)
        }
        Command::Attrition { machines, losses, gap, seed } => {
            let outcome = run(&Scenario { bug, ..Scenario::attrition(seed, machines, losses, gap) }, false);
            outcome.marks.iter().for_each(|(mark, times)| println!("{times:>9} {mark}"));
            conclude(&outcome, began)
        }
        Command::Waves { machines, losses, together, gap, seed } => {
            let outcome = run(&Scenario { bug, ..Scenario::waves(seed, machines, losses, together, gap) }, false);
            outcome.marks.iter().for_each(|(mark, times)| println!("{times:>9} {mark}"));
            println!("{} of {losses} machines were destroyed while they ran ranks", outcome.destroyed);
            let completed = outcome.endings.iter().all(|ending| ending.code == 0);
            conclude(&outcome, began) && completed && outcome.destroyed == losses
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn conclude(outcome: &Outcome, began: Instant) -> bool {
    let (seconds, events) = (outcome.duration / 1_000, outcome.events);
    println!("{seconds} s and {events} events in {:.0?}; jobs ended with {:?}", began.elapsed(), outcome.endings);
    outcome.violation.iter().for_each(|violation| println!("breaks {:?}: {}", violation.promise, violation.what));
    outcome.violation.is_none()
}
