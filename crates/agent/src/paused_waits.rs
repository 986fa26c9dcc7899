//! Has a paused rank and its children resume the waits that Linux fails after `SIGSTOP`.

use holdfast_image_format::stop_signal::{self, AFTER_PAUSE, Forgotten, STOP_SIGNAL, Sighting};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::{Duration, Instant};

/// After a short pause, a thread may still be on its way from its call to the stop.
const PATIENCE: Duration = Duration::from_millis(200);

/// For just before the `SIGCONT` of a `process` that was sent `SIGSTOP` at that time.
pub(crate) fn resume(process: i32, stopped_at: Instant) {
    let mut processes = vec![process];
    while let Some(process) = processes.pop() {
        for thread in std::fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten() {
            if let Some(id) = thread.file_name().to_str().and_then(|name| name.parse().ok())
                && let Some(seen) = failed_wait(&thread.path(), stopped_at + PATIENCE)
            {
                stop_signal::send(process, id, seen, AFTER_PAUSE, 0).ok();
            }
            let children = std::fs::read_to_string(thread.path().join("children")).unwrap_or_default();
            processes.extend(children.split_whitespace().filter_map(|id| id.parse::<i32>().ok()));
        }
    }
}

/// That of the thread with this folder in `/proc`, if it is stopped and has a handler for the signal.
fn failed_wait(thread: &Path, deadline: Instant) -> Option<Sighting> {
    let field = |name: &str| {
        let status = std::fs::read(thread.join("status")).ok()?;
        String::from_utf8_lossy(&status).lines().find_map(|line| line.strip_prefix(name)).map(|it| it.trim().to_owned())
    };
    while field("State:")?.starts_with(['R', 'S']) && Instant::now() < deadline {
        std::thread::sleep(Duration::from_micros(200));
    }
    let (seen, descriptor) = Sighting::parse(&std::fs::read(thread.join("syscall")).ok()?)?;
    if let Forgotten::OfSocket(_) = Forgotten::of(seen.number.into())? {
        let file = std::fs::read_link(thread.join(format!("fd/{}", descriptor as i32))).ok()?;
        let name = file.as_os_str().as_bytes();
        (name.starts_with(b"socket:") || name.starts_with(b"pipe:")).then_some(())?;
    }
    let caught = u64::from_str_radix(&field("SigCgt:")?, 16).ok()?;
    (field("State:")?.starts_with('T') && caught >> (STOP_SIGNAL - 1) & 1 != 0).then_some(seen)
}
