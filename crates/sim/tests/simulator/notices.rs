//! Machines that are taken away on notice, with checkpoints that need much of that time.

use holdfast_protocol::cluster::Protect;
use holdfast_sim::{Circumstance, Fault::*, Rates, Scenario, Target::*, When::*, run, run_seeds};

use crate::THREADS;
use crate::global::under;

/// Bug H900.
#[test]
fn a_job_outlives_a_notice_to_a_whole_copyset() {
    std::thread::scope(|scope| {
        for circumstance in Circumstance::ALL {
            scope.spawn(move || {
                for seed in 0..6 {
                    let outcome = run(&Scenario::copyset_on_notice(seed, circumstance, 14_000, 30_000), false);
                    assert_eq!(
                        (outcome.violation, outcome.endings[0].code),
                        (None, 0),
                        "{circumstance:?}, seed {seed}"
                    );
                }
            });
        }
    });
}

/// Bug H903.
#[test]
fn a_second_copy_that_fails_amid_a_recovery_takes_no_time_from_the_last_copies() {
    let outlives = |seed| {
        let cue = After { mark: "decree Drain", count: 1, delay: 7_000 };
        let scenario = Scenario::copyset_on_notice(seed, Circumstance::AmidRecovery, 14_000, 30_000);
        let outcome = run(&scenario.with(cue, TimeOutLesserTransfers), false);
        assert_eq!((outcome.violation, outcome.endings[0].code), (None, 0), "seed {seed}");
    };
    std::thread::scope(|scope| (0..6).for_each(|seed| drop(scope.spawn(move || outlives(seed)))));
}

#[test]
fn every_promise_holds_while_doomed_ranks_are_copied() {
    let campaign = run_seeds(0..60, THREADS, |seed| under(Protect::Log, Scenario::notices(seed)));
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    for mark in ["decree FirstCopies", "decree HandBack", "a transfer turns away from a machine that is leaving"] {
        assert!(campaign.marks.contains_key(mark), "{mark}");
    }
}

#[test]
fn so_it_does_in_the_runs_whose_ranks_all_go_back() {
    for seed in 0..60 {
        let scenario = Scenario::notices(seed);
        if scenario.jobs[0].protect == Protect::Global {
            assert_eq!(run(&scenario, false).violation, None, "seed {seed}");
        }
    }
}

/// Bug H902.
#[test]
fn a_job_that_waits_long_for_a_move_says_so() {
    let rates = Rates {
        image_bytes: 40 << 30,
        bytes_a_logged_byte: 1,
        link_bytes_a_second: 1 << 30,
        disk_bytes_a_second: 1 << 40,
    };
    let mut scenario = Scenario { rates: Some(rates), calm_at: 300_000, deadline: 900_000, ..Scenario::plain(3, 5, 2) };
    scenario.jobs[0].checkpoint_every = Some(600_000);
    let outcome = run(&scenario.with(At(3_500), Drain(HostOf(0))), true);
    assert_eq!(outcome.violation, None);
    assert!(outcome.trace.iter().any(|line| line.contains("TELLS Paused(\"no rank computes or sends")));
}
