//! A bad copy is never restored, and a job that has lost every copy says so.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use holdfast_testbed::job::Job;
use holdfast_testbed::pool::Pool;
use holdfast_testbed::wait;

use crate::trial::{MACHINES, OFTEN, RANKS, SLOTS, Trial};

/// Damages all that one of a rank's holders keeps for others, then destroys the rank's machine.
fn survive_damage(holder: usize, damage: impl Fn(&File, u64) -> std::io::Result<()>) {
    // The next checkpoint, which would replace the damaged one, is far off.
    let mut trial = Trial::started(MACHINES, "--checkpoint-every 6s").once_saved();
    let owner = trial.machine_of(50);
    let holder = trial.job.history().last_saved()[&50].1[holder].clone();
    let mut damaged = 0;
    for (path, size) in trial.pool.files(&holder) {
        let etcd_keeps_it = path.iter().any(|part| part == "member") || path.ends_with("etcd.log");
        // To write there is to change the code of the holder's running ranks. commands/staging.rs damages idle copies.
        let ranks_map_it = path.iter().any(|part| part == "staged");
        if size > 100_000
            && !etcd_keeps_it
            && !ranks_map_it
            && let Ok(file) = File::options().write(true).open(path)
        {
            damage(&file, file.metadata().unwrap().len()).unwrap();
            damaged += 1;
        }
    }
    assert!(damaged > 0, "{holder} keeps no copies");
    trial.destroy_and_recover(&[&owner]);
    trial.assert_survivors_kept_their_processes();
    trial.finish();
}

#[test]
fn a_corrupt_copy_is_passed_over() {
    survive_damage(0, |file, length| (1..8).try_for_each(|part| file.write_all_at(b"barnacle", length * part / 8)));
}

#[test]
fn a_truncated_copy_is_passed_over() {
    survive_damage(1, |file, length| file.set_len(length / 2));
}

#[test]
fn a_holder_with_a_full_disk_is_relieved() {
    let mut trial = Trial::started_on(MACHINES, OFTEN, |hardware| hardware.disk_size = Some(512 << 20)).once_saved();
    let seats = trial.pool.status().expect("the pool answers").coordinators();
    let saved = trial.job.history().last_saved();
    let (rank, full) = saved
        .iter()
        .find_map(|(rank, (_, holders))| Some((*rank, holders.iter().find(|holder| !seats.contains(holder))?.clone())))
        .expect("some holder has no seat");

    // Whatever the agent frees is taken at once.
    let mut ballast = File::create(trial.pool.disk(&full).join("ballast")).unwrap();
    let filled_at = wait::unix_time();
    trial.job.until_events("every rank saved elsewhere", |history| {
        std::io::copy(&mut std::io::repeat(0), &mut ballast).expect_err("the disk is finite");
        let recent = history.since(filled_at);
        let saved = recent.last_saved();
        saved.len() == RANKS && saved.values().all(|(_, holders)| !holders.contains(&full))
    });
    let owner = trial.machine_of(rank);
    trial.destroy_and_recover(&[&owner]);
    fs::remove_file(trial.pool.disk(&full).join("ballast")).unwrap();
    trial.finish();
}

/// A rank with its machine and both holders, which can all be lost without the coordinators' majority.
pub fn copyset(pool: &Pool, job: &mut Job) -> (u32, [String; 3]) {
    let seats = pool.status().expect("the pool answers").coordinators();
    let history = job.history();
    history
        .last_saved()
        .into_iter()
        .map(|(rank, (_, holders))| (rank, [history.machine_of(rank), holders[0].clone(), holders[1].clone()]))
        .find(|(_, victims)| victims.iter().any(|victim| !seats.contains(victim)))
        .expect("some rank can be lost without the majority")
}

#[test]
fn no_survivor_goes_back_when_an_owner_wakes_and_both_holders_restart() {
    let mut trial = Trial::saved();
    let (_, victims) = copyset(&trial.pool, &mut trial.job);
    let [owner, first, second] = victims.each_ref().map(String::as_str);
    trial.pool.freeze(owner);
    trial.pool.power_off(&[first, second]);
    trial.job.until_events("all three given up", |history| history.lost().count() == 3);
    trial.pool.power_on(first);
    trial.pool.power_on(second);
    trial.pool.thaw(owner);
    trial.job.until_events("their ranks restored", |history| history.restorations().count() >= 3 * SLOTS);
    trial.assert_survivors_kept_their_processes();
    trial.finish();
}

#[test]
fn a_job_waits_out_a_minute_without_an_owner_and_both_holders() {
    let mut trial = Trial::saved();
    let (_, victims) = copyset(&trial.pool, &mut trial.job);
    victims.iter().for_each(|victim| trial.pool.isolate(victim));
    let names_all = |reason: &str| reason.contains("rank") && victims.iter().all(|victim| reason.contains(victim));
    trial.endure(Duration::from_secs(60));
    trial.job.until_events("it said whom it waits for", |history| history.pause().is_some_and(names_all));
    let status = trial.pool.status().expect("the pool answers");
    assert!(status.jobs[0].state == "paused" && status.jobs[0].reason.as_deref().is_some_and(names_all), "{status:?}");
    trial.pool.heal();
    trial.job.until_printed(2);
    trial.assert_survivors_kept_their_processes();
    trial.finish();
}

#[test]
fn with_a_limit_losing_an_owner_and_both_holders_stops_the_job_and_names_the_ranks() {
    let mut trial = Trial::started(MACHINES, &format!("{OFTEN} --wait-for-copies 45s")).once_saved();
    let (rank, victims) = copyset(&trial.pool, &mut trial.job);
    trial.pool.destroy(&victims.each_ref().map(String::as_str));

    let outcome = trial.job.finish();
    assert!(outcome.code.is_some_and(|code| code != 0));
    let verdict = outcome.stderr.lines().last().unwrap();
    let mut numbers = verdict.split(|letter: char| !letter.is_ascii_digit());
    assert!(verdict.contains("rank") && numbers.any(|number| number == rank.to_string()), "{verdict}");
    assert!(trial.expected.starts_with(&outcome.stdout));
    assert!(outcome.history.restorations().all(|restored| restored.rank != rank));
}

#[test]
fn a_stale_copy_is_passed_over() {
    let mut trial = Trial::started(MACHINES, "--checkpoint-every 6s").once_saved();
    let (owner, holders) = (trial.machine_of(50), trial.job.history().last_saved()[&50].1.to_vec());
    // Whichever holder is asked first, it has the stale copy of every other rank.
    let image = |trial: &Trial, rank: u32| {
        let is_ranks = |path: &Path| path.to_string_lossy().contains(&format!("/parcels/1-{rank}-"));
        let files = trial.pool.files(&holders[rank as usize % 2]).into_iter();
        let images = files.filter(|(path, size)| is_ranks(path) && *size > 300_000).map(|(path, _)| path);
        images.max_by_key(|path| (path.as_os_str().len(), path.clone())).expect("the holder has an image")
    };
    let ranks = trial.job.history().ranks_on(&owner);
    let old: Vec<_> =
        ranks.iter().map(|rank| image(&trial, *rank)).map(|path| (fs::read(&path).unwrap(), path)).collect();
    trial.job.until_all_saved(RANKS);
    for (rank, (bytes, old_path)) in ranks.into_iter().zip(old) {
        assert_ne!(image(&trial, rank), old_path);
        fs::write(image(&trial, rank), bytes).unwrap();
    }
    trial.destroy_and_recover(&[&owner]);
    trial.assert_survivors_kept_their_processes();
    trial.finish();
}
