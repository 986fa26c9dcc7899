//! Bounds on what a step, a checkpoint and a loss cost a machine. Times drift on a shared host, but real machines pay
//! for these counts. Tighten a bound with each gain.

use std::time::Instant;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::event::{History, Kind};
use holdfast_testbed::job::Job;
use holdfast_testbed::pool::Pool;
use holdfast_testbed::programs;

use crate::monitoring::scrape;
use crate::pool;

/// Three machines have them, and share cores.
const RANKS: usize = 18;
const NAMES: [&str; 4] = ["syncs", "socket writes", "determinants", "cluster-log entries"];
/// Heartbeats, etcd and the job's rounds cost a machine up to so much a second, however little the program does.
const BACKGROUND: Counts = [2.0, 120.0, 0.0, 0.0];
/// The mode of jobs on more than 128 machines.
const LARGE: &str = "--sync-determinants --exact-clocks";
const NO_CHECKPOINT: &str = "--checkpoint-every 1h";

type Counts = [f64; 4];

/// The kernel counts a small write to a socket as one segment, whichever process makes it, and a checkpoint by its size.
fn counts(pool: &Pool, machine: &str) -> Counts {
    let (metrics, agent) = (scrape(pool, machine), pool.host(machine).processes()[0].id);
    let metric = |name: &str| metrics.lines().find_map(|line| line.strip_prefix(&format!("holdfast_{name}_total ")));
    let table = std::fs::read_to_string(format!("/proc/{agent}/net/netstat")).unwrap();
    let [names, values] = [0, 1].map(|row| table.lines().nth(row).unwrap().split(' '));
    let segments = names.zip(values).find(|(name, _)| *name == "TCPOrigDataSent").map(|(_, value)| value);
    [metric("syncs"), segments, metric("determinants"), metric("ledger_entries")].map(|it| it.unwrap().parse().unwrap())
}

/// Runs `counted.c`, and bounds the busiest machine's counts for each of the units that `watch` gives.
#[track_caller]
fn bound(options: &str, arguments: &str, limits: Counts, watch: impl FnOnce(&mut Pool, Job) -> f64) {
    bound_program(("", "counted.c"), options, arguments, limits, watch);
}

#[track_caller]
fn bound_program(
    (agent_options, source): (&str, &str),
    options: &str,
    arguments: &str,
    limits: Counts,
    watch: impl FnOnce(&mut Pool, Job) -> f64,
) {
    let lane = Lane::take();
    let mut pool = pool(&lane, 4, &format!("--slots 6 --metrics 127.0.0.1:7409 {agent_options}"));
    let program = programs::compile(&format!("tests/programs/{source}"), &pool.site.path("work"));
    let began = Instant::now();
    let mut before = Vec::from_iter(pool.machines().into_iter().map(|machine| (counts(&pool, &machine), machine)));
    let job = pool.holdfast("run", &format!("-n {RANKS} {options} {program} {arguments}"));
    let units = watch(&mut pool, job);
    before.retain(|(_, machine)| pool.machines().contains(machine));
    let pairs = Vec::from_iter(before.iter().map(|(before, machine)| (before, counts(&pool, machine))));
    let found: Counts = std::array::from_fn(|at| {
        let most = pairs.iter().map(|(before, after)| after[at] - before[at]).fold(0.0, f64::max);
        (most - BACKGROUND[at] * began.elapsed().as_secs_f64()) / units
    });
    println!("{options} {arguments}: {found:.2?} in {:?} of {units}", began.elapsed());
    for ((name, found), limit) in NAMES.iter().zip(found).zip(limits) {
        assert!(found <= limit, "{found:.2} {name}, where {limit} are allowed");
    }
}

#[track_caller]
fn bound_step(mode: &str, timed: &str, limits: Counts) {
    const STEPS: f64 = 500.0;
    bound(&format!("{NO_CHECKPOINT} {mode}"), &format!("{STEPS} 0 {timed}"), limits, |_, job| {
        job.finish().succeeded();
        STEPS
    });
}

/// The job ends just after its fourth generation. At a time of its own, it could end amid one that is paid for and not counted.
#[track_caller]
fn bound_checkpoint(mode: &str, limits: Counts) {
    let saved = |history: &History| history.kinds().filter(|kind| matches!(kind, Kind::Saved { .. })).count();
    bound(&format!("--checkpoint-every 1s {mode}"), "1000 500000", limits, |pool, mut job| {
        job.until_events("four generations were saved", |history| saved(history) >= 4 * RANKS);
        pool.holdfast("cancel", "1").finish().succeeded();
        saved(&job.finish().history).div_ceil(RANKS) as f64
    });
}

#[track_caller]
fn bound_loss(mode: &str, limits: Counts) {
    bound(&format!("{NO_CHECKPOINT} {mode}"), "4 500000", limits, |pool, mut job| {
        job.until_printed(1);
        job.until_events("all ranks had started", |it| {
            it.kinds().filter(|it| matches!(it, Kind::Started { .. })).count() == RANKS
        });
        let victim = job.history().machine_of(7);
        pool.destroy(&[&victim]);
        job.until_recovered_from(&[&victim]);
        job.finish().succeeded();
        1.0
    });
}

#[test]
fn a_step() {
    bound_step("", "", [0.1, 10.0, 27.0, 0.02]);
}

#[test]
fn a_timed_step() {
    bound_step("", "timed", [0.3, 11.0, 33.0, 0.02]);
}

#[test]
fn a_step_of_a_large_job() {
    bound_step(LARGE, "", [0.4, 11.0, 27.0, 0.02]);
}

#[test]
fn a_timed_step_of_a_large_job() {
    bound_step(LARGE, "timed", [5.5, 24.0, 33.0, 0.02]);
}

/// A machine has two neighbours, and its ranks' twelve messages are spread over milliseconds.
#[test]
fn an_exchange_on_one_core() {
    bound_program(("--cores 1", "staggered.c"), "--protect none", "200 6", [0.1, 4.0, 0.0, 0.05], |_, job| {
        job.finish().succeeded();
        200.0
    });
}

#[test]
fn a_checkpoint() {
    bound_checkpoint("", [100.0, 8000.0, 75.0, 3.0]);
}

#[test]
fn a_checkpoint_of_a_large_job() {
    bound_checkpoint(LARGE, [110.0, 8000.0, 75.0, 3.0]);
}

#[test]
fn a_loss() {
    bound_loss("", [50.0, 2000.0, 250.0, 16.0]);
}

#[test]
fn a_loss_in_a_large_job() {
    bound_loss(LARGE, [80.0, 2000.0, 250.0, 16.0]);
}
