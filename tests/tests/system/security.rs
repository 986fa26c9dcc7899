//! Nothing is done for, or shown to, anybody who lacks the pool's secret.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use holdfast_testbed::cores::Lane;
use holdfast_testbed::pool::Pool;
use holdfast_testbed::site::Site;
use holdfast_testbed::{programs, wait};

use crate::trial::{MACHINES, OFTEN, RANKS, Trial, hardware, ocean, pool};

#[test]
fn without_a_secret_an_agent_listens_nowhere() {
    let site = Site::open(Lane::take().cores());
    for address in ["0.0.0.0:7400", "198.18.0.1:7400", "127.0.0.1:7400"] {
        let mut agent = site.command(&site.desk, &programs::shipped("holdfast"));
        agent.args(["agent", "--data-dir", "disk", "--listen", address]).env_remove("HOLDFAST_TOKEN_FILE");
        let refusal = site.start("agent", &mut agent).finish();
        assert!(refusal.code == Some(1) && refusal.stderr.contains("secret"), "{}", refusal.stderr);
    }
}

#[test]
fn a_job_whose_checkpoints_travel_unencrypted_survives_a_loss() {
    let mut trial = Trial::started_on(MACHINES, OFTEN, |it| it.agent_options += " --plain-bulk").once_saved();
    let victim = trial.machine_of(0);
    trial.destroy_and_recover(&[&victim]);
    trial.finish();
}

#[test]
fn a_stranger_can_neither_command_nor_join_a_pool_and_other_users_cannot_read_its_disks() {
    let trial = Trial::saved();
    let (site, pool) = (&trial.pool.site, trial.pool.contacts());
    fs::write(site.path("guess"), "the secret of another pool").unwrap();
    let stranger = |secret: Option<&str>, arguments: String| {
        let mut command = site.command(&site.desk, &programs::shipped("holdfast"));
        command.args(arguments.split(' ')).env_remove("HOLDFAST_TOKEN_FILE");
        site.start("stranger", command.envs(secret.map(|file| ("HOLDFAST_TOKEN_FILE", site.path(file)))))
    };
    let mut intruder = stranger(Some("guess"), format!("agent --listen 198.18.0.1:7400 --data-dir disk --join {pool}"));
    intruder.until("it said why it cannot join", |agent| agent.stderr().contains("different secret"));
    for secret in [Some("guess"), None] {
        for (verb, rest) in [("status", "--json"), ("cancel", "1"), ("drain", "m1"), ("run", "-n 1 touch intruded")] {
            let refusal = stranger(secret, format!("{verb} --pool {pool} {rest}")).finish();
            assert!(refusal.code == Some(1) && refusal.stderr.contains("secret"), "{verb}: {}", refusal.stderr);
            assert_eq!(refusal.stdout, "");
        }
    }

    let is_closed = |path: &std::path::Path| fs::metadata(path).is_ok_and(|it| it.permissions().mode() & 0o077 == 0);
    for machine in trial.pool.machines() {
        let (disk, files) = (trial.pool.disk(&machine), trial.pool.files(&machine));
        assert!(files.iter().any(|(_, size)| *size > 100_000));
        for (path, _) in files.iter().filter(|(_, size)| *size > 0) {
            let is_hidden = path.ancestors().take_while(|folder| folder.starts_with(&disk)).any(is_closed);
            assert!(is_hidden || !path.exists(), "others can read {}", path.display());
        }
    }
    let status = trial.pool.status().expect("the pool answers");
    assert!(status.machines.len() == MACHINES && status.jobs.len() == 1 && !site.path("work/intruded").exists());
    assert_eq!(trial.finish().incarnations().count(), RANKS);
}

#[test]
fn no_secret_from_the_environment_is_on_any_disk_after_the_job() {
    const SECRET: &str = "hunter2-for-the-bucket";
    let lane = Lane::take();
    let mut pool = pool(&lane, 5, hardware(&lane, 1));
    let holding = |pool: &Pool| -> Vec<_> {
        let files = walkdir::WalkDir::new(pool.site.path("")).into_iter().flatten().map(|entry| entry.into_path());
        let has_it = |bytes: Vec<u8>| bytes.windows(SECRET.len()).any(|it| it == SECRET.as_bytes());
        files.filter(|file| fs::read(file).is_ok_and(has_it)).collect()
    };
    // A script's environment passes through the launcher once more.
    fs::write(pool.site.path("wrapper"), "export COPY=$PASSWORD; \"$@\"").unwrap();
    let mut job = pool.site.start_with_events("run", |events| {
        let mut run = pool.site.command(&pool.site.desk, &programs::shipped("holdfast"));
        run.args(["run", "--pool", &pool.contacts(), "--events"]).arg(events).env("PASSWORD", SECRET);
        run.args(format!("-n 2 --checkpoint-every 1s sh ../wrapper {}", ocean(1_000_000, 1)).split(' '));
        run
    });
    job.until_all_saved(2);
    let machine = job.history().machine_of(0);
    let kinds = |files: &[PathBuf], kind: &str| files.iter().any(|file| file.iter().any(|part| part == kind));
    assert!(kinds(&holding(&pool), "parcels"), "the search cannot even find it in an image");

    // One machine sleeps through the end, and must tidy up when it is back.
    pool.power_off(&[&machine]);
    job.until_recovered_from(&[&machine]);
    pool.holdfast("cancel", "1").finish().succeeded();
    job.finish();
    pool.power_on(&machine);
    let deadline = Instant::now() + Duration::from_secs(20);
    wait::until("the disks to be tidied", || {
        let files = holding(&pool);
        assert!(files.is_empty() || Instant::now() < deadline, "the secret is still in {files:#?}");
        files.is_empty()
    });
}
