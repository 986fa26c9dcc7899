//! The coordinators are lost, come back with the wrong disks, and are rebuilt.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::network;
use holdfast_testbed::pool::{Hardware, PORT, Pool, Status, address_of};
use holdfast_testbed::process::Signal;
use holdfast_testbed::site::Site;
use holdfast_testbed::wait;

use crate::trial::{self, OFTEN, Trial};

const RANKS: usize = 12;
const SLOTS: usize = 4;
/// Enough steps to outlast one fault, and to outlast five.
const SHORT: usize = 1000;
const LONG: usize = 3000;
/// What a disk has of the ledger.
const COORDINATION: [&str; 2] = ["seats", "history"];

fn names(machines: &[String]) -> Vec<&str> {
    machines.iter().map(String::as_str).collect()
}

fn launch(lane: Lane, pool: Pool, steps: usize) -> Trial {
    let ocean = trial::ocean(steps, 5);
    let expected = trial::oracle(&lane, &ocean);
    let job = pool.holdfast("run", &format!("-n {RANKS} {OFTEN} {ocean}"));
    let mut trial = Trial { job, pool, expected, lane };
    trial.job.until_all_saved(RANKS);
    trial
}

fn small_pool(lane: &Lane, machines: usize) -> Pool {
    trial::pool(lane, machines, trial::hardware(lane, SLOTS))
}

fn running_on(machines: usize, steps: usize) -> Trial {
    let lane = Lane::take();
    let pool = small_pool(&lane, machines);
    launch(lane, pool, steps)
}

/// Waits until just the machines with power are members, with every seat filled. Returns the seats.
#[track_caller]
fn until_whole(pool: &Pool) -> Vec<String> {
    let machines = pool.machines();
    let is_whole = |status: &Status| {
        status.majority
            && status.machines.iter().map(|machine| &machine.name).eq(&machines)
            && status.coordinators().len() == machines.len().min(5)
    };
    pool.until_status("every machine was in the pool and every seat filled", is_whole).coordinators()
}

/// As [`until_whole`], after seats were restarted. Until they have joined again, the status may list their earlier lives.
#[track_caller]
fn until_seated_again(pool: &Pool, restarted: &[&str]) {
    let is_back = |machine: &&str| {
        let log = log_of(pool, machine);
        let this_life = log.rsplit("listening").next().unwrap_or_default();
        log.matches("listening").count() > 1
            && this_life.contains("standing=Member")
            && this_life.contains("serving=true")
    };
    wait::until("the restarted seats to join and serve", || restarted.iter().all(is_back));
    until_whole(pool);
}

/// Three of the seats, such that every rank has a copy on some other machine.
fn expendable_majority(trial: &mut Trial) -> Vec<String> {
    let seats = until_whole(&trial.pool);
    let history = trial.job.history();
    let spares_a_copy = |doomed: &Vec<String>| {
        let has_copy = |(rank, (_, holders)): (u32, (u64, &[String]))| {
            holders.iter().chain([&history.machine_of(rank)]).any(|machine| !doomed.contains(machine))
        };
        history.last_saved().into_iter().all(has_copy)
    };
    let trios = (0..32u32).filter(|chosen| chosen.count_ones() == 3);
    let mut trios = trios.map(|chosen| (0..5).filter(|n| chosen >> n & 1 == 1).map(|n| seats[n].clone()).collect());
    trios.find(spares_a_copy).expect("ten trios cannot all hold a rank")
}

fn log_of(pool: &Pool, machine: &str) -> String {
    fs::read_to_string(pool.site.path(format!("logs/{machine}.log"))).expect("the agent has run")
}

fn runs_etcd(pool: &Pool, machine: &str) -> bool {
    pool.host(machine).processes().iter().any(|process| process.name == "etcd")
}

/// Waits until the machine's copy of the ledger names these seats.
fn until_stored(pool: &Pool, machine: &str, seats: &[String]) {
    wait::until("the ledger to reach the disk", || {
        let history = fs::read(pool.disk(machine).join("history")).unwrap_or_default();
        seats.iter().all(|seat| String::from_utf8_lossy(&history).contains(&address_of(seat).to_string()))
    });
}

fn until_paused(trial: &mut Trial) {
    trial.job.until_events("it paused", |history| history.pause().is_some_and(|why| why.contains("majority")));
}

/// Shows that the pool runs a new job correctly.
#[track_caller]
fn assert_works(lane: &Lane, pool: &Pool) {
    let ocean = trial::ocean(20, 6);
    let outcome = pool.holdfast("run", &format!("-n {RANKS} {ocean}")).finish().succeeded();
    assert_eq!(outcome.stdout, trial::oracle(lane, &ocean));
}

#[test]
fn a_job_outlives_every_founding_machine() {
    let mut trial = running_on(5, LONG);
    for founder in trial.pool.machines() {
        trial.pool.add(&trial::hardware(&trial.lane, SLOTS));
        trial.destroy_and_recover(&[&founder]);
        until_whole(&trial.pool);
    }
    trial.finish();
}

#[test]
fn after_a_power_cut_to_the_whole_pool_the_job_goes_on() {
    let mut trial = running_on(7, SHORT);
    let machines = trial.pool.machines();
    trial.pool.power_off(&names(&machines));
    machines.iter().for_each(|machine| trial.pool.power_on(machine));
    until_whole(&trial.pool);
    assert!(trial.finish().restorations().count() > 0, "the job ended before the power cut");
}

#[test]
fn newcomers_take_over_a_ledger_that_has_been_trimmed_and_restart_it_after_a_power_cut() {
    let lane = Lane::take();
    let mut forgetful = trial::hardware(&lane, SLOTS);
    forgetful.agent_options += " --keep-decrees 16";
    let mut pool = trial::pool(&lane, 3, forgetful.clone());
    let founders = pool.machines();
    let has_trimmed = |pool: &Pool| founders.iter().all(|seat| log_of(pool, seat).contains("the ledger is trimmed"));
    // Every job makes at least two decrees.
    for _ in 0..16 {
        pool.holdfast("run", &format!("-n 1 {}", trial::ocean(1, 1))).finish().succeeded();
    }
    wait::until("the seats to trim the ledger", || has_trimmed(&pool));

    // Nobody has the first decrees any more, and the newcomers' votes are needed once two founders have gone.
    let newcomers = [pool.add(&forgetful), pool.add(&forgetful)];
    until_whole(&pool);
    pool.destroy(&names(&founders[..2]));
    until_whole(&pool);
    assert_works(&lane, &pool);

    pool.power_off(&names(&newcomers));
    pool.power_off(&[&founders[2]]);
    newcomers.iter().chain(&founders[2..]).for_each(|machine| pool.power_on(machine));
    until_whole(&pool);
    assert_works(&lane, &pool);
}

#[test]
fn after_a_blackout_the_seats_name_those_that_they_await_and_resume_once_those_are_declared_destroyed() {
    let lane = Lane::take();
    let mut pool = small_pool(&lane, 5);
    let seats = until_whole(&pool);
    seats.iter().for_each(|seat| until_stored(&pool, seat, &seats));
    pool.power_off(&names(&seats));
    seats[2..].iter().for_each(|seat| pool.power_on(seat));
    let declaration = format!("--destroyed {}", seats[..2].join(","));
    wait::until("status to say whom it awaits", || pool.holdfast("status", "").finish().stderr.contains(&declaration));
    assert!(!seats[2..].iter().any(|seat| runs_etcd(&pool, seat)));
    let outcome = pool.holdfast("rebuild", &declaration).finish().succeeded();
    assert!(outcome.stderr.contains("have resumed"), "{}", outcome.stderr);
    until_whole(&pool);
    assert_works(&lane, &pool);
}

#[test]
fn with_trusted_disks_a_bare_majority_of_seats_restarts_the_pool_and_the_rest_are_given_up() {
    let lane = Lane::take();
    let mut trusting = trial::hardware(&lane, SLOTS);
    trusting.agent_options += " --trust-disks";
    let mut pool = trial::pool(&lane, 9, trusting);
    let (seats, machines) = (until_whole(&pool), pool.machines());
    pool.power_off(&names(&machines));
    seats[2..].iter().for_each(|seat| pool.power_on(seat));
    until_whole(&pool);
    assert_works(&lane, &pool);
}

#[test]
fn a_lone_machine_that_has_not_caught_up_says_so_with_its_exit_code() {
    let lane = Lane::take();
    let mut pool = small_pool(&lane, 3);
    let seats = until_whole(&pool);
    until_stored(&pool, &seats[0], &seats);
    pool.power_off(&names(&seats));
    pool.power_on(&seats[0]);
    let answer = wait::within(wait::PATIENCE, "the agent to answer", || {
        Some(pool.holdfast("jobs", "--json").finish()).filter(|answer| !answer.stdout.is_empty())
    });
    assert!(answer.code == Some(1) && answer.stderr.contains("has not caught up"), "{}", answer.stderr);
}

#[test]
fn seats_return_with_an_old_and_an_empty_disk_and_then_carry_the_majority() {
    let mut trial = running_on(5, LONG);
    trial.pool.freeze("m4");
    let backup = trial.pool.site.path("tmp/m4");
    assert!(Command::new("cp").arg("-a").arg(trial.pool.disk("m4")).arg(&backup).status().unwrap().success());
    trial.pool.thaw("m4");
    trial.destroy_and_recover(&["m5"]);
    trial.pool.power_on("m5");
    until_seated_again(&trial.pool, &["m5"]);
    trial.destroy_and_recover(&["m4"]);
    fs::rename(backup, trial.pool.disk("m4")).unwrap();
    trial.pool.power_on("m4");
    until_seated_again(&trial.pool, &["m4"]);
    assert!(!log_of(&trial.pool, "m4").contains("resuming"), "the old seat was restarted while a majority lived");
    trial.job.until_all_saved(RANKS);
    trial.destroy_and_recover(&["m1", "m2"]);
    trial.finish();
}

#[test]
fn an_old_seat_that_could_elect_itself_stands_still_and_says_so() {
    let lane = Lane::take();
    let mut pool = small_pool(&lane, 1);
    until_stored(&pool, "m1", &pool.machines());
    pool.freeze("m1");
    let backup = pool.site.path("tmp/m1");
    assert!(Command::new("cp").arg("-a").arg(pool.disk("m1")).arg(&backup).status().unwrap().success());
    pool.thaw("m1");
    pool.add(&trial::hardware(&lane, SLOTS));
    let seats = until_whole(&pool);
    until_stored(&pool, "m2", &seats);
    pool.destroy(&["m1"]);
    wait::until("m2 to miss it", || log_of(&pool, "m2").contains("await m1"));
    fs::rename(backup, pool.disk("m1")).unwrap();
    pool.power_on("m1");
    wait::until("m1 to decide", || ["shorter log", "resuming"].iter().any(|it| log_of(&pool, "m1").contains(it)));
    assert!(!log_of(&pool, "m1").contains("resuming") && !runs_etcd(&pool, "m1"));
}

/// Five seats that are off and have been rolled back, and a sixth machine that knows of a job which they do not.
fn rolled_back_seats(lane: &Lane) -> (Pool, Vec<String>, String) {
    let mut pool = small_pool(lane, 5);
    let seats = pool.machines();
    let backup = |pool: &Pool, seat: &str| pool.site.path("tmp").join(seat);
    pool.power_off(&names(&seats));
    for seat in &seats {
        assert!(Command::new("cp").arg("-a").arg(pool.disk(seat)).arg(backup(&pool, seat)).status().unwrap().success());
        pool.power_on(seat);
    }
    until_seated_again(&pool, &names(&seats));
    let witness = pool.add(&trial::hardware(lane, SLOTS));
    assert_eq!(until_whole(&pool), seats, "{witness} was to have no seat");
    assert_works(lane, &pool);
    pool.destroy(&names(&seats));
    seats.iter().for_each(|seat| fs::rename(backup(&pool, seat), pool.disk(seat)).unwrap());
    (pool, seats, witness)
}

#[test]
fn a_machine_that_knew_better_but_is_heard_too_late_never_mixes_the_two_ledgers() {
    let lane = Lane::take();
    let (mut pool, seats, witness) = rolled_back_seats(&lane);
    pool.isolate(&witness);
    pool.harm.machines.retain(|machine| *machine == witness);
    seats.iter().for_each(|seat| pool.power_on(seat));
    pool.until_status("the seats went on", |status| status.majority && status.coordinators().len() == 5);
    // Now the ledger is the longer one, so its length shows nothing.
    (0..3).for_each(|_| assert_works(&lane, &pool));
    pool.heal();
    wait::until("the witness to object", || log_of(&pool, &witness).contains("gone on from an old disk"));
    until_whole(&pool);
    assert_works(&lane, &pool);
}

#[test]
fn coordinators_that_come_back_with_old_disks_stand_still_until_rebuilt() {
    let lane = Lane::take();
    let (mut pool, seats, witness) = rolled_back_seats(&lane);
    seats.iter().for_each(|seat| pool.power_on(seat));
    wait::until("a seat to object", || seats.iter().any(|seat| log_of(&pool, seat).contains("are behind")));
    assert!(!pool.status().expect("the agents answer").majority);
    wait::until("status to say why", || pool.holdfast("status", "").finish().stderr.contains("holdfast rebuild"));
    pool.holdfast("rebuild", "").finish().succeeded();
    until_whole(&pool);
    assert_eq!(pool.status().unwrap().jobs.len(), 1, "the pool forgot the job that only {witness} knew of");
    assert_works(&lane, &pool);
}

/// A job stands still, with its pool off and the seats' part of five disks `replaced`. The copies of its ranks are current.
/// The sixth machine joined after the backups were made, and no seat is started with its address.
fn restarted_with_a_witness_that_no_seat_knows(replaced: impl Fn(&Path, &Path)) -> Trial {
    let mut trial = running_on(5, SHORT);
    let seats = until_whole(&trial.pool);
    let backup = |pool: &Pool, seat: &str| pool.site.path("tmp").join(seat);
    for seat in &seats {
        trial.pool.freeze(seat);
        let (disk, backup) = (trial.pool.disk(seat), backup(&trial.pool, seat));
        fs::create_dir(&backup).unwrap();
        let parts = COORDINATION.map(|part| disk.join(part));
        assert!(Command::new("cp").arg("-a").args(parts).arg(backup).status().unwrap().success());
        trial.pool.thaw(seat);
    }
    let witness = trial.pool.add(&trial::hardware(&trial.lane, SLOTS));
    let seats_now = until_whole(&trial.pool);
    assert_eq!(seats_now, seats, "{witness} was to have no seat");
    trial.pool.power_off(&names(&seats));
    until_paused(&mut trial);
    trial.pool.power_off(&[&witness]);
    for seat in &seats {
        let (disk, backup) = (trial.pool.disk(seat), backup(&trial.pool, seat));
        assert!(Command::new("rm").arg("-r").args(COORDINATION.map(|it| disk.join(it))).status().unwrap().success());
        COORDINATION.iter().for_each(|part| replaced(&backup.join(part), &disk.join(part)));
    }
    // A machine is given the addresses of the first that are on.
    seats[..3].iter().chain([&witness]).chain(&seats[3..]).for_each(|machine| trial.pool.power_on(machine));
    trial
}

#[test]
fn a_job_waits_out_a_cold_start_from_old_seats_that_never_knew_the_witness() {
    let mut trial = restarted_with_a_witness_that_no_seat_knows(|old, place| fs::rename(old, place).unwrap());
    let pool = &trial.pool;
    wait::until("a seat to object", || pool.machines().iter().any(|seat| log_of(pool, seat).contains("are behind")));
    assert!(trial.job.history().pause().is_some() && !pool.status().expect("the agents answer").majority);
    pool.holdfast("rebuild", "").finish().succeeded();
    trial.finish();
}

#[test]
fn emptied_seats_are_found_by_a_survivor_and_found_no_second_pool_under_its_job() {
    let trial = restarted_with_a_witness_that_no_seat_knows(|_, _| {});
    let pool = &trial.pool;
    wait::until("the emptied machines to hear of the pool", || pool.status().is_some());
    assert_eq!(pool.holdfast("init", "").finish().code, Some(1));
    assert!(!pool.machines().iter().any(|machine| runs_etcd(pool, machine)));
    pool.holdfast("rebuild", "").finish().succeeded();
    trial.finish();
}

#[test]
fn with_most_seats_gone_for_good_one_command_lets_the_job_go_on() {
    let mut trial = running_on(7, SHORT);
    let refusal = trial.pool.holdfast("rebuild", "").finish();
    assert!(refusal.code == Some(1) && refusal.stderr.contains("need no rebuilding"), "{}", refusal.stderr);
    let doomed = expendable_majority(&mut trial);
    trial.pool.destroy(&names(&doomed));
    until_paused(&mut trial);
    wait::until("the launcher to say whom the coordinators await", || {
        let names_all = |line: &str| line.contains("--destroyed") && doomed.iter().all(|name| line.contains(name));
        trial.job.stderr().lines().any(names_all)
    });
    let outcome = trial.pool.holdfast("rebuild", &format!("--destroyed {}", doomed.join(","))).finish().succeeded();
    assert!(outcome.stderr.contains("era 2"), "{}", outcome.stderr);
    trial.job.until_recovered_from(&names(&doomed));
    trial.assert_survivors_kept_their_processes();
    trial.finish();
}

#[test]
fn an_old_majority_that_wakes_after_a_rebuilding_is_fenced_and_joins_as_newcomers() {
    let mut trial = running_on(7, SHORT);
    let sleepers = expendable_majority(&mut trial);
    sleepers.iter().for_each(|machine| trial.pool.freeze(machine));
    until_paused(&mut trial);
    trial.pool.holdfast("rebuild", &format!("--destroyed {}", sleepers.join(","))).finish().succeeded();
    trial.job.until_recovered_from(&names(&sleepers));

    // They wake among themselves, give up all the others and so write a history of their own.
    let others: Vec<_> = trial.pool.machines().into_iter().filter(|machine| !sleepers.contains(machine)).collect();
    let harmed = trial.pool.harm.machines.clone();
    trial.pool.cut(&names(&sleepers), &names(&others));
    sleepers.iter().for_each(|machine| trial.pool.thaw(machine));
    let old_side = format!("--json --pool {}:{PORT}", address_of(&sleepers[0]));
    wait::until("the old coordinators to go on alone", || {
        let status = trial.pool.site.holdfast("status", &old_side).finish().stdout;
        serde_json::from_str::<Status>(&status).is_ok_and(|status| status.machines.len() <= 3)
    });
    trial.pool.heal();
    trial.pool.harm.machines = harmed;
    until_whole(&trial.pool);
    assert!(sleepers.iter().all(|machine| log_of(&trial.pool, machine).contains("joins as a newcomer")));
    trial.finish();
}

#[test]
fn an_emptied_pool_never_quietly_becomes_a_second_pool() {
    let lane = Lane::take();
    let mut pool = small_pool(&lane, 5);
    assert_eq!(pool.holdfast("init", "").finish().code, Some(1));
    let machines = pool.machines();
    pool.power_off(&["m5"]);
    pool.destroy(&names(&machines[..4]));
    machines[..4].iter().for_each(|machine| pool.power_on(machine));
    // Twice as long as an agent waits before it restarts a seat.
    std::thread::sleep(Duration::from_secs(6));
    assert!(pool.status().is_none() && !machines[..4].iter().any(|machine| runs_etcd(&pool, machine)));

    // A second founding is the operator's own act, and a machine of the first pool says so and stays out.
    pool.holdfast("init", "").finish().succeeded();
    pool.power_on("m5");
    wait::until("m5 to object", || log_of(&pool, "m5").contains("another pool"));
    assert_works(&lane, &pool);
    assert!(pool.status().unwrap().machines.iter().all(|machine| machine.name != "m5"));
}

#[test]
fn on_a_sites_etcd_the_pool_outlives_all_its_seats_and_a_job_survives_a_loss() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    let url = format!("http://{}:2379", network::address(0));
    let mut etcd = site.command(&site.desk, "etcd");
    etcd.args(["--listen-client-urls", &url, "--advertise-client-urls", &url, "--data-dir"]).arg(site.path("tmp/etcd"));
    let _etcd = site.start("etcd", &mut etcd);
    let hardware =
        |slots| Hardware { agent_options: format!("--slots {slots} --etcd {url}"), ..trial::hardware(&lane, 0) };
    let mut pool = Pool::found(site, &vec![hardware(SLOTS); 5]);
    let seats = pool.machines();
    (0..3).for_each(|_| drop(pool.add(&hardware(SLOTS))));
    until_whole(&pool);
    assert!(!pool.machines().iter().any(|machine| runs_etcd(&pool, machine)));
    pool.destroy(&names(&seats));
    until_whole(&pool);
    let spare = hardware(SLOTS);
    let mut trial = launch(lane, pool, SHORT);
    trial.pool.add(&spare);
    let victim = trial.machine_of(0);
    trial.destroy_and_recover(&[&victim]);
    trial.finish();
}

#[test]
fn a_job_waits_out_an_outage_of_a_sites_etcd_and_then_the_loss_of_every_seat() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    let url = format!("http://{}:2379", network::address(0));
    let mut etcd = site.command(&site.desk, "etcd");
    etcd.args(["--listen-client-urls", &url, "--advertise-client-urls", &url, "--data-dir"]).arg(site.path("tmp/etcd"));
    let etcd = site.start("etcd", &mut etcd);
    let agent_options = format!("--slots {SLOTS} --etcd {url}");
    let pool = Pool::found(site, &vec![Hardware { agent_options, ..trial::hardware(&lane, 0) }; 7]);
    let mut trial = launch(lane, pool, SHORT);
    let seats = until_whole(&trial.pool);

    etcd.process().signal(Signal::STOP);
    until_paused(&mut trial);
    etcd.thaw();
    trial.job.until_events("it resumed", |history| history.pause().is_none());
    assert_eq!(trial.job.history().restorations().count(), 0);

    trial.pool.power_off(&names(&seats));
    until_whole(&trial.pool);
    seats.iter().for_each(|seat| trial.pool.power_on(seat));
    assert!(trial.finish().restorations().count() > 0, "the job ended before the seats were lost");
}

#[test]
fn all_five_seats_drain_at_once_and_can_vanish_when_the_command_returns() {
    let mut trial = running_on(8, SHORT);
    let seats = until_whole(&trial.pool);
    trial.pool.holdfast("drain", &seats.join(" ")).finish().succeeded();
    trial.pool.destroy(&names(&seats));
    until_whole(&trial.pool);
    let history = trial.finish();
    assert!(history.incarnations().any(|process| process.epoch > 0), "the job ended before any rank moved");
    assert_eq!(history.restorations().count(), 0);
}
