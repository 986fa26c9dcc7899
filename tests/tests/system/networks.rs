//! Networks that fail in part, and strangers on them.

use std::time::Duration;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::pool::{PORT, address_of};
use holdfast_testbed::{programs, wait};

use crate::trial::{self, MACHINES, OFTEN, RANKS, Trial};

/// The job must get past a fault that stays, for it cannot know that it will ever heal.
fn goes_on_despite(fault: impl FnOnce(&mut Trial, &str, &str)) {
    let mut trial = Trial::saved();
    let neighbours = [trial.machine_of(48), trial.machine_of(56)];
    fault(&mut trial, &neighbours[0], &neighbours[1]);
    trial.job.until_printed(10);
    trial.job.until_all_saved(RANKS);
    trial.pool.heal();
    // What the fault held back must meet a job that still runs.
    trial.job.until_printed(2);
    trial.finish();
}

#[test]
fn two_neighbours_cannot_reach_each_other_though_all_else_can() {
    goes_on_despite(|trial, one, other| trial.pool.cut(&[one], &[other]));
}

#[test]
fn one_neighbour_cannot_hear_the_other() {
    goes_on_despite(|trial, one, other| trial.pool.lose_packets(one, other, 100));
}

/// The job prints and saves while the dead links stay dead, and in the end it has given nobody up.
fn finishes_without_a_loss(mut trial: Trial) {
    trial.job.until_printed(10);
    trial.job.until_all_saved(RANKS);
    assert_eq!(trial.finish().lost().collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn a_worker_loses_its_link_to_a_neighbour_and_then_to_a_holder() {
    let mut trial = Trial::saved();
    let (worker, neighbour) = (trial.machine_of(48), trial.machine_of(56));
    trial.pool.cut(&[&worker], &[&neighbour]);
    trial.job.until_all_saved(RANKS);
    let holders = trial.job.history().last_saved()[&48].1.to_vec();
    trial.pool.cut(&[&worker], &[holders.iter().find(|holder| **holder != neighbour).unwrap()]);
    finishes_without_a_loss(trial);
}

#[test]
fn the_leader_of_etcd_and_another_lose_only_each_other_in_a_pool_that_needs_all_three() {
    let mut trial = Trial::started(3, &format!("{OFTEN} --min-machines 3")).once_saved();
    let leader = trial.pool.etcd_leader();
    let other = trial.pool.machines().into_iter().find(|other| *other != leader).unwrap();
    trial.pool.cut(&[&leader], &[&other]);
    finishes_without_a_loss(trial);
}

#[test]
fn the_launcher_and_a_worker_lose_only_each_other() {
    let mut trial = Trial::saved();
    let worker = trial.machine_of(0);
    trial.pool.cut_from_desk(&worker);
    finishes_without_a_loss(trial);
}

#[test]
fn a_machine_is_lost_while_every_other_has_dead_links_of_each_kind() {
    let mut trial = Trial::saved();
    let machines = trial.pool.machines();
    for (index, machine) in machines.iter().enumerate() {
        let further = |steps: usize| machines[(index + steps) % MACHINES].as_str();
        match index % 2 {
            0 => trial.pool.cut(&[machine], &[further(1)]),
            _ => trial.pool.lose_packets(machine, further(1), 100),
        }
        trial.job.until_printed(1);
    }
    // A firewall that says no looks like a machine whose agent has gone.
    trial.pool.host(&machines[7]).refuse_from(address_of(&machines[1]));
    trial.job.until_all_saved(RANKS);
    trial.destroy_and_recover(&[&machines[6]]);
    assert_eq!(trial.finish().lost().collect::<Vec<_>>(), [&machines[6]]);
}

#[test]
fn firewalls_that_refuse_all_but_two_coordinators_cost_no_machine() {
    let lane = Lane::take();
    let pool = trial::pool(&lane, MACHINES, trial::hardware(&lane, 1));
    let dawdler = programs::compile("tests/programs/dawdler.c", &pool.site.path("work"));
    let expected = programs::oracle(MACHINES, lane.cores(), &format!("{dawdler} 100 0"));
    let mut job = pool.holdfast("run", &format!("-n {MACHINES} {OFTEN} {dawdler} 100 100000"));
    job.until_all_saved(MACHINES);
    let (machines, seats) = (pool.machines(), pool.until_status("the seats", |_| true).coordinators());
    for walled in machines.iter().filter(|machine| !seats.contains(machine)) {
        for other in machines.iter().filter(|other| *other != walled && !seats[..2].contains(other)) {
            pool.host(walled).refuse_from(address_of(other));
        }
    }
    trial::judge(job.finish(), &expected, &pool);
}

#[test]
fn status_says_why_a_job_that_is_cut_off_from_its_launcher_stands_still() {
    // With room for its output it would run on.
    let mut trial = Trial::started(MACHINES, "--checkpoint-every 2s --output-budget 100").once_saved();
    trial.pool.machines().iter().for_each(|machine| trial.pool.cut_from_desk(machine));
    trial.job.until_events("the launcher said why", |history| history.pause().is_some());
    wait::within(Duration::from_secs(30), "status to say why", || {
        let job = trial.pool.status_at(trial.pool.host("m1"))?.jobs.remove(0);
        (job.state == "paused" && job.reason?.contains("launcher")).then_some(())
    });
    trial.pool.heal();
    trial.pool.until_status("it runs again", |status| status.jobs[0].state != "paused");
    finishes_without_a_loss(trial);
}

#[test]
fn a_machine_hears_all_and_none_hears_it() {
    goes_on_despite(|trial, mute, _| {
        for machine in trial.pool.machines().iter().filter(|machine| *machine != mute) {
            trial.pool.lose_packets(mute, machine, 100);
        }
        // Those who cannot hear it are healthy, and must not pay for it.
        trial.pool.harm.machines.retain(|machine| machine == mute);
    });
}

#[test]
fn a_pair_is_split_from_the_majority() {
    goes_on_despite(|trial, one, other| {
        let machines = trial.pool.machines();
        let rest: Vec<_> = machines.iter().map(String::as_str).filter(|rest| ![one, other].contains(rest)).collect();
        trial.pool.cut(&[one, other], &rest);
        trial.pool.harm.machines.retain(|machine| machine == one || machine == other);
    });
}

#[test]
fn a_link_loses_one_packet_in_fifty() {
    goes_on_despite(|trial, one, other| {
        trial.pool.lose_packets(one, other, 2);
        trial.pool.lose_packets(other, one, 2);
    });
}

#[test]
fn a_machine_flaps_for_shorter_and_longer_than_it_takes_to_be_given_up() {
    let mut trial = Trial::saved();
    let victim = trial.machine_of(0);
    for milliseconds in [200, 500, 800, 1100, 1500, 3000, 700] {
        trial.pool.isolate(&victim);
        trial.endure(Duration::from_millis(milliseconds));
        trial.pool.heal();
        trial.endure(Duration::from_millis(400));
    }
    trial.job.until_printed(1);
    trial.finish();
}

#[test]
fn garbage_to_every_port_changes_nothing() {
    let mut trial = Trial::saved();
    let mut random = fastrand::Rng::with_seed(1);
    let noise: Vec<u8> = std::iter::repeat_with(|| random.u8(..)).take(50_000).collect();
    let kinds: [&[u8]; 5] = [&noise, &[0xff; 64], &[0; 64], b"\x04\0\0\0", b"GET /v2/keys HTTP/1.1\r\nHost: x\r\n\r\n"];
    for (index, garbage) in kinds.iter().enumerate() {
        std::fs::write(trial.pool.site.path(format!("work/garbage{index}")), garbage).unwrap();
    }
    let addresses: Vec<_> = trial.pool.machines().iter().map(|machine| address_of(machine).to_string()).collect();
    let script = format!(
        "trap '' PIPE; for address in {}; do for port in {{{PORT}..{}}}; do for file in garbage*; do
             for kind in udp tcp; do cat $file >/dev/$kind/$address/$port && echo $kind; done
         done; done; done; true",
        addresses.join(" "),
        PORT + 9
    );
    let site = &trial.pool.site;
    let sent = site.start("garbage", site.command(&site.desk, "bash").args(["-c", &script])).finish().succeeded();
    assert!(sent.stdout.matches("tcp").count() >= MACHINES, "the garbage reached nobody");

    trial.job.until_printed(2);
    assert_eq!(trial.pool.status().expect("the pool answers").machines.len(), MACHINES);
    assert_eq!(trial.finish().incarnations().count(), RANKS);
}
