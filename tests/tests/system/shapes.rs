//! Programs of other shapes than the solver's, on shared cores.

use holdfast_testbed::cores::Lane;
use holdfast_testbed::event::{History, Kind};
use holdfast_testbed::programs;
use holdfast_testbed::site::Site;

use crate::trial::{OFTEN, hardware, judge, pool};

const RANKS: usize = 24;

/// Runs an example on four machines and a spare, destroys one, and waits until the spare has its ranks.
fn lose_a_machine_under(example: &str, steps: usize) -> History {
    let lane = Lane::take();
    let mut pool = pool(&lane, 5, hardware(&lane, RANKS / 4));
    let program = programs::compile(&format!("examples/{example}/{example}.c"), &pool.site.path("work"));
    let command = format!("{program} --grid-for {RANKS} --steps {steps} --report-every 1");
    let expected = programs::oracle(2, lane.cores(), &command);
    let mut job = pool.holdfast("run", &format!("-n {RANKS} {OFTEN} {command}"));
    job.until_all_saved(RANKS);
    job.until_printed(10);
    let victim = job.history().machine_of(7);
    pool.destroy(&[&victim]);
    job.until_recovered_from(&[&victim]);
    let history = judge(job.finish(), &expected, &pool);
    assert!(!history.kinds().any(|kind| matches!(kind, Kind::Paused { .. })), "the job said that it was paused");
    history
}

#[test]
fn a_polling_program_keeps_its_bytes_through_a_loss() {
    lose_a_machine_under("particles", 120);
}

#[test]
fn every_shape_prints_the_same_on_any_mpi_and_any_number_of_ranks() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    for example in ["cartesian", "transposes"] {
        let program = programs::compile(&format!("examples/{example}/{example}.c"), &site.path("work"));
        let command = format!("{program} --grid-for 12 --steps 2 --report-every 1");
        let printed = site.holdfast("run", &format!("-n 12 --machines 3 {command}")).finish().succeeded().stdout;
        assert_eq!((printed.lines().count(), printed), (2, programs::oracle(2, lane.cores(), &command)), "{example}");
    }
}

#[test]
fn a_deep_multigrid_keeps_its_bytes_through_a_loss_and_all_of_its_time_is_accounted_for() {
    let history = lose_a_machine_under("deep", 120);
    let mut spent =
        history.kinds().filter_map(|kind| if let Kind::TimeSpent(parts) = kind { Some(parts) } else { None });
    let parts = spent.next_back().expect("the time is told before the end");
    let elapsed = history.0.last().unwrap().time - history.0[0].time;
    assert!((parts.values().sum::<f64>() - elapsed).abs() < 1.0, "{parts:?} in {elapsed} s");
    assert!(["useful", "detection", "restore"].iter().all(|part| parts[*part] > 0.0), "{parts:?}");
}

#[test]
fn a_loop_of_empty_polls_does_not_record_every_clock_reading() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    let program = programs::compile("tests/programs/busy_wait.c", &site.path("work"));
    let ticks: u32 =
        site.holdfast("run", &format!("-n 2 {program}")).finish().succeeded().stdout.trim().parse().unwrap();
    assert!((10..5_000).contains(&ticks), "the clock ticked {ticks} times in a second");
}
