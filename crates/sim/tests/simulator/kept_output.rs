//! Bug E1: what the machines keep of a job's output, if the job ends before that is published.

use holdfast_protocol::cluster::Protect;
use holdfast_protocol::{Lane, Rank};
use holdfast_sim::{Fault::*, Scenario, Target::*, When::*, run_seeds};

use crate::THREADS;

const SEEDS: u64 = 20;

fn printing(seed: u64) -> Scenario {
    let mut scenario = Scenario::plain(seed, 9, 9);
    scenario.jobs[0].program.print_rate = 100;
    scenario
}

/// In how many seeds some unpublished output was kept, and in how many some was dropped.
fn kept_and_dropped(scenario: impl Fn(u64) -> Scenario + Sync) -> [u64; 2] {
    let campaign = run_seeds(0..SEEDS, THREADS, scenario);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert_eq!(campaign.marks["a job fails"], SEEDS);
    ["unpublished output is kept", "unpublished output is dropped"].map(|it| *campaign.marks.get(it).unwrap_or(&0))
}

#[test]
fn an_unprotected_job_that_loses_a_machine_keeps_what_its_launcher_has_missed() {
    let seeds = kept_and_dropped(|seed| {
        let mut scenario = printing(seed);
        scenario.jobs[0].protect = Protect::None;
        scenario.with(At(3_000), PauseLauncher(0, 8_000)).with(At(4_000 + 37 * seed), Destroy(HostOf(8)))
    });
    assert_eq!(seeds, [SEEDS, 0]);
}

#[test]
fn a_job_that_gives_up_a_ranks_copies_keeps_what_the_gate_has_held() {
    let seeds = kept_and_dropped(|seed| {
        let copyset = [HostOf(8), HolderOf(8, 0), HolderOf(8, 1)];
        Scenario { limits_wait: true, ..printing(seed) }.with(At(4_000 + 37 * seed), Burst(copyset.map(Destroy).into()))
    });
    assert_eq!(seeds, [SEEDS, 0]);
}

#[test]
fn a_cancelled_job_keeps_what_its_launcher_has_missed() {
    let [kept, dropped] = kept_and_dropped(|seed| {
        let mut scenario = printing(seed);
        scenario.jobs[0].protect = Protect::None;
        scenario.with(At(4_000 + 37 * seed), Cancel(0))
    });
    assert!(kept > 0 && dropped == 0, "{kept} and {dropped}");
}

/// The checker of output compares what is kept with what was published.
#[test]
fn a_job_that_ends_at_a_differing_replay_keeps_none_of_that() {
    let [_, dropped] = kept_and_dropped(|seed| {
        let mut scenario = Scenario { retries_replays: true, ..printing(seed) };
        let job = &mut scenario.jobs[0];
        (job.program.unrepeatable, job.checkpoint_every) = (Some((Rank(1), Lane::Stdout, 2)), Some(60_000));
        scenario
            .with(At(4_000), KillRank(1))
            .with(After { mark: "a replay is tried again", count: 1, delay: 0 }, Cancel(0))
    });
    assert!(dropped > 0);
}
