//! Finds out whether what a command has left running is still there, and whether it has a description.

use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use rustix::process::{Pid, test_kill_process_group};

use super::Description;
use crate::service::script_processes::numbers_in;
use crate::service::supervisor::Supervised;
use crate::service::waiter::Record;

/// What tells whether an ended command still has a process.
pub(in crate::service) enum Remnant {
    /// The file that its waiter has locked for so long.
    Leash(Record),
    Supervised(Supervised),
    /// This misses a process that has left the group, so it serves only if there is neither.
    Group(Pid),
}

impl Remnant {
    pub fn is_alive(&self) -> bool {
        match self {
            Remnant::Leash(leash) => leash.is_locked(),
            Remnant::Supervised(supervised) => supervised.has_processes(),
            Remnant::Group(id) => test_kill_process_group(*id).is_ok(),
        }
    }
}

/// In doubt, any descriptor of the same file counts.
#[expect(unsafe_code, reason = "no crate wraps `kcmp`")]
fn is_duplicate(description: &Description, process: i32, number: i32) -> bool {
    const KCMP_FILE: i32 = 0;
    let theirs = std::fs::metadata(format!("/proc/{process}/fd/{number}"));
    let own = description.0.metadata();
    own.is_ok_and(|own| theirs.is_ok_and(|it| (it.dev(), it.ino()) == (own.dev(), own.ino())))
        // SAFETY: the call takes no pointer.
        && unsafe { libc::syscall(libc::SYS_kcmp, std::process::id(), process, KCMP_FILE, description.0.as_raw_fd(), number) } < 1
}

/// Whether it is in a sandbox, and is no launcher or waiter.
fn may_be_commands(process: i32) -> bool {
    let program =
        |process: &str| Some(std::fs::read_link(format!("/proc/{process}/exe")).ok()?.file_name()?.to_owned());
    std::fs::read_to_string(format!("/proc/{process}/status")).is_ok_and(|it| it.contains("NoNewPrivs:\t1"))
        && program(&process.to_string()) != program("self")
}

/// Whether a command's process has one of these `descriptions` open.
pub(super) fn has_holder(descriptions: &[Arc<Description>]) -> bool {
    let holds = |process: i32| {
        let mut numbers = numbers_in(&format!("/proc/{process}/fd"));
        numbers.any(|number| descriptions.iter().any(|it| is_duplicate(it, process, number)))
    };
    // A process may start another and end amid the first look.
    !descriptions.is_empty() && (0..2).any(|_| numbers_in("/proc").filter(|it| may_be_commands(*it)).any(holds))
}
