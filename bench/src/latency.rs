//! The time of one message, and of one launch.

use std::collections::BTreeMap;
use std::process::Command;

use holdfast_testbed::job::Job;
use holdfast_testbed::pool::Pool;
use holdfast_testbed::site::Site;
use holdfast_testbed::{cores, programs};

use crate::statistics::{median, with_all};
use crate::workload::{describe_host, pinned_pool};

const SOURCE: &str = "bench/pingpong.c";

#[derive(clap::Args)]
pub struct Options {
    /// Runs of each, taken alternately
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    repeats: u32,
}

#[derive(clap::Args)]
pub struct PingPong {
    #[command(flatten)]
    runs: Options,
    /// Measure only one of the two paths
    #[arg(long, value_parser = ["inside", "between"])]
    only: Option<String>,
    /// GiB to bounce first, so that the log's memory is being reused, as in a long job
    #[arg(long, default_value_t = 0)]
    warm_up: u32,
}

/// Runs the ping-pong on a pool and by a rival command in turn, and prints both.
fn compare(options: &PingPong, pool: &Pool, rival: &mut Command) {
    let ours = programs::compile(SOURCE, &pool.site.path("work"));
    let mut times: BTreeMap<u64, [Vec<f64>; 2]> = BTreeMap::new();
    let mut record = |who: usize, job: Job| {
        for line in job.finish().succeeded().stdout.lines() {
            let parsed = line.split_once(' ').and_then(|(bytes, time)| Some((bytes.parse().ok()?, time.parse().ok()?)));
            let (bytes, time) = parsed.expect("a size and a time");
            times.entry(bytes).or_default()[who].push(time);
        }
    };
    rival.arg(options.warm_up.to_string());
    for _ in 0..options.runs.repeats {
        record(0, pool.site.start("rival", rival));
        record(1, pool.holdfast("run", &format!("-n 2 {ours} {}", options.warm_up)));
    }
    for (bytes, [theirs, ours]) in times {
        let ratio = median(&ours) / median(&theirs);
        println!("{bytes:>8} B: {} us against {} us, {ratio:.2}x", with_all(&ours), with_all(&theirs));
    }
}

pub fn pingpong(options: &PingPong) -> Result<(), String> {
    println!("{}", describe_host());
    match options.only.as_deref() {
        Some("inside") => inside(options),
        Some(_) => between(options),
        None => inside(options).and_then(|()| between(options)),
    }
}

fn inside(options: &PingPong) -> Result<(), String> {
    println!("\nInside a machine of 2 cores, logging on, against MPICH:");
    let pool = pinned_pool(3, 2, 2)?;
    let mut mpich = pool.site.command(pool.host("m1"), "mpiexec.mpich");
    compare(options, &pool, mpich.args(["-n", "2", "./pingpong"]));
    Ok(())
}

fn between(options: &PingPong) -> Result<(), String> {
    println!("\nBetween machines of 2 cores on a bridge, against Open MPI over loopback TCP:");
    let pool = pinned_pool(3, 2, 1)?;
    programs::compile_with("mpicc.openmpi", SOURCE, &pool.site.path("work/open"))
        .map_err(|problem| format!("{problem}; this comparison needs openmpi-bin and libopenmpi-dev"))?;
    let mut open = pool.site.command(pool.host("m1"), "mpiexec.openmpi");
    open.args("--allow-run-as-root --bind-to none --mca pml ob1 --mca btl tcp,self -n 2 ./open".split(' '));
    compare(options, &pool, &mut open);
    Ok(())
}

pub fn launch(options: &Options) -> Result<(), String> {
    let site = Site::open(&cores::available());
    let empty = programs::compile("bench/empty.c", &site.path("work"));
    let time = |_| site.holdfast("run", &format!("-n 8 {empty}")).finish().succeeded().elapsed.as_secs_f64();
    println!("{}", describe_host());
    println!(
        "holdfast run -n 8 of an empty program: {} s",
        with_all(&(0..options.repeats).map(time).collect::<Vec<_>>())
    );
    Ok(())
}
