//! A watch that skips an event and says nothing, as etcd's did after a compaction until 3.4.31.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use holdfast_coordinators::Backend;
use tempfile::TempDir;

use crate::machine::*;
use crate::other_stores::site_etcd;

const SKIPPED: &str = "the entry whose event is skipped";

/// Passes etcd's HTTP/2 frames on, but for the first that has [`SKIPPED`] in it.
fn pass_frames(mut etcd: TcpStream, mut seat: TcpStream, has_skipped: &AtomicBool) -> io::Result<()> {
    loop {
        let mut frame = vec![0; 9];
        etcd.read_exact(&mut frame)?;
        frame.resize(9 + u32::from_be_bytes([0, frame[0], frame[1], frame[2]]) as usize, 0);
        etcd.read_exact(&mut frame[9..])?;
        if !String::from_utf8_lossy(&frame).contains(SKIPPED) || has_skipped.swap(true, SeqCst) {
            seat.write_all(&frame)?;
        }
    }
}

/// The URL of a proxy for the etcd at `ip`.
fn lossy_proxy(ip: Ipv4Addr, has_skipped: Arc<AtomicBool>) -> String {
    let listener = TcpListener::bind((ip, 0)).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for seat in listener.incoming().flatten() {
            let Ok(etcd) = TcpStream::connect((ip, PORT)) else { return };
            let (mut from, mut to) = (seat.try_clone().unwrap(), etcd.try_clone().unwrap());
            let has_skipped = has_skipped.clone();
            thread::spawn(move || io::copy(&mut from, &mut to));
            thread::spawn(move || pass_frames(etcd, seat, &has_skipped));
        }
    });
    url
}

fn assert_logs_agree_after(entries: &[&str]) {
    let (dir, ip, has_skipped) = (TempDir::new().unwrap(), fresh_host(), Arc::<AtomicBool>::default());
    let (url, _etcd) = site_etcd(&dir, ip);
    let boot = |url| Host::new().boot_on(Backend::Site { endpoints: vec![url], prefix: "pool".into() });
    let machines = found(vec![boot(url), boot(lossy_proxy(ip, has_skipped.clone()))]);
    assert_one_log(&machines);
    entries.iter().for_each(|entry| _ = machines[0].commit(entry));
    wait_until("the last entry arrives", || machines[1].has(entries[entries.len() - 1]));
    assert!(has_skipped.load(SeqCst));
    let (whole, other) = (machines[0].log(), machines[1].log());
    assert!(whole.iter().zip(&other).all(|(one, other)| one == other), "the log has forked");
}

#[test]
fn no_entry_takes_the_index_of_one_whose_event_was_skipped() {
    assert_logs_agree_after(&[SKIPPED, "the next"]);
}

#[test]
fn an_entry_whose_event_was_skipped_arrives_although_none_follows() {
    assert_logs_agree_after(&[SKIPPED]);
}
