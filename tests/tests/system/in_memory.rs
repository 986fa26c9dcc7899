//! `--checkpoint-in-memory`: restores from another machine's memory, and the deferred replays that fill the gaps which they leave.

use std::fs;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::event::{History, Kind};
use holdfast_testbed::job::{Job, Outcome};
use holdfast_testbed::pool::{Hardware, Pool};
use holdfast_testbed::process::Signal;
use holdfast_testbed::promises;
use holdfast_testbed::site::Site;

use crate::archive::{cancel, compile, until_archived};
use crate::trial::{self, MACHINES, Trial};

const RANKS: usize = 4;
/// Only the first generation is saved.
const SAVED_ONCE: &str = "--checkpoint-in-memory --checkpoint-every 600s";

fn count(history: &History, test: impl Fn(&Kind) -> bool) -> usize {
    history.kinds().filter(|kind| test(kind)).count()
}

fn generations_in_memory(history: &History) -> usize {
    count(history, |kind| *kind == Kind::CheckpointedInMemory)
}

fn until_next_in_memory(job: &mut Job) {
    let before = generations_in_memory(job.history());
    job.until_events("a generation was in memory", |history| generations_in_memory(history) > before);
}

/// The checkpoint of each restore.
fn restored_from(history: &History) -> Vec<u64> {
    let checkpoint = |kind: &Kind| if let Kind::Restored { checkpoint, .. } = kind { Some(*checkpoint) } else { None };
    history.kinds().filter_map(checkpoint).collect()
}

/// Four ranks on two of seven machines.
struct Pairs {
    job: Job,
    pool: Pool,
    _lane: Lane,
}

impl Pairs {
    /// With two `cores` a machine, ranks send to each other directly.
    fn start(cores: usize, options: &str, program: &str, argument: &str) -> Pairs {
        let lane = Lane::take();
        let machine = |index: usize| Hardware {
            cores: lane.cores().iter().cycle().skip(index * cores).take(cores).copied().collect(),
            ..trial::hardware(&lane, 2)
        };
        let pool = Pool::found(Site::open(lane.cores()), &Vec::from_iter((0..7).map(machine)));
        let program = compile(&pool.site, program);
        let mut job = pool.holdfast("run", &format!("-n {RANKS} --no-balancing {options} {program} {argument}"));
        job.until_all_saved(RANKS);
        Pairs { job, pool, _lane: lane }
    }

    /// Leaves rank 0 without the part of its log that came before its checkpoint in memory.
    fn restore_rank_0_from_memory(&mut self) {
        until_next_in_memory(&mut self.job);
        let victim = self.job.history().placement()[&0].clone();
        self.pool.kill_rank(&victim);
        self.job.until_events("it had caught up", |history| {
            history.kinds().any(|kind| matches!(kind, Kind::CaughtUp { rank: 0, .. }))
        });
        let history = self.job.history();
        assert!(restored_from(history)[0] > history.last_saved()[&0].0, "it is restored from its saved checkpoint");
    }

    /// Two ranks of a machine have different keepers, so one of them then goes back to its saved checkpoint.
    fn lose_other_machine_and_a_keeper(&mut self) {
        let history = self.job.history().clone();
        let first = history.machine_of(0);
        let rank = (1..RANKS as u32).find(|rank| history.machine_of(*rank) != first).expect("they are spread");
        let holder = history.last_saved()[&rank].1.iter().find(|holder| **holder != first).expect("it has two");
        self.pool.destroy(&[&history.machine_of(rank), holder]);
        self.job.until_events("rank 0 was unparked", |history| {
            history.kinds().any(|kind| matches!(kind, Kind::Unparked(process) if process.rank == 0))
        });
        self.job.until_printed(2);
    }

    /// The program has checked its messages and files.
    fn finish(self) -> (Outcome, Vec<u8>) {
        let work = self.pool.site.path("work");
        ["stop", "enough"].into_iter().for_each(|name| fs::write(work.join(name), "").expect("the folder is ours"));
        let outcome = self.job.finish().succeeded();
        assert_eq!(promises::broken(&outcome.history, &self.pool.harm), [""; 0]);
        (outcome, fs::read(work.join("times")).unwrap_or_default())
    }
}

/// What `historian.c` must have printed, by its file of clock readings.
fn printed_by_historian(times: &[u8]) -> String {
    let times = times.as_chunks().0.iter().map(|bytes| f64::from_ne_bytes(*bytes));
    times.enumerate().map(|(step, time)| format!("step {step} at {time:.9}\n")).collect()
}

#[test]
fn a_lost_machines_ranks_go_on_from_memory_with_the_same_bytes() {
    let mut trial = Trial::started(MACHINES, SAVED_ONCE).once_saved();
    until_next_in_memory(&mut trial.job);
    let victim = trial.machine_of(5);
    trial.destroy_and_recover(&[&victim]);
    let history = trial.finish();
    assert!(restored_from(&history).iter().all(|checkpoint| *checkpoint > 1), "{:?}", restored_from(&history));
}

#[test]
fn a_second_run_repeats_files_wildcards_and_clocks_unseen() {
    let mut pairs = Pairs::start(1, SAVED_ONCE, "historian", "1");
    pairs.restore_rank_0_from_memory();
    pairs.lose_other_machine_and_a_keeper();
    let (outcome, times) = pairs.finish();
    assert!(outcome.stdout == printed_by_historian(&times), "{}", outcome.stdout);
}

#[test]
fn a_second_run_fills_a_gap_among_ranks_that_send_directly() {
    let mut pairs = Pairs::start(2, SAVED_ONCE, "halos", "");
    pairs.restore_rank_0_from_memory();
    pairs.lose_other_machine_and_a_keeper();
    let stdout = pairs.finish().0.stdout;
    assert!(stdout.lines().zip(1..).all(|(line, number)| line == number.to_string()), "{stdout}");
}

#[test]
fn no_second_run_has_to_pass_what_a_replay_would_refuse() {
    let mut pairs = Pairs::start(1, SAVED_ONCE, "talker", "");
    until_next_in_memory(&mut pairs.job);
    fs::write(pairs.pool.site.path("work/talk"), "").expect("the folder is ours");
    pairs.job.until("it had talked", |job| job.stdout().contains("talked"));
    // This one may have been on its way.
    until_next_in_memory(&mut pairs.job);
    pairs.restore_rank_0_from_memory();
    pairs.lose_other_machine_and_a_keeper();
    pairs.finish();
}

#[test]
fn a_job_says_so_if_its_machines_lack_the_memory() {
    let lane = Lane::take();
    let hardware = Hardware { agent_options: "--slots 1 --memory 100M".into(), ..trial::hardware(&lane, 1) };
    let pool = trial::pool(&lane, 3, hardware);
    let program = compile(&pool.site, "tables");
    let mut job = pool.holdfast("run", &format!("-n 2 --checkpoint-in-memory --checkpoint-every 1s {program} 24"));
    (0..2).for_each(|_| job.until_all_saved(2));
    fs::write(pool.site.path("work/stop"), "").expect("the folder is ours");
    let outcome = job.finish();
    assert!(outcome.stderr.contains("--checkpoint-in-memory has no effect"), "{}", outcome.stderr);
    assert_eq!(generations_in_memory(&trial::judge(outcome, "right\n", &pool)), 0);
}

#[test]
fn a_job_restarts_from_a_set_that_was_saved_from_memory() {
    let options = "--checkpoint-in-memory --checkpoint-every 2s --archive archive --archive-every 1s";
    let Pairs { mut job, pool, _lane } = Pairs::start(1, options, "historian", "1");
    until_next_in_memory(&mut job);
    // The first may still be of the generation that went straight to the disks.
    let sets = count(job.history(), |kind| matches!(kind, Kind::Archived { .. }));
    until_archived(&mut job, sets + 2);
    cancel(&pool, job, 1);
    let mut job = pool.holdfast("restart", "archive");
    until_next_in_memory(&mut job);
    let (outcome, times) = Pairs { job, pool, _lane }.finish();
    let last = outcome.stdout.lines().last().expect("it has printed");
    assert_eq!(Some(last), printed_by_historian(&times).lines().last());
}

#[test]
fn a_job_that_is_stopped_is_saved_from_memory_and_goes_on_where_it_was() {
    let Pairs { mut job, pool, _lane } =
        Pairs::start(1, &format!("{SAVED_ONCE} --archive archive --on-sigterm stop"), "historian", "1");
    until_next_in_memory(&mut job);
    job.process().signal(Signal::TERM);
    let Outcome { code, stdout: first, stderr, .. } = job.finish();
    assert_eq!(code, Some(85), "{stderr}");
    let mut job = pool.holdfast("restart", "archive");
    job.until_printed(1);
    let (outcome, times) = Pairs { job, pool, _lane }.finish();
    let expected = printed_by_historian(&times);
    let last = |text: &str| text.lines().last().map(str::to_owned);
    assert_eq!((first.lines().next(), last(&outcome.stdout)), (expected.lines().next(), last(&expected)));
}
