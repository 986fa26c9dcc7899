//! Networks that fail in part, or for long.

use holdfast_sim::{Fault, Fault::*, Outcome, Scenario, Target::*, When::At, run};

/// The job completes whenever the faults begin, each two seconds after the last.
fn outcomes(machines: usize, faults: &[Fault]) -> impl Iterator<Item = Outcome> {
    // Neither a limit on the wait for copies, nor consent to go back.
    (3..300).step_by(15).map(move |seed| {
        let mut scenario = Scenario::plain(seed, machines, machines as u32);
        scenario.faults.extend((0..).map(|turn| At(3_000 + 3 * seed + 2_000 * turn)).zip(faults.iter().cloned()));
        let outcome = run(&scenario, false);
        assert_eq!((&outcome.violation, outcome.endings.first().map(|it| it.code)), (&None, Some(0)), "seed {seed}");
        outcome
    })
}

#[test]
fn dead_links_of_every_kind_cost_no_machine() {
    let dead = |other, both_ways| DeadLink { ends: (HostOf(0), other), both_ways };
    let faults = [dead(HostOf(1), true), dead(HolderOf(0, 0), false), DeadLinkToLauncher(HostOf(0))];
    for outcome in outcomes(6, &faults) {
        assert!(outcome.marks.contains_key("a link is relayed"));
        assert_eq!((outcome.marks.get("decree Lost"), outcome.marks.get("dead links are repaired")), (None, None));
    }
}

#[test]
fn a_machine_that_hears_nobody_is_given_up_and_no_other() {
    let deaf = Isolate { targets: vec![HostOf(5)], outwards: false, inwards: true, lasting: 100_000 };
    for outcome in outcomes(6, &[deaf]) {
        assert!(outcome.duration < 100_000 && !outcome.marks.contains_key("a machine rejoins"));
    }
}

#[test]
fn a_machine_that_never_hears_that_it_has_joined_is_given_up() {
    let outcome = run(&Scenario { limits_wait: true, ..Scenario::random(55_729) }, false);
    assert_eq!(outcome.violation, None);
    assert!(outcome.marks.contains_key("decree Lost"));
}

#[test]
fn a_job_outlasts_minutes_without_a_whole_copyset() {
    let targets = vec![HostOf(11), HolderOf(11, 0), HolderOf(11, 1)];
    for outcome in outcomes(12, &[Isolate { targets, outwards: true, inwards: true, lasting: 150_000 }]).take(5) {
        assert!(outcome.duration > 150_000 && !outcome.marks.contains_key("survivors go back"));
    }
}
