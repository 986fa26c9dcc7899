//! What the determinant log has of each start of a child, and what a replay may conclude from that.

use holdfast_files::wire::{Request, frame, script};
use holdfast_rank::{earlier_record, leave_record};
use rustix::io::Errno;
use rustix::process::{Pid, getpgrp, test_kill_process_group};
use rustix::time::{ClockId, clock_gettime};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use super::guard::{Guard, Standing, monitor_name};
use super::monitor::pause;
use crate::files::Files;

/// Each start has so many keys: for a [`Start`], for the fact that the rank has gone on to use files, and for a transcript.
pub(super) const KEYS: u64 = 3;
const WENT_ON: u64 = 1;
pub(super) const TRANSCRIPT: u64 = 2;

/// The time, and the rank's process group with the kernel and namespace that give its id a meaning.
type Start = (u64, i32, (Vec<u8>, u64));

/// The key of the last start, until the next request to the launcher.
static LAST_START: AtomicU64 = AtomicU64::new(0);

fn nanoseconds(clock: ClockId) -> u64 {
    Duration::try_from(clock_gettime(clock)).unwrap_or_default().as_nanos() as u64
}

/// Makes sure that a replay will know of the start. If an earlier process may have made it, this gives a guard, and any transcript.
pub(super) fn announce(files: &mut Files, key: u64) -> (Option<Guard>, Option<Vec<u8>>) {
    let [first, went_on, transcript] = [0, WENT_ON, TRANSCRIPT].map(|part| earlier_record(key + part));
    let first = first.map(|record| script::receive::<Start>(&record[..]).expect("we made it"));
    let namespace = rustix::fs::stat(c"/proc/self/ns/pid").map_or(0, |status| status.st_ino);
    let (now, here) = (nanoseconds(ClockId::Realtime), (holdfast_files::boot_id(), namespace));
    if first.is_none() {
        leave_record(key, &frame(&(now, getpgrp().as_raw_pid(), &here)));
    }
    // A record is stable before the next request leaves.
    files.client.request(&Request::Settle).ok();
    // Other threads may start theirs in another order.
    let is_unsure = !holdfast_rank::recording() && holdfast_rank::may_be_repeating();
    let is_last_act = first.is_some() && went_on.is_none() && transcript.is_none() && !is_unsure;
    let is_gone = |(time, group, there): &Start| *there == here && !here.0.is_empty() && have_ended(*group, *time);
    let is_alone = is_last_act && first.as_ref().is_some_and(is_gone);
    LAST_START.store(key, Relaxed);
    // Files get their times from the coarse clock, and the guard tells by those what the child has changed.
    while (1..20_000_000).contains(&(now + 1).wrapping_sub(nanoseconds(ClockId::RealtimeCoarse))) {
        pause();
    }
    let standing = match (is_alone, is_last_act) {
        (true, _) => Standing::Alone,
        (_, true) => Standing::LastAct,
        _ => Standing::Overtaken,
    };
    let first_start = first.map(|(time, ..)| time).or(is_unsure.then_some(now));
    (first_start.map(|time| Guard::new(files, time, standing)), transcript)
}

/// Whether only zombies are left of the first run's process group, and of the monitors of any later runs. That may take a moment.
fn have_ended(group: i32, first_start: u64) -> bool {
    let monitor = format!("({}) ", monitor_name(first_start));
    let is_zombie = |entry: std::fs::DirEntry| {
        let status = String::from_utf8_lossy(&std::fs::read(entry.path().join("stat")).ok()?).into_owned();
        let [state, _, its_group, ..] = Vec::from_iter(status.rsplit(')').next()?.split_whitespace())[..] else {
            return None;
        };
        (its_group == group.to_string() || status.contains(&monitor)).then_some(state == "Z")
    };
    (0..100).any(|_| {
        std::thread::sleep(Duration::from_millis(50));
        let found = Vec::from_iter(std::fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(is_zombie));
        let is_empty = Pid::from_raw(group).is_some_and(|group| test_kill_process_group(group) == Err(Errno::SRCH));
        !found.contains(&false) && (is_empty || !found.is_empty())
    })
}

/// Runs before each request to the launcher.
pub(in crate::files) fn note_request() {
    if let key @ 1.. = LAST_START.swap(0, Relaxed) {
        leave_record(key + WENT_ON, &[]);
    }
}
