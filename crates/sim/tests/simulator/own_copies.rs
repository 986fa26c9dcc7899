//! Both holders of a rank are destroyed, and all that is left of it is on its own machine's disk.

use holdfast_protocol::cluster::Protect;
use holdfast_sim::{Campaign, DiskFate, Fault, Fault::*, Scenario, Store, Target::*, When, When::At, run_seeds};

use crate::THREADS;

const TIMINGS: u64 = 40;
const RANK: u32 = 11;

/// Its user neither limits the wait for copies, nor consents in advance to go back.
fn plain(timing: u64) -> Scenario {
    Scenario::plain(15 * timing + 3, 12, 12)
}

fn after(mark: &'static str, count: u64, delay: u64) -> When {
    When::After { mark, count, delay }
}

fn without_holders(rank: u32, fault: Fault) -> Fault {
    Burst(vec![fault, Destroy(HolderOf(rank, 0)), Destroy(HolderOf(rank, 1))])
}

fn reboot() -> Fault {
    without_holders(RANK, Restart(HostOf(RANK), DiskFate::Same, 4_000))
}

fn completes(scenario: impl Fn(u64) -> Scenario + Sync) -> Campaign {
    let campaign = run_seeds(0..TIMINGS, THREADS, scenario);
    assert!(campaign.failures.is_empty(), "{} fail: {:?}", campaign.failures.len(), campaign.failures);
    assert_eq!(campaign.marks.get("a job completes"), Some(&TIMINGS));
    campaign
}

fn nobody_else_goes_back(scenario: impl Fn(u64) -> Scenario + Sync) {
    let marks = completes(scenario).marks;
    assert_eq!((marks.get("decree Halt"), marks.get("decree Revive")), (None, None));
    assert!(marks.contains_key("decree OwnCopies"));
}

#[test]
fn the_machine_restarts() {
    nobody_else_goes_back(|timing| plain(timing).with(At(5_000 + 37 * timing), reboot()));
}

#[test]
fn the_machine_restarts_just_as_a_generation_is_committed() {
    nobody_else_goes_back(|timing| plain(timing).with(after("decree Commit", 3, timing), reboot()));
}

/// The destroyed holders' own ranks have lost their synced logs, so the job may need its user's consent.
#[test]
fn the_machine_restarts_in_a_job_that_syncs_or_goes_back_as_a_whole() {
    completes(|timing| {
        let mut scenario = Scenario { sync_determinants: timing % 2 == 0, ..plain(timing) };
        scenario.jobs[0].protect = [Protect::Log, Protect::Global][timing as usize % 2];
        scenario.with(At(5_000 + 37 * timing), reboot())
    });
}

#[test]
fn the_machine_restarts_before_a_rank_that_has_moved_there_is_saved_again() {
    completes(|timing| {
        let mut scenario = Scenario::plain(15 * timing + 3, 13, 12);
        (scenario.jobs[0].checkpoint_every, scenario.jobs[0].program.rounds) = (Some(8_000), 100);
        let scenario = scenario.with(after("decree Commit", 1, 100), Drain(HostOf(RANK)));
        scenario.with(after("decree Commit", 1, 3_000 + 37 * timing), reboot())
    });
}

#[test]
fn the_machine_hears_that_it_is_given_up_before_its_holders_are() {
    completes(|timing| {
        let holders = Burst(vec![Destroy(HolderOf(RANK, 0)), Destroy(HolderOf(RANK, 1))]);
        let scenario = plain(timing).with(At(5_000 + 37 * timing), Pause(HostOf(RANK), 2_500));
        scenario.with(after("decree Lost", 1, 0), holders)
    });
}

#[test]
fn the_rank_is_killed() {
    completes(|timing| plain(timing).with(At(5_000 + 37 * timing), without_holders(RANK, KillRank(RANK))));
}

#[test]
fn the_machine_is_cut_off_and_the_pool_loses_power_just_after_the_disk_recovery() {
    completes(|timing| {
        let cut = Isolate { targets: vec![HostOf(RANK)], outwards: true, inwards: true, lasting: 6_000 };
        let mut scenario = Scenario { calm_at: 40_000, ..plain(timing) };
        scenario.jobs[0].program.clock_rate = 100;
        let scenario = scenario.with(At(5_000 + 37 * timing), without_holders(RANK, cut));
        scenario.with(after("a holder is queried", 1, 0), PowerCut(1_000))
    });
}

/// No snapshot can be saved then, so new holders must copy the machine's own checkpoint before it is destroyed too.
#[test]
fn while_another_rank_is_unavailable() {
    completes(|timing| {
        let late = [HostOf(RANK), HolderOf(RANK, 0), HolderOf(RANK, 1)].map(|it| Restart(it, DiskFate::Same, 60_000));
        Scenario { store: Some(Store::Site), calm_at: 70_000, ..plain(timing) }
            .with(At(4_000 + 37 * timing), Burst(late.into()))
            .with(At(15_000), Burst(vec![Destroy(HolderOf(0, 0)), Destroy(HolderOf(0, 1))]))
            .with(At(45_000), Destroy(HostOf(0)))
    });
}

#[test]
fn while_a_job_that_goes_back_as_a_whole_is_suspended() {
    completes(|timing| {
        let mut scenario = Scenario { store: Some(Store::Site), calm_at: 70_000, ..plain(timing) };
        scenario.jobs[0].protect = Protect::Global;
        scenario
            .with(At(4_000 + 37 * timing), Suspend(50_000))
            .with(At(15_000), Burst(vec![Destroy(HolderOf(0, 0)), Destroy(HolderOf(0, 1))]))
            .with(At(45_000), Destroy(HostOf(0)))
    });
}

/// It neither catches up nor is saved in the pause.
#[test]
fn the_machine_restarts_long_after_a_rank_was_restored_there_in_a_pause() {
    completes(|timing| {
        let scenario =
            Scenario { store: Some(Store::Site), calm_at: 70_000, ..Scenario::plain(15 * timing + 3, 13, 12) };
        scenario
            .with(At(5_000 + 37 * timing), Burst(vec![Destroy(HostOf(RANK)), Suspend(50_000)]))
            .with(At(30_000), reboot())
    });
}

#[test]
fn the_machine_is_cut_off_while_a_rank_that_was_restored_there_still_replays() {
    completes(|timing| {
        let mut scenario =
            Scenario { store: Some(Store::Site), calm_at: 40_000, ..Scenario::plain(15 * timing + 3, 13, 12) };
        (scenario.jobs[0].checkpoint_every, scenario.jobs[0].program.rounds) = (Some(8_000), 150);
        let cut = Isolate { targets: vec![HostOf(RANK)], outwards: true, inwards: true, lasting: 6_000 };
        let scenario = scenario.with(after("decree Commit", 1, 3_000), Destroy(HostOf(RANK)));
        scenario.with(after("decree Lost", 1, 800), without_holders(RANK, cut))
    });
}

fn cut_off() -> Fault {
    without_holders(RANK, Isolate { targets: vec![HostOf(RANK)], outwards: true, inwards: true, lasting: 6_000 })
}

/// The rank has to go to a spare, long before its next checkpoint.
fn displaced_by(fault: Fault, timing: u64) -> Scenario {
    let mut scenario =
        Scenario { store: Some(Store::Site), calm_at: 40_000, ..Scenario::plain(15 * timing + 3, 13, 12) };
    (scenario.jobs[0].checkpoint_every, scenario.jobs[0].program.rounds) = (Some(8_000), 150);
    scenario.with(after("decree Commit", 1, 1_000), fault)
}

/// The first machine returns in the end, with a log that is too old, since it may be all that is left of the holders' own ranks.
fn as_soon_as_a_rank_is_restored(fault: fn() -> Fault) {
    completes(|timing| {
        let mut scenario = displaced_by(Restart(HostOf(RANK), DiskFate::Same, 20_000), timing);
        scenario.delays.transfer = 1_500;
        scenario.with(after("a restored rank starts", 1, timing * timing / 2), fault())
    });
}

#[test]
fn the_machine_is_cut_off_as_soon_as_a_rank_is_restored_there() {
    as_soon_as_a_rank_is_restored(cut_off);
}

#[test]
fn the_machine_restarts_as_soon_as_a_rank_is_restored_there() {
    as_soon_as_a_rank_is_restored(reboot);
}

#[test]
fn the_machine_is_cut_off_as_soon_as_a_rank_has_moved_there() {
    completes(|timing| {
        displaced_by(Drain(HostOf(RANK)), timing).with(after("decree Moved", 1, timing * timing / 4), cut_off())
    });
}

#[test]
fn the_machine_restarts_as_soon_as_a_rank_has_moved_there() {
    completes(|timing| {
        displaced_by(Drain(HostOf(RANK)), timing).with(after("decree Moved", 1, timing * timing / 4), reboot())
    });
}

#[test]
fn the_machine_restarts_when_a_rank_that_has_moved_there_has_run_on_without_its_checkpoint() {
    let campaign = completes(|timing| {
        let mut scenario = displaced_by(Drain(HostOf(RANK)), timing);
        (scenario.delays.transfer, scenario.jobs[0].program.clock_rate) = (1_500, 100);
        scenario.with(after("decree Moved", 1, 600 + 10 * timing), reboot())
    });
    assert!(campaign.marks.contains_key("a holder borrows a journal"));
}

#[test]
fn the_machine_restarts_as_soon_as_a_paused_machines_rank_is_restored_there() {
    completes(|timing| {
        let mut scenario = displaced_by(Pause(HostOf(RANK), 20_000), timing);
        (scenario.delays.transfer, scenario.jobs[0].program.clock_rate) = (1_500, 100);
        scenario.with(after("a restored rank starts", 1, timing * timing / 2), reboot())
    });
}

/// K1. From `at` after the `mark` on, the rank computes while it loses both holders, and much later its machine.
fn lose_all_amid_a_long_step(scenario: Scenario, mark: &'static str, at: u64) -> Scenario {
    let holders = Burst(vec![LongStep(RANK, 60_000), Destroy(HolderOf(RANK, 0)), Destroy(HolderOf(RANK, 1))]);
    Scenario { store: Some(Store::Site), calm_at: 60_000, ..scenario }
        .with(after(mark, 1, at), holders)
        .with(after(mark, 1, at + 25_000), Destroy(HostOf(RANK)))
}

#[test]
fn while_the_rank_can_take_no_snapshot() {
    completes(|timing| lose_all_amid_a_long_step(plain(timing), "decree Commit", 37 * timing));
}

#[test]
fn while_a_rank_that_has_just_moved_can_take_no_snapshot() {
    completes(|timing| {
        let mut scenario = displaced_by(Drain(HostOf(RANK)), timing);
        scenario.delays.transfer = 1_500;
        lose_all_amid_a_long_step(scenario, "decree Moved", 100 + 10 * timing)
    });
}
