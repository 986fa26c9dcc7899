//! How much faster than they first ran a lost machine's ranks replay.

use std::time::Duration;

use holdfast_testbed::event::{Event, Kind};
use holdfast_testbed::wait;

use crate::stall::{Loss, stall};
use crate::statistics::{median, percentile};
use crate::workload::{self, Workload};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    workload: workload::Options,
    /// Machines beyond those that the job fills
    #[arg(long, default_value_t = 2)]
    spares: usize,
    /// How many machines are lost, one after another; a new spare follows each
    #[arg(long, default_value_t = 6)]
    losses: usize,
    /// Seconds from a saved checkpoint to each loss
    #[arg(long, default_value_t = 10)]
    after: u64,
}

/// When the snapshot of `rank` was taken, if the event says that it is saved.
fn snapshot_time(event: &Event, rank: u32) -> Option<f64> {
    match event.kind {
        Kind::Saved { rank: saved, seconds, .. } if saved == rank => Some(event.time - seconds),
        _ => None,
    }
}

pub fn measure(options: &Options) -> Result<(), String> {
    let mut workload = Workload::start(&options.workload, options.spares)?;
    let mut job = workload.launch_endless();
    let (mut speeds, mut destroyed) = (Vec::new(), Vec::new());
    println!("\n machine  ranks  repeated   replay    speed    stall");
    for number in 0..options.losses {
        job.until_all_saved(workload.ranks);
        std::thread::sleep(Duration::from_secs(options.after));
        // Consecutive machines at first, since a program's busy ranks may be on every few.
        let rank = (number * workload.ranks / workload.machines % workload.ranks) as u32;
        let loss = Loss { machine: job.history().machine_of(rank), time: wait::unix_time() };
        let taken = job.history().0.iter().rev().find_map(|event| snapshot_time(event, rank)).expect("it was saved");
        let hardware = workload.pool.hardware(&loss.machine).clone();
        workload.pool.destroy(&[&loss.machine]);
        job.until_recovered_from(&[&loss.machine]);
        let stall = stall(job.history(), &loss).ok_or("no rank was restored")?;
        let (name, repeated, speed) = (&loss.machine, loss.time - taken, (loss.time - taken) / stall.replay);
        println!("{name:>8}{:7}{repeated:10.2}{:9.2}{speed:9.1}{:9.2}", stall.ranks, stall.replay, stall.total());
        speeds.push(speed);
        destroyed.push(loss.machine);
        workload.pool.add(&hardware);
    }
    job.until_printed(1);
    workload.cancel_and_check(job, &destroyed)?;
    println!("replay: median {:.1} times real speed, worst {:.1}", median(&speeds), percentile(&speeds, 0.0));
    Ok(())
}
