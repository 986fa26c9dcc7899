//! A job that has lost every copy of a rank goes on from its archive, with the right bytes.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use holdfast_testbed::cores::Lane;
use holdfast_testbed::event::{History, Kind};
use holdfast_testbed::job::{Job, Outcome};
use holdfast_testbed::pool::Pool;
use holdfast_testbed::process::Signal;
use holdfast_testbed::programs;
use holdfast_testbed::site::Site;

use crate::coupled;
use crate::trial::{MACHINES, hardware, judge, ocean, oracle, pool};

const RANKS: usize = 16;
/// Only the first generation is archived, so that logs are trimmed and output is published far beyond it.
const ONCE: &str = "--checkpoint-every 1s --wait-for-copies 2s --archive archive --archive-every 3600s";

/// With the newest first.
pub fn archived_sets(history: &History) -> Vec<u64> {
    let sets = history
        .kinds()
        .filter_map(|kind| if let Kind::Archived { generation } = kind { Some(*generation) } else { None });
    sets.collect::<Vec<_>>().into_iter().rev().collect()
}

/// Waits until the job has archived so many sets.
pub fn until_archived(job: &mut Job, count: usize) {
    job.until_events("a generation was archived", |history| archived_sets(history).len() >= count);
}

/// Runs a command line until it is a checkpoint and some lines past its archive.
fn archived(pool: &Pool, command_line: &str) -> Job {
    let mut job = pool.holdfast("run", &format!("-n {RANKS} {ONCE} {command_line}"));
    until_archived(&mut job, 1);
    job.until_all_saved(RANKS);
    job.until_printed(2);
    job
}

pub fn compile(site: &Site, name: &str) -> String {
    programs::compile(&format!("tests/programs/{name}.c"), &site.path("work"))
}

/// Destroys a rank's machine and both of its holders, and sees the job stop.
fn lose_every_copy(pool: &mut Pool, mut job: Job) -> Outcome {
    let seats = pool.status().expect("the pool answers").coordinators();
    let history = job.history().clone();
    let (rank, victims) = history
        .last_saved()
        .into_iter()
        .map(|(rank, (_, holders))| (rank, [history.machine_of(rank), holders[0].clone(), holders[1].clone()]))
        .find(|(_, victims)| victims.iter().any(|victim| !seats.contains(victim)))
        .expect("some rank can be lost without the majority");
    pool.destroy(&victims.each_ref().map(String::as_str));
    let outcome = job.finish();
    let verdict = outcome.stderr.lines().last().unwrap();
    let mut numbers = verdict.split(|letter: char| !letter.is_ascii_digit());
    assert!(outcome.code == Some(1) && numbers.any(|number| number == rank.to_string()), "{verdict}");
    outcome
}

pub fn cancel(pool: &Pool, job: Job, number: u32) -> Outcome {
    pool.holdfast("cancel", &number.to_string()).finish().succeeded();
    job.finish()
}

#[test]
fn a_restart_gives_the_rest_of_the_output_and_survives_a_loss_before_its_first_checkpoint() {
    let (lane, ocean) = (Lane::take(), ocean(1500, 1));
    let expected = oracle(&lane, &ocean);
    let mut pool = pool(&lane, MACHINES, hardware(&lane, 2));
    let job = archived(&pool, &ocean);
    let first = lose_every_copy(&mut pool, job);
    let rest = expected.strip_prefix(&first.stdout).expect("the output so far is right");
    pool.until_status("the seats were filled", |status| status.coordinators().len() == 5);

    let mut job = pool.holdfast("restart", "archive");
    job.until_events("every rank started", |history| history.placement().len() == RANKS);
    let victim = job.history().machine_of(5);
    pool.destroy(&[&victim]);
    let history = judge(job.finish(), rest, &pool);
    assert!(history.kinds().any(|kind| matches!(kind, Kind::Restored { checkpoint: 0, .. })));
}

#[test]
fn the_wildcards_and_clocks_that_archived_ranks_have_seen_are_repeated() {
    const GAMES: usize = 3000;
    let lane = Lane::take();
    let mut pool = pool(&lane, MACHINES, hardware(&lane, 2));
    let job = archived(&pool, &format!("{} {GAMES}", compile(&pool.site, "tickets")));
    let mut printed = lose_every_copy(&mut pool, job).stdout;
    // The second restart is from a generation that the first has archived.
    let mut job = pool.holdfast("restart", "archive");
    until_archived(&mut job, 1);
    printed += &cancel(&pool, job, 2).stdout;
    let expected: String = (1..=GAMES).map(|game| format!("game {game}: 0 disputes\n")).collect();
    let rest = expected.strip_prefix(&printed).expect("the output so far is right");
    assert!(!rest.is_empty());
    judge(pool.holdfast("restart", "archive").finish(), rest, &pool);
}

#[test]
fn appends_to_files_are_neither_doubled_nor_lost() {
    let lane = Lane::take();
    let mut pool = pool(&lane, MACHINES, hardware(&lane, 2));
    let job = archived(&pool, &compile(&pool.site, "logbook"));
    let first = lose_every_copy(&mut pool, job);
    let mut job = pool.holdfast("restart", "archive");
    // Rank 0 must not see this before it is back where it was.
    job.until("rank 0 printed more", |job| job.stdout().contains("rank 0 "));
    fs::write(pool.site.path("work/stop"), "").unwrap();
    let printed = first.stdout + &job.finish().succeeded().stdout;
    let steps = printed.lines().count() / RANKS;
    for rank in 0..RANKS {
        let expected: String = (0..steps).map(|step| format!("rank {rank} step {step}\n")).collect();
        let own = printed.split_inclusive('\n').filter(|line| line.starts_with(&format!("rank {rank} ")));
        assert!(own.collect::<String>() == expected, "the lines of rank {rank} differ");
        assert!(fs::read_to_string(pool.site.path(format!("work/log.{rank}"))).unwrap() == expected);
    }
}

pub fn names_in(folder: &Path) -> Vec<String> {
    let names = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    names.collect::<std::collections::BTreeSet<_>>().into_iter().collect()
}

pub fn object_of(archive: &Path, set: u64, rank: u32) -> PathBuf {
    let set = archive.join(format!("generation-{set}"));
    set.join(names_in(&set).iter().find(|name| name.starts_with(&format!("rank-{rank}-"))).unwrap())
}

pub fn truncate(path: &Path) {
    let file = fs::File::options().write(true).open(path).unwrap();
    file.set_len(file.metadata().unwrap().len() / 2).unwrap();
}

/// Kills a job's launcher, and returns what it had printed.
pub fn kill(job: Job) -> String {
    job.process().signal(Signal::KILL);
    job.finish().stdout
}

/// Deletes the copies that a restart has named on `stderr`. The one request amid which a launcher was killed leaves it in doubt
/// who has last changed its files, of which a rename has two.
pub fn delete_copies_after_kill(site: &Site, stderr: &str) {
    let copies = Vec::from_iter(stderr.lines().filter_map(|line| line.split_once("so a copy is kept as ")));
    let copies = Vec::from_iter(copies.iter().map(|(_, copy)| site.path("work").join(copy)));
    // Only one request can have been in doubt, and only the rename has two names.
    let mut names = Vec::from_iter(copies.iter().map(|copy| copy.file_name().unwrap()));
    names.sort();
    assert!(names.len() <= 1 || names == ["restart", "restart.new"], "{stderr}");
    for copy in &copies {
        assert!(copy.exists(), "{stderr}");
        fs::remove_dir_all(copy.parent().unwrap()).unwrap();
    }
    copies.first().inspect(|copy| fs::remove_dir(copy.ancestors().nth(2).unwrap()).unwrap());
}

/// Has `historian` go on for a while and end, which it does with code 0 only if its files are right. Insists that what is
/// left of the `earlier` stdout, and then its own, have each step once and with the time that its files have. Returns stderr.
pub fn finish_historian(site: &Site, earlier: &str, mut job: Job) -> String {
    job.until_printed(20);
    fs::write(site.path("work/stop"), "").unwrap();
    let Outcome { stdout, stderr, .. } = job.finish().succeeded();
    let step = stdout.split(' ').nth(1).unwrap();
    let kept = earlier.rfind(&format!("step {step} at")).unwrap_or(earlier.len());
    if let Some(first) = earlier[kept..].lines().next() {
        let told = format!("goes back to the line {first:?}; disregard");
        assert!(stderr.contains(&told), "{told}: {stderr}");
    }
    let times = fs::read(site.path("work/times")).unwrap();
    let line = |(step, time): (usize, &[u8; 8])| format!("step {step} at {:.9}\n", f64::from_ne_bytes(*time));
    assert!(
        earlier[..kept].to_owned() + &stdout == times.as_chunks().0.iter().enumerate().map(line).collect::<String>()
    );
    let names = names_in(&site.path("work"));
    assert!(names.iter().all(|name| !name.starts_with(".holdfast")), "{names:?}");
    assert_eq!(names.iter().filter(|name| name.starts_with("snapshot")).count(), 1, "{names:?}");
    stderr
}

#[test]
fn a_job_that_prints_times_and_shares_files_needs_only_its_archive_and_a_copy_of_its_directory() {
    let lane = Lane::take();
    let mut pool = pool(&lane, 5, hardware(&lane, 1));
    // Only the launcher's computer has the program, and loses it.
    let historian = compile(&pool.site, "historian");
    pool.site.desk.script(&format!("mv '{historian}' /dev/shm"));
    let mut job = pool.holdfast("run", &format!("-n 4 --stage {ONCE} /dev/shm/historian 0"));
    until_archived(&mut job, 1);
    job.until_all_saved(4);
    let refused = pool.holdfast("restart", "archive").finish();
    assert!(refused.code == Some(1) && refused.stderr.contains("has not ended"), "{}", refused.stderr);
    let mut printed = kill(job);
    pool.destroy(&pool.machines().iter().map(String::as_str).collect::<Vec<_>>());
    let root = pool.site.path("").display().to_string();
    pool.site.desk.script(&format!("cd '{root}'; cp -a work copy; rm -r work state /dev/shm/*; mv copy work"));

    let site = pool.into_site();
    let pool = Pool::found(site, &vec![hardware(&lane, 2); 3]);
    let mut job = pool.holdfast("restart", "archive");
    job.until_printed(20);
    assert!(job.stderr().contains("goes back to the line"), "{}", job.stderr());
    delete_copies_after_kill(&pool.site, &job.stderr());
    let more = cancel(&pool, job, 1).stdout;
    printed.truncate(printed.rfind(&more[..more.find(" at ").unwrap() + 4]).unwrap());
    finish_historian(&pool.site, &(printed + &more), pool.holdfast("restart", "archive"));
}

#[test]
fn a_local_pool_keeps_two_sets_and_a_restart_falls_back_from_a_damaged_one() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    let options = "--machines 4 --checkpoint-every 500ms --archive archive --archive-every 1s";
    let mut job = site.holdfast("run", &format!("-n 4 {options} {} 0", compile(&site, "historian")));
    until_archived(&mut job, 4);
    job.process().signal(Signal::INT);
    let Outcome { stdout, history, .. } = job.finish();
    let (sets, archive) = (archived_sets(&history), site.path("work/archive"));
    let whole = names_in(&archive).into_iter().filter(|set| archive.join(set).join("index").exists());
    assert!(whole.count() < 4, "old sets are kept");

    fs::File::options()
        .write(true)
        .open(object_of(&archive, sets[0], 3))
        .unwrap()
        .write_all_at(b"barnacle", 50_000)
        .unwrap();
    let older = object_of(&archive, sets[1], 1);
    fs::rename(&older, site.path("aside")).unwrap();
    let before = fs::read(site.path("work/times")).unwrap();
    let refused = site.holdfast("restart", "archive").finish();
    assert!(refused.code == Some(1) && refused.stderr.contains("no whole generation"), "{}", refused.stderr);
    assert!(refused.stdout.is_empty() && fs::read(site.path("work/times")).unwrap() == before);

    fs::rename(site.path("aside"), older).unwrap();
    let stderr = finish_historian(&site, &stdout, site.holdfast("restart", "archive"));
    assert!(stderr.contains(&format!("generation-{}/rank-3-", sets[0])), "{stderr}");
    assert!(stderr.contains(&format!("restarting from generation {}", sets[1])), "{stderr}");
}

#[test]
fn a_file_that_ranks_append_to_in_the_order_of_a_wildcard_has_the_order_of_the_restarted_job() {
    let lane = Lane::take();
    let pool = pool(&lane, MACHINES, hardware(&lane, 2));
    let mut printed = cancel(&pool, archived(&pool, &compile(&pool.site, "queue")), 1).stdout;
    let mut job = pool.holdfast("restart", "archive");
    job.until_printed(2);
    // Its next launcher must know how much of the output came before this job.
    let mut attached = pool.holdfast("attach", "");
    printed += &job.finish().stdout;
    attached.until_printed(2);
    fs::write(pool.site.path("work/stop"), "").unwrap();
    printed += &attached.finish().succeeded().stdout;
    let rounds: String = (0..printed.lines().count() - 1).map(|round| format!("round {round}\n")).collect();
    assert!(printed == rounds + "0 misplaced\n", "{:?}", printed.lines().last());
}

#[test]
fn several_programs_of_one_job_restart_with_the_bytes_of_stock_mpich() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    let expected = coupled::oracle(&site, 100);
    let programs = "-n 2 ./ocean 100 : -n 2 --env FORCING=wind ./air.sh 100 : -n 1 --wdir io ./server 100";
    let mut job = site.holdfast("run", &format!("--machines 3 {ONCE} {programs}"));
    until_archived(&mut job, 1);
    job.until_printed(5);
    job.process().signal(Signal::INT);
    let printed = job.finish().stdout + &site.holdfast("restart", "archive").finish().succeeded().stdout;
    assert_eq!(coupled::take_output(&site, printed), expected);
}
