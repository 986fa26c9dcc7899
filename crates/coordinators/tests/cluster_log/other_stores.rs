//! The embedded store, and a site's own etcd.

use std::net::Ipv4Addr;
use std::process::{Command, Stdio};

use holdfast_coordinators::{Backend, EmbeddedStore};
use tempfile::TempDir;

use crate::machine::*;

/// Seats three machines, and then a fourth in place of the first.
fn seat_and_replace(backend: &Backend) -> Vec<Machine> {
    let mut machines = found((0..3).map(|_| Host::new().boot_on(backend.clone())).collect());
    assert_one_log(&machines);
    let dismissed = machines.remove(0);
    machines.push(Host::new().boot_on(backend.clone()));
    announce(&machines, machines.iter().chain([&dismissed]));
    wait_until("it has let go", || !dismissed.is_serving());
    assert_one_log(&machines);
    machines
}

pub fn site_etcd(dir: &TempDir, ip: Ipv4Addr) -> (String, Process) {
    let url = format!("http://{ip}:{PORT}");
    let mut etcd = Command::new("etcd");
    etcd.args(["--listen-client-urls", &url, "--advertise-client-urls", &url]);
    etcd.arg(format!("--listen-peer-urls=http://{ip}:{}", PORT + 1)).current_dir(dir).stderr(Stdio::null());
    (url, Process(etcd.spawn().unwrap()))
}

#[test]
fn the_embedded_store_serves_the_roster_until_it_is_dropped() {
    let dir = TempDir::new().unwrap();
    let socket = dir.path().join("store");
    let store = EmbeddedStore::serve(&socket).unwrap();
    let machines = seat_and_replace(&Backend::Embedded { socket: socket.clone() });
    drop(store);
    wait_until("no seat serves", || !machines.iter().any(Machine::is_serving));
    assert!(!socket.exists());
}

#[test]
fn a_sites_etcd_serves_past_a_dead_endpoint_and_a_compaction_and_keeps_pools_apart() {
    let (dir, ip) = (TempDir::new().unwrap(), fresh_host());
    let (url, _etcd) = site_etcd(&dir, ip);
    let endpoints = vec![format!("http://{ip}:{}", PORT + 5), url.clone()];
    let backend = Backend::Site { endpoints: endpoints.clone(), prefix: "one".into() };
    let mut machines = seat_and_replace(&backend);

    let compaction = Command::new("etcdctl").args(["--endpoints", &url, "compact", "5"]).output().unwrap();
    assert!(compaction.status.success());
    machines.push(Host::new().boot_on(backend));
    announce(&machines, &machines);
    assert_one_log(&machines);

    let other = found(vec![Host::new().boot_on(Backend::Site { endpoints, prefix: "two".into() })]);
    assert!(other[0].log().iter().all(|entry| entry == b"founded"));
}

#[test]
fn a_seat_waits_for_the_founders_history_unless_it_knows_of_later_entries() {
    let dir = TempDir::new().unwrap();
    let (url, _etcd) = site_etcd(&dir, fresh_host());
    let boot =
        |prefix: &str| Host::new().boot_on(Backend::Site { endpoints: vec![url.clone()], prefix: prefix.into() });
    let seat_knowing = |prefix: &str, known| {
        let machine = boot(prefix);
        machine.cluster_log.expect_history(2);
        machine.cluster_log.follow_from(known);
        announce(std::slice::from_ref(&machine), [&machine]);
        machine
    };
    // Once this has served, etcd is up and the early seat reads at once.
    found(vec![boot("other")]);
    let early = seat_knowing("rebuilt", 2);
    let witness = seat_knowing("emptied", 3);
    wait_until("the emptied log is refused", || witness.has_trouble("behind"));
    assert!(!early.is_serving());

    let founder = boot("rebuilt");
    founder.cluster_log.found_from(founder.seat.clone(), 0, vec![b"old".into(), b"founded".into()]);
    wait_until("both serve, or one refuses", || {
        early.has_trouble("behind") || early.is_serving() && founder.is_serving()
    });
    assert!(!early.has_trouble("behind"));
}
