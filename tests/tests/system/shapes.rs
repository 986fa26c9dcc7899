//! Programs of other shapes than the solver's, on shared cores.

use std::collections::BTreeMap;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::event::{History, Kind};
use holdfast_testbed::job::Outcome;
use holdfast_testbed::pool::{Hardware, Pool};
use holdfast_testbed::process::Signal;
use holdfast_testbed::site::Site;
use holdfast_testbed::{programs, promises};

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

fn time_spent(history: &History) -> &BTreeMap<String, f64> {
    let mut spent =
        history.kinds().filter_map(|kind| if let Kind::TimeSpent(parts) = kind { Some(parts) } else { None });
    spent.next_back().expect("the time is told before the end")
}

#[test]
fn a_polling_program_keeps_its_bytes_through_a_loss() {
    lose_a_machine_under("particles", 120);
}

#[test]
fn a_deep_multigrid_keeps_its_bytes_through_a_loss_and_all_of_its_time_is_accounted_for() {
    let history = lose_a_machine_under("deep", 120);
    let parts = time_spent(&history);
    let elapsed = history.0.last().unwrap().time - history.0[0].time;
    assert!((parts.values().sum::<f64>() - elapsed).abs() < 1.0, "{parts:?} in {elapsed} s");
    assert!(["useful", "detection", "restore"].iter().all(|part| parts[*part] > 0.0), "{parts:?}");
}

#[test]
fn the_account_has_the_time_for_which_messages_wait_for_their_determinants() {
    let lane = Lane::take();
    let pool = pool(&lane, 4, hardware(&lane, 1));
    let program = programs::compile("tests/programs/wildcard_ring.c", &pool.site.path("work"));
    let outcome = pool.holdfast("run", &format!("-n 4 --sync-determinants {program}")).finish().succeeded();
    let parts = time_spent(&outcome.history);
    assert!(parts["logging"] > 0.25 * (parts["useful"] + parts["logging"]), "{parts:?}");
}

#[test]
fn a_rank_that_does_most_of_the_work_is_saved_between_waves_and_those_that_poll_are_not() {
    let lane = Lane::take();
    let machine = |core: &usize| Hardware { cores: vec![*core], ..hardware(&lane, 3) };
    let mut pool = Pool::found(Site::open(lane.cores()), &Vec::from_iter(lane.cores().iter().map(machine)));
    let program = programs::compile("tests/programs/one_busy_rank.c", &pool.site.path("work"));
    let expected = programs::oracle(2, lane.cores(), &format!("{program} 1000 0"));
    let mut job = pool.holdfast("run", &format!("-n 9 {program} 1000 0.1"));
    job.until_events("a rank was saved", |history| !history.last_saved().is_empty());
    job.until_printed(5);
    assert_eq!(Vec::from_iter(job.history().last_saved().into_keys()), [0]);
    let victim = job.history().machine_of(0);
    pool.destroy(&[&victim]);
    job.until_recovered_from(&[&victim]);
    job.until_printed(5);
    job.process().signal(Signal::INT);
    let Outcome { stdout, history, .. } = job.finish();
    assert!(expected.starts_with(&stdout), "the output differs");
    assert_eq!(promises::broken(&history, &pool.harm), [""; 0]);
    assert_eq!(promises::false_alarms(&history, &pool.harm), [""; 0]);
    let restored = history.kinds().filter_map(|kind| match kind {
        Kind::Restored { incarnation, checkpoint } => Some((incarnation.rank, *checkpoint)),
        _ => None,
    });
    assert_eq!(BTreeMap::from_iter(restored), BTreeMap::from([(0, 1), (1, 0), (2, 0)]));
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
