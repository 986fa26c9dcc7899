//! The embedded store, and a site's own etcd.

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
    let url = format!("http://{ip}:{PORT}");
    let mut etcd = Command::new("etcd");
    etcd.args(["--listen-client-urls", &url, "--advertise-client-urls", &url]);
    etcd.arg(format!("--listen-peer-urls=http://{ip}:{}", PORT + 1)).current_dir(&dir).stderr(Stdio::null());
    let _etcd = Process(etcd.spawn().unwrap());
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
