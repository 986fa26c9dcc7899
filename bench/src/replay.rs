//! How fast a lost machine's ranks replay, by what has happened to them since their checkpoint.

use holdfast_testbed::job::Job;
use holdfast_testbed::process::Signal;
use holdfast_testbed::{promises, wait};

use crate::stall::{Loss, stall};
use crate::workload::{self, Workload};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Past {
    /// They have no checkpoint yet
    Launch,
    /// Nothing has happened
    Quiet,
    /// They have moved to a spare
    Move,
    /// One of their holders has been lost
    HolderLost,
}

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    workload: workload::Options,
    /// Machines beyond those that the job fills
    #[arg(long, default_value_t = 3)]
    spares: usize,
    /// What has happened to the ranks
    #[arg(long, value_enum, default_value_t = Past::Quiet)]
    after: Past,
    /// Steps from then until the loss
    #[arg(long, default_value_t = 40)]
    steps: usize,
    /// Seconds between checkpoints. Those steps must take less
    #[arg(long, default_value_t = 60)]
    interval: u64,
}

/// Brings about what is to have happened to the machine of `rank`. Returns how many lines its checkpoint is past.
fn prepare(past: Past, workload: &mut Workload, job: &mut Job, rank: u32) -> usize {
    if past == Past::Launch {
        job.until_printed(1);
        return 1;
    }
    job.until_all_saved(workload.ranks);
    let (lines, machine) = (job.stdout().lines().count(), job.history().machine_of(rank));
    if past == Past::Move {
        workload.pool.terminate(&machine);
        job.until_events("the ranks moved", |history| history.ranks_on(&machine).is_empty());
    } else if past == Past::HolderLost {
        let holder = job.history().last_saved()[&rank].1[0].clone();
        workload.pool.destroy(&[&holder]);
        job.until_recovered_from(&[&holder]);
    }
    lines
}

pub fn measure(options: &Options) -> Result<(), String> {
    let mut workload = Workload::start(&options.workload, options.spares)?;
    let command = format!("--checkpoint-every {}s {} --report-every 1", options.interval, workload.ocean(1 << 30));
    let (mut job, rank) = (workload.launch_command("log", &command), workload.ranks as u32 / 2);
    let saved_lines = prepare(options.after, &mut workload, &mut job, rank);
    let began = wait::unix_time();
    job.until_printed(options.steps);
    let steps = job.stdout().lines().count() - saved_lines;
    let loss = Loss { time: wait::unix_time(), machine: job.history().machine_of(rank) };
    let checkpoint = job.history().last_saved().get(&rank).map(|saved| saved.0);
    workload.pool.destroy(&[&loss.machine]);
    job.until_recovered_from(&[&loss.machine]);
    job.until_printed(2);

    job.process().signal(Signal::INT);
    let outcome = job.finish();
    let stall = stall(&outcome.history, &loss).ok_or("no rank was restored")?;
    let (live, replayed) = ((loss.time - began) / options.steps as f64, stall.replay / steps as f64);
    let hosts = Vec::from_iter(outcome.history.since(loss.time).restorations().map(|it| it.machine.clone()));
    println!("{:?}: {stall:.2?}, on {}", options.after, hosts.join(" "));
    println!("{steps} steps took {:.0} ms each, and {:.1} ms on replay", 1e3 * live, 1e3 * replayed);
    let mut broken = promises::broken(&outcome.history, &workload.pool.harm);
    let expected = workload.time_stock(outcome.stdout.lines().count() as u64 - 1).stdout;
    // Each line has a hash of all the steps before it.
    if expected.lines().last() != outcome.stdout.lines().last() {
        broken.push("the output differs from stock MPICH's".into());
    }
    if checkpoint > Some(u64::from(options.after != Past::Launch)) {
        broken.push("a further checkpoint came before the loss; give a longer --interval".into());
    }
    if !broken.is_empty() {
        return Err(format!("these figures do not count:\n  {}", broken.join("\n  ")));
    }
    Ok(())
}
