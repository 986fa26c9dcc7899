//! Each example gives the bytes of an undisturbed run while it loses machines.

use std::fs;

use holdfast_testbed::programs::shipped;

use crate::stage::{Stage, build, in_repository};

const RANKS: usize = 8;

/// Compares stdout, and the files that the program writes.
fn survives(mut stage: Stage, command_line: &str, lines: usize, files: &[&str]) {
    let work = stage.pool.site.path("work");
    let take_files = || -> Vec<Vec<u8>> {
        let take = |path| fs::read(&path).and_then(|bytes| fs::remove_file(path).map(|()| bytes));
        files.iter().map(|name| take(work.join(name)).expect("the program wrote it")).collect()
    };
    let (expected, expected_files) = (stage.undisturbed(RANKS, command_line), take_files());
    assert_eq!(expected.lines().count(), lines);
    assert!(stage.losing_machines(RANKS, command_line).stdout == expected, "the output differs");
    assert!(take_files() == expected_files, "the files differ");
}

#[test]
fn fortran_writes_the_same_netcdf_file() {
    let stage = Stage::new();
    let heat = build(&stage.pool.site, &shipped("mpifort"), "examples/netcdf/heat.f90", "-I/usr/include -lnetcdff");
    survives(stage, &format!("{heat} 30000"), 600, &["heat.nc"]);
}

#[test]
fn python_with_the_mpi4py_wheel_saves_the_same_array() {
    let [python, waves] = ["build/python/bin/python", "examples/python/waves.py"].map(in_repository);
    assert!(python.exists(), "run `make build/python/ready`");
    survives(Stage::new(), &format!("{} {} 20000", python.display(), waves.display()), 400, &["waves.npy"]);
}

#[test]
fn openmp_threads_are_restored_with_their_rank() {
    let stage = Stage::new();
    let life = build(&stage.pool.site, &shipped("mpicc"), "examples/openmp/life.c", "-fopenmp");
    survives(stage, &format!("{life} 10000"), 200, &[]);
}

#[test]
fn a_restored_master_hands_out_work_as_it_did_before() {
    let stage = Stage::new();
    let primes = build(&stage.pool.site, &shipped("mpicc"), "examples/master_worker/primes.c", "");
    survives(stage, &format!("{primes} 150"), 150, &[]);
}
