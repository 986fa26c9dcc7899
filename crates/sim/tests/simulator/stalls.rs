//! Jobs that once stood still for good, or did so without saying why.

use holdfast_sim::{Campaign, Delays, DiskFate, Fault, Fault::*, Scenario, Target::*, When, When::At, run_seeds};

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
fn a_silent_launcher_does_not_hide_that_the_archive_is_down() {
    completes(|seed| {
        let restarted = after("a job is restarted from its archive", 1, 50);
        Scenario { archived: true, calm_at: 100_000, ..Scenario::plain(seed, 3, 3) }
            .with(after("a generation is archived", 1, 0), Burst(vec![Cancel(0), ArchiveOutage(60_000)]))
            .with(restarted, IsolateLauncher(50_000))
    });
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

/// M410. MPICH's `writeall` tests make 24,000 collective accesses in 180 s, which leaves 7.5 ms for each.
#[test]
fn a_file_call_after_a_message_does_not_wait_out_the_pauses_between_roll_calls() {
    let simulated = |rounds| {
        let campaign = completes(|seed| {
            let delays = Delays { link: 0, cluster_log: 1, disk: 0, transfer: 1 };
            let mut scenario = Scenario { delays, calm_at: 0, ..Scenario::plain(seed, 3, 4) };
            let program = &mut scenario.jobs[0].program;
            (program.rounds, program.pace, program.file_rate) = (rounds, 0, 100);
            scenario
        });
        campaign.simulated as f64 / TIMINGS as f64
    };
    let each = (simulated(600) - simulated(200)) / 400.0;
    assert!(each < 7.5, "a call takes {each} ms");
}
