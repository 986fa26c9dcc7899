//! An archive in an S3-compatible store that fails, is slow, and damages what it has.

use std::fs;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::object_store::{BUCKET, KEY, ObjectStore};
use holdfast_testbed::site::Site;

use crate::archive::{
    archived_sets, compile, delete_copies_after_kill, finish_historian, names_in, object_of, truncate, until_archived,
};
use crate::trial::{hardware, pool};

const PLACE: &str = "s3://models/run/7";
const OFTEN: &str = "--checkpoint-every 1s --archive s3://models/run/7 --archive-every 1s";

#[test]
fn a_wrong_bucket_or_key_is_refused_at_launch_and_a_store_that_is_down_is_not() {
    let lane = Lane::take();
    let mut site = Site::open(lane.cores());
    let mut store = ObjectStore::open(&mut site, lane.cores());
    // As on a machine without certificates.
    site.desk_environment.extend([("SSL_CERT_FILE", "/dev/null".into()), ("SSL_CERT_DIR", "/nowhere".into())]);
    let historian = compile(&site, "historian");
    let assert_refused = |site: &Site, place: &str, reason: &str| {
        let outcome = site.holdfast("run", &format!("-n 4 --archive {place} {historian} 0")).finish();
        assert!(outcome.code != Some(0) && outcome.stderr.contains(reason), "{}", outcome.stderr);
        assert_eq!(names_in(&site.path("work")), ["historian"], "{}", outcome.stderr);
    };
    assert_refused(&site, "s3://missing/run", "make the bucket");
    assert_refused(&site, "gs://models/run", "not supported");
    site.desk_environment.insert("AWS_SECRET_ACCESS_KEY", "wrong".into());
    assert_refused(&site, PLACE, "check the access key");

    // The key is now where the AWS command line keeps it.
    let profile = format!("[lab]\naws_access_key_id = {}\naws_secret_access_key = {}\n", KEY.0, KEY.1);
    fs::write(site.path("credentials"), profile).unwrap();
    site.desk_environment.retain(|name, _| !name.contains("KEY"));
    let file = site.path("credentials").display().to_string();
    site.desk_environment.extend([("AWS_SHARED_CREDENTIALS_FILE", file), ("AWS_PROFILE", "lab".into())]);
    store.kill();
    let mut job = site.holdfast("run", &format!("-n 4 --machines 4 {OFTEN} {historian} 0"));
    job.until("it warned", |job| job.stderr().contains("is delayed, and the job goes on"));
    job.until_printed(10);
    store.start();
    until_archived(&mut job, 1);
    let second = site.holdfast("run", &format!("-n 4 --archive s3://{BUCKET}/run/7/ {historian} 0")).finish();
    assert!(second.code == Some(1) && second.stderr.contains("another job's archive"), "{}", second.stderr);
    finish_historian(&site, "", job);
}

/// The number of a set that has no index yet, and of which the store has something.
fn set_under_way(store: &ObjectStore, after: u64) -> Option<u64> {
    let set = store.path(&format!("run/7/generation-{}", after + 1));
    (set.exists() && !set.join("index").exists()).then_some(after + 1)
}

#[test]
fn a_set_is_completed_although_the_store_and_a_holder_are_lost_in_the_middle_of_its_upload() {
    let lane = Lane::take();
    let mut pool = pool(&lane, 6, hardware(&lane, 1));
    let mut store = ObjectStore::open(&mut pool.site, lane.cores());
    store.slow_down(4000);
    // Each checkpoint takes several requests.
    let once = format!("--checkpoint-every 1s --archive {PLACE} --archive-every 3600s");
    let mut job = pool.holdfast("run", &format!("-n 4 {once} {} 20", compile(&pool.site, "historian")));
    job.until("an upload was under way", |_| set_under_way(&store, 0).is_some());
    store.kill();
    let victim = job.history().last_saved()[&0].1[0].clone();
    pool.destroy(&[&victim]);
    job.until("it warned", |job| job.stderr().contains("cannot write there"));
    job.until_recovered_from(&[&victim]);
    job.until_all_saved(4);
    job.until_printed(10);
    assert_eq!(archived_sets(job.history()), [0; 0]);
    store.host.drop_nothing();
    store.start();
    until_archived(&mut job, 1);
    assert_eq!(archived_sets(job.history()), [1], "the set was given up");

    let printed = crate::archive::cancel(&pool, job, 1).stdout;
    finish_historian(&pool.site, &printed, pool.holdfast("restart", PLACE));
}

#[test]
fn a_lost_pool_restarts_from_before_a_torn_upload_and_a_truncated_object_through_an_outage() {
    let lane = Lane::take();
    let mut pool = pool(&lane, 4, hardware(&lane, 1));
    let mut store = ObjectStore::open(&mut pool.site, lane.cores());
    let mut job = pool.holdfast("run", &format!("-n 4 {OFTEN} {} 4", compile(&pool.site, "historian")));
    until_archived(&mut job, 2);
    store.slow_down(2000);
    job.until("an upload was under way", |job| set_under_way(&store, archived_sets(job.history())[0]).is_some());
    pool.destroy(&pool.machines().iter().map(String::as_str).collect::<Vec<_>>());
    let (sets, printed) = (archived_sets(job.history()), crate::archive::kill(job));
    truncate(&object_of(&store.path("run/7"), sets[0], 2));
    store.kill();
    store.host.drop_nothing();

    let site = &pool.site;
    let mut job = site.holdfast("restart", &format!("--machines 4 {PLACE}"));
    job.until("it waited", |job| job.stderr().contains("waiting for the archive"));
    store.start();
    // And again while the machines fetch their ranks.
    store.slow_down(8000);
    job.until("it chose a set", |job| job.stderr().contains("restarting from"));
    store.kill();
    job.until("it said why it waits", |job| job.stderr().contains("still reading ranks from the archive"));
    store.host.drop_nothing();
    delete_copies_after_kill(site, &job.stderr());
    store.start();
    let stderr = finish_historian(site, &printed, job);
    assert!(stderr.contains(&format!("passing over generation {}", sets[0])), "{stderr}");
    assert!(stderr.contains(&format!("restarting from generation {}", sets[1])), "{stderr}");
}
