//! Faults at random, one on the heels of another, while every seat appends.

use std::time::{Duration, Instant};

use crate::machine::*;

const FAULTS: usize = 16;

/// Appends from every seat until `condition` holds.
#[track_caller]
fn busy_until(machines: &[Machine], what: &str, mut condition: impl FnMut() -> bool) {
    wait_until(what, || {
        machines.iter().for_each(|machine| machine.cluster_log.append(format!("load {}", fastrand::u64(..)).into()));
        condition()
    });
}

#[test]
fn under_churn_and_load_no_two_seats_ever_disagree_on_an_entry() {
    let seed = std::env::var("SEED").map_or_else(|_| fastrand::u64(..), |seed| seed.parse().unwrap());
    println!("SEED={seed}");
    let mut random = fastrand::Rng::with_seed(seed);
    let mut machines = pool(5);
    // Kept to the end, so that the frozen stay silent and the dismissed can finish leaving.
    let mut departed = Vec::new();
    let mut logs = Vec::new();
    for round in 0..FAULTS / 2 {
        // Two seats are hit, the second while the first is being replaced.
        let first = if random.bool() { leader_of(&machines) } else { random.usize(..5) };
        for seat in [first, (first + random.usize(1..5)) % 5] {
            let fault = random.u8(..5);
            println!("round {round}: fault {fault} at seat {seat}");
            let victim = machines.remove(seat);
            let successor = match fault {
                0 => {
                    victim.signal_etcd(libc::SIGKILL);
                    victim
                }
                1 | 2 => {
                    logs.push(victim.log());
                    let host = victim.power_off();
                    if fault == 2 {
                        host.erase();
                    }
                    host.boot()
                }
                _ => {
                    if fault == 3 {
                        victim.signal_etcd(libc::SIGSTOP);
                    }
                    departed.push(victim);
                    Machine::new()
                }
            };
            machines.insert(seat, successor);
            announce(&machines, machines.iter().chain(&departed));
            let next = Instant::now() + Duration::from_millis(random.u64(..600));
            busy_until(&machines, "the next fault is due", || Instant::now() >= next);
        }
        for machine in &machines {
            machine.commit(&format!("round {round} at {}", machine.seat.id));
        }
        busy_until(&machines, "five seats remain", || machines[0].member_ids().len() == 5);
    }
    assert_one_log(&machines);
    let whole = machines[0].log();
    logs.extend(departed.iter().map(Machine::log));
    assert!(logs.iter().all(|log| whole.starts_with(log)));
}
