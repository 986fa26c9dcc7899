//! `mpiexec` and the compiler commands, as job scripts and build systems use them.

use std::path::Path;
use std::process::Command;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::programs::shipped;
use holdfast_testbed::site::Site;

use crate::stage::{in_repository, output};

#[test]
fn cmake_finds_us_for_c_cxx_and_fortran_and_mpiexec_runs_the_results() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    let (mpiexec, build) = (shipped("mpiexec"), site.path("work/build"));
    let home = Path::new(&mpiexec).ancestors().nth(2).expect("dist/bin/mpiexec");
    output(
        Command::new("cmake")
            .env("MPI_HOME", home)
            .arg("-B")
            .arg(&build)
            .arg(in_repository("tests/programs/languages")),
    );
    output(Command::new("cmake").arg("--build").arg(&build));

    for language in ["C", "CXX", "Fortran"] {
        let program = build.join(format!("sum_{language}"));
        assert_eq!(output(&mut Command::new(&program)), "Holdfast 0\n", "{language} alone, by its run path");
        let mut command = site.command(&site.desk, &mpiexec);
        command.args(["-np", "4", "--bind-to", "core", "-env", "UNUSED", "1"]).arg(program);
        assert_eq!(site.start("mpiexec", &mut command).finish().succeeded().stdout, "Holdfast 6\n", "{language}");
    }
}

#[test]
fn mpiexec_refuses_what_it_cannot_do_in_one_line() {
    for arguments in
        [&["--frobnicate", "true"][..], &["-n"], &["-n", "2"], &["true", ":", "-n", "2"], &["-configfile", "/none"]]
    {
        let refusal = Command::new(shipped("mpiexec")).args(arguments).output().expect("it runs");
        assert_eq!((refusal.status.code(), String::from_utf8_lossy(&refusal.stderr).lines().count()), (Some(2), 1));
    }
}
