//! Runs the simulator from the command line.

use clap::{Parser, Subcommand};
use holdfast_sim::{Bug, Fault, Outcome, Scenario, When, run, run_seeds};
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
    /// Draws only runs with drains, and with faults aimed at the ranks' followers.
    #[arg(long, global = true, conflicts_with_all = ["chatty", "blackout", "stores", "uneven", "direct"])]
    moves: bool,
    /// Makes transfers hold those jobs up, so that guests stay where they have replayed.
    #[arg(long, global = true, requires = "uneven")]
    dear: bool,
    /// Gives the jobs of the usual, chatty and blackout runs a core for each rank, and frequent messages.
    #[arg(long, global = true, conflicts_with_all = ["chatty", "blackout", "stores", "uneven"])]
    direct: bool,
    /// Adds bursts, notices, third holders, lasting machines and automatic restarts to those runs.
    #[arg(long, global = true, conflicts_with_all = ["chatty", "blackout", "stores", "uneven", "direct"])]
    bursts: bool,
    /// Draws only runs in which ranks are regrouped.
    #[arg(long, global = true, conflicts_with_all = ["chatty", "blackout", "stores", "uneven", "direct", "bursts"])]
    scattered: bool,
    /// Jobs that wait for each other's slots
    #[arg(long, global = true)]
    queued: bool,
    /// Draws only faults amid slow generations, which then leave ranks out.
    #[arg(long, global = true, conflicts_with_all = ["chatty", "blackout", "stores", "uneven", "direct"])]
    commits: bool,
    /// Draws only pools of over 64 machines, in networks that are slow to set up a path.
    #[arg(long, global = true, conflicts_with_all = ["chatty", "blackout", "stores", "uneven", "direct"])]
    large_pools: bool,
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
    /// Runs one large pool, of 8 ranks a machine and with an archive, through one burst.
    Burst {
        machines: usize,
        percent: usize,
        /// Milliseconds of notice.
        #[arg(long)]
        notice: Option<u64>,
        /// Transfers take as long as for 20 GB a machine.
        #[arg(long)]
        real_sizes: bool,
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
    /// Runs an archived job with much state on each machine, through a loss every 70 s.
    Large {
        machines: usize,
        losses: u64,
        #[arg(long, default_value_t = 20)]
        gigabytes: u64,
        #[arg(long, default_value_t = 8)]
        ranks_each: u32,
        /// Cancels and restarts the job when so many sets have been archived.
        #[arg(long)]
        restart_after: Vec<u64>,
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
    /// Runs one large pool through losses that come in waves.
    Waves {
        machines: usize,
        losses: u64,
        #[arg(long, default_value_t = 8)]
        ranks_each: u32,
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

fn kind_of_run(arguments: &Arguments) -> fn(u64) -> Scenario {
    match () {
        _ if arguments.chatty => Scenario::chatty,
        _ if arguments.blackout => Scenario::blackout,
        _ if arguments.stores => Scenario::stores,
        _ if arguments.moves => Scenario::moves,
        _ if arguments.dear => Scenario::dear,
        _ if arguments.uneven => Scenario::uneven,
        _ if arguments.direct => Scenario::direct,
        _ if arguments.bursts => Scenario::bursts,
        _ if arguments.queued => Scenario::queued,
        _ if arguments.scattered => Scenario::scattered,
        _ if arguments.commits => Scenario::amid_commits,
        _ if arguments.large_pools => Scenario::large_pool,
        _ => Scenario::random,
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let draw = kind_of_run(&arguments);
    let Arguments { command, bug, ordered, .. } = arguments;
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
            conclude(&run_with_marks(&Scenario { bug, ..Scenario::attrition(seed, machines, losses, gap) }), began)
        }
        Command::Burst { machines, percent, notice, real_sizes, seed } => {
            let scenario = Scenario { bug, ..Scenario::one_burst(seed, machines, percent, notice) };
            let outcome = run_with_marks(&if real_sizes { scenario.with_real_sizes() } else { scenario });
            conclude(&outcome, began) && outcome.endings.iter().all(|ending| ending.code == 0)
        }
        Command::Large { machines, losses, gigabytes, ranks_each, restart_after, seed } => {
            let mut scenario = Scenario::large(seed, machines, ranks_each, gigabytes * 1_000_000_000, losses);
            let archived = |count| When::After { mark: "a generation is archived", count, delay: 20 };
            scenario.faults.extend(restart_after.into_iter().map(|count| (archived(count), Fault::Cancel(0))));
            conclude(&run_with_marks(&scenario), began)
        }
        Command::Waves { machines, losses, ranks_each, together, gap, seed } => {
            let mut scenario = Scenario::waves(seed, machines, losses, together, gap);
            (scenario.slots, scenario.jobs[0].program.size) = (ranks_each, machines as u32 * ranks_each);
            let outcome = run_with_marks(&Scenario { bug, ..scenario });
            println!("{} of {losses} machines were destroyed while they ran ranks", outcome.destroyed);
            let completed = outcome.endings.iter().all(|ending| ending.code == 0);
            conclude(&outcome, began) && completed && outcome.destroyed == losses
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_with_marks(scenario: &Scenario) -> Outcome {
    let outcome = run(scenario, false);
    outcome.marks.iter().for_each(|(mark, times)| println!("{times:>9} {mark}"));
    outcome
}

fn conclude(outcome: &Outcome, began: Instant) -> bool {
    let (seconds, events) = (outcome.duration / 1_000, outcome.events);
    println!("{seconds} s and {events} events in {:.0?}; jobs ended with {:?}", began.elapsed(), outcome.endings);
    outcome.violation.iter().for_each(|violation| println!("breaks {:?}: {}", violation.promise, violation.what));
    outcome.violation.is_none()
}
