//! Several programs in one job give what they give under stock MPICH, whichever of them is lost.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::programs::{compile_with, repository, shipped};
use holdfast_testbed::site::Site;

use crate::trial::{hardware, judge, pool};

/// Stdout and the logs of the three components, which are then removed.
pub fn take_output(site: &Site, stdout: String) -> [String; 4] {
    let [ocean, air, server] = ["component.0", "component.1", "io/component.2"].map(|name| {
        let path = site.path("work").join(name);
        let log = fs::read_to_string(&path).unwrap();
        fs::remove_file(path).unwrap();
        log
    });
    [stdout, ocean, air, server]
}

/// Builds the programs, and returns what stock MPICH makes of them in so many steps.
pub fn oracle(site: &Site, steps: u32) -> [String; 4] {
    let work = site.path("work");
    for name in ["ocean", "air", "server"] {
        compile_with("mpicc.mpich", "tests/programs/coupled.c", &work.join(name)).unwrap();
    }
    fs::create_dir(work.join("io")).unwrap();
    fs::write(work.join("air.sh"), "#!/bin/sh\nexec ./air \"$@\" more\n").unwrap();
    fs::set_permissions(work.join("air.sh"), fs::Permissions::from_mode(0o755)).unwrap();
    let server = format!("-n 1 -wdir {0}/io {0}/server {steps}", work.display());
    let lines = format!("# A comment.\n-n 2 ./ocean {steps}\n-n 2 -env FORCING wind ./air.sh {steps}\n{server}\n");
    fs::write(work.join("programs"), lines).unwrap();
    let stock = site.start("stock", site.command(&site.desk, "mpiexec.mpich").args(["-configfile", "programs"]));
    take_output(site, stock.finish().succeeded().stdout)
}

#[test]
fn mpiexec_runs_several_programs_from_its_command_line_or_a_configfile() {
    let lane = Lane::narrow();
    let site = Site::open(lane.cores());
    let expected = oracle(&site, 3);
    let line = "-n 2 ./ocean 3 : -np 2 -env FORCING wind ./air.sh 3 : -wdir io ./server 3";
    for arguments in [line, "-configfile programs"] {
        let job = site.start("mpiexec", site.command(&site.desk, &shipped("mpiexec")).args(arguments.split(' ')));
        assert_eq!(take_output(&site, job.finish().succeeded().stdout), expected, "{arguments}");
    }
}

#[test]
fn an_option_that_would_have_no_effect_is_refused() {
    let lane = Lane::narrow();
    let site = Site::open(lane.cores());
    for (line, complaint) in [
        ("-n 1 true : -n 1 --machines 3 true", "the job's options first"),
        ("-n 1 true :", "after `:`"),
        ("-n 1 : -n 1 true", "no program before"),
        ("-n 1 --machines 3 --detach true", "cannot be used with"),
    ] {
        let refusal = site.holdfast("run", line).finish();
        assert!(refusal.code != Some(0) && refusal.stderr.contains(complaint), "{line}: {}", refusal.stderr);
        assert_eq!(refusal.stderr.lines().count(), 1, "{}", refusal.stderr);
    }
}

#[test]
fn staged_programs_of_one_job_each_outlive_the_loss_of_their_machine() {
    let lane = Lane::take();
    let mut pool = pool(&lane, 7, hardware(&lane, 1));
    let expected = oracle(&pool.site, 240);
    // Each host has a /dev/shm of its own.
    let source = repository().join("tests/programs/coupled.c");
    pool.site.desk.script(&format!("mpicc.mpich -O1 -o /dev/shm/server '{}'", source.display()));
    let programs = "-n 2 ./ocean 240 : -n 2 --env FORCING=wind ./air.sh 240 : -n 1 --wdir io /dev/shm/server 240";
    let mut job = pool.holdfast("run", &format!("--stage --stage-also air --checkpoint-every 500ms {programs}"));
    for rank in [4, 2, 0] {
        job.until_all_saved(5);
        let victim = job.history().machine_of(rank);
        pool.destroy(&[&victim]);
        job.until_recovered_from(&[&victim]);
    }
    let history = judge(job.finish(), &expected[0], &pool);
    assert!(history.restorations().count() >= 3);
    assert_eq!(take_output(&pool.site, expected[0].clone()), expected);
}

#[test]
fn programs_of_one_job_outlive_a_paused_machine_and_a_destroyed_one() {
    let lane = Lane::take();
    let mut pool = pool(&lane, 7, hardware(&lane, 1));
    let expected = oracle(&pool.site, 120);
    let programs = "-n 2 ./ocean 120 : -n 2 --env FORCING=wind ./air.sh 120 : -n 1 --wdir io ./server 120";
    let mut job = pool.holdfast("run", &format!("--checkpoint-every 500ms {programs}"));
    job.until_all_saved(5);
    let [paused, destroyed] = [2, 4].map(|rank| job.history().machine_of(rank));
    pool.freeze(&paused);
    job.until_recovered_from(&[&paused]);
    pool.thaw(&paused);
    job.until_all_saved(5);
    pool.destroy(&[&destroyed]);
    job.until_recovered_from(&[&destroyed]);
    judge(job.finish(), &expected[0], &pool);
    assert_eq!(take_output(&pool.site, expected[0].clone()), expected);
}
