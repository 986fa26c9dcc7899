//! Machines whose clocks jump, or that crawl.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::Duration;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::pool::Pool;
use holdfast_testbed::site::Site;
use holdfast_testbed::{programs, wait};

use crate::trial::{MACHINES, OFTEN, RANKS, SLOTS, Trial, hardware};

const YEAR: i64 = 365 * 86_400;

/// Sets how many seconds an agent's time of day and its monotonic clock are ahead.
fn skew(trial: &Trial, machine: &str, seconds: [i64; 2]) {
    let file = File::options().write(true).open(trial.pool.host(machine).path("/dev/shm/skew"));
    file.expect("the agent has the library").write_all_at(seconds.map(i64::to_ne_bytes).as_flattened(), 0).unwrap();
}

#[test]
fn agents_clocks_jump_by_years_both_ways_and_one_is_lost_meanwhile() {
    let lane = Lane::take();
    let mut site = Site::open(lane.cores());
    let (library, source) = (site.path("skewed.so"), programs::repository().join("tests/programs/skewed_clock.c"));
    assert!(Command::new("gcc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status().unwrap().success());
    site.agent_environment.push(("LD_PRELOAD".into(), library.into()));
    let pool = Pool::found(site, &vec![hardware(&lane, SLOTS); MACHINES]);
    let mut trial = Trial::on(lane, pool, OFTEN).once_saved();
    let (victim, hasty) = (trial.machine_of(0), trial.machine_of(30));

    for (machine, years) in trial.pool.machines().iter().zip(-4..) {
        skew(&trial, machine, [years * YEAR, 0]);
    }
    trial.job.until_all_saved(RANKS);
    trial.destroy_and_recover(&[&victim]);
    trial.job.until_all_saved(RANKS);
    // To this one, all others seem to have been silent for far longer than its patience.
    trial.pool.harm.machines.insert(hasty.clone());
    skew(&trial, &hasty, [-20 * YEAR, 5]);
    trial.job.until_all_saved(RANKS);
    let mut date = trial.pool.site.command(trial.pool.host(&hasty), "date");
    let told = date.arg("+%s").envs(trial.pool.site.agent_environment.iter().cloned()).output().unwrap().stdout;
    let behind = wait::unix_time() - String::from_utf8(told).unwrap().trim().parse::<f64>().unwrap();
    assert!(behind > (19 * YEAR) as f64, "the library moves no clock");
    trial.finish();
}

#[test]
fn a_machine_runs_for_a_quarter_of_the_time() {
    let mut trial = Trial::saved();
    let slow = trial.machine_of(30);
    let wanted = trial.job.stdout().lines().count() + 3;
    let began = wait::unix_time();
    let (job, pool) = (&mut trial.job, &mut trial.pool);
    job.until("it printed and saved in spite of that", |job| {
        pool.freeze(&slow);
        std::thread::sleep(Duration::from_millis(300));
        pool.thaw(&slow);
        std::thread::sleep(Duration::from_millis(100));
        job.stdout().lines().count() >= wanted && job.history().since(began).last_saved().len() == RANKS
    });
    trial.finish();
}
