//! A copyset loses power just as some rank gets a new process, and comes back with its disks. No survivor goes back.

use holdfast_sim::{DiskFate, Fault, Fault::*, Scenario, Target, Target::*, When, When::At};

use crate::rescues::{TIMINGS, assert_nobody_else_goes_back};

const RANK: u32 = 11;
const RESCUED: &str = "ranks are rescued from disks";

fn reboot(target: Target) -> Fault {
    Restart(target, DiskFate::Same, 4_000)
}

fn power_cut(rank: u32) -> Fault {
    Burst([HostOf(rank), HolderOf(rank, 0), HolderOf(rank, 1)].map(reboot).into())
}

fn after(mark: &'static str, count: u64, delay: u64) -> When {
    When::After { mark, count, delay }
}

/// Every rank reads the clock in every round, and disks are slow.
fn busy(seed: u64, sync_determinants: bool) -> Scenario {
    let mut scenario = Scenario { sync_determinants, slots: 2, ..Scenario::plain(seed, 12, 16) };
    let program = &mut scenario.jobs[0].program;
    (program.clock_rate, program.pace, program.rounds, scenario.delays.disk) = (100, 100, 70, 60);
    scenario
}

/// From at once to 0.9 s.
fn soon(seed: u64) -> u64 {
    seed * seed / 4
}

#[test]
fn just_after_one_of_its_ranks_is_restored() {
    for (syncs, mark, count) in [(false, "decree PiggybacksCollected", 1), (true, "decree ReportReplica", 2)] {
        let scenario = |seed| {
            let lost = busy(seed, syncs).with(At(4_000 + 7 * seed), Destroy(HostOf(RANK)));
            lost.with(after(mark, count, soon(seed)), power_cut(RANK))
        };
        assert_nobody_else_goes_back(scenario, RESCUED);
    }
}

#[test]
fn just_after_a_rank_elsewhere_is_restored() {
    let scenario = |seed| {
        let lost = busy(seed, false).with(At(4_000 + 7 * seed), Destroy(HostOf(RANK)));
        lost.with(after("decree PiggybacksCollected", 1, soon(seed)), power_cut(RANK - 2))
    };
    assert_nobody_else_goes_back(scenario, RESCUED);
}

#[test]
fn just_after_one_of_its_ranks_has_moved() {
    for syncs in [false, true] {
        let scenario = |seed| {
            let drained = busy(seed, syncs).with(At(4_000 + 7 * seed), Drain(HostOf(RANK)));
            drained.with(after("decree Moved", 1, soon(seed)), power_cut(RANK - seed as u32 % 2))
        };
        assert_nobody_else_goes_back(scenario, RESCUED);
    }
}

#[test]
fn just_after_one_of_its_ranks_has_crashed() {
    let scenario = |seed| {
        let crashed = busy(seed, false).with(At(4_000 + 7 * seed), KillRank(RANK));
        crashed.with(after("decree Crashed", 1, soon(seed)), power_cut(RANK))
    };
    assert_nobody_else_goes_back(scenario, RESCUED);
}

#[test]
fn again_just_after_it_has_been_rescued() {
    let scenario = |seed| {
        let first = Scenario { calm_at: 40_000, ..busy(seed, false) }.with(At(4_000 + 7 * seed), power_cut(RANK));
        first.with(after(RESCUED, 1, soon(seed)), power_cut(RANK))
    };
    assert_nobody_else_goes_back(scenario, RESCUED);
}

/// The rank's next machine is dead already, and its holders restart before the second determinant recovery.
#[test]
fn after_its_rank_was_given_to_two_machines_that_never_ran_it() {
    let scenario = |seed| {
        busy(seed, true)
            .with(At(4_000 + 7 * seed), reboot(HostOf(RANK)))
            .with(after("decree ReportReplica", 2, 0), reboot(HostOf(RANK)))
            .with(after("decree ReportReplica", 4, 0), power_cut(RANK))
    };
    assert_nobody_else_goes_back(scenario, RESCUED);
}

/// Its log is stable at the verdict, since it seldom records. The logs of its holders' own ranks may not be.
#[test]
fn after_its_rank_was_placed_and_before_it_was_fetched() {
    let scenario = |seed| {
        let holders = Burst([HolderOf(RANK, 0), HolderOf(RANK, 1)].map(reboot).into());
        let mut scenario = busy(seed, true);
        let program = &mut scenario.jobs[0].program;
        (program.clock_rate, program.wildcard_rate, scenario.delays.transfer) = (10, 0, 600);
        scenario.with(At(4_000 + 7 * seed), reboot(HostOf(RANK))).with(after("decree ReportReplica", 2, 0), holders)
    };
    assert_nobody_else_goes_back(scenario, "decree Unrestorable");
}

/// The fourth machine runs on for a moment unheard, so it has later determinants than anybody depends on.
#[test]
fn while_another_machine_is_given_up_and_comes_back_alive() {
    let scenario = |seed| {
        // It is back before the last of the three is given up, so it becomes a holder and gives an account.
        let cut =
            Isolate { targets: vec![HostOf(2 * (seed as u32 % 8))], outwards: true, inwards: true, lasting: 1_300 };
        let scenario = Scenario { machines: 8, ..busy(seed, false) };
        let (first, rest) = (reboot(HostOf(RANK)), Burst([HolderOf(RANK, 0), HolderOf(RANK, 1)].map(reboot).into()));
        let at = 4_000 + 7 * seed;
        scenario.with(At(at), first).with(At(at), cut).with(At(at + 300), rest)
    };
    assert_nobody_else_goes_back(scenario, RESCUED);
}

#[test]
fn just_after_the_job_is_restarted_from_its_archive() {
    let scenario = |seed| {
        Scenario { archived: true, calm_at: 40_000, ..busy(seed, false) }
            .with(after("a generation is archived", 1, 0), Cancel(0))
            .with(after("a job is restarted from its archive", 1, 40 + 400 * seed / TIMINGS), power_cut(RANK))
    };
    assert_nobody_else_goes_back(scenario, RESCUED);
}
