//! Whatever reads the job's output may be slow, or go away.

use std::io::{Read, Write};
use std::process::{Child, Command, Stdio};

use holdfast_testbed::cores::Lane;
use holdfast_testbed::site::Site;
use holdfast_testbed::{programs, wait};

/// Of a kilobyte each, which is three times what a rank may send ahead of the reader.
const LINES: usize = 12_000;
const RANKS: usize = 3;

/// Starts the program on pipes, and answers its prompt once that has appeared.
fn chatter(site: &Site, options: &[&str]) -> Child {
    let program = programs::compile("tests/programs/chatter.c", &site.path("work"));
    let mut command: Command = site.command(&site.desk, &programs::shipped("holdfast"));
    command.args(["run", "--quiet", "-n", &RANKS.to_string()]).args(options).arg(program);
    let mut launcher = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut prompt = [0; 10];
    launcher.stdout.as_mut().unwrap().read_exact(&mut prompt).unwrap();
    assert_eq!(&prompt, b"how many? ");
    writeln!(launcher.stdin.take().unwrap(), "{LINES}").unwrap();
    launcher
}

#[track_caller]
fn assert_whole(output: &[u8]) {
    let mut next = [0; RANKS];
    for line in str::from_utf8(output).unwrap().lines().filter(|line| !line.is_empty()) {
        let rank: usize = line[..1].parse().unwrap();
        assert!(line == format!("{rank} {} {:0999}", next[rank], 0), "a line is broken or out of order: {line:.40}");
        next[rank] += 1;
    }
    assert_eq!(next, [LINES; RANKS]);
}

#[test]
fn readers_that_start_only_when_the_ranks_have_ended_get_every_line() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    // The ranks share a machine and print 73 MB. Beyond the default budget of 64 MiB they would rightly wait for the reader.
    let mut launcher = chatter(&site, &["--output-budget", "128M"]);
    wait::until("the ranks to end", || site.desk.processes().iter().all(|process| process.name != "chatter"));
    // All of stdout first, so that only stderr is left to keep the launcher waiting.
    let mut stdout = vec![0; 1 + RANKS * (0..LINES).map(|line| line.to_string().len() + 1003).sum::<usize>()];
    launcher.stdout.as_mut().unwrap().read_exact(&mut stdout).unwrap();
    let rest = launcher.wait_with_output().unwrap();
    assert!(rest.status.success() && rest.stdout.is_empty());
    assert_whole(&stdout);
    assert_whole(&rest.stderr);
}

#[test]
fn a_closed_stdout_ends_a_local_job_cleanly() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    let mut launcher = chatter(&site, &[]);
    drop(launcher.stdout.take());
    assert_eq!(launcher.wait_with_output().unwrap().status.code(), Some(141));
    assert_eq!(site.leftovers(), [""; 0]);
}

#[test]
fn on_a_named_pool_a_closed_stdout_loses_nothing() {
    let lane = Lane::take();
    let pool = crate::pool(&lane, 3, "--slots 1");
    let mut launcher = chatter(&pool.site, &["--pool", &pool.contacts()]);
    drop(launcher.stdout.take());
    assert_eq!(launcher.wait_with_output().unwrap().status.code(), Some(1), "some output was not shown");
    assert_whole(pool.holdfast("logs", "").finish().succeeded().stdout.trim_start_matches("how many? ").as_bytes());
}
