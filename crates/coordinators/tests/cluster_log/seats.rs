//! Seats follow the roster while a majority lives.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use holdfast_coordinators::{ClusterLog, Event};

use crate::machine::*;

#[test]
fn five_seats_that_append_at_once_deliver_one_log() {
    let machines = pool(5);
    for n in 0..200 {
        for machine in &machines {
            machine.cluster_log.append(format!("{n} from {}", machine.seat.id).into());
        }
        if n % 20 == 0 {
            machines[n / 20 % 5].commit(&format!("pace {n}"));
        }
    }
    machines[1].commit(&"large ".repeat(500_000));
    assert_one_log(&machines);
    assert!(machines[0].log().len() > 1000);
}

#[test]
fn appends_go_on_after_the_leaders_silent_death_and_its_seat_is_refilled() {
    let mut machines = pool(5);
    for loss in 0..3 {
        let lost = machines.remove(leader_of(&machines));
        lost.signal_etcd(libc::SIGSTOP);
        let stall = machines[0].commit(&format!("loss {loss}"));
        machines.push(Machine::new());
        announce(&machines, &machines);
        let refill = wait_until("the newcomer serves", || machines[4].is_serving());
        println!("stall {stall:?}, refill {refill:?}");
        // etcd's own limits, which the cluster log must not run into, are five seconds or more.
        assert!(stall < Duration::from_secs(4), "{stall:?}");
        assert_eq!(machines[4].member_ids().len(), 5);
    }
    assert_one_log(&machines);
}

#[test]
fn every_founder_can_be_replaced_at_once_and_each_wipes_its_seat() {
    let founders = pool(3);
    let heirs: Vec<_> = (0..3).map(|_| Machine::new()).collect();
    announce(&founders, &heirs);
    announce(&heirs, founders.iter().chain(&heirs));
    let gone = |founder: &Machine| !ClusterLog::has_seat_data(&founder.host.seat_dir()) && founder.etcd_pid().is_none();
    println!("handed over in {:?}", wait_until("the founders are gone", || founders.iter().all(gone)));
    assert!(!founders.iter().any(Machine::is_serving));
    assert_one_log(&heirs);
    assert_eq!(heirs[0].member_ids().len(), 3);
}

fn comes_back_as_a_new_member(meanwhile: impl FnOnce(&Host)) {
    let mut machines = pool(3);
    let old_member = machines[2].member_id();
    machines[2].signal_etcd(libc::SIGSTOP);
    machines[2].host.back_up();
    machines[2].signal_etcd(libc::SIGCONT);
    machines[2].commit("after the backup");
    let host = machines.pop().unwrap().power_off();
    meanwhile(&host);
    let returned = host.boot();
    // Even an agent that wrongly thinks the pool dead must not bring the old member back.
    announce(&machines, [&returned]);
    wait_until("the others have a leader", || machines.iter().any(Machine::leads));
    returned.cluster_log.resume(0);
    machines.push(returned);
    announce(&machines, &machines);
    await_serving(&machines);
    assert!(!machines[2].member_ids().contains(&old_member));
    assert_one_log(&machines);
}

#[test]
fn a_seat_that_returns_with_an_old_disk_never_votes_on_it() {
    comes_back_as_a_new_member(Host::roll_back);
}

#[test]
fn a_seat_that_returns_with_an_empty_disk_enters_as_a_new_member() {
    comes_back_as_a_new_member(Host::erase);
}

#[test]
fn a_killed_etcd_is_replaced_under_its_living_agent() {
    for seats in [1, 3] {
        let machines = pool(seats);
        let member = machines[0].member_id();
        machines[0].signal_etcd(libc::SIGKILL);
        wait_until("the loss is reported", || machines[0].has_trouble("etcd stopped"));
        assert_one_log(&machines);
        assert_eq!(machines[0].member_id(), member, "its seat was wiped");
    }
}

#[test]
fn a_frozen_seat_that_was_replaced_wipes_itself_on_waking_and_can_return() {
    let mut machines = pool(3);
    let frozen = machines.pop().unwrap();
    frozen.signal_etcd(libc::SIGSTOP);
    announce(&machines, &machines);
    wait_until("it is removed", || machines[0].member_ids().len() == 2);
    wait_until("it is wiped", || !ClusterLog::has_seat_data(&frozen.host.seat_dir()));
    machines.push(frozen);
    announce(&machines, &machines);
    assert_one_log(&machines);
}

#[test]
fn without_a_majority_seats_say_so_and_their_entries_are_never_committed_late() {
    let mut machines = pool(3);
    let leader = machines.remove(leader_of(&machines));
    machines.iter().for_each(|machine| machine.signal_etcd(libc::SIGSTOP));
    leader.cluster_log.append("stale".into());
    let noticed = wait_until("the leader stops serving", || !leader.is_serving());
    assert!(noticed < Duration::from_millis(3500), "{noticed:?}");
    let proposed = Instant::now();
    leader.cluster_log.append("stale".into());
    wait_until("the proposal has expired", || proposed.elapsed() > Duration::from_millis(2200));
    // With one follower back, only the old leader can win if its log is the longer.
    machines[0].signal_etcd(libc::SIGCONT);
    leader.commit("fresh");
    assert!(!leader.has("stale"));
    wait_until("it serves again", || leader.is_serving());
}

#[test]
fn a_leader_that_never_hears_of_its_dismissal_is_replaced_all_the_same() {
    let mut machines = pool(3);
    let deaf = machines.remove(leader_of(&machines));
    announce(&machines, &machines);
    wait_until("it is gone", || !ClusterLog::has_seat_data(&deaf.host.seat_dir()));
    assert_one_log(&machines);
}

#[test]
fn an_agent_without_a_seat_runs_nothing_and_known_entries_are_skipped() {
    let mut machines = pool(1);
    machines[0].commit("second");
    let known = machines[0].log().len() as u64;
    machines[0].commit("third");
    let bystander = Machine::new();
    announce(&machines, [&bystander]);
    bystander.cluster_log.append("from outside".into());
    bystander.cluster_log.follow_from(known);
    assert!(!bystander.host.seat_dir().exists());
    machines.push(bystander);
    announce(&machines, &machines);
    await_serving(&machines);
    assert!(matches!(machines[1].events()[0], Event::Entry { index, .. } if index == known));
    machines[0].commit("last");
    assert!(!machines[0].has("from outside"));
}

#[test]
fn etcds_ports_do_nothing_without_the_secret() {
    let machines = pool(1);
    let stranger = found(vec![Host::new().boot_with(b"another secret")]);
    wait_for("the secret lets a client read", || {
        machines[0].etcdctl(&machines[0].host.seat_dir(), "get holdfast --prefix")
    });
    assert!(machines[0].etcdctl(&stranger[0].host.seat_dir(), "get holdfast --prefix").is_none());
    for port in [PORT + 1, PORT + 2] {
        let mut stream = TcpStream::connect((machines[0].host.ip, port)).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
        stream.write_all(b"GET /version HTTP/1.0\r\n\r\n").unwrap();
        let mut answer = Vec::new();
        let _ = stream.read_to_end(&mut answer);
        assert!(!String::from_utf8_lossy(&answer).contains("etcdserver"));

        // A client that speaks TLS but shows no certificate.
        let endpoint = format!("--endpoints=https://{}:{port}", machines[0].host.ip);
        let mut anonymous = std::process::Command::new("etcdctl");
        anonymous.args([&endpoint, "--insecure-skip-tls-verify", "--command-timeout=1s", "member", "list"]);
        assert!(!anonymous.output().unwrap().status.success());
    }
    assert_one_log(&machines);
}

#[test]
fn a_port_in_use_is_reported() {
    let machine = Machine::new();
    let squatter = std::net::TcpListener::bind((machine.host.ip, PORT + 2)).unwrap();
    machine.cluster_log.found(machine.seat.clone());
    wait_until("it is reported", || machine.has_trouble("address already in use"));
    drop(squatter);
    machine.commit("founded");
}

#[test]
fn seats_whose_disks_turn_slow_still_replace_their_leader() {
    let mut machines = pool(3);
    let lost = machines.remove(leader_of(&machines));
    let _slowness: Vec<_> = machines.iter().map(|machine| machine.slow_down_syncs(Duration::from_secs(1))).collect();
    lost.signal_etcd(libc::SIGSTOP);
    println!("stall {:?}", machines[0].commit("slowly"));
}

#[test]
fn a_failed_etcd_is_restarted_only_once_its_disk_takes_writes() {
    let machines = pool(1);
    let (machine, trial) = (&machines[0], machines[0].host.seat_dir().join("trial"));
    std::os::unix::fs::symlink("/dev/full", &trial).unwrap();
    machine.signal_etcd(libc::SIGKILL);
    wait_until("it waits", || machine.has_trouble("waits for room"));
    assert!(!machine.is_serving() && machine.etcd_pid().is_none());
    std::fs::remove_file(trial).unwrap();
    assert_one_log(&machines);
}

#[test]
fn seats_disarm_their_own_space_alarm() {
    use etcd_client::{
        AlarmAction, AlarmOptions, AlarmType, Certificate, Client, ConnectOptions, Identity, TlsOptions,
    };
    let machines = pool(3);
    let read = |name| std::fs::read(machines[0].host.seat_dir().join("tls").join(name)).unwrap();
    let tls = TlsOptions::new().ca_certificate(Certificate::from_pem(read("authority.pem")));
    let options = ConnectOptions::new().with_tls(tls.identity(Identity::from_pem(read("seat.pem"), read("seat.key"))));
    let mut alarm = AlarmOptions::new();
    alarm.with_member(u64::from_str_radix(&machines[1].member_id(), 16).unwrap());
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let mut client =
            Client::connect([format!("https://{}:{}", machines[0].host.ip, PORT + 1)], Some(options)).await.unwrap();
        client.alarm(AlarmAction::Activate, AlarmType::Nospace, Some(alarm)).await.unwrap();
        assert!(client.put("refused", "", None).await.is_err());
    });
    machines[0].commit("after the alarm");
    assert_one_log(&machines);
}
