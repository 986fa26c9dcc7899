//! The library itself, through programs that were built against stock MPICH.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::programs::{self, shipped};
use holdfast_testbed::promises;
use holdfast_testbed::site::Site;

use crate::stage::{Stage, build, in_repository, output};

#[test]
fn collectives_are_right_on_both_sides_of_every_change_of_algorithm() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    let program = build(&site, "mpicc.mpich", "tests/programs/collectives.c", "");
    let agreed = |ranks: usize| (1..=ranks).map(|size| format!("{size} ranks agree\n")).collect::<String>();
    assert_eq!(programs::stock(2, lane.cores(), &program), agreed(2), "the test itself is wrong");
    assert_eq!(site.holdfast("run", &format!("-n 36 --machines 4 {program}")).finish().succeeded().stdout, agreed(36));
}

#[test]
fn collectives_in_pieces_are_right_in_every_form_and_keep_their_bits_through_losses() {
    let mut stage = Stage::new();
    let program = build(&stage.pool.site, "mpicc.mpich", "tests/programs/bulk_collectives.c", "");
    let repeated = format!("{program} 7 8");
    let job = stage.lose_machines(8, &repeated);
    fs::write(stage.pool.site.path("work/enough"), "").expect("the folder is ours");
    let (hashes, hash) = (stage.finish(job).stdout, stage.undisturbed(8, &repeated));
    assert_eq!(hashes, hash.repeat(hashes.lines().count().max(1)));
    assert_eq!(stage.undisturbed(67, &format!("{program} 1 2 3 5 6 12 17 24 67")).lines().count(), 1);
}

#[test]
fn reduction_order_names_padding_and_error_classes_are_as_documented() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    let program = build(&site, "mpicc.mpich", "tests/programs/promised.c", "");
    for ranks in [1, 7, 24, 139] {
        assert_eq!(site.holdfast("run", &format!("-n {ranks} {program}")).finish().succeeded().stdout, "kept\n");
    }
}

#[test]
fn an_unsupported_call_ends_the_job_with_its_name() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    let program = build(&site, "mpicc.mpich", "tests/programs/promised.c", "");
    let outcome = site.holdfast("run", &format!("-n 2 {program} some-file")).finish();
    assert_ne!(outcome.code, Some(0));
    assert!(
        outcome.stderr.contains("MPI_Comm_spawn: Holdfast does not support dynamic processes"),
        "{}",
        outcome.stderr
    );
}

#[test]
fn ranks_that_spin_on_clocks_swamp_no_agent_and_replay_every_turn() {
    let mut stage = Stage::new();
    let program = build(&stage.pool.site, "mpicc.mpich", "tests/programs/spin.c", "");
    let outcome = stage.losing_machines(4, &format!("{program} 150"));
    assert_eq!(outcome.stdout, "0 disputes\n".repeat(150));
    assert_eq!(promises::false_alarms(&outcome.history, &stage.pool.harm), [""; 0]);
}

#[test]
fn synchronous_sends_probes_tests_and_cancels_replay_as_they_first_happened() {
    let mut stage = Stage::new();
    let program = build(&stage.pool.site, "mpicc.mpich", "tests/programs/modes.c", "");
    let mut job = stage.lose_machines(8, &program);
    job.until_printed(3);
    fs::write(stage.pool.site.path("work/enough"), "").expect("the folder is ours");
    let report = stage.finish(job).stdout;
    assert!(report.lines().zip(1..).all(|(line, number)| line == format!("{number}: 0 disputes")), "{report}");
}

#[test]
fn a_replay_may_be_answered_before_it_has_made_its_synchronous_send() {
    let mut stage = Stage::new();
    let program = build(&stage.pool.site, "mpicc.mpich", "tests/programs/early.c", "");
    let job = stage.lose_machines(8, &program);
    fs::write(stage.pool.site.path("work/enough"), "").expect("the folder is ours");
    assert_eq!(stage.finish(job).stdout, "done\n");
}

#[test]
fn a_cancelled_synchronous_send_is_either_matched_or_withdrawn() {
    let mut stage = Stage::new();
    let program = build(&stage.pool.site, "mpicc.mpich", "tests/programs/recalls.c", "");
    let mut job = stage.lose_machines(8, &program);
    job.until_printed(3);
    fs::write(stage.pool.site.path("work/enough"), "").expect("the folder is ours");
    let report = stage.finish(job).stdout;
    assert!(report.lines().zip(1..).all(|(line, number)| line == format!("{number}: 0 errors")), "{report}");
    assert_eq!(stage.undisturbed(1, &program), "1: 0 errors\n");
}

fn symbols(library: &Path, which: &str) -> BTreeSet<String> {
    let names = output(Command::new("nm").args(["--dynamic", "--format=just-symbols", which]).arg(library));
    names.lines().map(String::from).collect()
}

#[test]
fn every_symbol_that_a_program_or_binding_may_need_exists() {
    let lib = Path::new(&shipped("holdfast")).parent().expect("dist/bin").with_file_name("lib");
    let stock = output(Command::new("gcc").arg("-print-file-name=libmpich.so.12"));
    let bindings =
        ["libmpichfort_stock.so.12", "libmpichcxx.so.12"].map(|name| symbols(&lib.join(name), "--undefined-only"));
    let mut needed = symbols(Path::new(stock.trim()), "--defined-only");
    needed.extend(symbols(&in_repository("build/other-mpis/mpich/lib/libmpi.so.12"), "--defined-only"));
    needed.retain(|name| {
        ["MPI_", "PMPI_", "MPIX_", "PMPIX_", "MPIR_Dup_fn"].iter().any(|prefix| name.starts_with(prefix))
            || bindings.iter().any(|binding| binding.contains(name))
    });
    assert!(needed.len() > 1000);
    let ours = symbols(&lib.join("libmpich.so.12"), "--defined-only");
    assert_eq!(needed.difference(&ours).collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn the_documents_list_exactly_the_unsupported_calls() {
    let names = |path: &str, after: &str| -> BTreeSet<String> {
        let text = fs::read_to_string(in_repository(path)).expect("it is in the repository");
        let words =
            text.rsplit_once(after).expect("the list is there").1.split(|c: char| !c.is_alphanumeric() && c != '_');
        let calls = words.filter(|word| word.starts_with("MPI_") || word.starts_with("MPIX_"));
        calls.map(|name| name.trim_end_matches("_c").to_owned()).collect()
    };
    let documented = names("docs/supported-mpi.md", "## Every unsupported call");
    assert_eq!(documented, names("crates/mpi/src/calls/unsupported.rs", "unsupported! {"));
}
