//! Which files a process has open for writing, alone or with the other processes of its rank on this machine.

use rustix::fs::{Dir, Mode, OFlags};
use rustix::process::Pid;
use std::time::Duration;

use crate::clocks::real_time_of_day;

const LOOK_EVERY: Duration = Duration::from_millis(5);
/// In nanoseconds.
const PATIENCE: u64 = 2_000_000_000;

fn numbers_in(folder: &str) -> Vec<i32> {
    let listing = holdfast_rank::open(folder, OFlags::CLOEXEC, Mode::empty()).and_then(Dir::new);
    listing
        .into_iter()
        .flatten()
        .map_while(Result::ok)
        .filter_map(|it| it.file_name().to_str().ok()?.parse().ok())
        .collect()
}

/// Not through libc, whose calls may be the program's by now.
fn read(path: String) -> Vec<u8> {
    let (mut bytes, mut piece) = (Vec::new(), [0; 4096]);
    let Ok(file) = holdfast_rank::open(path, OFlags::CLOEXEC, Mode::empty()) else { return bytes };
    while let Ok(length @ 1..) = rustix::io::read(&file, &mut piece) {
        bytes.extend_from_slice(&piece[..length]);
    }
    bytes
}

/// Those of this process's group, and those that have left it with the rank's environment, as `timeout` does.
pub(super) fn others_of_rank() -> Vec<i32> {
    let job_and_rank = |process: &str| {
        let environment = read(format!("/proc/{process}/environ"));
        let find = |name: &[u8]| environment.split(|&byte| byte == 0).find(|it| it.starts_with(name)).map(Vec::from);
        find(b"HOLDFAST_DIR=").zip(find(b"HOLDFAST_RANK="))
    };
    let (own, group) = (job_and_rank("self"), rustix::process::getpgrp());
    let is_other = |process: &i32| {
        let pid = Pid::from_raw(*process);
        pid != Some(rustix::process::getpid())
            && (rustix::process::getpgid(pid) == Ok(group)
                || own.is_some() && job_and_rank(&process.to_string()) == own)
    };
    numbers_in("/proc").into_iter().filter(is_other).collect()
}

/// Likewise once all of them wait, or after 2 s. A `tee` that was started with the program may not have opened its file yet.
pub(super) fn others_of_rank_once_waiting() -> Vec<i32> {
    let is_busy = |process: &i32| {
        let status = read(format!("/proc/{process}/stat"));
        matches!(status.rsplit(|&byte| byte == b')').next(), Some([_, b'R' | b'D', ..]))
    };
    let began = real_time_of_day();
    while real_time_of_day().abs_diff(began) < PATIENCE {
        let others = others_of_rank();
        // One may have started another before it began to wait.
        if !others.iter().any(is_busy) && others_of_rank() == others {
            return others;
        }
        std::thread::sleep(LOOK_EVERY);
    }
    others_of_rank()
}

/// The paths of what this process and the `others` have open for writing.
pub(super) fn written_by(others: Vec<i32>) -> Vec<Vec<u8>> {
    let folders = others.into_iter().map(|it| format!("/proc/{it}/fd")).chain(["/proc/self/fd".into()]);
    let links = folders.flat_map(|folder| numbers_in(&folder).into_iter().map(move |it| format!("{folder}/{it}")));
    let writable = links.filter(|link| rustix::fs::lstat(link).is_ok_and(|it| it.st_mode & libc::S_IWUSR != 0));
    writable.filter_map(|link| Some(rustix::fs::readlink(link, []).ok()?.into_bytes())).collect()
}
