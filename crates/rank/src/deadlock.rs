//! Finding that a replay cannot go on, because the thread whose turn it is waits for one whose turn is later.

use std::sync::atomic::AtomicU32;

use rustix::fs::{Dir, Mode, OFlags};

/// Whether each other thread waits on `turns`, or on some futex with no time limit.
pub(crate) fn all_others_wait(turns: &AtomicU32) -> bool {
    let open = |path: &str| rustix::fs::open(path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()).ok();
    let (me, turns) = (rustix::thread::gettid().as_raw_nonzero().to_string(), format!("{turns:p}"));
    let waits = |thread: &str| {
        let mut text = [0; 256];
        let length = rustix::io::read(open(&format!("/proc/self/task/{thread}/syscall"))?, &mut text).ok()?;
        let words: Vec<&str> = str::from_utf8(&text[..length]).ok()?.split(' ').collect();
        let [call, address, _, _, timeout, ..] = words[..] else { return None };
        Some(call.parse() == Ok(libc::SYS_futex) && (address == turns || timeout == "0x0"))
    };
    let Some(threads) = open("/proc/self/task").and_then(|folder| Dir::new(folder).ok()) else { return false };
    let threads: Vec<String> = threads.flatten().map(|entry| entry.file_name().to_string_lossy().into()).collect();
    threads.iter().filter(|name| !name.starts_with('.') && **name != me).all(|thread| waits(thread) == Some(true))
}

pub(crate) fn explanation() -> String {
    format!(
        "rank {} is not deterministic: on replay, its threads cannot make their MPI calls in the order in which they \
         first did. Hold no lock across an MPI call, and do not let timing decide which thread makes which call",
        crate::attach().rank
    )
}
