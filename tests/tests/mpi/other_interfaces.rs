//! Programs that were built for the MPI-5 standard's binary interface or for Open MPI's, with those MPIs' own headers.

use std::fs;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::site::Site;

use crate::stage::{Stage, build, in_repository};

fn compilers() -> [String; 2] {
    ["mpich/bin/mpicc_abi", "openmpi/bin/mpicc"]
        .map(|it| in_repository("build/other-mpis").join(it).display().to_string())
}

#[test]
fn every_kind_of_argument_is_converted_also_behind_a_wrapper_script() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    fs::write(site.path("work/job.sh"), "./conversions").expect("the folder is ours");
    for compiler in compilers().into_iter().chain(["mpicc.mpich".into()]) {
        let program = build(&site, &compiler, "tests/programs/conversions.c", "");
        for command in [&*program, "sh job.sh"] {
            let stdout = site.holdfast("run", &format!("-n 3 --machines 3 {command}")).finish().succeeded().stdout;
            assert_eq!(stdout, "3 ranks converted\n", "{compiler}");
        }
    }
}

/// The figures are what MPICH 4.0.2 and Open MPI 5.0 print.
#[test]
fn a_structure_has_the_bounds_of_the_mpi_that_its_program_was_built_for() {
    let lane = Lane::take();
    let (site, [_, open_mpi]) = (Site::open(lane.cores()), compilers());
    let cases = [("mpicc.mpich", "0+17 0+24 0+16 0+24", "0+17 1+17"), (&open_mpi, "0+24 0+18 0+9 9+9", "0+24 1+24")];
    for (compiler, disputed, copies) in cases {
        let program = build(&site, compiler, "tests/programs/bounds.c", "");
        let stdout = site.holdfast("run", &format!("-n 1 {program}")).finish().succeeded().stdout;
        let expected = format!("0+24 0+18 0+18 0+18 {disputed} \n0+18 1+18 0+0 0+0 {copies}");
        assert_eq!(stdout.trim(), expected, "{compiler}");
    }
}

#[test]
fn probes_tests_and_cancels_replay_through_the_standard_interface() {
    let mut stage = Stage::new();
    let program = build(&stage.pool.site, &compilers()[0], "tests/programs/modes.c", "");
    let mut job = stage.lose_machines(8, &program);
    job.until_printed(3);
    fs::write(stage.pool.site.path("work/enough"), "").expect("the folder is ours");
    let report = stage.finish(job).stdout;
    assert!(report.lines().zip(1..).all(|(line, number)| line == format!("{number}: 0 disputes")), "{report}");
}
