//! What five seats cost when idle, and how long appends stall when their leader dies, on crowded cores.
//!
//!     cargo bench -p holdfast-coordinators --bench failover
//!
//! Each etcd shares one core with 16 spinning threads, and five more threads write and sync 64 MiB files.

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/cluster_log/machine.rs"]
mod machine;

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::thread::{self, sleep};
use std::time::Duration;

use machine::{Machine, announce, leader_of, pool, wait_until};

const SEATS: usize = 5;
const LOSSES: usize = 15;
const IDLE: Duration = Duration::from_secs(10);

fn main() {
    let mut machines = pool(SEATS);
    let leader = leader_of(&machines);
    let before: Vec<_> = machines.iter().map(cpu_time).collect();
    sleep(IDLE);
    for (n, machine) in machines.iter().enumerate() {
        let share = (cpu_time(machine) - before[n]).div_duration_f64(IDLE);
        println!("idle {}: {:.2}% of a core", if n == leader { "leader" } else { "follower" }, 100.0 * share);
    }

    let cores = thread::available_parallelism().unwrap().get();
    let core_of = move |seat: usize| cores - 1 - seat % cores;
    for (seat, machine) in machines.iter().enumerate() {
        pin_etcd(machine, core_of(seat));
        crowd(core_of(seat));
    }
    let term_before = term(&machines[0]);
    let appends = (0..200).map(|n| {
        sleep(Duration::from_millis(100));
        machines[n % SEATS].commit(&format!("steady {n}"))
    });
    report("append", appends.collect());
    println!("elections meanwhile: {}", term(&machines[0]) - term_before);

    let (mut stalls, mut refills) = (Vec::new(), Vec::new());
    for loss in 0..LOSSES {
        let seat = leader_of(&machines);
        let lost = std::mem::replace(&mut machines[seat], Machine::new());
        lost.signal_etcd(libc::SIGSTOP);
        stalls.push(machines[(seat + 1) % SEATS].commit(&format!("loss {loss}")));
        announce(&machines, &machines);
        let starting = wait_until("etcd starts", || machines[seat].etcd_pid().is_some());
        pin_etcd(&machines[seat], core_of(seat));
        refills.push(starting + wait_until("the newcomer serves", || machines[seat].is_serving()));
    }
    report("leader's death to the next append", stalls);
    report("refill", refills);
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort();
    println!("{what}: median {:.0?}, worst {:.0?} of {}", times[times.len() / 2], times[times.len() - 1], times.len());
}

fn cpu_time(machine: &Machine) -> Duration {
    let mut clock = 0;
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: both calls write only to the locals that they are given.
    unsafe {
        assert_eq!(libc::clock_getcpuclockid(machine.etcd_pid().unwrap(), &mut clock), 0);
        assert_eq!(libc::clock_gettime(clock, &mut time), 0);
    }
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn term(machine: &Machine) -> u64 {
    let status = machine.etcdctl(&machine.host.seat_dir(), "endpoint status").unwrap();
    status.split(", ").nth(6).unwrap().parse().unwrap()
}

fn pin(task: &str, flags: &str, core: usize) {
    Command::new("taskset").args([flags, &core.to_string(), task]).output().unwrap();
}

fn pin_etcd(machine: &Machine, core: usize) {
    pin(&machine.etcd_pid().unwrap().to_string(), "-apc", core);
}

/// Stands in for a machine's ranks and its checkpoints, until the process ends.
fn crowd(core: usize) {
    for _ in 0..16 {
        thread::spawn(move || {
            let task = fs::read_link("/proc/thread-self").unwrap();
            pin(task.file_name().unwrap().to_str().unwrap(), "-pc", core);
            loop {
                std::hint::spin_loop();
            }
        });
    }
    thread::spawn(|| {
        let image = vec![1; 64 << 20];
        loop {
            let file = tempfile::tempfile().unwrap();
            file.write_all_at(&image, 0).unwrap();
            file.sync_all().unwrap();
            sleep(Duration::from_secs(1));
        }
    });
}
