//! Where ranks and their copies are put.

use std::sync::Arc;

use holdfast_testbed::cores::{self, Lane};
use holdfast_testbed::event::{History, Kind};
use holdfast_testbed::pool::{Hardware, Pool};
use holdfast_testbed::programs;
use holdfast_testbed::site::Site;

use crate::trial::{OFTEN, RANKS, SLOTS, Trial, hardware, judge};

fn with(lane: &Lane, options: &str) -> Hardware {
    let mut hardware = hardware(lane, SLOTS);
    hardware.agent_options += &format!(" {options}");
    hardware
}

#[test]
fn copies_lie_in_other_zones_so_a_whole_zone_may_go_at_once() {
    let lane = Lane::take();
    // Machines that follow each other share a zone, so that sets of holders made in order of arrival would not do.
    let zone = |machine: &str| (machine[1..].parse::<usize>().unwrap() - 1) / 3;
    let machines: Vec<_> = (0..9).map(|index| with(&lane, &format!("--zone z{}", index / 3))).collect();
    let pool = Pool::found(Site::open(lane.cores()), &machines);
    let mut trial = Trial::on(lane, pool, OFTEN).once_saved();
    let history = trial.job.history().clone();
    for (rank, (_, holders)) in history.last_saved() {
        let mut zones = [zone(&history.machine_of(rank)), zone(&holders[0]), zone(&holders[1])];
        zones.sort();
        assert_eq!(zones, [0, 1, 2], "rank {rank} is on {} and held by {holders:?}", history.machine_of(rank));
    }
    trial.destroy_and_recover(&["m1", "m2", "m3"]);
    trial.assert_survivors_kept_their_processes();
    trial.finish();
}

#[test]
fn neighbours_stay_together_and_a_machine_without_memory_is_given_no_ranks() {
    let mut trial = Trial::saved();
    let cramped = trial.pool.add(&with(&trial.lane, "--memory 1M"));
    trial.pool.until_status("it joined", |status| status.machines.iter().any(|machine| machine.name == cramped));
    let victim = trial.machine_of(20);
    trial.destroy_and_recover(&[&victim]);
    let roomy = trial.add_machine();
    trial.job.until_events("the newcomer took a machine's worth", |history| history.ranks_on(&roomy).len() == SLOTS);

    let history = trial.finish();
    assert_eq!(history.incarnations().find(|process| process.machine == cramped), None);
    assert!(!history.kinds().any(|kind| matches!(kind, Kind::Paused { .. })));
    for first in (0..RANKS as u32).step_by(SLOTS) {
        assert_eq!(history.ranks_on(&history.machine_of(first)), Vec::from_iter(first..first + SLOTS as u32));
    }
}

/// Keeps a core busy until the result is dropped.
fn hog(core: usize) -> Arc<()> {
    let leash = Arc::new(());
    let held = Arc::downgrade(&leash);
    std::thread::spawn(move || {
        cores::confine(&[core]);
        while held.strong_count() > 0 {
            std::hint::spin_loop();
        }
    });
    leash
}

#[test]
fn a_slow_machine_lends_ranks_to_a_spare_and_has_them_back_when_that_is_lost() {
    let lane = Lane::take();
    let (crowded, free) = lane.cores().split_at(1);
    // The job's 13 ranks fill the roomiest machine and two more, which leaves two spares.
    let mut machines = vec![Hardware { cores: free.to_vec(), ..hardware(&lane, 4) }; 5];
    machines[0] = Hardware { cores: crowded.to_vec(), ..hardware(&lane, 5) };
    let mut pool = Pool::found(Site::open(free), &machines);
    let dawdler = programs::compile("tests/programs/dawdler.c", &pool.site.path("work"));
    let expected = programs::oracle(13, lane.cores(), &format!("{dawdler} 300 0"));
    let _hog = hog(crowded[0]);

    let mut job = pool.holdfast("run", &format!("-n 13 --checkpoint-every 4s {dawdler} 300 120000"));
    job.until_all_saved(13);
    let last = *job.history().ranks_on("m1").last().expect("it has ranks");
    job.until_events("a rank was lent", |history| history.machine_of(last) != "m1");
    let spare = job.history().machine_of(last);
    assert!(!job.history().kinds().any(|kind| matches!(kind, Kind::Started(first) if first.machine == spare)));
    pool.destroy(&[&spare]);
    job.until_recovered_from(&[&spare]);
    job.until_events("it was given back", |history| history.machine_of(last) == "m1");
    judge(job.finish(), &expected, &pool);
}

#[test]
fn ranks_that_exchange_much_come_together_and_stay_so_through_a_loss() {
    let lane = Lane::take();
    let mut pool = Pool::found(Site::open(lane.cores()), &vec![hardware(&lane, 4); 5]);
    let program = programs::compile("tests/programs/strided.c", &pool.site.path("work"));
    let stop = pool.site.path("work").join("stop");
    let mut job = pool.holdfast("run", &format!("-n 16 --regroup --checkpoint-every 14s {program} {}", stop.display()));
    let is_grouped = |history: &History| {
        history.incarnations().count() > 16
            && (0..4).all(|first| history.ranks_on(&history.machine_of(first)) == [0, 4, 8, 12].map(|it| first + it))
    };
    job.until_events("the ranks are regrouped", is_grouped);
    let victim = job.history().machine_of(1);
    pool.destroy(&[&victim]);
    job.until_recovered_from(&[&victim]);
    job.until_events("they are together again", is_grouped);
    std::fs::write(stop, "").unwrap();
    judge(job.finish(), "all is as it was sent\n", &pool);
}
