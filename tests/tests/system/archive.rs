//! A job that has lost every copy of a rank goes on from its archive, with the right bytes or not at all.

use std::fs;
use std::os::unix::fs::FileExt;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::event::Kind;
use holdfast_testbed::job::{Job, Outcome};
use holdfast_testbed::pool::Pool;
use holdfast_testbed::programs;

use crate::trial::{MACHINES, hardware, judge, ocean, oracle, pool};

const RANKS: usize = 16;
/// Only the first generation is archived, so that logs are trimmed and output is published far beyond it.
const ONCE: &str = "--checkpoint-every 1s --wait-for-copies 2s --archive archive --archive-every 3600s";

fn until_archived(job: &mut Job, wanted: u64) {
    job.until_events("a generation was archived", |history| {
        history.kinds().any(|kind| matches!(kind, Kind::Archived { generation } if *generation >= wanted))
    });
}

/// Runs a command line until it is a checkpoint and some lines past its archive.
fn archived(pool: &Pool, command_line: &str) -> Job {
    let mut job = pool.holdfast("run", &format!("-n {RANKS} {ONCE} {command_line}"));
    until_archived(&mut job, 1);
    job.until_all_saved(RANKS);
    job.until_printed(2);
    job
}

fn compile(pool: &Pool, name: &str) -> String {
    programs::compile(&format!("tests/programs/{name}.c"), &pool.site.path("work"))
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

fn cancel(pool: &Pool, job: Job, number: u32) -> Outcome {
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
    let job = archived(&pool, &format!("{} {GAMES}", compile(&pool, "tickets")));
    let mut printed = lose_every_copy(&mut pool, job).stdout;
    // The second restart is from a generation that the first has archived.
    let mut job = pool.holdfast("restart", "archive");
    until_archived(&mut job, 2);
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
    let job = archived(&pool, &compile(&pool, "logbook"));
    let first = lose_every_copy(&mut pool, job);
    // Rank 0 must not see this before it is back where it was.
    fs::write(pool.site.path("work/stop"), "").unwrap();
    let printed = first.stdout + &pool.holdfast("restart", "archive").finish().succeeded().stdout;
    let steps = printed.lines().count() / RANKS;
    for rank in 0..RANKS {
        let expected: String = (0..steps).map(|step| format!("rank {rank} step {step}\n")).collect();
        let own = printed.split_inclusive('\n').filter(|line| line.starts_with(&format!("rank {rank} ")));
        assert!(own.collect::<String>() == expected, "the lines of rank {rank} differ");
        assert!(fs::read_to_string(pool.site.path(format!("work/log.{rank}"))).unwrap() == expected);
    }
}

#[test]
fn a_restart_is_refused_if_it_prints_other_times_or_its_generation_is_damaged_or_torn() {
    let lane = Lane::take();
    let pool = pool(&lane, MACHINES, hardware(&lane, 2));
    let job = archived(&pool, &compile(&pool, "diarist"));
    let assert_refused = |reason: &str| {
        let outcome = pool.holdfast("restart", "archive").finish();
        assert!(outcome.code.is_some_and(|code| code != 0) && outcome.stderr.contains(reason), "{}", outcome.stderr);
        assert_eq!(outcome.stdout, "");
    };
    assert_refused("has not ended");
    cancel(&pool, job, 1);
    assert_refused("does not repeat what it printed");

    let generation = pool.site.path("work/archive/generation-1");
    fs::File::options().write(true).open(generation.join("3")).unwrap().write_all_at(b"barnacle", 50_000).unwrap();
    assert_refused("generation-1/3 is damaged");
    fs::rename(generation, pool.site.path("work/archive/draft-1-1")).unwrap();
    assert_refused("no whole generation");
}

#[test]
fn a_file_that_ranks_share_is_named_unless_the_user_vouches_for_their_order() {
    let lane = Lane::take();
    let pool = pool(&lane, MACHINES, hardware(&lane, 2));
    let queue = compile(&pool, "queue");
    cancel(&pool, archived(&pool, &queue), 1);
    fs::write(pool.site.path("work/stop"), "").unwrap();
    let refused = pool.holdfast("restart", "archive").finish();
    assert!(refused.code != Some(0) && refused.stderr.contains("/work/turns after"), "{}", refused.stdout);

    ["work/stop", "work/turns"].iter().for_each(|file| fs::remove_file(pool.site.path(file)).unwrap());
    fs::remove_dir_all(pool.site.path("work/archive")).unwrap();
    cancel(&pool, archived(&pool, &format!("{queue} fixed")), 2);
    fs::write(pool.site.path("work/stop"), "").unwrap();
    let printed = pool.holdfast("restart", "--same-order archive").finish().succeeded().stdout;
    assert_eq!(printed.lines().last(), Some("0 misplaced"));
}
