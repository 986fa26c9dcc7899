//! The `flock`s that a program inherits from a script that has become it. Its rank asks for each again, and the launcher grants that on the
//! script's own open file description, so the lock is never free in between.
//! Those of a script that waits stay its own. The keeper only has their descriptions open, for as long as the program runs, and
//! the records name their files, so that a later launcher knows when one has lapsed.

use std::collections::HashMap;
use std::fs;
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
    of_waiting: Mutex<HashMap<u32, Vec<Found>>>,
}

/// A descriptor by which a process has locks.
pub(super) struct Found {
    pub name: String,
    /// None if to have it open would not keep them: they belong to the process, or the kernel does not hand it over.
    pub description: Option<OwnedFd>,
    /// The flag of its `flock`, or zero.
    flag: u32,
    has_record_locks: bool,
    /// The rank will ask for that `flock`.
    is_passed_on: bool,
}

fn locks_of(process: Pid, number: i32) -> Option<Found> {
    let text = fs::read_to_string(format!("/proc/{}/fdinfo/{number}", process.as_raw_pid())).ok()?;
    let of_kind = |kind| text.lines().find(|line| line.starts_with("lock:") && line.contains(kind));
    let (whole, by_process) = (of_kind("FLOCK"), of_kind("POSIX"));
    let has_record_locks = by_process.or(of_kind("OFDLCK")).is_some();
    if whole.is_none() && !has_record_locks {
        return None;
    }
    let name = fs::read_link(format!("/proc/{}/fd/{number}", process.as_raw_pid())).ok()?.display().to_string();
    let description =
        pidfd_open(process, PidfdFlags::empty()).and_then(|it| pidfd_getfd(it, number, PidfdGetfdFlags::empty()));
    let flag = whole.map_or(0, |line| if line.contains("WRITE") { HAS_EXCLUSIVE_LOCK } else { HAS_SHARED_LOCK });
    let description = description.ok().filter(|_| by_process.is_none());
    Some(Found { name, description, flag, has_record_locks, is_passed_on: false })
}

/// The numbers among the names in a folder of `/proc`.
fn numbers_in(folder: String) -> impl Iterator<Item = i32> {
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

fn descriptors_of(process: Pid) -> impl Iterator<Item = i32> {
    numbers_in(format!("/proc/{}/fd", process.as_raw_pid()))
}

/// Whether the `program` has a lock that its rank could not take over, so that its process must stay.
pub(super) fn must_wait(program: Pid) -> bool {
    let mut all = descriptors_of(program).filter_map(|number| locks_of(program, number));
    all.any(|it| it.has_record_locks || it.description.is_none())
}

/// Whether another process than the launcher has a lock on the file of this `name`, as a daemon of the script's may.
fn is_locked_elsewhere(name: &str) -> bool {
    let mut others = numbers_in("/proc".into()).filter_map(Pid::from_raw).filter(|it| *it != rustix::process::getpid());
    others.any(|process| {
        let is_it = |number: &i32| {
            fs::read_link(format!("/proc/{}/fd/{number}", process.as_raw_pid())).is_ok_and(|it| it == *name)
        };
        descriptors_of(process).filter(is_it).any(|number| locks_of(process, number).is_some())
    })
}

/// None at the launcher.
pub(super) fn parent_of(process: &Pid) -> Option<Pid> {
    let status = fs::read_to_string(format!("/proc/{}/stat", process.as_raw_pid())).ok()?;
    let parent = Pid::from_raw(status.rsplit(')').next()?.split_whitespace().nth(1)?.parse().ok()?)?;
    (parent != rustix::process::getpid() && !parent.is_init()).then_some(parent)
}

/// Finds the locks of the `program` and of the processes that wait for it. Marks its `descriptors` that have a `flock`.
pub(super) fn gather(program: Pid, descriptors: &mut [(i32, Origin)]) -> Vec<Found> {
    let mut all = Vec::new();
    for process in std::iter::successors(Some(program), parent_of) {
        for number in descriptors_of(process) {
            let Some(mut found) = locks_of(process, number) else { continue };
            if let Some((_, Origin::File { flags, .. } | Origin::SharedFile { flags, .. })) =
                descriptors.iter_mut().find(|it| process == program && it.0 == number)
            {
                *flags |= found.flag;
                found.is_passed_on = found.flag != 0;
            }
            all.push(found);
        }
    }
    all
}

impl ScriptLocks {
    pub fn add(&self, rank: u32, found: Vec<Found>, is_borrowed: bool) {
        let locks = found.into_iter().filter(|it| it.is_passed_on).filter_map(|it| {
            let description = it.description?;
            let id = disk::status(rustix::fs::fstat(&description).ok()?).id;
            let is_borrowed = is_borrowed || is_locked_elsewhere(&it.name);
            Some(((rank, id), ScriptLock { description, is_borrowed }))
        });
        self.inherited.lock().expect("a panic aborts").extend(locks);
    }

    pub fn add_of_waiting(&self, rank: u32, found: Vec<Found>) {
        self.of_waiting.lock().expect("a panic aborts").insert(rank, found);
    }

    pub fn take_of_waiting(&self, rank: u32) -> Vec<Found> {
        self.of_waiting.lock().expect("a panic aborts").remove(&rank).unwrap_or_default()
    }

    pub fn take(&self) -> ByFile {
        std::mem::take(&mut self.inherited.lock().expect("a panic aborts"))
    }
}
