//! Short of machines, of disk space or of a majority, the job stands still, says why, and goes on by itself.

use std::fs::{self, File};
use std::path::Path;
use std::time::Duration;

use holdfast_testbed::process::Signal;
use holdfast_testbed::wait;

use crate::trial::{MACHINES, OFTEN, RANKS, Trial};

/// Waits for the pause, insists that it holds, and returns its reason.
#[track_caller]
fn pause(trial: &mut Trial) -> String {
    let reason = wait::within(Duration::from_secs(15), "a pause", || trial.job.history().pause().map(str::to_owned));
    // Output that was on its way may still arrive.
    trial.endure(Duration::from_secs(3));
    let printed = trial.job.stdout();
    trial.endure(Duration::from_secs(3));
    assert!(trial.job.stdout() == printed && !trial.job.ended(), "the job went on while paused");
    assert!(trial.job.stderr().contains(&reason), "the launcher did not say `{reason}`");
    reason
}

fn resume_and_finish(mut trial: Trial) {
    trial.job.until_events("it resumed", |history| history.pause().is_none());
    trial.finish();
}

#[test]
fn below_its_minimum_of_machines_a_job_waits_for_a_newcomer() {
    let mut trial = Trial::started(MACHINES, &format!("{OFTEN} --min-machines {MACHINES}")).once_saved();
    let victim = trial.machine_of(40);
    trial.pool.destroy(&[&victim]);
    assert!(pause(&mut trial).contains("machines"));
    let status = trial.pool.status().expect("the pool answers");
    assert!(status.jobs[0].state == "paused" && status.jobs[0].reason.is_some(), "{status:?}");
    trial.add_machine();
    resume_and_finish(trial);
}

#[test]
fn a_rank_that_somebody_has_stopped_is_named() {
    let mut trial = Trial::saved();
    let victim = trial.job.history().placement()[&27].clone();
    trial.pool.signal_rank(&victim, Signal::STOP);
    assert!(pause(&mut trial).starts_with(&format!("rank 27 on {} has been stopped", victim.machine)));
    trial.pool.signal_rank(&victim, Signal::CONT);
    resume_and_finish(trial);
}

#[test]
fn a_machine_whose_folder_is_emptied_leaves_and_checkpoints_go_on() {
    let mut trial = Trial::started(MACHINES, OFTEN).once_saved();
    let victim = trial.machine_of(40);
    trial.pool.empty_disk(&victim);
    wait::until("its agent has ended", || trial.pool.agent_exit(&victim).is_some());
    trial.job.until_all_saved(RANKS);
    trial.finish();
}

/// Leaves too little for an image, but enough for the coordinators.
fn fill(disk: &Path) {
    let mut ballast = File::options().append(true).create(true).open(disk.join("ballast")).unwrap();
    std::io::copy(&mut std::io::repeat(0), &mut ballast).expect_err("the disk is finite");
    ballast.set_len(ballast.metadata().unwrap().len().saturating_sub(4 << 20)).unwrap();
}

#[test]
fn with_room_on_one_disk_a_job_waits_and_outlives_that_machine() {
    let options = format!("{OFTEN} --wait-for-copies 5s");
    let mut trial = Trial::started_on(4, &options, |hardware| hardware.disk_size = Some(512 << 20)).once_saved();
    let victim = trial.machine_of(40);
    let full: Vec<_> = trial.pool.machines().into_iter().filter(|machine| *machine != victim).collect();
    let names_all = |reason: &str| reason.contains(&format!("the disks of {} are full", full.join(", ")));
    // Whatever an agent frees is taken at once.
    trial.job.until_events("it paused for room", |history| {
        full.iter().for_each(|machine| fill(&trial.pool.disk(machine)));
        history.pause().is_some_and(names_all)
    });
    trial.pool.until_status("status says why", |status| status.jobs[0].reason.as_deref().is_some_and(names_all));
    trial.pool.destroy(&[&victim]);
    trial.job.until_events("its ranks restored", |history| history.restorations().count() >= RANKS / 4);
    full.iter().for_each(|machine| fs::remove_file(trial.pool.disk(machine).join("ballast")).unwrap());
    resume_and_finish(trial);
}

#[test]
fn with_most_coordinators_cut_off_nothing_is_remapped() {
    let mut trial = Trial::saved();
    let seats = trial.pool.status().expect("the pool answers").coordinators();
    seats[..3].iter().for_each(|seat| trial.pool.isolate(seat));
    assert!(pause(&mut trial).contains("majority"));
    assert_eq!(trial.job.history().restorations().count(), 0);
    let status = trial.pool.status().expect("the other agents answer");
    assert!(
        !status.majority && status.jobs[0].reason.as_ref().is_some_and(|why| why.contains("majority")),
        "{status:?}"
    );
    trial.pool.heal();
    resume_and_finish(trial);
}

/// Every rank could go on here, so only the rule stops them.
#[test]
fn ranks_stand_still_while_most_of_etcd_hangs() {
    let mut trial = Trial::saved();
    let seats = trial.pool.status().expect("the pool answers").coordinators();
    let processes = seats[..3].iter().flat_map(|seat| trial.pool.host(seat).processes());
    let hung: Vec<_> = processes.filter(|process| process.name == "etcd").collect();
    assert_eq!(hung.len(), 3);
    hung.iter().for_each(|etcd| etcd.signal(Signal::STOP));
    assert!(pause(&mut trial).contains("majority"));
    hung.iter().for_each(|etcd| etcd.signal(Signal::CONT));
    resume_and_finish(trial);
}
