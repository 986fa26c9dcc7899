//! Sees to it that a change moves the `ctime` of its file or folder. Before Linux 6.13 that moves only at the clock's ticks, and
//! some file systems keep only seconds. A call and its undoing by another program could then leave no trace.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::{Timespec, Timestamps, UTIME_NOW};

use super::ledger::{Time, changed};
use crate::service::disk::link_to;

/// No kernel's is longer.
const TICK: Duration = Duration::from_millis(10);
const LOOK_EVERY: Duration = Duration::from_micros(200);
/// ext4, XFS, Btrfs, tmpfs and overlayfs stamp their files by one clock.
const ONE_CLOCK: [u32; 5] = [0xef53, 0x5846_5342, 0x9123_683e, 0x0102_1994, 0x794c_7630];

/// The time by the clock of the file system that has `probe`, which it touches.
pub(super) fn stamp(probe: &File) -> Option<Time> {
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    rustix::fs::futimens(probe, &Timestamps { last_access: now, last_modification: now }).ok()?;
    probe.metadata().ok().map(|it| changed(&it))
}

pub(super) fn is_in_seconds(time: Time) -> bool {
    time.subsec_nanos() == 0
}

/// The `ctime` to record. Nobody can wait for whole seconds, so such a time that is not over `now` is recorded as an earlier
/// one. A successor then takes the file for changed.
pub(super) fn to_record(time: Time, now: Time) -> Time {
    let is_current = is_in_seconds(time) && time + Duration::from_secs(2) + TICK > now;
    if is_current { time.saturating_sub(Duration::from_secs(2)) } else { time }
}

/// Whether `path` is on a local file system of a usual kind.
pub(super) fn has_kernels_clock(path: &Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|it| ONE_CLOCK.contains(&(it.f_type as u32)))
}

/// Returns once a change in `folder` would be stamped with a later `time`. That is at once since Linux 6.13, on a local disk.
pub(super) fn outlast(time: Time, folder: &Path, probe: &File) {
    let device = |found: std::io::Result<std::fs::Metadata>| found.ok().map(|it| it.dev());
    let has_one_clock = device(probe.metadata()) == device(folder.metadata())
        || has_kernels_clock(folder) && has_kernels_clock(&link_to(probe));
    let (began, last) = (Instant::now(), if has_one_clock { time } else { time + TICK });
    while !is_in_seconds(time) && began.elapsed() < TICK && stamp(probe).is_some_and(|now| now <= last) {
        std::thread::sleep(LOOK_EVERY);
    }
}
