//! A job outlives its launcher, and its output is neither lost nor doubled.

use std::fs;
use std::io::Read;
use std::process::Stdio;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::job::{Job, Outcome};
use holdfast_testbed::pool::Pool;
use holdfast_testbed::process::{Signal, child_of};
use holdfast_testbed::{programs, wait};

const RANKS: usize = 6;

struct Logbook {
    pool: Pool,
    _lane: Lane,
}

impl Logbook {
    fn new() -> Logbook {
        let lane = Lane::take();
        let pool = crate::pool(&lane, 5, "--slots 2");
        programs::compile("tests/programs/logbook.c", &pool.site.path("work"));
        Logbook { pool, _lane: lane }
    }

    fn run(&self, options: &str) -> Job {
        self.pool.holdfast("run", &format!("-n {RANKS} --checkpoint-every 500ms {options} ./logbook"))
    }

    fn says(&self, verb: &str, arguments: &str) -> String {
        self.pool.holdfast(verb, arguments).finish().succeeded().stdout
    }

    fn stop(&self) {
        fs::write(self.pool.site.path("work/stop"), "").unwrap();
    }

    /// Insists that stdout and the files each have every step of every rank once, in order.
    #[track_caller]
    fn assert_complete(&self, stdout: &str) {
        let steps = stdout.lines().count() / RANKS;
        assert!(steps > 0 && stdout.lines().count() == steps * RANKS);
        for rank in 0..RANKS {
            let expected: Vec<_> = (0..steps).map(|step| format!("rank {rank} step {step}")).collect();
            let printed: Vec<_> = stdout.lines().filter(|line| line.starts_with(&format!("rank {rank} "))).collect();
            let file = fs::read_to_string(self.pool.site.path(format!("work/log.{rank}"))).unwrap();
            for lines in [printed, file.lines().collect()] {
                assert_eq!(lines.iter().zip(&expected).find(|(got, wanted)| got != wanted), None);
                assert_eq!(lines.len(), steps);
            }
        }
    }
}

fn kill(launcher: Job) -> Outcome {
    launcher.process().signal(Signal::KILL);
    launcher.finish()
}

/// Kills the launcher of a job with this script, and has another finish it.
fn outlive_the_launcher(script: &str) -> Outcome {
    let logbook = Logbook::new();
    let work = logbook.pool.site.path("work");
    fs::write(work.join("wrapper"), script).unwrap();
    let mut launcher = logbook.pool.holdfast("run", &format!("-n {RANKS} sh wrapper"));
    let printed = |rank| fs::read_to_string(work.join(format!("out.{rank}"))).unwrap_or_default();
    launcher.until("every rank has printed", |_| (0..RANKS).all(|rank| printed(rank).lines().count() > 50));
    kill(launcher);
    let launcher = logbook.pool.holdfast("attach", "1");
    logbook.stop();
    let outcome = launcher.finish();
    logbook.assert_complete(&String::from_iter((0..RANKS).map(printed)));
    assert!(!work.join("after").exists());
    outcome
}

#[test]
fn a_scripts_redirection_outlives_its_launcher_and_its_lost_commands_are_named() {
    let outcome = outlive_the_launcher("./logbook > out.$PMI_RANK; touch after");
    assert!(outcome.stderr.contains("commands after the program have not been run"), "{}", outcome.stderr);
    assert_eq!(outcome.code, Some(1), "{}", outcome.stderr);
}

#[test]
fn a_script_that_ends_with_its_program_loses_nothing_with_its_launcher() {
    outlive_the_launcher("cd .\n./logbook > out.$PMI_RANK\n").succeeded();
}

#[test]
fn attach_goes_on_where_each_killed_launcher_stopped() {
    let logbook = Logbook::new();
    let (mut launcher, mut stdout) = (logbook.run(""), String::new());
    for _ in 0..12 {
        launcher.until_printed(300);
        stdout += &kill(launcher).stdout;
        launcher = logbook.pool.holdfast("attach", "1");
    }
    logbook.stop();
    stdout += &launcher.finish().succeeded().stdout;
    logbook.assert_complete(&stdout);
    assert!(logbook.says("logs", "1") == stdout);
}

/// The reader strikes as soon as a write has woken it, which is when that write is least likely to be on record.
#[test]
fn launchers_that_are_killed_as_they_write_to_a_pipe_double_nothing() {
    let logbook = Logbook::new();
    logbook.run("--detach").finish().succeeded();
    logbook.pool.holdfast("logs", "--follow").until_printed(3_000);
    let mut stdout = Vec::new();
    for _ in 0..40 {
        let site = &logbook.pool.site;
        let mut attach = site.command(&site.desk, &programs::shipped("holdfast"));
        attach.args(["attach", "--pool", &logbook.pool.contacts()]).stdin(Stdio::null()).stdout(Stdio::piped());
        let mut waiter = attach.spawn().unwrap();
        let (mut pipe, mut first) = (waiter.stdout.take().unwrap(), [0]);
        let launcher = wait::within(wait::PATIENCE, "the launcher to start", || child_of(waiter.id()));
        pipe.read_exact(&mut first).unwrap();
        launcher.signal(Signal::KILL);
        stdout.extend(first);
        pipe.read_to_end(&mut stdout).unwrap();
        waiter.wait().unwrap();
    }
    let last = logbook.pool.holdfast("attach", "1");
    logbook.stop();
    logbook.assert_complete(&(String::from_utf8(stdout).unwrap() + &last.finish().succeeded().stdout));
}

#[test]
fn a_machine_lost_while_there_is_no_launcher_costs_no_output() {
    let mut logbook = Logbook::new();
    let mut launcher = logbook.run("");
    launcher.until_all_saved(RANKS);
    let first = kill(launcher);
    let victim = first.history.machine_of(0);
    logbook.pool.destroy(&[&victim]);
    logbook.pool.until_status("the machine was given up", |status| status.machines.len() == 4);
    let mut launcher = logbook.pool.holdfast("attach", "");
    launcher.until_printed(300);
    logbook.stop();
    logbook.assert_complete(&(first.stdout + &launcher.finish().succeeded().stdout));
}

#[test]
fn a_detached_job_can_be_followed_and_taken_over() {
    let logbook = Logbook::new();
    assert_eq!(logbook.run("--detach").finish().succeeded().stdout, "1\n");
    let mut follower = logbook.pool.holdfast("logs", "--follow --rank 3");
    follower.until_printed(20);
    let mut launcher = logbook.pool.holdfast("attach", "1");
    launcher.until_printed(600);
    logbook.stop();
    logbook.assert_complete(&launcher.finish().succeeded().stdout);
    let of_rank_3 = fs::read_to_string(logbook.pool.site.path("work/log.3")).unwrap();
    assert!(follower.finish().succeeded().stdout == of_rank_3);
    assert_eq!(logbook.says("attach", "1"), "", "all has been shown");
}

#[test]
fn a_suspended_job_stands_still_until_it_is_resumed() {
    let logbook = Logbook::new();
    let mut launcher = logbook.run("");
    launcher.until_printed(60);
    logbook.says("suspend", "1");
    launcher.until_events("it paused", |history| history.pause().is_some());
    assert!(logbook.says("jobs", "--json").contains(r#""state":"suspended""#));
    let ranks = launcher.history().placement().into_values().cloned().collect::<Vec<_>>();
    let stopped = |machine, pid| logbook.pool.host(machine).process(pid).is_some_and(|process| process.stopped);
    wait::until("every rank to stop", || ranks.iter().all(|rank| stopped(&rank.machine, rank.pid)));
    logbook.stop();
    logbook.says("resume", "1");
    logbook.assert_complete(&launcher.finish().succeeded().stdout);
}

#[test]
fn cancel_ends_the_job_and_its_launcher() {
    let logbook = Logbook::new();
    let mut launcher = logbook.run("");
    launcher.until_printed(60);
    logbook.says("cancel", "1");
    let outcome = launcher.finish();
    assert!(outcome.code == Some(143) && outcome.stderr.contains("cancelled"), "{}", outcome.stderr);
    assert_eq!(logbook.says("jobs", "--json"), "[]\n");
    assert!(logbook.says("jobs", "--all").contains("cancelled"));
}

#[test]
fn signals_to_a_detached_or_attached_launcher_leave_the_job_waiting() {
    let logbook = Logbook::new();
    logbook.run("--detach").finish().succeeded();
    let launchers = || logbook.pool.site.desk.processes().into_iter().filter(|process| process.name == "holdfast");
    launchers().for_each(|launcher| [Signal::HUP, Signal::TERM].into_iter().for_each(|it| launcher.signal(it)));
    wait::until("the detached launcher to end", || launchers().next().is_none());
    let mut stdout = String::new();
    for signal in [Signal::INT, Signal::TERM] {
        let mut launcher = logbook.pool.holdfast("attach", "1");
        launcher.until_all_saved(RANKS);
        launcher.process().signal(signal);
        let outcome = launcher.finish();
        assert!(outcome.code == Some(75) && outcome.stderr.contains("holdfast attach"), "{}", outcome.stderr);
        stdout += &outcome.stdout;
    }
    let last = logbook.pool.holdfast("attach", "1");
    logbook.stop();
    logbook.assert_complete(&(stdout + &last.finish().succeeded().stdout));
}

#[test]
fn sigterm_to_a_run_in_the_foreground_leaves_the_job_waiting() {
    let logbook = Logbook::new();
    let mut launcher = logbook.run("");
    launcher.until_printed(60);
    launcher.process().signal(Signal::TERM);
    let first = launcher.finish();
    assert_eq!(first.code, Some(75), "{}", first.stderr);
    let last = logbook.pool.holdfast("attach", "1");
    logbook.stop();
    logbook.assert_complete(&(first.stdout + &last.finish().succeeded().stdout));
}
