//! The verdict on a run under losses, whether it was made here or on real machines.

use std::path::{Path, PathBuf};

use holdfast_testbed::event::{History, Kind};
use holdfast_testbed::promises::{self, Harm};

use crate::stall::{Loss, Stall, stall};
use crate::statistics::{median, percentile};
use crate::timeline;

/// A headline figure needs this many losses.
const HEADLINE_LOSSES: usize = 25;

/// The pool around a job.
#[derive(clap::Args, Clone, Copy)]
pub struct Supply {
    /// Machines beyond those that the job fills
    #[arg(long, default_value_t = 4)]
    pub spares: usize,
    /// Seconds from a loss until its replacement starts; 26 for the profile `large`
    #[arg(long, default_value_t = 180.0, default_value_if("profile", "large", "26"))]
    pub replace_after: f64,
}

/// A finished run.
pub struct Run {
    pub history: History,
    pub losses: Vec<Loss>,
    /// Machines in the unprotected run.
    pub machines: usize,
    pub supply: Supply,
    /// From launch until the output was complete.
    pub seconds: f64,
    pub output_is_right: bool,
    /// False under a global rollback, which promises only the output.
    pub promises_apply: bool,
}

impl Run {
    fn mean_machines(&self) -> f64 {
        let end = self.history.0.iter().map(|event| event.time).fold(f64::MIN, f64::max);
        let missing = self.losses.iter().map(|loss| (end - loss.time).clamp(0.0, self.supply.replace_after));
        (self.machines + self.supply.spares) as f64 - missing.sum::<f64>() / self.seconds
    }

    /// Prints each loss, then the spread of each phase.
    pub fn print_stalls(&self) {
        let start = self.history.0.first().map_or(0.0, |event| event.time);
        let phases = |stall: &Stall| [stall.detect, stall.fence, stall.restore, stall.replay, stall.total()];
        let row = |seconds: [f64; 5]| seconds.map(|seconds| format!("{seconds:8.2}")).concat();
        let mut stalls = Vec::new();
        println!("\n  at (s)  machine  ranks  detect   fence restore  replay   stall");
        for loss in &self.losses {
            print!("{:8.1} {:>8}", loss.time - start, loss.machine);
            match stall(&self.history, loss) {
                Some(stall) => {
                    println!("{:7}{}", stall.ranks, row(phases(&stall)));
                    stalls.push(phases(&stall));
                }
                None => println!("      no rank was restored; not in the summary"),
            }
        }
        if stalls.is_empty() {
            return;
        }
        let summary = |name: &str, of: fn(&[f64]) -> f64| {
            let column = |phase| of(&stalls.iter().map(|phases| phases[phase]).collect::<Vec<_>>());
            println!("{name:>24}{}", row(std::array::from_fn(column)));
        };
        summary("median", median);
        summary("95th percentile", |values| percentile(values, 0.95));
        summary("worst", |values| percentile(values, 1.0));
        if !self.history.kinds().any(|kind| matches!(kind, Kind::Replaced { .. })) {
            println!("These events do not mark the end of fencing, so it is counted under restore.");
        }
    }

    /// Checks the promises. A run that breaks one has no goodput.
    pub fn check(&self) -> Result<(), String> {
        let harm = Harm { machines: self.losses.iter().map(|loss| loss.machine.clone()).collect(), ..Harm::default() };
        let count = |wanted: fn(&Kind) -> bool| self.history.kinds().filter(|kind| wanted(kind)).count();
        println!(
            "\n{} losses, false alarms {:?}, {} checkpoints saved, {} ranks moved, {} pauses",
            self.losses.len(),
            promises::false_alarms(&self.history, &harm),
            count(|kind| matches!(kind, Kind::Saved { .. })),
            count(|kind| matches!(kind, Kind::Moved(_))),
            count(|kind| matches!(kind, Kind::Paused { .. })),
        );
        let mut broken = if self.promises_apply { promises::broken(&self.history, &harm) } else { Vec::new() };
        if !self.output_is_right {
            broken.insert(0, "the output differs from the undisturbed run's".to_owned());
        }
        if !broken.is_empty() {
            return Err(format!("this run has no goodput:\n  {}", broken.join("\n  ")));
        }
        println!(
            "the output is identical{}",
            if self.promises_apply { " and the events keep the promises" } else { "" }
        );
        Ok(())
    }

    /// Prints the number.
    pub fn print_goodput(&self, unprotected_seconds: f64) {
        let (goodput, alive) = (unprotected_seconds / self.seconds, self.mean_machines());
        println!("\ngoodput {goodput:.3} = {unprotected_seconds:.1} s unprotected / {:.1} s protected", self.seconds);
        println!(
            "charged {:.3} = goodput x {} / {alive:.2} machines alive",
            goodput * self.machines as f64 / alive,
            self.machines
        );
        if let Some(account) = own_account(&self.history) {
            println!("of {:.1} s lost, {account}", self.seconds - unprotected_seconds);
        }
        if self.losses.len() < HEADLINE_LOSSES {
            println!("With {} losses this is no headline figure, which needs {HEADLINE_LOSSES}.", self.losses.len());
        }
    }
}

#[derive(clap::Args)]
pub struct Options {
    /// The file that `holdfast run --events` wrote
    events: PathBuf,
    /// One line for each loss: its Unix time, a space, and the machine's name
    losses: PathBuf,
    /// The job's stdout
    #[arg(long)]
    output: PathBuf,
    /// The stdout of an undisturbed run
    #[arg(long)]
    expected: PathBuf,
    /// Seconds from the job's launch until its output was complete
    #[arg(long)]
    protected: f64,
    /// The same for the fastest unprotected run
    #[arg(long)]
    unprotected: f64,
    /// Machines in the unprotected run
    #[arg(long)]
    machines: usize,
    #[command(flatten)]
    supply: Supply,
    /// A file with the Unix time at which each line was printed, to say where the time went
    #[arg(long)]
    printed: Option<PathBuf>,
    /// The job ran with `--protect global`
    #[arg(long)]
    global: bool,
}

pub fn read(path: &Path) -> Result<String, String> {
    std::fs::read_to_string(path).map_err(|error| format!("cannot read {}: {error}", path.display()))
}

pub fn analyse(options: &Options) -> Result<(), String> {
    let loss = |line: &str| {
        let (time, machine) = line.trim().split_once(' ')?;
        Some(Loss { time: time.parse().ok()?, machine: machine.trim().to_owned() })
    };
    let losses = read(&options.losses)?;
    let losses = losses.lines().map(|line| loss(line).ok_or_else(|| format!("`{line}` is not a time and a machine")));
    let mut history = History::default();
    history.extend(&read(&options.events)?);
    let run = Run {
        history,
        losses: losses.collect::<Result<_, _>>()?,
        machines: options.machines,
        supply: options.supply,
        seconds: options.protected,
        output_is_right: read(&options.output)? == read(&options.expected)?,
        promises_apply: !options.global,
    };
    run.print_stalls();
    run.check()?;
    if let Some(path) = &options.printed {
        let times: Result<Vec<f64>, _> = read(path)?.split_whitespace().map(str::parse).collect();
        let times = times.map_err(|error| format!("{}: {error}", path.display()))?;
        timeline::print(&run.history, &run.losses, &times, run.seconds - options.unprotected);
    }
    run.print_goodput(options.unprotected);
    Ok(())
}

/// What the job itself says that it has lost, and to what.
pub fn own_account(history: &History) -> Option<String> {
    let mut told =
        history.kinds().filter_map(|kind| if let Kind::TimeSpent(parts) = kind { Some(parts) } else { None });
    let costs = told.next_back()?.iter().filter(|(cause, _)| *cause != "useful");
    let listed: Vec<_> = costs.clone().map(|(cause, seconds)| format!("{cause} {seconds:.1}")).collect();
    let explained: f64 = costs.map(|(_, seconds)| seconds).sum();
    Some(format!("the job accounts for {explained:.1}: {}", listed.join(", ")))
}
