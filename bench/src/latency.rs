//! The time of one message, and of one launch.

use std::collections::BTreeMap;

use holdfast_testbed::job::Job;
use holdfast_testbed::pool::{Pool, address_of};
use holdfast_testbed::site::Site;
use holdfast_testbed::{cores, programs};

use crate::statistics::{median, with_all};
use crate::workload::{checkpoints_saved, describe_host, one_machine, pinned_pool, serve_remote_shell};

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

/// A way to start the ping-pong, given its argument.
type Contender<'a> = (&'a str, &'a dyn Fn(&str) -> Job);

/// Runs the ping-pong on a pool and by its rivals in turn, and prints all.
fn compare(options: &PingPong, pool: &Pool, rivals: &[Contender]) {
    let program = programs::compile(SOURCE, &pool.site.path("work"));
    let ours = |warm_up: &str| pool.holdfast("run", &format!("-n 2 {program} {warm_up}"));
    let contenders = [&[("Holdfast", &ours as _)], rivals].concat();
    let (mut times, mut saved) = (BTreeMap::<u64, Vec<Vec<f64>>>::new(), Vec::new());
    for _ in 0..options.runs.repeats {
        for (who, (_, start)) in contenders.iter().enumerate() {
            let outcome = start(&options.warm_up.to_string()).finish().succeeded();
            saved.extend((who == 0).then(|| checkpoints_saved(&outcome, 2)));
            for line in outcome.stdout.lines() {
                let parsed =
                    line.split_once(' ').and_then(|(bytes, time)| Some((bytes.parse().ok()?, time.parse().ok()?)));
                let (bytes, time) = parsed.expect("a size and a time");
                times.entry(bytes).or_insert_with(|| vec![Vec::new(); contenders.len()])[who].push(time);
            }
        }
    }
    for (bytes, times) in times {
        println!("{bytes:>8} B: {} us", with_all(&times[0]));
        for ((rival, _), theirs) in rivals.iter().zip(&times[1..]) {
            println!("{:>15.2}x {rival}, {} us", median(&times[0]) / median(theirs), with_all(theirs));
        }
    }
    println!("checkpoints saved a rank: {saved:?}");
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
    println!("\nInside a machine of 2 cores, logging on:");
    let pool = one_machine(2)?;
    let mpich = |warm_up: &str| {
        let mut command = pool.site.command(pool.host("m1"), "mpiexec.mpich");
        pool.site.start("rival", command.args(["-n", "2", "./pingpong", warm_up]))
    };
    compare(options, &pool, &[("MPICH", &mpich)]);
    Ok(())
}

fn between(options: &PingPong) -> Result<(), String> {
    println!("\nBetween machines of 2 cores on a bridge, encrypted:");
    let pool = pinned_pool(3, 2, 1)?;
    let site = &pool.site;
    programs::compile_with("mpicc.openmpi", SOURCE, &site.path("work/open"))
        .map_err(|problem| format!("{problem}; this comparison needs openmpi-bin and libopenmpi-dev"))?;
    let (_servers, shell) = (serve_remote_shell(&pool)?, site.path("remote-shell").display().to_string());
    let open_mpi = |placement: &[&str], warm_up: &str| {
        let mut command = site.command(pool.host("m1"), "mpiexec.openmpi");
        command.args("--allow-run-as-root --bind-to none --mca pml ob1 --mca btl tcp,self -n 2".split(' '));
        site.start("rival", command.args(placement).args(["./open", warm_up]))
    };
    let hosts = format!("{},{}", address_of("m1"), address_of("m2"));
    let apart = |warm_up: &str| open_mpi(&["--host", &hosts, "--mca", "plm_rsh_agent", &shell], warm_up);
    let together = |warm_up: &str| open_mpi(&[], warm_up);
    compare(options, &pool, &[("Open MPI over the same bridge", &apart), ("Open MPI over loopback TCP", &together)]);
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
