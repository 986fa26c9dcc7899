//! What protection costs when nothing fails.

use crate::report::own_account;
use crate::statistics::{median, with_all};
use crate::workload::{self, Timing, Workload};

/// A way to run the solver.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Contender {
    /// Stock MPICH, all through shared memory
    Stock,
    /// Holdfast as it comes
    Log,
    /// The same, with a solver that does not read the clock around its exchanges
    LogUntimed,
    /// --protect none
    None,
    /// --protect global
    Global,
}

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    workload: workload::Options,
    /// About how long each run takes
    #[arg(long, default_value_t = 60.0)]
    seconds: f64,
    /// The length of each run, in place of --seconds
    #[arg(long)]
    steps: Option<u64>,
    /// Runs of each, taken alternately
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    repeats: u32,
    /// What to run; each is compared with the first
    #[arg(long, value_delimiter = ',', default_value = "stock,log")]
    compare: Vec<Contender>,
}

/// Returns the solver's output, and the seconds from its launch to its end.
fn run(workload: &Workload, contender: Contender, steps: u64) -> (String, f64) {
    let job = match contender {
        Contender::Stock => {
            let timing = workload.time_stock(steps);
            return (timing.stdout, timing.seconds);
        }
        Contender::Log => workload.launch("log", steps),
        Contender::LogUntimed => workload.launch_command("log", &format!("{} --timers off", workload.ocean(steps))),
        Contender::None => workload.launch("none", steps),
        Contender::Global => workload.launch("global", steps),
    };
    let outcome = job.finish().succeeded();
    println!(
        "{contender:?}, {steps} steps: {:.2} s ({:.2} s stepping), {:.1} checkpoints saved a rank, {} false alarms",
        outcome.elapsed.as_secs_f64(),
        Timing::of(&outcome).stepping,
        workload::checkpoints_saved(&outcome, workload.ranks),
        outcome.history.lost().count()
    );
    if let Some(account) = own_account(&outcome.history).filter(|_| contender != Contender::None) {
        println!("  {account}");
    }
    (outcome.stdout.clone(), outcome.elapsed.as_secs_f64())
}

pub fn measure(options: &Options) -> Result<(), String> {
    let workload = Workload::start(&options.workload, 0)?;
    let steps = options.steps.unwrap_or_else(|| workload.steps_for(options.seconds));
    let (mut expected, mut times) = (None, vec![Vec::new(); options.compare.len()]);
    for _ in 0..options.repeats {
        for (&contender, times) in options.compare.iter().zip(&mut times) {
            let (output, seconds) = run(&workload, contender, steps);
            if *expected.get_or_insert_with(|| output.clone()) != output {
                return Err(format!("the output of {contender:?} differs from that of {:?}", options.compare[0]));
            }
            times.push(seconds);
        }
    }
    println!();
    for (contender, own) in options.compare.iter().zip(&times) {
        println!("{:<10} {} s, {:.3}x", format!("{contender:?}"), with_all(own), median(own) / median(&times[0]));
    }
    Ok(())
}
