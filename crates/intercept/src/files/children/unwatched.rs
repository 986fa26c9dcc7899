//! The decoys and updates of a child that starts while `SIGCHLD` is handled or ignored.
//!
//! No call of the program's may ever collect it, and they bar snapshots. So they are closed once it is gone. Timing decides
//! when that is noticed, so the rank can take nothing over then: it only keeps any reason to stop the job.

use libc::pid_t;
use rustix::process::{Pid, WaitId, WaitIdOptions as Options, waitid};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::decoy::Decoy;
use super::monitor::Monitor;
use super::updates::Update;
use super::{Children, with_children};

/// Whether any such child is not known to be gone.
static HAS_OPEN: AtomicBool = AtomicBool::new(false);

pub(super) struct Unwatched {
    /// None once it is gone.
    pid: Option<pid_t>,
    decoys: Vec<Decoy>,
    updates: Vec<Update>,
}

impl Unwatched {
    /// The reason to stop the job, if there is one.
    fn close(&mut self) -> Option<String> {
        let problem = self.updates.iter().find_map(Update::problem_if_uncollected);
        self.updates.iter_mut().for_each(Update::close);
        self.pid = None;
        problem.or(std::mem::take(&mut self.decoys).iter().find_map(Decoy::problem))
    }
}

impl Children {
    /// The files must be entered.
    pub(super) fn add_unwatched(&mut self, pid: pid_t, decoys: Vec<Decoy>, updates: Vec<Update>) {
        self.unwatched.retain(|it| it.pid.is_some());
        if !decoys.is_empty() || !updates.is_empty() {
            self.unwatched.push(Unwatched { pid: Some(pid), decoys, updates });
            HAS_OPEN.store(true, Relaxed);
        }
    }

    /// For when a call of the program's has collected it after all.
    pub(super) fn take_updates(&mut self, pid: pid_t) -> Vec<Update> {
        let found = self.unwatched.iter_mut().rfind(|it| it.pid == Some(pid));
        found.map(|it| std::mem::take(&mut it.updates)).unwrap_or_default()
    }
}

fn close_where(is_due: impl Fn(pid_t) -> bool) {
    if HAS_OPEN.load(Relaxed) {
        with_children(|children| {
            for child in children.unwatched.iter_mut().filter(|it| it.pid.is_some_and(&is_due)) {
                children.problem = children.problem.take().or(child.close());
            }
            HAS_OPEN.store(children.unwatched.iter().any(|it| it.pid.is_some()), Relaxed);
        });
    }
}

/// Runs before each snapshot, and before each request, so that the rank's next write is not taken for a child's.
pub(super) fn close_ended() {
    let look = |pid| waitid(WaitId::Pid(pid), Options::EXITED | Options::NOHANG | Options::NOWAIT);
    close_where(|pid| Pid::from_raw(pid).is_none_or(|pid| look(pid).is_err()));
}

/// Its output stays with its monitor until the exit, and a restored process would lack what that has yet to gather.
pub(crate) fn before_snapshot() {
    super::loans::close_if_alone(false);
    crate::files::mapping::overlay::lift_if_alone();
    close_ended();
    with_children(|children| {
        children.saved_pipes = super::inheritance::descriptors_of(&children.pipes);
        let all = children.all.iter_mut().filter(|_| children.has_handled_ends);
        Monitor::empty_pipes(all.filter_map(|child| child.monitor.as_mut()));
    });
}

/// For the exit.
pub(super) fn close_all() {
    close_where(|_| true);
}
