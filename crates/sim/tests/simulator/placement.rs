//! Moves that wait for each other, and copysets that are formed afresh.

use holdfast_protocol::cluster::{JobLogEntry, LogEntry, Pool};
use holdfast_protocol::{JobId, Millis};
use holdfast_sim::{Fault, Fault::*, MainJob, Scenario, Target::*, When::*, run, run_seeds};

use crate::THREADS;

/// Only jobs whose transfers are dear come to these.
pub const BATCHES: [&str; 2] = ["a batch of moves hides in a recovery", "a batch of moves repays its stall"];
const REPAIR: &str = "decree NewHolders";

/// Uneven machines, on which a generation takes over ten seconds. One is lost a while after the first commit, and then another.
fn dear(seed: u64, machines: usize, ranks_each: u32) -> Scenario {
    dear_with_first_loss_after(14_000, seed, machines, ranks_each)
}

fn dear_with_first_loss_after(delay: Millis, seed: u64, machines: usize, ranks_each: u32) -> Scenario {
    let (message_share, millis_a_megabyte) = (0.15, 7.0);
    let job = MainJob { machines, spares: 2, ranks_each, rounds: 110, round: 576, message_share, millis_a_megabyte };
    let [first, second] = [delay, 30_000].map(|delay| After { mark: "decree Commit", count: 1, delay });
    job.calm(seed).with(first, Destroy(HostOf(20))).with(second, Destroy(HostOf(50)))
}

/// Eight of twelve machines leave, and as many come.
fn regrown(seed: u64) -> Scenario {
    let mut scenario = Scenario { calm_at: 60_000, zones: 3 * (seed as usize % 2), ..Scenario::plain(seed, 12, 24) };
    (scenario.jobs[0].program.rounds, scenario.jobs[0].program.pace) = (90, 600);
    scenario.faults.push((At(4_000), Burst((4..12).map(|machine| Notice(Any(machine))).collect())));
    scenario.faults.extend((0..8).map(|_| (At(12_000), Join)));
    scenario
}

fn fault(seed: u64) -> Fault {
    let rank = (seed * 7) as u32;
    match seed % 6 {
        0 => Destroy(HostOf(rank)),
        1 => Destroy(HolderOf(rank, 1)),
        2 => KillRank(rank),
        3 => Drain(HostOf(rank)),
        4 => Pause(HostOf(rank), 3_000),
        _ => PowerCut(2_000),
    }
}

#[test]
fn where_transfers_are_dear_guests_that_slow_nobody_stay_for_a_later_batch() {
    let outcome = run(&dear(1, 48, 8), false);
    assert_eq!((&outcome.violation, outcome.endings[0].code), (&None, 0));
    let losses = outcome.cluster_log.split(|log_entry| matches!(log_entry, LogEntry::Lost(_)));
    let has_moves =
        |after: &[LogEntry]| after.iter().any(|it| matches!(it, LogEntry::Job(_, JobLogEntry::Moved { .. })));
    assert_eq!(Vec::from_iter(losses.skip(1).filter(|after| after.len() > 3).map(has_moves)), [false, true]);
}

#[test]
fn every_promise_holds_under_faults_amid_a_batch() {
    let campaign = run_seeds(0..10, THREADS, |seed| {
        let (mark, count) = [(BATCHES[0], 2), (BATCHES[1], 1)][seed as usize / 5];
        dear(seed, 18, 6).with(After { mark, count, delay: 700 }, fault(seed % 5))
    });
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert!(BATCHES.iter().all(|mark| campaign.marks.contains_key(mark)));
}

/// With the first loss just after the commit, every seed has such a batch.
#[test]
fn every_promise_holds_under_each_fault_amid_a_batch_outside_a_recovery() {
    let amid = After { mark: BATCHES[1], count: 1, delay: 700 };
    let campaign =
        run_seeds(5..10, THREADS, |seed| dear_with_first_loss_after(0, seed, 18, 6).with(amid, fault(seed % 5)));
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert_eq!(campaign.marks.get(BATCHES[1]), Some(&5));
}

#[test]
fn every_machine_holds_its_share_again_after_a_shrink_and_regrowth() {
    let outcome = run(&regrown(0), false);
    assert_eq!(outcome.violation, None);
    let mut pool = Pool::default();
    let is_running = |log_entry: &&LogEntry| !matches!(log_entry, LogEntry::Job(_, JobLogEntry::End(_)));
    outcome.cluster_log.iter().take_while(is_running).for_each(|log_entry| _ = pool.apply(log_entry));
    let held = pool.members.live.keys().map(|machine| pool.jobs[&JobId(1)].posts.held_by(*machine).len());
    assert_eq!(Vec::from_iter(held), [4; 12]);
}

#[test]
fn every_promise_holds_under_faults_while_copysets_are_repaired() {
    let campaign = run_seeds(0..36, THREADS, |seed| {
        regrown(seed).with(After { mark: REPAIR, count: 1, delay: [0, 30, 120][seed as usize / 12] }, fault(seed))
    });
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert!(campaign.marks.get(REPAIR) > Some(&24));
}
