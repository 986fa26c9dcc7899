//! What protection costs when nothing fails.

use holdfast_testbed::event::Kind;

use crate::statistics::{median, with_all};
use crate::workload::{self, Workload};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    workload: workload::Options,
    /// About how long each run takes
    #[arg(long, default_value_t = 60.0)]
    seconds: f64,
    /// Runs of each, taken alternately
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    repeats: u32,
    #[arg(long, default_value = "log", value_parser = ["log", "none", "global"])]
    protect: String,
}

pub fn measure(options: &Options) -> Result<(), String> {
    let workload = Workload::start(&options.workload, 0)?;
    let steps = workload.steps_for(options.seconds);
    let (mut stock, mut ours) = (Vec::new(), Vec::new());
    for _ in 0..options.repeats {
        let reference = workload.time_stock(steps);
        let outcome = workload.launch(&options.protect, steps).finish().succeeded();
        if outcome.stdout != reference.stdout {
            return Err("the output differs from stock MPICH's".to_owned());
        }
        let saved = outcome.history.kinds().filter(|kind| matches!(kind, Kind::Saved { .. })).count();
        println!(
            "--protect {}, {steps} steps: {:.2} s, {:.1} checkpoints saved a rank, {} false alarms",
            options.protect,
            outcome.elapsed.as_secs_f64(),
            saved as f64 / workload.ranks as f64,
            outcome.history.lost().count()
        );
        stock.push(reference.seconds);
        ours.push(outcome.elapsed.as_secs_f64());
    }
    println!("\nstock MPICH {} s\nHoldfast    {} s", with_all(&stock), with_all(&ours));
    println!("ratio of medians {:.3}", median(&ours) / median(&stock));
    Ok(())
}
