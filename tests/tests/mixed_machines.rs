//! A machine with another system library takes no ranks, the user is told why, and the job's bytes are right.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::job::Outcome;
use holdfast_testbed::pool::{Hardware, Pool};
use holdfast_testbed::site::Site;
use holdfast_testbed::{programs, promises};

const RANKS: usize = 4;
const ARGUMENTS: &str = "--profile small --grid-for 16 --seed 1 --steps 3000";
/// The pool keeps no copy of this, as it does of a program and its own libraries.
const SYSTEM_LIBRARY: &str = "/usr/lib/x86_64-linux-gnu/libm.so.6";

/// Two machines' worth of ranks, and three spares.
fn pool(lane: &Lane) -> Pool {
    let hardware = Hardware { cores: lane.cores().to_vec(), agent_options: "--slots 2".into(), ..Hardware::default() };
    Pool::found(Site::open(lane.cores()), &vec![hardware; 5])
}

/// Has one machine see, at `path`, a file that works just as well but is not the same.
fn substitute(pool: &Pool, machine: &str, path: &str) {
    let other = pool.site.path(format!("work/substitute-{machine}"));
    fs::write(&other, [fs::read(path).unwrap(), vec![0]].concat()).unwrap();
    fs::set_permissions(&other, fs::Permissions::from_mode(0o755)).unwrap();
    pool.host(machine).script(&format!("mount --bind '{}' '{path}'", other.display()));
}

#[track_caller]
fn assert_passed_over(outcome: &Outcome, machine: &str, file: &str) {
    let (verdict, file) = (format!("machine {machine} is passed over"), Path::new(file).file_name().unwrap());
    let says_why = |line: &str| line.contains(&verdict) && line.contains(file.to_str().unwrap());
    assert!(outcome.stderr.lines().any(says_why), "{}", outcome.stderr);
    assert!(outcome.history.incarnations().all(|process| process.machine != machine));
}

#[track_caller]
fn assert_right(outcome: &Outcome, lane: &Lane, pool: &Pool) {
    let expected = programs::oracle(2, lane.cores(), &format!("{} {ARGUMENTS}", programs::shipped("ocean")));
    assert!(outcome.stdout == expected, "the output differs");
    assert_eq!(promises::broken(&outcome.history, &pool.harm), [""; 0]);
}

#[test]
fn machines_with_another_library_are_passed_over_at_launch() {
    let (lane, ocean) = (Lane::take(), programs::shipped("ocean"));
    let library = Path::new(&ocean).parent().unwrap().with_file_name("lib/libmpich.so.12").display().to_string();
    let pool = pool(&lane);
    substitute(&pool, "m1", SYSTEM_LIBRARY);
    substitute(&pool, "m2", &library);
    let outcome = pool.holdfast("run", &format!("-n {RANKS} {ocean} {ARGUMENTS}")).finish().succeeded();
    assert_passed_over(&outcome, "m1", SYSTEM_LIBRARY);
    assert_passed_over(&outcome, "m2", &library);
    assert_right(&outcome, &lane, &pool);
}

/// What a script starts is in no fingerprint, so it is the restorer that notices.
#[test]
fn machines_that_cannot_restore_an_image_are_passed_over() {
    let (lane, ocean) = (Lane::take(), programs::shipped("ocean"));
    let mut pool = pool(&lane);
    let script = pool.site.path("work/wrapper");
    fs::write(&script, format!("#!/bin/sh\nexec {ocean} {ARGUMENTS}\n")).unwrap();
    fs::set_permissions(&script, fs::Permissions::from_mode(0o755)).unwrap();
    let mut job = pool.holdfast("run", &format!("-n {RANKS} --checkpoint-every 1s {}", script.display()));
    job.until_all_saved(RANKS);

    let spares: Vec<_> = pool.machines().into_iter().filter(|it| job.history().ranks_on(it).is_empty()).collect();
    spares.iter().for_each(|spare| substitute(&pool, spare, SYSTEM_LIBRARY));
    let victim = job.history().machine_of(0);
    pool.destroy(&[&victim]);
    let outcome = job.finish().succeeded();
    assert_eq!(spares.len(), 3);
    spares.iter().for_each(|spare| assert_passed_over(&outcome, spare, SYSTEM_LIBRARY));
    assert_right(&outcome, &lane, &pool);
}

#[test]
fn a_live_rank_is_never_moved_to_an_unfit_machine() {
    let (lane, ocean) = (Lane::take(), programs::shipped("ocean"));
    let (pool, spares) = (pool(&lane), ["m3", "m4", "m5"]);
    spares.iter().for_each(|spare| substitute(&pool, spare, SYSTEM_LIBRARY));
    let mut job = pool.holdfast("run", &format!("-n {RANKS} {ocean} {ARGUMENTS}"));
    job.until_printed(2);
    pool.holdfast("drain", "m1").finish().succeeded();
    let outcome = job.finish().succeeded();
    spares.iter().for_each(|spare| assert_passed_over(&outcome, spare, SYSTEM_LIBRARY));
    assert_eq!(outcome.history.restorations().count(), 0, "a rank lost its work");
    assert_eq!(outcome.history.ranks_on("m2").len(), RANKS);
    assert_right(&outcome, &lane, &pool);
}

#[test]
fn a_job_that_no_machine_can_restore_names_the_file_and_resumes_when_that_is_put_right() {
    let (lane, ocean) = (Lane::take(), programs::shipped("ocean"));
    let mut pool = pool(&lane);
    let mut job = pool.holdfast("run", &format!("-n {RANKS} --checkpoint-every 1s {ocean} {ARGUMENTS}"));
    job.until_all_saved(RANKS);
    pool.machines().iter().for_each(|machine| substitute(&pool, machine, SYSTEM_LIBRARY));
    let victim = job.history().machine_of(0);
    pool.destroy(&[&victim]);
    job.until_events("it paused", |history| history.pause().is_some());
    let reason = job.history().pause().unwrap();
    assert!(reason.contains("libm.so.6") && !reason.contains("memory"), "{reason}");
    pool.machines().iter().for_each(|machine| pool.host(machine).script(&format!("umount --lazy {SYSTEM_LIBRARY}")));
    assert_right(&job.finish().succeeded(), &lane, &pool);
}
