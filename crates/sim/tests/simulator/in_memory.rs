//! Generations in memory, saves from them, and the deferred replays that fill the gaps which they leave.

use holdfast_protocol::cluster::{
    JobLogEntry::{Commit, CommitInMemory},
    LogEntry,
};
use holdfast_sim::{Bug, Campaign, Fault, Fault::*, Promise, Rates, Scenario, Target::*, When, run, run_seeds};

use crate::THREADS;

const SEEDS: u64 = 24;
/// The usual seeds have no generations in memory. Random faults must reach these with them.
pub const MARKS: [&str; 10] = [
    "a checkpoint is committed in memory",
    "a checkpoint is saved from memory",
    "a save is abandoned",
    "a new holder is given the checkpoint that is being saved",
    "a rank stands by its last checkpoint in memory",
    "a rank is restored from memory",
    "a rank is parked",
    "a second run has filled its gaps",
    "a rank is unparked",
    "a parked rank is dropped",
];
/// Each of these has a scenario of its own.
pub const AIMED_MARKS: [&str; 4] = [CALLED_OFF, FIRST_CALLED_OFF, SECURES, STANDS_BY_SAVED];
const CALLED_OFF: &str = "a generation is called off, since a rank needs one on the disks";
const FIRST_CALLED_OFF: &str = "the first generation is called off for one in memory";
const STANDS_BY_SAVED: &str = "a rank stands by its saved checkpoint";
const SECURES: &str = "a commit secures a rank";

/// A job of some twenty seconds that is saved at its start, and then only if it is `saved_every` so often.
fn job(seed: u64, saved_every: u64) -> Scenario {
    let mut scenario = Scenario { machines: 12, generations_in_memory: true, ..Scenario::plain(seed, 9, 9) };
    let job = &mut scenario.jobs[0];
    (job.checkpoint_every, job.program.rounds, job.program.pace) = (Some(saved_every), 40, 500);
    scenario
}

/// An image then takes half a second to cross a link, and a second to be written.
fn slow_disks(scenario: Scenario) -> Scenario {
    let rates =
        Rates { image_bytes: 1_000, bytes_a_logged_byte: 0, link_bytes_a_second: 2_000, disk_bytes_a_second: 1_000 };
    Scenario { rates: Some(rates), ..scenario }
}

fn after(mark: &'static str, delay: u64) -> When {
    When::After { mark, count: 1, delay }
}

/// Rank 4 goes on from memory. Before the next generation, its neighbour is lost together with the holder that keeps it.
fn neighbour_goes_back(seed: u64) -> Scenario {
    let losses = [HostOf(3), HolderOf(3, seed as usize % 2)].map(Destroy);
    job(seed, 60_000)
        .with(after("decree CommitInMemory", 100 + seed * 20), KillRank(4))
        .with(after("a rank is restored from memory", 300), Fault::Burst(losses.into()))
}

fn passes(scenario: impl Fn(u64) -> Scenario + Sync) -> Campaign {
    let campaign = run_seeds(0..SEEDS, THREADS, scenario);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert!(campaign.halted.is_empty() && campaign.lost.is_empty(), "{:?} {:?}", campaign.halted, campaign.lost);
    campaign
}

fn seeds_with(campaign: &Campaign, mark: &str) -> u64 {
    campaign.marks.get(mark).copied().unwrap_or(0)
}

fn assert_caught(bug: Bug, what: &str, scenario: impl Fn(u64) -> Scenario + Sync) {
    let failures = run_seeds(0..SEEDS, THREADS, |seed| Scenario { bug: Some(bug), ..scenario(seed) }).failures;
    let is_caught = failures.values().any(|it| it.promise == Promise::Saved && it.what.contains(what));
    assert!(is_caught, "{failures:#?}");
}

fn forced(seed: u64) -> Scenario {
    Scenario::plain(seed, 5, 5).with(When::At(4_000 + seed * 37), Fault::Burst(vec![ReplayLog(1), ReplayLog(2)]))
}

#[test]
fn a_lost_rank_goes_on_from_memory_without_a_deferred_replay() {
    let campaign =
        passes(|seed| job(seed, 60_000).with(after("decree CommitInMemory", seed * 150), Destroy(HostOf(4))));
    assert_eq!(seeds_with(&campaign, "a rank is restored from memory"), SEEDS);
    assert_eq!(seeds_with(&campaign, "a rank is parked"), 0);
}

#[test]
fn a_neighbour_that_goes_back_to_its_saved_checkpoint_has_the_gap_filled() {
    assert!(seeds_with(&passes(neighbour_goes_back), "a rank is unparked") >= SEEDS / 4);
}

#[test]
fn a_save_outlasts_the_crash_of_a_rank() {
    let campaign = passes(|seed| job(seed, 2_000).with(after("decree CommitInMemory", 10 + seed), KillRank(4)));
    assert_eq!(seeds_with(&campaign, "a checkpoint is saved from memory"), SEEDS);
    assert_eq!(seeds_with(&campaign, "a save is abandoned"), 0);
}

#[test]
fn a_save_outlasts_the_keeper_and_its_commit_makes_a_new_holder_count() {
    let loss = |seed| Destroy(HolderOf(4, seed as usize % 2));
    let campaign = passes(|seed| slow_disks(job(seed, 2_000)).with(after("decree CommitInMemory", 100), loss(seed)));
    assert!(seeds_with(&campaign, "a save is abandoned") < SEEDS / 4);
    assert!(seeds_with(&campaign, SECURES) > SEEDS / 2);
}

#[test]
fn a_rank_that_replays_holds_up_no_generation_and_is_restored_from_its_last_again() {
    let again = after("a rank stands by its last checkpoint in memory", 400);
    let campaign = passes(|seed| {
        job(seed, 60_000).with(after("decree CommitInMemory", 1_500), KillRank(4)).with(again, KillRank(4))
    });
    assert_eq!(seeds_with(&campaign, "a rank stands by its last checkpoint in memory"), SEEDS);
    assert_eq!(seeds_with(&campaign, "a rank is parked"), 0);
}

#[test]
fn a_first_generation_that_would_outlast_a_loss_makes_way_for_one_in_memory() {
    let scenario = |seed| {
        let mut scenario = slow_disks(job(seed, 60_000));
        scenario.rates.iter_mut().for_each(|rates| rates.disk_bytes_a_second /= 6);
        scenario.jobs[0].program.rounds *= 2;
        scenario.with(after("a snapshot is taken", 13_000), Destroy(HostOf(4)))
    };
    let campaign = run_seeds(0..4, THREADS, scenario);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert!(seeds_with(&campaign, FIRST_CALLED_OFF) > 0);
}

#[test]
fn a_loss_before_the_first_save_has_the_first_generation_go_to_memory() {
    let scenario = |seed| slow_disks(job(seed, 60_000)).with(after("a snapshot is taken", 100), Destroy(HostOf(4)));
    for outcome in (0..4).map(|seed| run(&scenario(seed), false)) {
        let is_commit = |entry: &&LogEntry| matches!(entry, LogEntry::Job(_, Commit { .. } | CommitInMemory { .. }));
        // The first is saved. Only if the lost rank has stood by the program's start may that be the second.
        let allowed = if outcome.marks.contains_key(STANDS_BY_SAVED) { 2 } else { 1 };
        let mut commits = outcome.cluster_log.iter().filter(is_commit).take(allowed);
        let decisive = commits.find(|entry| !matches!(entry, LogEntry::Job(_, CommitInMemory { saves: false, .. })));
        assert!(matches!(decisive, Some(LogEntry::Job(_, CommitInMemory { saves: true, .. }))));
    }
}

#[test]
fn a_replay_from_the_start_keeps_no_other_rank_from_its_first_checkpoint() {
    let scenario = |seed| {
        job(seed, 60_000)
            .with(after("a generation is ordered", 0), Destroy(HostOf(4)))
            .with(after("decree CommitInMemory", 50), KillRank(7))
    };
    let campaign = passes(scenario);
    assert!(seeds_with(&campaign, STANDS_BY_SAVED) > SEEDS / 2, "{:#?}", campaign.marks);
    assert!(seeds_with(&campaign, "a rank is restored from memory") > SEEDS / 2);
    assert_eq!(seeds_with(&campaign, "a checkpoint is saved from memory"), SEEDS);
}

#[test]
fn a_generation_goes_to_the_disks_if_a_rank_has_demanded_a_checkpoint() {
    let campaign = passes(|seed| {
        let mut scenario = job(seed, 60_000);
        scenario.jobs[0].program.demand_rate = 1;
        scenario
    });
    assert!(seeds_with(&campaign, CALLED_OFF) > 0);
}

#[test]
fn forced_replays_write_the_same_logs_again() {
    assert!(seeds_with(&passes(forced), "a rank is unparked") >= SEEDS / 2);
}

#[test]
fn random_faults_break_no_promise_amid_gaps_and_deferred_replays() {
    let scenario =
        |seed| Scenario { generations_in_memory: true, ..Scenario::successive(seed) }.with_deferred_replays();
    let campaign = run_seeds(0..200, THREADS, scenario);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert_eq!(MARKS.iter().find(|mark| seeds_with(&campaign, mark) == 0), None);
}

#[test]
fn a_second_run_that_goes_on_is_caught() {
    assert_caught(Bug::SecondRunGoesOn, "goes beyond", forced);
}

#[test]
fn a_second_run_that_stands_for_its_rank_is_caught() {
    assert_caught(Bug::NoParking, "survived at", forced);
}

#[test]
fn trimming_for_a_generation_in_memory_is_caught() {
    assert_caught(Bug::TrimInMemory, "no checkpoint on a disk", |seed| job(seed, 60_000));
}

#[test]
fn a_commit_in_memory_that_counts_as_a_save_is_caught() {
    assert_caught(Bug::SavedInMemory, "no checkpoint on a disk", |seed| job(seed, 60_000));
}

#[test]
fn a_rank_that_forgets_its_gaps_as_it_moves_is_caught() {
    let scenario = |seed| {
        let losses = [HostOf(3), HolderOf(3, seed as usize % 2)].map(Destroy);
        job(seed, 60_000)
            .with(after("decree CommitInMemory", 100), Drain(HostOf(4)))
            .with(after("decree Moved", 100), Fault::Burst(losses.into()))
    };
    passes(scenario);
    let failures = run_seeds(0..SEEDS, THREADS, |seed| Scenario { bug: Some(Bug::NoGaps), ..scenario(seed) }).failures;
    assert!(failures.values().any(|it| it.what.contains("Outdated")), "{failures:#?}");
}
