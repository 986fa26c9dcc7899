//! Mistakes get one clear line, and however a job ends it leaves nothing behind.

use holdfast_testbed::cores::Lane;
use holdfast_testbed::job::{Job, Outcome};
use holdfast_testbed::process::Signal;
use holdfast_testbed::site::Site;
use holdfast_testbed::{programs, wait};

use crate::trial::{RANKS, hardware, ocean, oracle, pool};

fn site() -> (Site, Lane) {
    let lane = Lane::take();
    (Site::open(lane.cores()), lane)
}

#[track_caller]
fn assert_one_line(command: Job, naming: &str) {
    let Outcome { code, stdout, stderr, .. } = command.finish();
    assert!(code.is_some_and(|code| code != 0), "it ended with {code:?}: {stderr}");
    assert_eq!(stdout, "");
    assert!(stderr.lines().count() == 1 && stderr.contains(naming), "wanted one line with `{naming}`:\n{stderr}");
}

#[track_caller]
fn assert_clean(site: &Site) {
    assert_eq!(site.leftovers(), [""; 0]);
}

#[test]
fn a_missing_program_is_named() {
    let (site, _lane) = site();
    assert_one_line(site.holdfast("run", "-n 4 --machines 3 ./no-such-model"), "no-such-model");
    assert_clean(&site);
}

#[test]
fn a_program_without_mpi_is_refused() {
    let (site, _lane) = site();
    assert_one_line(site.holdfast("run", "-n 4 --machines 3 /bin/true"), "MPI");
    assert_clean(&site);
}

#[test]
fn a_bad_option_is_named() {
    let (site, _lane) = site();
    assert_one_line(site.holdfast("run", &format!("-n 4 --colour blue {}", ocean(1, 1))), "--colour");
    assert_one_line(site.holdfast("run", &format!("-n 4 --checkpoint-every soon {}", ocean(1, 1))), "soon");
}

#[test]
fn a_port_in_use_is_named() {
    let lane = Lane::take();
    let pool = pool(&lane, 1, hardware(&lane, 1));
    let address = pool.contacts();
    let mut second = pool.site.command(pool.host("m1"), &programs::shipped("holdfast"));
    second.args(["agent", "--name", "other", "--listen", &address, "--join", &address, "--data-dir", "other"]);
    assert_one_line(pool.site.start("agent", second.args(["--slots", "1"])), &address);
}

#[test]
fn an_unreachable_pool_is_named() {
    let (site, _lane) = site();
    // One address refuses, and the other is silent.
    let pool = "--pool 127.0.0.1:7400,198.18.0.9:7400";
    let (run, status) = (site.holdfast("run", &format!("{pool} -n 4 {}", ocean(1, 1))), site.holdfast("status", pool));
    assert_one_line(run, "198.18.0.9:7400");
    assert_one_line(status, "198.18.0.9:7400");
}

#[test]
fn a_crash_that_repeats_is_reported_after_a_few_tries() {
    let (site, _lane) = site();
    let crash = programs::compile("tests/programs/crash.c", &site.path("work"));
    let outcome = site.holdfast("run", &format!("-n 4 --machines 3 {crash}")).finish();
    assert!(outcome.code.is_some_and(|code| code != 0));
    for fact in ["rank 2", "SIGSEGV", "the sea is too deep"] {
        assert!(outcome.stderr.contains(fact), "the report lacks `{fact}`:\n{}", outcome.stderr);
    }
    assert!((1..=5).contains(&outcome.history.restorations().count()));
    assert_clean(&site);
}

#[test]
fn a_signal_that_a_program_sends_itself_is_its_own_fault() {
    let (site, _lane) = site();
    let crash = programs::compile("tests/programs/crash.c", &site.path("work"));
    for (how, code) in [("raise", 143), ("kill", 137)] {
        let outcome = site.holdfast("run", &format!("-n 4 --machines 3 {crash} {how}")).finish();
        assert_eq!(outcome.code, Some(code), "{}", outcome.stderr);
    }
}

#[test]
fn the_jobs_exit_code_is_the_launchers() {
    let (site, _lane) = site();
    let outcome = site.holdfast("run", &format!("-n 4 --machines 3 {} --steps 0", ocean(1, 1))).finish();
    assert_eq!(outcome.code, Some(2), "{}", outcome.stderr);
    assert!(outcome.stderr.contains("usage: ocean"));
    assert_clean(&site);
}

#[test]
fn on_two_machines_the_job_says_that_nothing_can_be_saved() {
    let (site, lane) = site();
    let ocean = ocean(100, 1);
    let outcome =
        site.holdfast("run", &format!("-n 8 --machines 2 --checkpoint-every 1s {ocean}")).finish().succeeded();
    assert!(outcome.stderr.contains("nothing can be saved"), "{}", outcome.stderr);
    assert!(outcome.history.last_saved().is_empty());
    assert_eq!(outcome.stdout, oracle(&lane, &ocean));
    assert_clean(&site);
}

/// A job on a local pool that would run for hours, in a process group of its own as at a terminal.
fn endless_job(site: &Site) -> Job {
    let mut command = site.command(&site.desk, "setsid");
    command.args([&programs::shipped("holdfast"), "run", "-n", &RANKS.to_string(), "--machines", "8"]);
    let mut job = site.start("run", command.args(ocean(1_000_000, 1).split(' ')));
    job.until_printed(3);
    job
}

#[test]
fn ctrl_c_leaves_nothing_behind() {
    let (site, _lane) = site();
    let job = endless_job(&site);
    job.process().signal_group(Signal::INT);
    assert_ne!(job.finish().code, Some(0));
    assert_clean(&site);
}

#[test]
fn a_local_pool_does_not_outlive_a_killed_launcher() {
    let (site, _lane) = site();
    endless_job(&site).process().signal(Signal::KILL);
    wait::until("the local pool to end", || site.desk.processes().is_empty());
}

#[test]
fn ctrl_c_ends_the_ranks_on_a_named_pool() {
    let lane = Lane::take();
    let pool = pool(&lane, 4, hardware(&lane, 4));
    let mut job = pool.holdfast("run", &format!("-n 16 {}", ocean(1_000_000, 1)));
    job.until_printed(3);
    job.process().signal(Signal::INT);
    let outcome = job.finish();
    assert_ne!(outcome.code, Some(0));
    let gone = |rank: &holdfast_testbed::event::Incarnation| pool.host(&rank.machine).process(rank.pid).is_none();
    wait::until("every rank to end", || outcome.history.incarnations().all(gone));
}

#[test]
fn another_mpis_launcher_is_refused() {
    let (site, _lane) = site();
    let misfit = programs::compile("tests/programs/misfit.c", &site.path("work"));
    let ours = format!("LD_PRELOAD={}", programs::shipped("../lib/libmpich.so.12"));
    for launcher in ["mpiexec.mpich -n 3 env", "env SLURM_STEP_NUM_TASKS=3", "env OMPI_COMM_WORLD_SIZE=3"] {
        let mut command = site.command(&site.desk, "env");
        let outcome = site.start("other", command.args(launcher.split(' ')).args([&ours, &misfit, "0"])).finish();
        assert!(outcome.code != Some(0) && outcome.stderr.contains("holdfast run -n 3"), "{}", outcome.stderr);
    }
    // A batch script is not a step, and may run a program on its own.
    site.start("alone", site.command(&site.desk, "env").args(["SLURM_NTASKS=3", &ours, &misfit, "0"]))
        .finish()
        .succeeded();
}

#[test]
fn a_program_for_open_mpi_2_is_named_as_such_also_behind_a_script() {
    let (site, _lane) = site();
    let (work, source) = (site.path("work"), programs::repository().join("tests/programs/misfit.c"));
    site.desk.script(&format!(
        "cd '{}'; echo 'int ompi_mpi_comm_world;' | gcc -shared -fPIC -Wl,-soname,libmpi.so.20 -o libmpi.so.20 -x c -
        mpicc.mpich -o misfit '{}' -Wl,--no-as-needed libmpi.so.20 -Wl,-rpath,$PWD; echo ./misfit 0 > job.sh",
        work.display(),
        source.display()
    ));
    assert_one_line(site.holdfast("run", "-n 2 ./misfit 0"), "Open MPI");
    assert_one_line(site.holdfast("run", "-q -n 2 sh job.sh"), "Open MPI");
}

#[test]
fn why_a_job_ended_is_on_record_and_an_unsupported_call_is_named_even_if_its_error_is_ignored() {
    let lane = Lane::take();
    let pool = pool(&lane, 3, hardware(&lane, 1));
    let misfit = programs::compile("tests/programs/misfit.c", &pool.site.path("work"));
    let ignored = pool.holdfast("run", &format!("-n 2 {misfit} ignored")).finish().succeeded();
    assert!(ignored.stderr.contains("MPI_Open_port"), "{}", ignored.stderr);
    for arguments in [format!("{misfit} fatal"), format!("{misfit} 3"), ocean(1_000_000, 1)] {
        pool.holdfast("run", &format!("--detach -n 2 {arguments}")).finish().succeeded();
    }
    pool.holdfast("cancel", "4").finish().succeeded();
    wait::until("the launchers to end", || pool.site.desk.processes().iter().all(|it| it.name != "holdfast"));
    for (verb, options) in [("jobs", "--all --json"), ("status", "--json"), ("status", "")] {
        let said = pool.holdfast(verb, options).finish().succeeded().stdout;
        for reason in ["MPI_Open_port: Holdfast does not support", "rank 1 exited with code 3", "by `holdfast cancel`"]
        {
            assert!(said.contains(reason), "`{verb} {options}` lacks `{reason}`:\n{said}");
        }
    }
}
