//! What the solver's exact sums and fixed pattern would hide: the order of reductions, and choices made at run time.

use holdfast_testbed::cores::Lane;
use holdfast_testbed::event::Kind;
use holdfast_testbed::job::Job;
use holdfast_testbed::pool::Pool;
use holdfast_testbed::programs;

use crate::copies::copyset;
use crate::trial::{MACHINES, OFTEN, hardware, judge, pool};

#[test]
fn order_sensitive_sums_keep_their_bits_across_machine_counts_remaps_and_protection() {
    const RANKS: usize = 23;
    let lane = Lane::take();
    let mut pool = pool(&lane, MACHINES, hardware(&lane, 3));
    let sums = format!("{} 3000", programs::compile("tests/programs/sums.c", &pool.site.path("work")));
    let local = |options: &str| pool.site.holdfast("run", &format!("-n {RANKS} {options} {sums}")).finish().succeeded();

    let expected = local("--machines 1 --protect none").stdout;
    assert_eq!(expected.lines().count(), 300);
    assert!(local("--machines 3").stdout == expected, "three machines gave other bits");

    let mut job = pool.holdfast("run", &format!("-n {RANKS} {OFTEN} {sums}"));
    job.until_all_saved(RANKS);
    let victim = job.history().machine_of(10);
    pool.destroy(&[&victim]);
    job.until_recovered_from(&[&victim]);
    judge(job.finish(), &expected, &pool);
}

#[test]
fn a_restored_rank_repeats_the_wildcards_probes_and_clocks_that_survivors_saw() {
    const RANKS: usize = 16;
    const GAMES: usize = 1000;
    let lane = Lane::take();
    let mut pool = pool(&lane, MACHINES, hardware(&lane, 2));
    let tickets = programs::compile("tests/programs/tickets.c", &pool.site.path("work"));
    let mut job = pool.holdfast("run", &format!("-n {RANKS} --checkpoint-every 1s {tickets} {GAMES}"));
    job.until_all_saved(RANKS);
    for _ in 0..2 {
        job.until_printed(20);
        let dealer = job.history().machine_of(RANKS as u32 - 1);
        pool.destroy(&[&dealer]);
        job.until_recovered_from(&[&dealer]);
    }
    let expected: String = (1..=GAMES).map(|game| format!("game {game}: 0 disputes\n")).collect();
    judge(job.finish(), &expected, &pool);
}

/// Cuts the power to a copyset of a job whose ranks act on each other's wildcards, and does `meanwhile`, which is told
/// the three and the coordinators. Returns how many ranks of other machines were restored.
fn cut_power_under_wildcards(meanwhile: impl FnOnce(&mut Pool, &mut Job, &[String; 3], &[String])) -> usize {
    const RANKS: usize = 16;
    const GAMES: usize = 500;
    let lane = Lane::take();
    let mut pool = pool(&lane, MACHINES, hardware(&lane, 2));
    let tickets = programs::compile("tests/programs/tickets.c", &pool.site.path("work"));
    let mut job = pool.holdfast("run", &format!("-n {RANKS} --checkpoint-every 1s {tickets} {GAMES}"));
    job.until_all_saved(RANKS);
    job.until_printed(20);
    let seats = pool.status().expect("the pool answers").coordinators();
    let (_, victims) = copyset(&pool, &mut job);
    pool.power_off(&victims.each_ref().map(String::as_str));
    meanwhile(&mut pool, &mut job, &victims, &seats);
    job.until_events("all three given up", |history| history.lost().count() == 3);
    victims.iter().for_each(|victim| pool.power_on(victim));
    let expected: String = (1..=GAMES).map(|game| format!("game {game}: 0 disputes\n")).collect();
    judge(job.finish(), &expected, &pool).restorations().count() - 3 * RANKS / MACHINES
}

#[test]
fn survivors_give_back_the_outcomes_that_an_owner_and_both_holders_lost_with_their_power() {
    assert_eq!(cut_power_under_wildcards(|_, _, _, _| {}), 0);
}

/// No roll call is completed once the three are off, so the two ranks would get new processes from unstable logs.
#[test]
fn no_survivor_goes_back_if_one_rank_crashes_and_another_migrates_as_a_copyset_loses_power() {
    let restored = cut_power_under_wildcards(|pool, job, victims, seats| {
        let mut others: Vec<_> = job.history().placement().into_values().cloned().collect();
        others.retain(|process| !victims.contains(&process.machine));
        others.sort_by_key(|process| seats.contains(&process.machine));
        pool.terminate(&others[0].machine);
        pool.kill_rank(others.last().unwrap());
    });
    assert_eq!(restored, 1);
}

const LAPS: usize = 250;

/// Cuts the power to a copyset of a job that records more than can be piggybacked. Returns its rank and its machines.
fn cut_power_under_a_flood(pool: &mut Pool) -> (Job, u32, [String; 3]) {
    let program = programs::compile("tests/programs/stopwatches.c", &pool.site.path("work"));
    // Every rank overflows its machine's share of this budget in a few laps, and its messages never fill it.
    let mut job =
        pool.holdfast("run", &format!("-n {MACHINES} --checkpoint-every 2s --log-budget 2M {program} {LAPS}"));
    job.until_all_saved(MACHINES);
    job.until_printed(1);
    let (rank, victims) = copyset(pool, &mut job);
    pool.power_off(&victims.each_ref().map(String::as_str));
    job.until_events("all three given up", |history| history.lost().count() == 3);
    (job, rank, victims)
}

fn laps(count: usize) -> String {
    (1..=count).map(|lap| format!("lap {lap}: agreed\n")).collect()
}

#[test]
fn an_owner_and_both_holders_restart_alone_although_too_much_was_recorded_to_piggyback() {
    let lane = Lane::take();
    let mut pool = pool(&lane, MACHINES, hardware(&lane, 1));
    let (job, _, victims) = cut_power_under_a_flood(&mut pool);
    victims.iter().for_each(|victim| pool.power_on(victim));
    assert_eq!(judge(job.finish(), &laps(LAPS), &pool).restorations().count(), 3);
}

/// Nothing outside can aim a cut between a determinant and its holders' next write. One that destroys no determinant
/// must be survived without a halt, and does not count.
#[test]
fn a_job_whose_outcomes_are_gone_halts_and_takes_survivors_back_only_when_told_to() {
    const CUTS_MAX: usize = 6;
    let lane = Lane::take();
    assert!((0..CUTS_MAX).any(|_| halts_without_an_owners_log(&lane)), "no cut made the job halt");
}

fn halts_without_an_owners_log(lane: &Lane) -> bool {
    const RANKS: usize = MACHINES;
    let mut pool = pool(lane, MACHINES, hardware(lane, 1));
    let (mut job, rank, victims) = cut_power_under_a_flood(&mut pool);
    // The holders' own ranks may have a holder left, and are then restored at once, and only once.
    let placement = job.history();
    let started_on_holders = |kind: &Kind| match kind {
        Kind::Started(first) if victims[1..].contains(&first.machine) => Some(first.rank),
        _ => None,
    };
    let mut may_be_restored: Vec<_> = placement.kinds().filter_map(started_on_holders).collect();
    // The last determinants are mostly on the disk of the rank's own machine alone.
    std::fs::remove_dir_all(pool.disk(&victims[0]).join("records")).unwrap();
    victims.iter().for_each(|victim| pool.power_on(victim));

    let first = job.finish();
    if first.code == Some(0) {
        // The laps agree only if every determinant that a survivor had seen was replayed.
        assert_eq!(judge(first, &laps(LAPS), &pool).restorations().count(), 3);
        return false;
    }

    // Attaching again changes nothing.
    let mut stdout = String::new();
    for halted in [first, pool.holdfast("attach", "1").finish()] {
        let verdict = halted.stderr.lines().last().unwrap();
        let names_it = ["rank", "ranks"].iter().any(|word| verdict.contains(&format!("of {word} {rank}")));
        assert_eq!(halted.code, Some(69), "{}", halted.stderr);
        assert!(names_it && verdict.ends_with("--go-back 1`"), "{verdict}");
        for restored in halted.history.restorations() {
            let allowed = may_be_restored.iter().position(|rank| *rank == restored.rank);
            may_be_restored.remove(allowed.unwrap_or_else(|| panic!("rank {} went back", restored.rank)));
        }
        assert!(!halted.history.kinds().any(|kind| matches!(kind, Kind::Finished { .. })));
        stdout += &halted.stdout;
    }
    let rest = pool.holdfast("attach", "--go-back 1").finish().succeeded();
    assert_eq!(rest.history.restorations().count(), RANKS);
    assert_eq!(stdout + &rest.stdout, laps(LAPS));
    true
}

/// To the job this looks like a synced log that has lost its last writes, which a test cannot aim at.
#[test]
fn a_replay_that_differs_after_a_rescue_from_synced_logs_halts_the_job_and_going_back_finishes_it() {
    const LAPS: usize = 100;
    // Whole triples, so that no lost rank has a holder left, and replays without a rescue.
    const MACHINES: usize = 9;
    let lane = Lane::take();
    let mut pool = pool(&lane, MACHINES, hardware(&lane, 1));
    let program = programs::compile("tests/programs/stopwatches.c", &pool.site.path("work"));
    let options = format!("-n {MACHINES} --checkpoint-every 2s --sync-determinants");
    let mut job = pool.holdfast("run", &format!("{options} {program} {LAPS} unrepeatable"));
    job.until_all_saved(MACHINES);
    job.until_printed(3);
    let (_, victims) = copyset(&pool, &mut job);
    pool.power_off(&victims.each_ref().map(String::as_str));
    job.until_events("all three given up", |history| history.lost().count() == 3);
    // Only this replay differs. One that also differed from what saved checkpoints hold would rightly stop the job.
    std::fs::write(pool.site.path("work/unrepeatable"), "").unwrap();
    victims.iter().for_each(|victim| pool.power_on(victim));
    let halted = job.finish();
    assert_eq!(halted.code, Some(69), "{}", halted.stderr);
    assert!(halted.stderr.contains("has lost its last writes"), "{}", halted.stderr);
    std::fs::remove_file(pool.site.path("work/unrepeatable")).unwrap();
    let rest = pool.holdfast("attach", "--go-back 1").finish().succeeded();
    assert_eq!(halted.stdout + &rest.stdout, laps(LAPS));
}

#[test]
fn uninitialised_bytes_of_stack_and_heap_are_the_same_on_a_replay_from_the_start_or_from_a_checkpoint() {
    const RANKS: usize = 4;
    let lane = Lane::take();
    let mut pool = pool(&lane, 7, hardware(&lane, 1));
    let padding = programs::compile("tests/programs/padding.c", &pool.site.path("work"));
    for (interval, from_start) in [("1000s", true), ("1s", false)] {
        let mut job = pool.holdfast("run", &format!("-n {RANKS} --checkpoint-every {interval} {padding}"));
        if !from_start {
            job.until_all_saved(RANKS);
        }
        job.until_printed(10);
        let victim = job.history().machine_of(0);
        pool.destroy(&[&victim]);
        job.until_recovered_from(&[&victim]);
        job.until_printed(2);
        std::fs::write(pool.site.path("work/stop"), "").unwrap();
        let outcome = job.finish().succeeded();
        std::fs::remove_file(pool.site.path("work/stop")).unwrap();
        let is_as_meant =
            |kind: &Kind| matches!(kind, Kind::Restored { checkpoint, .. } if (*checkpoint == 0) == from_start);
        assert!(outcome.history.kinds().any(is_as_meant));
    }
}
