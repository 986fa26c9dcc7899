//! Jobs that once stood still for good, or did so without saying why.

use holdfast_protocol::pool::Protect;
use holdfast_sim::{Campaign, DiskFate, Fault, Fault::*, Scenario, Target::*, When, When::At, run_seeds};

use crate::THREADS;

const TIMINGS: u64 = 40;

fn after(mark: &'static str, count: u64, delay: u64) -> When {
    When::After { mark, count, delay }
}

fn deaf(machine: usize) -> Fault {
    Isolate { targets: vec![Any(machine)], outwards: false, inwards: true, lasting: 100_000 }
}

fn completes(scenario: impl Fn(u64) -> Scenario + Sync) -> Campaign {
    let campaign = run_seeds(0..TIMINGS, THREADS, scenario);
    assert!(campaign.failures.is_empty(), "{} fail: {:?}", campaign.failures.len(), campaign.failures);
    assert_eq!(campaign.marks.get("a job completes"), Some(&TIMINGS));
    campaign
}

#[test]
fn draining_machines_keep_the_votes_that_a_dead_coordinator_cannot_take_over() {
    completes(|seed| {
        let burst = Burst(vec![Drain(Any(0)), Drain(HolderOf(0, 0)), Destroy(HolderOf(0, 1))]);
        Scenario { slots: 2, ..Scenario::plain(seed, 4, 2) }.with(At(4_000), Drain(Any(3))).with(At(5_000), burst)
    });
}

#[test]
fn proposals_reach_draining_voters_when_the_only_other_has_dead_links_to_them() {
    completes(|seed| {
        let dead = |other| DeadLink { ends: (Any(3), Any(other)), both_ways: true };
        let drains = Burst((0..3).map(|machine| Drain(Any(machine))).collect());
        Scenario::plain(seed, 4, 4).with(At(3_000), Burst(vec![dead(1), dead(2)])).with(At(5_000), drains)
    });
}

#[test]
fn a_deaf_machine_is_given_up_though_all_that_it_knows_but_one_have_restarted() {
    let campaign = completes(|seed| {
        let restart = |machine| Restart(Any(machine), DiskFate::Same, 100);
        (1..4).fold(Scenario::plain(seed, 5, 5).with(At(4_000), deaf(4)), |scenario, machine| {
            scenario.with(At(3_000 + 1_200 * machine as u64), restart(machine))
        })
    });
    assert!(campaign.simulated < TIMINGS * 50_000, "jobs have waited for it to hear again");
}

#[test]
fn draining_voters_give_up_the_only_other_coordinator_if_it_goes_deaf() {
    completes(|seed| {
        let drains = Burst(vec![Drain(Any(1)), Drain(Any(2))]);
        Scenario { limits_wait: false, ..Scenario::plain(seed, 3, 3) }
            .with(At(4_000), drains)
            .with(after("decree Drain", 2, 12), deaf(0))
    });
}

#[test]
fn a_silent_launcher_does_not_hide_that_the_archive_is_down() {
    completes(|seed| {
        let restarted = after("a job is restarted from its archive", 1, 50);
        Scenario { archived: true, calm_at: 100_000, ..Scenario::plain(seed, 3, 3) }
            .with(after("a generation is archived", 1, 0), Burst(vec![Cancel(0), ArchiveOutage(60_000)]))
            .with(restarted, IsolateLauncher(50_000))
    });
}

#[test]
fn a_rollback_keeps_both_replicas_that_have_stayed_in_the_pool() {
    completes(|seed| {
        // One replica has yet to hear the last roll call, and the other is lost as soon as the restore begins.
        let mut scenario = Scenario { slots: 2, ..Scenario::plain(seed, 6, 4) }
            .with(At(4_000), Slow(HolderOf(3, 1), 300, 1_500))
            .with(At(4_000 + 23 * seed), KillRank(0))
            .with(after("a holder is queried", 1, 0), Destroy(HolderOf(3, 0)));
        scenario.jobs[0].protect = Protect::Global;
        scenario
    });
}

#[test]
fn ranks_piggyback_nothing_after_an_overflow_until_it_is_stable() {
    let campaign = completes(|seed| {
        let copyset = [HostOf(3), HolderOf(3, 0), HolderOf(3, 1)].map(|it| Restart(it, DiskFate::Same, 2_000));
        let mut scenario = Scenario { cores: 2, log_budget: 8_000, ..Scenario::plain(seed, 9, 14) };
        (scenario.delays.link, scenario.delays.disk) = (1, 150);
        let program = &mut scenario.jobs[0].program;
        (program.rounds, program.pace, program.pipeline) = (150, 21, true);
        (program.clock_rate, program.wildcard_rate, program.print_rate) = (100, 0, 4);
        scenario.with(At(2_200 + seed % 40 * 15), Burst(copyset.to_vec()))
    });
    assert!(campaign.marks.contains_key("ranks have piggybacked their own determinants"));
    assert!(campaign.marks.contains_key("journals are completed from what survivors have heard"));
}

#[test]
fn a_job_says_that_it_waits_for_the_stalled_disk_of_a_replica_that_has_rejoined() {
    completes(|seed| {
        let copyset = [HolderOf(0, 0), HolderOf(0, 1), HostOf(0)].map(|machine| Pause(machine, 6_000));
        Scenario { sync_determinants: true, slots: 2, ..Scenario::plain(seed, 11, 6) }
            .with(At(4_000), StallDisk(HolderOf(0, 0), 50_000))
            .with(At(4_500), Burst(copyset.to_vec()))
    });
}
