//! A rank's last copies are in an awkward place, and must be passed on before that is lost too.

use holdfast_sim::{DiskFate, Fault::*, Scenario, Store, Target::*, When::*};

use crate::pauses::{completes, without_majority};

/// Bug K11.
#[test]
fn machines_that_get_notices_together_hand_their_copies_on_without_a_majority() {
    completes(|seed| {
        let all = [HostOf(2), HolderOf(2, 0), HolderOf(2, 1)];
        without_majority(seed, 3)
            .with(At(10_000), Burst(vec![Join; 3]))
            .with(At(25_000), Burst(all.map(Drain).into()))
            .with(At(40_000), Burst(all.map(Destroy).into()))
    });
}

/// Bug K11. Four members hand their copies on to three newcomers, and are destroyed. Those get notices together after 40 s.
fn newcomers_get_notices(replacements: usize, replaced_at: u64) {
    completes(|seed| {
        without_majority(seed, 4)
            .with(At(6_000), Burst(vec![Join; 3]))
            .with(At(15_000), Burst((0..4).map(|it| Drain(Any(it))).collect()))
            .with(At(30_000), Burst((0..4).map(|it| Destroy(Any(it))).collect()))
            .with(At(replaced_at), Burst(vec![Join; replacements]))
            .with(At(40_000), Burst((0..3).map(|it| Notice(Any(it))).collect()))
    });
}

#[test]
fn newcomers_that_get_notices_together_hand_their_hints_on() {
    newcomers_get_notices(3, 31_000);
    newcomers_get_notices(2, 31_000);
}

#[test]
fn one_newcomer_takes_all_the_hints_that_would_be_lost() {
    newcomers_get_notices(1, 31_000);
}

#[test]
fn newcomers_with_the_only_hints_wait_for_replacements() {
    newcomers_get_notices(3, 50_000);
}

#[test]
fn newcomers_with_the_only_hints_stay_when_the_majority_returns() {
    newcomers_get_notices(3, 119_000);
}

/// Bug K14.
#[test]
fn a_full_disk_hands_its_copies_on_without_a_majority() {
    completes(|seed| {
        let mut scenario = without_majority(seed, 3);
        scenario.jobs[0].program.clock_rate = 100;
        scenario
            .with(At(3_000 + 100 * seed), Burst((0..3).map(|it| FillDisk(Any(it), 50_000)).collect()))
            .with(At(10_000), Burst(vec![Destroy(Any(0)), Destroy(Any(1))]))
            .with(At(12_000), Burst(vec![Join; 3]))
            .with(At(40_000), Destroy(Any(0)))
    });
}

/// Bug K12. The seed decides the copysets, and in this one ranks 0 and 8 share none.
#[test]
fn an_own_copy_is_passed_on_while_the_job_waits_for_another_rank() {
    completes(|seed| {
        let late = [HostOf(8), HolderOf(8, 0), HolderOf(8, 1)].map(|it| Restart(it, DiskFate::Same, 60_000));
        let reboot = vec![Restart(HostOf(0), DiskFate::Same, 2_000), Destroy(HolderOf(0, 0)), Destroy(HolderOf(0, 1))];
        let offered = After { mark: "a machine's copy of its own rank comes to count", count: 1, delay: 20_000 };
        Scenario { store: Some(Store::Site), ..Scenario::plain(0, 9, 9) }
            .with(At(4_000 + 37 * seed), Burst(late.into()))
            .with(At(15_000), Burst(reboot))
            .with(offered, Destroy(Marked))
    });
}

/// Bug K13. One holder's damage is found by the other's replacement, or by a restore.
#[test]
fn a_copy_that_is_found_damaged_is_fetched_again() {
    for victim in [HolderOf(0, 1), HostOf(0)] {
        let campaign = completes(|seed| {
            Scenario { store: Some(Store::Site), ..Scenario::plain(seed, 6, 3) }
                .with(At(4_000 + 37 * seed), Suspend(50_000))
                .with(At(8_000), Corrupt(HolderOf(0, 0)))
                .with(At(10_000), Destroy(victim))
        });
        assert!(campaign.marks.contains_key("a damaged parcel is fetched again"));
    }
}

/// Bug K103.
#[test]
fn a_rank_that_waits_for_a_machine_outlives_both_of_its_holders() {
    completes(|seed| {
        let mut scenario = Scenario { store: Some(Store::Site), ..Scenario::plain(seed, 6, 6) };
        scenario.jobs[0].min_machines = 6;
        scenario
            .with(At(4_000 + 37 * seed), Destroy(HostOf(0)))
            .with(At(30_000), Burst(vec![Destroy(HolderOf(0, 0)), Destroy(HolderOf(0, 1))]))
            .with(At(40_000), Burst(vec![Join; 3]))
    });
}

/// Bug K105.
#[test]
fn a_hung_disk_passes_for_no_copy_without_a_majority() {
    completes(|seed| {
        without_majority(seed, 4)
            .with(At(8_000), Burst(vec![StallDisk(Any(3), 90_000), Destroy(Any(0)), Destroy(Any(1))]))
            .with(At(10_000), Burst(vec![Join; 3]))
            .with(At(50_000), Burst(vec![Destroy(Any(0)), Destroy(Any(1))]))
    });
}

/// Bug K160.
#[test]
fn copies_that_cannot_be_read_for_a_while_are_not_given_up() {
    completes(|seed| {
        let faults = vec![FailReads(HolderOf(0, 0), 20_000), FailReads(HolderOf(0, 1), 20_000), Destroy(HostOf(0))];
        Scenario::plain(seed, 6, 6).with(At(4_000 + 37 * seed), Burst(faults))
    });
}

/// Bug K103. Its successor's copy is then the last.
#[test]
fn the_third_holder_of_a_waiting_rank_can_be_drained() {
    let released = |delay| After { mark: "a draining third holder is released", count: 1, delay };
    let campaign = holdfast_sim::run_seeds(0..20, crate::THREADS, |seed| {
        let mut scenario = Scenario { store: Some(Store::Site), calm_at: 60_000, ..Scenario::plain(seed, 8, 1) };
        (scenario.jobs[0].min_machines, scenario.jobs[0].program.rounds) = (8, 200);
        scenario
            .with(At(6_000 + 37 * seed), Destroy(HostOf(0)))
            .with(At(25_000), Drain(ThirdHolderOf(0)))
            .with(released(5_000), Burst(vec![Destroy(HolderOf(0, 0)), Destroy(HolderOf(0, 1))]))
            .with(At(55_000), Burst(vec![Join; 4]))
    });
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert_eq!(["a draining third holder is released", "a job completes"].map(|it| campaign.marks[it]), [20; 2]);
}
