//! The process groups of scripts and commands that may still have members.
//!
//! Once a group is empty, its id may be given to any process of the user's. So a group is known by its leader's pidfd.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::process::{Child, Command, ExitStatus};
use std::sync::{Arc, Mutex};

use rustix::io::Errno;
use rustix::process::{self, Pid, PidfdFlags, Signal};

/// `PIDFD_SIGNAL_PROCESS_GROUP`, from Linux 6.9.
const TO_GROUP: u32 = 4;

/// Those of one job.
#[derive(Clone, Default)]
pub struct Groups(Arc<Mutex<Vec<Group>>>);

struct Group {
    id: Pid,
    /// None if there was no descriptor for it.
    leader: Option<OwnedFd>,
    is_reaped: bool,
}

impl Group {
    /// Sends a signal, or with `None` only tells whether the group has members.
    fn signal(&self, signal: Option<Signal>) -> bool {
        if let Some(leader) = &self.leader {
            let number = signal.map_or(0, Signal::as_raw);
            // SAFETY: the call is given no pointer.
            if unsafe { libc::syscall(libc::SYS_pidfd_send_signal, leader.as_raw_fd(), number, 0usize, TO_GROUP) } == 0
            {
                return true;
            } else if io::Error::last_os_error().raw_os_error() == Some(libc::ESRCH) {
                return false;
            }
        }
        // An older kernel. A process that has the id of a leader which is gone is a stranger.
        let is_reused = self.is_reaped && process::test_kill_process(self.id) != Err(Errno::SRCH);
        let send = |signal| process::kill_process_group(self.id, signal);
        !is_reused && signal.map_or_else(|| process::test_kill_process_group(self.id), send).is_ok()
    }
}

impl Groups {
    fn change(&self, change: impl FnOnce(&mut Vec<Group>)) {
        change(&mut self.0.lock().expect("a panic aborts"));
    }

    /// `command` must make itself the leader of a group.
    pub fn spawn(&self, command: &mut Command) -> io::Result<Child> {
        let child = command.spawn()?;
        let id = Pid::from_child(&child);
        self.add(id, process::pidfd_open(id, PidfdFlags::empty()).ok());
        Ok(child)
    }

    /// For a group whose `leader` may be another process's child.
    pub fn add(&self, id: Pid, leader: Option<OwnedFd>) {
        self.change(|all| all.push(Group { id, leader, is_reaped: false }));
    }

    /// Waits for a leader. Its group stays on the list if it has other members.
    pub fn wait(&self, child: &mut Child) -> io::Result<ExitStatus> {
        child.wait().inspect(|_| self.note_reaped(Pid::from_child(child)))
    }

    /// Its leader has been waited for.
    pub fn note_reaped(&self, id: Pid) {
        self.change(|all| {
            all.iter_mut().filter(|group| group.id == id).for_each(|group| group.is_reaped = true);
            all.retain(|group| !group.is_reaped || group.signal(None));
        });
    }

    /// Whether it is on the list.
    pub fn has(&self, id: Pid) -> bool {
        self.0.lock().expect("a panic aborts").iter().any(|group| group.id == id)
    }

    /// Leaves the members of one to themselves.
    pub fn forget(&self, id: Pid) {
        self.change(|all| all.retain(|group| group.id != id));
    }

    /// Kills the members of one.
    pub fn kill(&self, id: Pid) {
        self.change(|all| all.iter().filter(|it| it.id == id).for_each(|it| _ = it.signal(Some(Signal::KILL))));
    }

    /// Leaves their members to themselves.
    pub fn forget_all(&self) {
        self.change(Vec::clear);
    }

    /// Kills all their members.
    pub fn kill_all(&self) {
        self.change(|all| all.drain(..).for_each(|group| _ = group.signal(Some(Signal::KILL))));
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::unix::process::CommandExt;
    use std::process::Stdio;

    use super::*;

    #[test]
    fn without_a_pidfd_an_orphaned_group_is_killed_and_a_stranger_is_spared() {
        let (groups, mut shell) = (Groups::default(), Command::new("/bin/sh"));
        let mut leader = groups
            .spawn(shell.args(["-c", "(sleep 20; echo alive) &"]).process_group(0).stdout(Stdio::piped()))
            .unwrap();
        groups.change(|all| all[0].leader = None);
        groups.wait(&mut leader).unwrap();
        let mut stranger = Command::new("cat").process_group(0).stdin(Stdio::piped()).spawn().unwrap();
        groups.change(|all| all.push(Group { id: Pid::from_child(&stranger), leader: None, is_reaped: true }));
        groups.kill_all();
        assert_eq!(leader.stdout.unwrap().read(&mut [0]).unwrap(), 0);
        assert!(stranger.wait().unwrap().success());
    }
}
