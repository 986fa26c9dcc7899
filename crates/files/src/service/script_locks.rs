//! The `flock`s that a program inherits from a script that has become it. Its rank asks for each again, and the launcher grants that on the
//! script's own open file description, so the lock is never free in between.
//! Those of a script that waits stay its own. The keeper only has their descriptions open, for as long as the program would.

use std::collections::HashMap;
use std::os::fd::OwnedFd;
use std::sync::Mutex;

use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::disk;
use crate::wire::FileId;
use crate::wire::script::{HAS_EXCLUSIVE_LOCK, HAS_SHARED_LOCK, Origin};

pub(super) struct ScriptLock {
    pub description: OwnedFd,
    /// Other processes of the script's may have it too.
    pub is_borrowed: bool,
}

/// By rank and real id.
pub(super) type ByFile = HashMap<(u32, FileId), ScriptLock>;

/// Those on their way from the scripts' errands to the service.
#[derive(Default)]
pub(super) struct ScriptLocks {
    inherited: Mutex<ByFile>,
    of_waiting: Mutex<HashMap<u32, Vec<OwnedFd>>>,
}

/// The flag for the lock that this descriptor of the `program` has, and its description.
fn lock_of(program: Pid, number: i32) -> Option<(u32, FileId, OwnedFd)> {
    let text = std::fs::read_to_string(format!("/proc/{}/fdinfo/{number}", program.as_raw_pid())).ok()?;
    let line = text.lines().find(|line| line.starts_with("lock:") && line.contains("FLOCK"))?;
    let process = pidfd_open(program, PidfdFlags::empty()).ok()?;
    let description = pidfd_getfd(process, number, PidfdGetfdFlags::empty()).ok()?;
    let flag = if line.contains("WRITE") { HAS_EXCLUSIVE_LOCK } else { HAS_SHARED_LOCK };
    Some((flag, disk::status(rustix::fs::fstat(&description).ok()?).id, description))
}

/// Marks the `descriptors` of the `program` that have one.
pub(super) fn gather(program: Pid, descriptors: &mut [(i32, Origin)]) -> Vec<(FileId, OwnedFd)> {
    Vec::from_iter(descriptors.iter_mut().filter_map(|(number, origin)| {
        let (Origin::File { flags, .. } | Origin::SharedFile { flags, .. }) = origin else { return None };
        let (flag, id, description) = lock_of(program, *number)?;
        *flags |= flag;
        Some((id, description))
    }))
}

impl ScriptLocks {
    pub fn add(&self, rank: u32, found: Vec<(FileId, OwnedFd)>, is_borrowed: bool) {
        let locks = found.into_iter().map(|(id, description)| ((rank, id), ScriptLock { description, is_borrowed }));
        self.inherited.lock().expect("a panic aborts").extend(locks);
    }

    pub fn add_of_waiting(&self, rank: u32, found: Vec<(FileId, OwnedFd)>) {
        self.of_waiting.lock().expect("a panic aborts").insert(rank, found.into_iter().map(|it| it.1).collect());
    }

    pub fn take_of_waiting(&self, rank: u32) -> Vec<OwnedFd> {
        self.of_waiting.lock().expect("a panic aborts").remove(&rank).unwrap_or_default()
    }

    pub fn take(&self) -> ByFile {
        std::mem::take(&mut self.inherited.lock().expect("a panic aborts"))
    }
}
