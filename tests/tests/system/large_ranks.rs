//! Ranks whose state takes long to cross the network.

use std::time::Duration;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::event::History;
use holdfast_testbed::job::Job;
use holdfast_testbed::pool::Pool;
use holdfast_testbed::{programs, wait};

use crate::trial;

const RANKS: usize = 2;
const MIB: u64 = 24;
pub const IMAGE: u64 = MIB << 20;

/// Ranks of which little changes, each on a machine of its own.
pub struct Tables {
    pub job: Job,
    pub pool: Pool,
    _lane: Lane,
}

impl Tables {
    fn start(rate: &str, options: &str) -> Tables {
        Tables::start_program("tables.c", "", rate, options)
    }

    /// For any program that takes a size, and runs until it finds a file `stop`.
    pub fn start_program(source: &str, arguments: &str, rate: &str, options: &str) -> Tables {
        let lane = Lane::take();
        let pool = trial::pool(&lane, 5, trial::hardware(&lane, 1));
        let shape = format!("tc qdisc add dev eth0 root tbf rate {rate} burst 128kb latency 20ms");
        pool.machines().iter().for_each(|machine| pool.host(machine).script(&shape));
        let program = programs::compile(&format!("tests/programs/{source}"), &pool.site.path("work"));
        let mut job = pool.holdfast("run", &format!("-n {RANKS} {options} {program} {MIB} {arguments}"));
        job.until_events("every rank started", |history| history.placement().len() == RANKS);
        Tables { job, pool, _lane: lane }
    }

    /// Waits until the checkpoints are saved against earlier ones.
    fn saved_twice() -> Tables {
        let mut tables = Tables::start("200mbit", trial::OFTEN);
        (0..2).for_each(|_| tables.job.until_all_saved(RANKS));
        tables
    }

    pub fn bytes_sent_by(&self, machine: &str) -> u64 {
        let table = std::fs::read_to_string(self.pool.host(machine).path("/proc/1/net/dev")).expect("it is mounted");
        let counters = table.lines().find_map(|line| line.trim().strip_prefix("eth0:")).expect("it has a cable");
        counters.split_whitespace().nth(8).and_then(|bytes| bytes.parse().ok()).expect("the ninth column")
    }

    pub fn finish(self) -> History {
        std::fs::write(self.pool.site.path("work").join("stop"), "").expect("the folder is ours");
        trial::judge(self.job.finish(), "right\n", &self.pool)
    }
}

#[test]
fn a_checkpoint_sends_only_what_changed_and_restores_whole() {
    let mut tables = Tables::saved_twice();
    let host = tables.job.history().machine_of(1);
    let before = tables.bytes_sent_by(&host);
    (0..2).for_each(|_| tables.job.until_all_saved(RANKS));
    let sent = tables.bytes_sent_by(&host) - before;
    assert!(sent < IMAGE / 4, "two checkpoints took {sent} bytes");

    tables.pool.destroy(&[&host]);
    tables.job.until_recovered_from(&[&host]);
    assert_eq!(tables.finish().restorations().count(), 1);
}

#[test]
fn a_drained_rank_stands_still_only_for_what_changed_since_its_checkpoint() {
    let mut tables = Tables::saved_twice();
    let leaver = tables.job.history().machine_of(1);
    let before = tables.bytes_sent_by(&leaver);
    tables.pool.terminate(&leaver);
    tables.job.until_events("the rank moved", |history| history.ranks_on(&leaver).is_empty());
    let sent = tables.bytes_sent_by(&leaver) - before;
    assert!(sent < IMAGE / 4, "the migration took {sent} bytes");
    assert_eq!(tables.finish().restorations().count(), 0);
}

#[test]
fn a_machine_that_dies_while_it_drains_is_an_ordinary_loss() {
    let mut tables = Tables::saved_twice();
    let leaver = tables.job.history().machine_of(1);
    let all_sent = |it: &Tables| it.pool.machines().iter().map(|machine| it.bytes_sent_by(machine)).sum::<u64>();
    let before = all_sent(&tables);
    tables.pool.terminate(&leaver);
    wait::until("the migration to be under way", || all_sent(&tables) > before + IMAGE / 8);
    tables.pool.destroy(&[&leaver]);
    tables.job.until_recovered_from(&[&leaver]);
    tables.finish();
}

#[test]
fn a_drain_goes_on_for_as_long_as_a_long_notice_does() {
    // The image takes 30 s.
    let mut tables = Tables::start("7mbit", "--checkpoint-every 600s");
    let leaver = tables.job.history().machine_of(1);
    tables.pool.terminate(&leaver);
    wait::within(Duration::from_secs(120), "the agent to end", || tables.pool.agent_exit(&leaver));
    assert_eq!(tables.finish().restorations().count(), 0);
}
