//! Ranks that run on while they move.

use std::fs::File;

use holdfast_testbed::event::History;
use holdfast_testbed::wait;

use crate::large_ranks::{IMAGE, Tables};

/// Drains the machine of rank 1, and waits until so many quarters of its image have left. Nothing is saved meanwhile.
fn draining(habit: &str, quarters: u64) -> (Tables, String) {
    let mut tables = Tables::start_program("followed.c", habit, "150mbit", "--checkpoint-every 600s");
    tables.job.until("the first step", |job| job.stderr().contains("step\n"));
    let leaver = tables.job.history().machine_of(1);
    let before = tables.bytes_sent_by(&leaver);
    tables.pool.terminate(&leaver);
    wait::until("the image to be on its way", || tables.bytes_sent_by(&leaver) > before + quarters * IMAGE / 4);
    std::fs::write(tables.pool.site.path("work").join("draining"), "").expect("the folder is ours");
    (tables, leaver)
}

fn finish_once_moved(mut tables: Tables, leaver: &str) -> History {
    tables.job.until_events("the rank moved", |history| history.ranks_on(leaver).is_empty());
    tables.finish()
}

#[test]
fn a_job_goes_on_while_a_drained_ranks_image_travels_once() {
    let (mut tables, leaver) = draining("", 1);
    let steps = |tables: &Tables| tables.job.stderr().matches("step\n").count();
    let (before, sent) = (steps(&tables), tables.bytes_sent_by(&leaver));
    tables.pool.host(&leaver).script("tc qdisc change dev eth0 root tbf rate 2mbit burst 128kb latency 20ms");
    wait::until("more steps", || steps(&tables) > before + 10);
    assert!(tables.bytes_sent_by(&leaver) < sent + IMAGE / 2, "the job has waited for the image");
    tables.pool.host(&leaver).script("tc qdisc del dev eth0 root");
    tables.job.until_events("the rank moved", |history| history.ranks_on(&leaver).is_empty());
    assert!(tables.bytes_sent_by(&leaver) < sent + IMAGE, "the follower was given up");
    assert_eq!(tables.finish().restorations().count(), 0);
}

#[test]
fn a_rank_that_no_follower_can_repeat_moves_all_the_same() {
    for habit in ["noise", "child", "alarm", "log"] {
        let (tables, leaver) = draining(habit, 1);
        assert_eq!(finish_once_moved(tables, &leaver).restorations().count(), 0, "{habit}");
    }
}

#[test]
fn a_move_repeats_no_use_of_a_socket_that_is_opened_without_libc() {
    let (mut tables, leaver) = draining("socket", 1);
    let tables_of = |machine: &String| File::open(tables.pool.host(machine).path("/proc/1/net/snmp"));
    let counters = Vec::from_iter(tables.pool.machines().iter().map(tables_of));
    tables.job.until_events("the rank moved", |history| history.ranks_on(&leaver).is_empty());
    std::fs::write(tables.pool.site.path("work").join("stop"), "").expect("the folder is ours");
    let told = tables.job.finish().succeeded().stderr.matches("told\n").count();
    let to_closed_ports = |file: std::io::Result<File>| {
        let text = std::io::read_to_string(file.ok()?).ok()?;
        text.lines().rfind(|line| line.starts_with("Udp:"))?.split(' ').nth(2)?.parse::<usize>().ok()
    };
    assert!(told > 0);
    assert_eq!(counters.into_iter().map(to_closed_ports).sum::<Option<usize>>(), Some(told));
}

#[test]
fn a_rank_that_is_killed_while_it_is_followed_replays_and_then_moves() {
    let (mut tables, leaver) = draining("", 2);
    let victim = tables.job.history().placement()[&1].clone();
    tables.pool.kill_rank(&victim);
    assert_eq!(finish_once_moved(tables, &leaver).restorations().count(), 1);
}
