//! One-sided communication, MPI-4, threads and MPI-IO, with faults in the middle of their epochs.

use std::fs;
use std::process::Command;

use holdfast_testbed::cores::{self, Lane};
use holdfast_testbed::job::Job;
use holdfast_testbed::site::Site;

use crate::stage::{Stage, build, in_repository, output};

const RANKS: usize = 8;

/// The program must repeat what it prints under stock MPICH until it finds a file named `enough`.
fn gives_stock_bytes_despite_faults(mut stage: Stage, command_line: &str) {
    let mut job = stage.lose_machines(RANKS, command_line);
    stage.pool.until_status("all that is left of the pool coordinates it", |status| {
        status.machines.len() == 4 && status.coordinators().len() == 4
    });
    let paused = job.history().machine_of(3);
    stage.pool.freeze(&paused);
    job.until_recovered_from(&[&paused]);
    stage.pool.thaw(&paused);
    job.until_printed(job.stdout().lines().count() + 2);
    job.until("it printed its first line again", |job| {
        let stdout = job.stdout();
        stdout.lines().skip(1).any(|line| Some(line) == stdout.lines().next())
    });
    fs::write(stage.pool.site.path("work/enough"), "").expect("the folder is ours");
    let printed = stage.finish(job).stdout;

    let mut stock = Command::new("taskset");
    stock.args(["-c", &cores::list(stage.cores()), "mpiexec.mpich", "-n", &RANKS.to_string()]);
    // The mpi4py wheel wants MPICH under the name that it has outside Debian.
    let library = output(Command::new("gcc").arg("-print-file-name=libmpich.so.12"));
    std::os::unix::fs::symlink(library.trim(), stage.pool.site.path("work/libmpi.so.12")).expect("the folder is ours");
    stock
        .env("LD_LIBRARY_PATH", stage.pool.site.path("work"))
        .env("MPI4PY_MPIABI", "mpich")
        .env("UCX_LOG_LEVEL", "error");
    let cycle = output(stock.current_dir(stage.pool.site.path("work")).args(command_line.split_whitespace()));
    assert!(printed.len() > cycle.len() && printed == cycle.repeat(printed.len() / cycle.len()), "{cycle}\n{printed}");
}

fn c_gives_stock_bytes_despite_faults(name: &str, arguments: &str) {
    let stage = Stage::new();
    let program = build(&stage.pool.site, "mpicc.mpich", &format!("tests/programs/{name}.c"), "");
    gives_stock_bytes_despite_faults(stage, &format!("{program} {arguments}"));
}

#[test]
fn every_kind_of_epoch_applies_each_operation_once() {
    c_gives_stock_bytes_despite_faults("windows", "");
}

#[test]
fn fences_replay_although_their_waits_are_not_recorded() {
    c_gives_stock_bytes_despite_faults("windows", "fences");
}

#[test]
fn sessions_persistent_collectives_and_partitions_replay() {
    c_gives_stock_bytes_despite_faults("persistent", "");
}

#[test]
fn threads_replay_in_the_order_in_which_they_first_called() {
    c_gives_stock_bytes_despite_faults("threads", "");
}

#[test]
fn python_threads_replay_although_they_share_the_interpreters_lock() {
    let [python, script] = ["build/python/bin/python", "tests/programs/threads.py"].map(in_repository);
    gives_stock_bytes_despite_faults(Stage::new(), &format!("{} {}", python.display(), script.display()));
}

#[test]
fn views_shared_pointers_and_atomic_mode_write_each_byte_once() {
    c_gives_stock_bytes_despite_faults("parallel_file", "");
}

#[test]
fn parallel_hdf5_writes_the_same_files() {
    let stage = Stage::new();
    let options = "-I/usr/include/hdf5/mpich -lhdf5_mpich";
    let program = build(&stage.pool.site, "mpicc.mpich", "tests/programs/hdf5_file.c", options);
    gives_stock_bytes_despite_faults(stage, &program);
}

/// Runs a program on three ranks that take no checkpoint, until it has printed a line.
fn until_first_line(stage: &Stage, name: &str, argument: &str) -> Job {
    let program = build(&stage.pool.site, "mpicc.mpich", &format!("tests/programs/{name}.c"), "");
    let mut job = stage.pool.holdfast("run", &format!("-n 3 --checkpoint-every 600s {program} {argument}"));
    job.until_printed(1);
    job
}

fn destroy_first_two_ranks(stage: &mut Stage, job: &mut Job) {
    let machine = job.history().machine_of(0);
    assert_eq!(job.history().machine_of(1), machine);
    stage.pool.destroy(&[&machine]);
}

#[test]
fn a_replay_serves_no_request_before_what_caused_it() {
    for wait in ["", "in-a-fence"] {
        let mut stage = Stage::new();
        let mut job = until_first_line(&stage, "overtaken", wait);
        destroy_first_two_ranks(&mut stage, &mut job);
        fs::write(stage.pool.site.path("work/enough"), "").expect("the folder is ours");
        assert_eq!(stage.finish(job).stdout, "first 1\nthen 2\n");
    }
}

fn threads_that_cannot_replay_are_stopped_and_named(how: &str) {
    let mut stage = Stage::new();
    let marker = stage.pool.site.path("work/other-order");
    let mut job = until_first_line(&stage, "locked", &format!("{} {how}", marker.display()));
    fs::write(marker, "").expect("the folder is ours");
    destroy_first_two_ranks(&mut stage, &mut job);
    let outcome = job.finish();
    assert_ne!(outcome.code, Some(0));
    assert!(outcome.stderr.contains("rank 0 is not deterministic: on replay, its threads"), "{}", outcome.stderr);
}

#[test]
fn threads_whose_lock_forbids_their_recorded_order_are_stopped_and_named() {
    threads_that_cannot_replay_are_stopped_and_named("");
}

#[test]
fn threads_that_spin_on_such_a_lock_are_stopped_and_named() {
    threads_that_cannot_replay_are_stopped_and_named("spin");
}

#[test]
fn threads_that_poll_such_a_lock_on_a_timer_are_stopped_and_named() {
    threads_that_cannot_replay_are_stopped_and_named("poll");
}

#[test]
fn a_replay_waits_for_a_thread_that_was_slow_the_first_time_too() {
    let mut stage = Stage::new();
    let mut job = until_first_line(&stage, "slow_thread", "");
    destroy_first_two_ranks(&mut stage, &mut job);
    fs::write(stage.pool.site.path("work/enough"), "").expect("the folder is ours");
    assert_eq!(stage.finish(job).stdout, "sent\n");
}

#[test]
fn an_origin_that_fetches_goes_first_only_if_an_earlier_one_waits_for_it() {
    let mut stage = Stage::new();
    let program = build(&stage.pool.site, "mpicc.mpich", "tests/programs/fetches.c", "");
    let mut job = stage.lose_machines(RANKS, &program);
    job.until_printed(job.stdout().lines().count() + 1);
    fs::write(stage.pool.site.path("work/enough"), "").expect("the folder is ours");
    let printed = stage.finish(job).stdout;
    assert!(printed.lines().all(|line| line == "0 wrong"), "{printed}");
}

#[test]
fn active_epochs_are_applied_in_rank_order_and_within_the_window() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    let program = build(&site, "mpicc.mpich", "tests/programs/ordered.c", "");
    for options in ["-n 1", "-n 7 --machines 3", "-n 70"] {
        assert_eq!(site.holdfast("run", &format!("{options} {program}")).finish().succeeded().stdout, "0 wrong\n");
    }
}
