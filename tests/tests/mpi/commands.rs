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

/// `make portability-check` runs them on other systems.
#[test]
fn what_is_shipped_asks_for_no_glibc_newer_than_2_28() {
    let dist = Path::new(&shipped("holdfast")).ancestors().nth(2).expect("dist/bin/holdfast").to_owned();
    let files = ["bin", "lib"].into_iter().flat_map(|it| dist.join(it).read_dir().expect("it is there")).flatten();
    let mut seen = 0;
    for file in files {
        let headers =
            Command::new("objdump").arg("-p").arg(file.path()).output().expect("binutils is installed").stdout;
        for version in String::from_utf8_lossy(&headers).split("GLIBC_2.").skip(1) {
            let minor: u32 = version.split(['.', '\n']).next().and_then(|it| it.parse().ok()).expect("a number");
            assert!(minor <= 28, "{} needs glibc 2.{minor}", file.path().display());
            seen += 1;
        }
    }
    assert!(seen > 20, "only {seen} versions were found");
}
