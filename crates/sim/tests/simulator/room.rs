//! A machine runs a rank only with room for its own copy.

use holdfast_protocol::cluster::Protect;
use holdfast_sim::{Campaign, DiskFate, Fault, Fault::*, Scenario, Store, Target::*, When, When::At, run, run_seeds};

use crate::THREADS;

const TIMINGS: u64 = 60;

/// Its user neither limits the wait for copies, nor consents in advance to go back.
fn plain(timing: u64, machines: usize, ranks: u32) -> Scenario {
    Scenario { store: Some(Store::Site), calm_at: 36_000, ..Scenario::plain(15 * timing + 3, machines, ranks) }
}

fn shrink_all(machines: usize, lasting: u64) -> Fault {
    Burst((0..machines).map(|turn| ShrinkDisk(Any(turn), lasting)).collect())
}

fn all_complete(scenario: impl Fn(u64) -> Scenario + Sync) -> Campaign {
    let campaign = run_seeds(0..TIMINGS, THREADS, scenario);
    assert_eq!((&campaign.failures, campaign.marks.get("a job completes")), (&Default::default(), Some(&TIMINGS)));
    campaign
}

#[test]
fn a_pool_without_the_room_is_told_so_at_launch_and_the_job_goes_on_once_it_has_it() {
    let trace = run(&Scenario { small_disks: true, ..plain(0, 3, 3) }, true).trace;
    let is_pause = |line: &String| line.contains("TELLS Paused(\"the disks of m1, m2, m3 are too full");
    let mut lines = trace.iter().skip_while(|line| !is_pause(line));
    let pause = lines.next().expect("it pauses");
    assert!(pause.contains("free 6 MiB on each") && pause.contains("--data-dir"), "{pause}");
    let resumed = lines.find(|line| line.contains("TELLS Resumed")).expect("it resumes");
    assert!(resumed.split_whitespace().next().unwrap().parse::<u64>().unwrap() >= 36_000, "{resumed}");
    assert!(lines.any(|line| line.contains("ENDS Ending { code: 0")));
}

#[test]
fn ranks_leave_a_machine_without_the_room_and_the_job_does_not_pause() {
    let marks = all_complete(|timing| {
        let mut scenario = plain(timing, 6, 9);
        scenario.jobs[0].protect = [Protect::Log, Protect::Global][timing as usize / 2 % 2];
        scenario.with(At(3_000 + 37 * timing), [ShrinkDisk, FillDisk][timing as usize % 2](HostOf(0), 1_000_000))
    })
    .marks;
    assert_eq!((marks.get("decree Moved"), marks.get("a job pauses")), (Some(&TIMINGS), None));
}

#[test]
fn a_job_that_has_outgrown_every_disk_goes_on_when_a_machine_joins() {
    let scenario = |timing| plain(timing, 4, 4).with(At(3_000 + 37 * timing), shrink_all(4, 1_000_000));
    assert_eq!(all_complete(|timing| scenario(timing).with(At(20_000), Join)).marks["a job pauses"], TIMINGS);
}

/// S11.
#[test]
fn a_machine_without_the_room_restarts_while_both_holders_are_destroyed() {
    all_complete(|timing| {
        let reboot = Restart(HostOf(11), DiskFate::Same, 4_000);
        plain(timing, 12, 12)
            .with(At(4_000), shrink_all(12, 30_000))
            .with(At(4_000 + 100 * timing), Burst(vec![reboot, Destroy(HolderOf(11, 0)), Destroy(HolderOf(11, 1))]))
    });
}

/// S823.
#[test]
fn both_holders_return_empty_and_the_pool_loses_power_just_after_the_disk_recovery() {
    for (sync_determinants, shrunk_at) in [(true, 1_000), (true, 4_000), (false, 4_000)] {
        let campaign = all_complete(|delay| {
            let mut faults = Vec::from([0, 1].map(|it| Restart(HolderOf(12, it), DiskFate::Empty, 15_000)));
            faults.push(Pause(HostOf(12), 5_000));
            Scenario { sync_determinants, ..plain(delay, 9, 16) }
                .with(At(shrunk_at), shrink_all(9, 35_000))
                .with(At(5_000), Burst(faults))
                .with(When::After { mark: "ranks are rescued from disks", count: 1, delay }, PowerCut(1_000))
        });
        assert!(campaign.marks.contains_key("decree OwnCopies"));
    }
}

/// Unlike those of `power_cuts`, this job has saved checkpoints by the time that its disks shrink.
#[test]
fn a_machine_without_the_room_is_cut_off_while_both_holders_are_destroyed() {
    let campaign = all_complete(|timing| {
        let cut = Isolate { targets: vec![HostOf(11)], outwards: true, inwards: true, lasting: 6_000 };
        Scenario { sync_determinants: timing % 4 < 2, slots: 1 + timing as u32 % 2, ..plain(timing, 14, 12) }
            .with(At(4_000), shrink_all(14, 30_000))
            .with(At(5_000 + 37 * timing), Burst(vec![cut, Destroy(HolderOf(11, 0)), Destroy(HolderOf(11, 1))]))
    });
    assert!(campaign.marks.contains_key("decree OwnCopies"));
}

#[test]
fn machines_fail_while_the_pool_gathers_limits_and_moves_ranks() {
    let faults = [
        Destroy(HostOf(0)),
        Burst(vec![Destroy(HolderOf(0, 0)), Destroy(HolderOf(0, 1))]),
        Burst(vec![Destroy(HolderOf(0, 0)), PowerCut(1_000)]),
        Restart(HostOf(0), DiskFate::Old, 2_000),
        Pause(HolderOf(0, 0), 9_000),
        Drain(HolderOf(0, 1)),
    ];
    for fault in faults {
        all_complete(|timing| {
            plain(timing, 7, 7)
                .with(At(4_000), [ShrinkDisk, FillDisk][timing as usize % 2](HostOf(0), 1_000_000))
                .with(At(4_000 + 43 * timing), fault.clone())
        });
    }
}
