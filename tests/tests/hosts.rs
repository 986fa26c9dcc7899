//! The faults are real: were they not, every other test here would pass for nothing.

use std::path::Path;
use std::sync::Arc;

use holdfast_testbed::host::{Host, Running};
use holdfast_testbed::network::{Network, address};
use holdfast_testbed::process::Process;
use holdfast_testbed::{cores, wait};

fn boot(network: &Arc<Network>, number: usize) -> Host {
    Host::boot(network, "host", address(number), &cores::available())
}

/// Nothing listens, so a host that is reached refuses, and one that is not stays silent.
fn reaches(from: &Host, to: usize) -> bool {
    let connect = format!(": >/dev/tcp/{}/1", address(to));
    let output = from.command(Path::new("/"), "timeout").args(["2", "bash", "-c", &connect]).output().unwrap();
    String::from_utf8_lossy(&output.stderr).contains("refused")
}

#[test]
fn cuts_are_silent_spare_bystanders_and_heal() {
    let network = Arc::new(Network::start());
    let [a, b, c] = [0, 1, 2].map(|number| boot(&network, number));
    b.drop_from(address(0), 100);
    assert!(!reaches(&a, 1) && reaches(&c, 1));
    b.drop_nothing();
    c.set_connected(false);
    assert!(reaches(&a, 1) && !reaches(&a, 2));
    c.set_connected(true);
    assert!(reaches(&a, 2));

    drop(c);
    let _restarted = boot(&network, 2);
    assert!(reaches(&a, 2));
}

#[test]
fn a_freeze_and_a_power_cut_reach_every_process() {
    let host = boot(&Arc::new(Network::start()), 0);
    let running = Running::spawn(host.command(Path::new("/"), "sh").args(["-c", "setsid sleep 600 & exec sleep 600"]));
    let sleepers = || host.processes().into_iter().filter(|process| process.name == "sleep");
    wait::until("both to start", || sleepers().count() == 2);
    let frozen = host.freeze();
    wait::until("both to stop", || sleepers().all(|process| process.stopped));
    assert_eq!(frozen.len(), 2);

    drop(running);
    drop(host);
    assert!(frozen.iter().all(|process| Process::with_id(process.id).is_none()));
}
