//! The main measurement: unprotected time over protected time under churn.

use std::path::{Path, PathBuf};
use std::time::Duration;

use holdfast_testbed::event::History;

use crate::churn::{Churn, Sample};
use crate::large::COORDINATORS;
use crate::report::{self, Run, Supply};
use crate::victims::Victims;
use crate::workload::{self, Timing, Workload};
use crate::{statistics, timeline};

/// Use is flat if the last quarter's mean is within this factor of the third's.
const FLAT: f64 = 1.1;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    workload: workload::Options,
    #[command(flatten)]
    supply: Supply,
    /// About how long the job takes unprotected; 1.25 for the profile `large`
    #[arg(long, default_value_t = 35.0, default_value_if("profile", "large", "1.25"), conflicts_with = "steps")]
    minutes: f64,
    /// The job's length in steps instead
    #[arg(long)]
    steps: Option<u64>,
    /// Mean seconds between losses; `inf` for none; 10 for the profile `large`
    #[arg(long, default_value_t = 70.0, default_value_if("profile", "large", "10"))]
    loss_gap: f64,
    /// Ends the losses after so many seconds. The goodput is then that of this time alone, by the lines that were printed in it
    #[arg(long, value_name = "SECONDS")]
    losses_for: Option<f64>,
    /// Seconds for which the profile `large` spares a triple that has been struck. A loss waits while all are spared
    #[arg(long, value_name = "SECONDS", default_value_t = 10.0)]
    spare_for: f64,
    /// Seconds for which a machine has been sent SIGTERM before it is destroyed; 0 for silent losses
    #[arg(long, default_value_t = 0)]
    notice: u64,
    #[arg(long, default_value = "log", value_parser = ["log", "global"])]
    protect: String,
    /// Repeats an earlier run's losses [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// Times the unprotected runs over only so many steps, and scales them up; 10 for the profile `large`
    #[arg(long, default_value_if("profile", "large", "10"))]
    timing_steps: Option<u64>,
    /// The right output, from an earlier run's expected.out; with --timing-steps it saves a full run of MPICH. If it does not exist, it is written
    #[arg(long, requires = "steps")]
    expected: Option<PathBuf>,
}

impl Options {
    fn churn(&self, seed: u64, workload: &Workload) -> Churn {
        let (notice, replace_after) =
            (Duration::from_secs(self.notice), Duration::from_secs_f64(self.supply.replace_after));
        let mut churn = Churn::new(seed, self.loss_gap, notice, replace_after);
        churn.lasts_for = self.losses_for.unwrap_or(f64::INFINITY);
        churn.victims = self.workload.is_large().then(|| Victims::new(workload.rehearse(), self.spare_for));
        churn
    }
}

pub fn measure(options: &Options) -> Result<(), String> {
    let seed = options.seed.unwrap_or_else(|| fastrand::u64(..1 << 32));
    let mut expected = options.expected.as_deref().filter(|path| path.exists()).map(report::read).transpose()?;
    let mut workload =
        Workload::start(&options.workload.clone().with_grace_period(options.notice), options.supply.spares)?;
    if options.supply.spares > (workload.machines / 100).max(6) {
        return Err("the benchmark allows 6 spares, or 1% if that is more".to_owned());
    }
    let logs = workload.pool.site.keep_logs();
    let steps = options.steps.unwrap_or_else(|| workload.steps_for(options.minutes * 60.0));
    println!(
        "{steps} steps, --protect {}, a loss every {} s with {} s of notice, replaced after {} s, seed {seed}; logs in {}",
        options.protect,
        options.loss_gap,
        options.notice,
        options.supply.replace_after,
        logs.display()
    );

    let timing_steps = options.timing_steps.unwrap_or(steps).min(steps);
    let time_both = |workload: &Workload| [workload.time_stock(timing_steps), workload.time_unprotected(timing_steps)];
    let mut timings = Vec::from(time_both(&workload));

    let mut churn = options.churn(seed, &workload);
    let mut job = workload.launch(&options.protect, steps);
    let ended = churn.run(&mut workload.pool, &mut job);
    write_records(&churn, &logs);
    ended?;
    let outcome = job.finish();
    if outcome.code != Some(0) {
        return Err(format!("the job failed after {} losses:\n{}", churn.losses.len(), outcome.stderr));
    }
    println!("protected, {steps} steps: {:.2} s", outcome.elapsed.as_secs_f64());

    churn.refill(&mut workload.pool);
    timings.extend(time_both(&workload));
    if timings.iter().any(|timing| timing.stdout != timings[0].stdout) {
        return Err("the unprotected runs disagree with each other".to_owned());
    }
    let mut unprotected = fastest(&timings, steps as f64 / timing_steps as f64);
    if timing_steps == steps {
        expected = Some(timings.swap_remove(0).stdout);
    } else {
        println!("scaled from {timing_steps} steps, the fastest of those takes {unprotected:.1} s");
    }
    let expected = expected.unwrap_or_else(|| {
        let whole = workload.time_stock(steps);
        unprotected = unprotected.min(whole.seconds);
        whole.stdout
    });
    for path in options.expected.iter().filter(|path| !path.exists()).chain([&logs.join("expected.out")]) {
        std::fs::write(path, &expected).map_err(|error| format!("cannot write {}: {error}", path.display()))?;
    }

    let run = Run {
        output_is_right: outcome.stdout == expected,
        promises_apply: options.protect == "log",
        seconds: outcome.elapsed.as_secs_f64(),
        history: outcome.history,
        losses: churn.losses,
        machines: workload.machines,
        supply: options.supply,
    };
    run.print_stalls();
    if options.workload.is_large() {
        churn.samples.retain(|sample| !workload.pool.machines()[..COORDINATORS].contains(&sample.machine));
    }
    print_use(&churn.samples, run.seconds);
    run.check()?;
    timeline::print(&run.history, &run.losses, &churn.printed, run.seconds - unprotected);
    match options.losses_for.filter(|seconds| *seconds < run.seconds) {
        Some(seconds) => print_goodput_within(&run.history, &churn.printed, seconds, unprotected),
        None => run.print_goodput(unprotected),
    }
    Ok(())
}

/// For a job that has outlasted its losses. Its lines, whose Unix times are `printed`, stand for equal parts of its work.
fn print_goodput_within(history: &History, printed: &[f64], seconds: f64, unprotected: f64) {
    let end = history.0.first().map_or(0.0, |event| event.time) + seconds;
    let (lines, all) = (printed.partition_point(|time| *time <= end), printed.len());
    let goodput = unprotected * lines as f64 / all as f64 / seconds;
    println!(
        "\ngoodput {goodput:.3} = {lines} of {all} lines x {unprotected:.1} s unprotected / {seconds:.1} s of losses"
    );
}

fn fastest(timings: &[Timing], factor: f64) -> f64 {
    timings.iter().map(|timing| timing.scaled(factor)).fold(f64::INFINITY, f64::min)
}

/// The losses in the form that `analyse` reads, and the samples for plotting.
fn write_records(churn: &Churn, folder: &Path) {
    let losses: String = churn.losses.iter().map(|loss| format!("{:.3} {}\n", loss.time, loss.machine)).collect();
    let row = |Sample { time, machine, memory, disk }: &Sample| format!("{time:.1},{machine},{memory},{disk}\n");
    let samples = "seconds,machine,memory,disk\n".to_owned() + &churn.samples.iter().map(row).collect::<String>();
    let printed = churn.printed.iter().map(|time| format!("{time:.3}\n")).collect();
    for (name, text) in [("losses.txt", losses), ("printed.txt", printed), ("use.csv", samples)] {
        std::fs::write(folder.join(name), text).expect("the folder is ours");
    }
}

fn print_use(samples: &[Sample], seconds: f64) {
    println!("\nMB a machine in each quarter of the run, mean (most)");
    let print = |name: &str, bytes: fn(&Sample) -> u64| {
        let quarters = [0, 1, 2, 3].map(|quarter| {
            let within = samples.iter().filter(|sample| (sample.time / seconds * 4.0) as usize == quarter);
            let used: Vec<_> = within.map(|sample| bytes(sample) as f64 / 1e6).collect();
            (statistics::mean(&used), used.iter().copied().fold(0.0, f64::max))
        });
        let cells = quarters.map(|(mean, most)| format!("{mean:7.0} ({most:5.0})")).concat();
        let verdict = if quarters[3].0 <= FLAT * quarters[2].0 { "flat" } else { "NOT FLAT" };
        println!("{name:>8}{cells}   {verdict} over the second half");
    };
    print("memory", |sample| sample.memory);
    print("disk", |sample| sample.disk);
}
