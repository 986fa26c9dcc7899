//! Whether a script's other processes can write to a file while its program runs.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_sandbox::Groups;
use rustix::process::Pid;

use super::disk;
use crate::wire::FileId;

/// For so many milliseconds a shell may still be on its way to wait for the program.
const LOOKS: usize = 200;

pub(super) struct ScriptProcesses {
    /// None if all just wait for the program.
    active: BTreeSet<i32>,
}

pub(super) fn numbers_in(folder: &str) -> impl Iterator<Item = i32> + use<> {
    std::fs::read_dir(folder).into_iter().flatten().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
}

fn children_of(process: i32) -> Vec<i32> {
    let list = std::fs::read_to_string(format!("/proc/{process}/task/{process}/children")).unwrap_or_default();
    list.split_whitespace().filter_map(|it| it.parse().ok()).collect()
}

pub(super) fn parent_of(process: i32) -> Option<i32> {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse().ok()
}

/// None for the kernel's threads.
#[expect(unsafe_code, reason = "rustix takes no group 0")]
fn group_of(process: i32) -> Option<Pid> {
    // SAFETY: the call takes no pointer.
    Pid::from_raw(unsafe { libc::getpgid(process) }.max(0))
}

/// Whether this daemon is in a sandbox, and has the script's `name` in its environment. Reading another's might wait for its disk.
fn has_variable(process: i32, name: &str) -> bool {
    let read = |file| std::fs::read(format!("/proc/{process}/{file}")).unwrap_or_default();
    String::from_utf8_lossy(&read("status")).contains("NoNewPrivs:\t1")
        && read("environ").split(|byte| *byte == 0).any(|it| it.ends_with(name.as_bytes()))
}

fn awaits_child(process: i32) -> bool {
    let call = (0..LOOKS).find_map(|_| {
        let text = std::fs::read_to_string(format!("/proc/{process}/syscall")).unwrap_or_default();
        if text.starts_with("running") {
            std::thread::sleep(Duration::from_millis(1));
            return None;
        }
        Some(text.split(' ').next()?.parse().ok())
    });
    matches!(call.flatten(), Some(libc::SYS_wait4 | libc::SYS_waitid | libc::SYS_rt_sigsuspend))
}

impl ScriptProcesses {
    /// Those beside the `stand_in` of the script of this `name` that began with `leader`. The launcher has started the `groups`.
    pub fn beside(stand_in: Pid, leader: Pid, name: &str, groups: &Groups) -> ScriptProcesses {
        let above = |process: &i32| parent_of(*process).filter(|_| *process != leader.as_raw_pid());
        let chain = Vec::from_iter(std::iter::successors(Some(stand_in.as_raw_pid()), above));
        // First, since one that does not wait may start another.
        let all_wait = chain[1..].iter().all(|process| awaits_child(*process));
        let is_scripts = |process: &i32| {
            group_of(*process)
                .is_some_and(|group| group == leader || !groups.has(group) && has_variable(*process, name))
        };
        let (mut found, mut active) = (Vec::from_iter(numbers_in("/proc").filter(is_scripts)), BTreeSet::new());
        while let Some(process) = found.pop() {
            if process != stand_in.as_raw_pid() && active.insert(process) {
                found.extend(children_of(process));
            }
        }
        if all_wait && active.iter().all(|process| chain.contains(process)) {
            active.clear();
        }
        ScriptProcesses { active }
    }

    pub fn has_any(&self) -> bool {
        !self.active.is_empty()
    }

    pub fn may_write(&self, file: FileId) -> bool {
        self.active.iter().any(|process| {
            let status = |number| disk::status_at(format!("/proc/{process}/fd/{number}").as_bytes(), true);
            numbers_in(&format!("/proc/{process}/fd")).any(|number| status(number).is_ok_and(|it| it.id == file))
        })
    }
}
