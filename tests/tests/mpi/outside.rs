//! Debian's prebuilt binaries, which nobody here wrote or compiled.

use std::fs;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::site::Site;

use crate::stage::Stage;

const SCALAPACK: &str = "/usr/lib/x86_64-linux-gnu/scalapack";

/// What ScaLAPACK's tester of LU factorisation reads. It tries every combination.
fn lu_problems(sizes: &[usize]) -> String {
    let (count, sizes) = (sizes.len(), sizes.iter().map(usize::to_string).collect::<Vec<_>>().join(" "));
    let (blocks, right_sides, grids) = ("2\n8 13", "1\n3\n1\n3", "2\n2 4\n4 2");
    format!("'LU'\n'Holdfast'\n'unused'\n6\n{count}\n{sizes}\n{sizes}\n{blocks}\n{right_sides}\n{grids}\n1.0\nF\n")
}

#[test]
fn scalapack_passes_its_own_checks_while_machines_are_destroyed() {
    scalapack_passes("mpich-tests");
}

#[test]
fn so_does_the_scalapack_that_was_built_for_open_mpi() {
    scalapack_passes("openmpi-tests");
}

fn scalapack_passes(build: &str) {
    let mut stage = Stage::new();
    let sizes: Vec<usize> = (0..20).map(|index| 500 + 7 * index).collect();
    fs::write(stage.pool.site.path("work/LU.dat"), lu_problems(&sizes)).expect("the folder is ours");
    let report = stage.losing_machines(8, &format!("{SCALAPACK}/{build}/xdlu")).stdout;
    assert_eq!(
        report.lines().filter(|line| line.starts_with("WALL") && line.ends_with("PASSED")).count(),
        80,
        "{report}"
    );
    assert!(report.contains(" 80 tests completed and passed residual checks"), "{report}");
}

#[test]
fn netpipe_finds_every_byte_intact_within_and_between_machines() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    // The other options ask for receives that are posted early, and for synchronous sends.
    for (machines, mode) in [(1, ""), (2, "-a"), (2, "-S")] {
        let arguments = format!("-n 2 --machines {machines} /usr/bin/NPmpich2 -i -n 5 -u 1048576 {mode}");
        let report = site.holdfast("run", &arguments).finish().succeeded().stderr;
        assert!(report.matches("Integrity check passed").count() > 30 && !report.contains("failed"), "{report}");
    }
}
