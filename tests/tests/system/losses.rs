//! The solver ends with stock MPICH's bytes through each kind of loss, and survivors never notice.

use std::time::Duration;

use holdfast_testbed::event::{History, Kind};
use holdfast_testbed::process::Signal;
use holdfast_testbed::wait;

use crate::trial::{MACHINES, OFTEN, RANKS, SLOTS, Trial};

fn restored_from(history: &History) -> Vec<u64> {
    let checkpoints = history.kinds().filter_map(|kind| match kind {
        Kind::Restored { checkpoint, .. } => Some(*checkpoint),
        _ => None,
    });
    checkpoints.collect()
}

fn survive(mut trial: Trial, machines: &[&str]) -> History {
    trial.destroy_and_recover(machines);
    trial.assert_survivors_kept_their_processes();
    let history = trial.finish();
    assert!(history.restorations().count() >= machines.len() * SLOTS);
    history
}

#[test]
fn an_undisturbed_job_fills_its_machines_saves_and_restores_nothing() {
    let trial = Trial::saved();
    let machines = trial.pool.machines();
    let history = trial.finish();
    assert_eq!(history.incarnations().count(), RANKS);
    assert!(machines.iter().all(|machine| history.ranks_on(machine).len() == SLOTS));
}

#[test]
fn a_killed_rank_is_the_only_one_restored() {
    let mut trial = Trial::saved();
    let victim = trial.job.history().placement()[&27].clone();
    trial.pool.kill_rank(&victim);
    trial
        .job
        .until_events("it caught up", |history| history.restorations().count() > 0 && history.replaying().is_empty());
    trial.job.until_printed(2);
    trial.assert_survivors_kept_their_processes();
    assert_eq!(trial.finish().restorations().map(|restored| restored.rank).collect::<Vec<_>>(), [27]);
}

#[test]
fn a_machine_is_destroyed_with_its_disk() {
    let mut trial = Trial::saved();
    let victim = trial.machine_of(50);
    let history = survive(trial, &[&victim]);
    assert_eq!(history.lost().collect::<Vec<_>>(), [victim]);
    assert!(!restored_from(&history).contains(&0));
}

/// Each owes the other messages that died with it. Ranks 40 and 32 lie side by side.
#[test]
fn two_neighbouring_machines_are_destroyed_at_once() {
    let mut trial = Trial::saved();
    let victims = [trial.machine_of(32), trial.machine_of(40)];
    survive(trial, &[&victims[0], &victims[1]]);
}

#[test]
fn the_machine_that_prints_is_destroyed() {
    let mut trial = Trial::saved();
    // Its replacement will print these lines again.
    trial.job.until_printed(3);
    let victim = trial.machine_of(0);
    survive(trial, &[&victim]);
}

#[test]
fn the_etcd_leader_is_destroyed_and_its_seat_refilled() {
    let mut trial = Trial::saved();
    let victim = trial.pool.etcd_leader();
    trial.destroy_and_recover(&[&victim]);
    trial.assert_survivors_kept_their_processes();
    trial.pool.until_status("five seats again", |status| {
        status.coordinators().len() == 5 && !status.coordinators().contains(&victim)
    });
    trial.finish();
}

#[test]
fn a_machine_is_destroyed_before_the_first_checkpoint() {
    let mut trial = Trial::started(MACHINES, "--checkpoint-every 3600s");
    trial.job.until_printed(3);
    let victim = trial.machine_of(20);
    assert_eq!(restored_from(&survive(trial, &[&victim])), [0; SLOTS]);
}

/// Stops a replacement of one of `victim`'s ranks in mid-replay, and returns its machine and process.
fn hold_a_replay(trial: &mut Trial) -> (String, holdfast_testbed::process::Process) {
    trial.job.until_events("a rank was restored", |history| history.restorations().count() > 0);
    let replacement = trial.job.history().restorations().next().unwrap().clone();
    let process = trial.pool.host(&replacement.machine).process(replacement.pid).expect("the replacement runs");
    process.signal(Signal::STOP);
    assert!(trial.job.history().replaying().contains(&&replacement), "the replay was over before it could be held");
    (replacement.machine, process)
}

/// Every rank has a checkpoint, and a good many steps to replay since.
fn with_a_long_replay() -> Trial {
    let trial = Trial::started(MACHINES, "--checkpoint-every 5s").once_saved();
    trial.endure(Duration::from_secs(3));
    trial
}

#[test]
fn the_machine_that_replays_a_lost_rank_is_destroyed_too() {
    let mut trial = with_a_long_replay();
    let first = trial.machine_of(50);
    trial.pool.destroy(&[&first]);
    let (second, _) = hold_a_replay(&mut trial);
    trial.pool.destroy(&[&second]);
    trial.job.until_recovered_from(&[&first, &second]);
    trial.job.until_printed(2);
    trial.assert_survivors_kept_their_processes();
    trial.finish();
}

#[test]
fn a_machine_frozen_for_30_s_wakes_during_its_replacements_replay() {
    let mut trial = with_a_long_replay();
    let sleeper = trial.machine_of(0);
    let zombies: Vec<_> = trial.job.history().incarnations().filter(|old| old.machine == sleeper).cloned().collect();
    let frozen_at = std::time::Instant::now();
    trial.pool.freeze(&sleeper);
    let (_, replacement) = hold_a_replay(&mut trial);
    trial.endure(Duration::from_secs(30).saturating_sub(frozen_at.elapsed()));

    assert!(!trial.job.history().replaying().is_empty());
    trial.pool.thaw(&sleeper);
    replacement.signal(Signal::CONT);
    let host = trial.pool.host(&sleeper);
    wait::until("the old processes to end", || zombies.iter().all(|zombie| host.process(zombie.pid).is_none()));
    trial.job.until_events("the replay ended", |history| history.replaying().is_empty());
    trial.assert_survivors_kept_their_processes();
    let history = trial.finish();
    assert!(history.kinds().any(|kind| matches!(kind, Kind::Fenced { machine, .. } if *machine == sleeper)));
}

#[test]
fn a_machine_is_cut_off_replaced_and_rejoins_when_the_cut_heals() {
    let mut trial = Trial::saved();
    let victim = trial.machine_of(0);
    trial.pool.isolate(&victim);
    trial.job.until_recovered_from(&[&victim]);
    trial.assert_survivors_kept_their_processes();
    trial.pool.heal();
    trial.pool.until_status("it rejoined", |status| status.machines.len() == MACHINES);
    // Its old processes must meet a job that still runs.
    trial.job.until_printed(2);
    trial.finish();
}

#[test]
fn a_short_cut_heals_and_loses_no_message() {
    let mut trial = Trial::saved();
    let victim = trial.machine_of(30);
    trial.pool.isolate(&victim);
    trial.endure(Duration::from_millis(300));
    trial.pool.heal();
    trial.job.until_printed(5);
    trial.assert_survivors_kept_their_processes();
    trial.finish();
}

#[test]
fn lost_copies_are_made_again_so_both_holders_and_the_owner_may_go_in_turn() {
    let mut trial = Trial::saved();
    let (_, holders) = trial.job.history().last_saved()[&60];
    let mut victims = holders.to_vec();
    victims.push(trial.machine_of(60));
    for victim in &victims {
        trial.destroy_and_recover(&[victim]);
        trial.pool.until_status("five seats again", |status| status.coordinators().len() == 5);
    }
    trial.finish();
}

#[test]
fn a_global_rollback_takes_every_rank_back_and_gives_the_same_bytes() {
    let mut trial = Trial::started(MACHINES, &format!("{OFTEN} --protect global")).once_saved();
    let victim = trial.machine_of(50);
    trial.pool.destroy(&[&victim]);
    let outcome = trial.job.finish().succeeded();
    assert!(outcome.stdout == trial.expected, "the output differs");
    assert_eq!(outcome.history.restorations().count(), RANKS);
}
