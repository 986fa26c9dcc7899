//! A busy machine of one core goes on answering, and is not declared failed.

use holdfast_testbed::cores::Lane;
use holdfast_testbed::pool::{Hardware, Pool};
use holdfast_testbed::programs;
use holdfast_testbed::site::Site;

use crate::trial::hardware;

#[test]
fn agents_answer_while_ranks_record_hundreds_of_megabytes_between_checkpoints() {
    // Such a job syncs before each message, and a busy disk would thin the flood out.
    assert_agents_answer_under_a_flood(Some(2 << 30), 2000);
}

/// In memory a sync takes no time, so only a real disk shows an event loop that waits for one.
#[test]
fn agents_answer_while_they_sync_determinants_to_a_real_disk() {
    assert_agents_answer_under_a_flood(None, 200);
}

fn assert_agents_answer_under_a_flood(disk_size: Option<u64>, rounds: u32) {
    let lane = Lane::take();
    let on_one_core = |core: &usize| Hardware { cores: vec![*core], disk_size, ..hardware(&lane, 2) };
    let machines: Vec<_> = lane.cores().iter().cycle().take(4).map(on_one_core).collect();
    let pool = Pool::found(Site::open(lane.cores()), &machines);
    let program = programs::compile("tests/independent/relay.c", &pool.site.path("work"));
    let job = pool.holdfast("run", &format!("-n 8 --checkpoint-every 8s {program} {rounds} 0 flood"));
    let history = job.finish().succeeded().history;
    assert_eq!(history.lost().collect::<Vec<_>>(), [""; 0], "healthy machines were given up");

    // The host may keep an agent from its core, but no turn of the loop may itself run or wait for so long.
    let figure = |line: &str, name| line.split_once(name)?.1.split(' ').next()?.parse::<u64>().ok();
    let is_own_fault = |line: &&str| {
        [" ran=", " blocked_or_stopped="].iter().any(|name| figure(line, name).is_none_or(|it| it >= 300))
    };
    for machine in pool.machines() {
        let log = std::fs::read_to_string(pool.site.path(format!("logs/{machine}.log"))).unwrap();
        assert_eq!(log.lines().filter(|line| line.contains("stood still")).find(is_own_fault), None);
    }
}
