//! Judges what a restored rank does to files without the library, so that no record has it.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use libc::seccomp_notif;
use rustix::fs::OFlags;
use rustix::io::{Errno, Result};

use super::{Server, is_thread_of};
use crate::service::raw_calls;
use crate::service::supervised_rank::SupervisedRank;

/// The unit of the times in `/proc`.
const TICK: Duration = Duration::from_millis(10);

/// The `index` counts from the state, which follows the name.
fn status_field<T: std::str::FromStr>(process: u32, index: usize) -> Option<T> {
    let status = std::fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
    status.rsplit(')').next()?.split_whitespace().nth(index)?.parse().ok()
}

fn parent_of(process: &u32) -> Option<u32> {
    status_field(*process, 1)
}

fn has_begun_before(process: u32, uptime: Duration) -> bool {
    status_field(process, 19).is_some_and(|ticks: u64| (ticks as u128 + 1) * TICK.as_millis() <= uptime.as_millis())
}

impl<Rank: SupervisedRank> Server<Rank> {
    /// The library leaves no descriptor of a job's file in a snapshot. No call on any other is picked, so those are judged now.
    pub(super) fn after_restore(&mut self, call: &seccomp_notif, checkpoint: Duration) {
        self.raw_calls.iter_mut().for_each(|it| it.checkpoint = checkpoint);
        let outputs = Vec::from_iter(raw_calls::outputs_of(call.pid).filter_map(|(name, flags)| {
            let path = self.jobs_path((&self.agents_name(name.as_os_str().as_bytes()), true));
            path.filter(|path| !self.is_machines_log(path, flags))
        }));
        let Some(raw_calls) = &mut self.raw_calls else { return };
        if let Some(path) = outputs.iter().find(|path| !raw_calls.may_change(path, true)) {
            self.stop_for_raw("has opened", path);
        }
    }

    pub(super) fn has_inputs(&self) -> bool {
        self.raw_calls.as_ref().is_some_and(|it| !it.inputs.is_empty())
    }

    pub(super) fn add_input(&mut self, path: PathBuf) {
        self.raw_calls.as_mut().map(|it| it.inputs.insert(path));
        self.rank.set_has_raw_inputs(self.has_inputs());
    }

    pub(super) fn verify_inputs(&mut self) {
        if self.has_inputs()
            && let Some(((_, is_replaying), raw_calls)) = self.rank.process().zip(self.raw_calls.as_mut())
        {
            raw_calls.changed_input(is_replaying).inspect(|path| self.stop_for_raw("has opened", path));
            self.rank.set_has_raw_inputs(self.has_inputs());
        }
    }

    /// If the call is the rank's own, and so made without libc: whether that replays.
    pub(super) fn as_raw(&self, call: &seccomp_notif) -> Option<bool> {
        self.joined.filter(|(rank, _)| is_thread_of(*rank, call.pid)).map(|(_, is_replaying)| is_replaying)
    }

    pub(super) fn refuse_raw(&self, call: &seccomp_notif, verb: &str, path: &Path) -> Result<()> {
        if self.as_raw(call).is_some() && raw_calls::is_runtimes(call) || !self.maker.is_waiting(call) {
            return Ok(());
        }
        self.stop_for_raw(verb, path);
        Err(Errno::IO)
    }

    fn stop_for_raw(&self, verb: &str, path: &Path) {
        self.rank.refuse_replay(format!(
            "{verb} {} by a system call without libc, or through a libc of dlmopen, or in a child that was not started by fork or \
             posix_spawn. That cannot be replayed, and that file may have changed since the rank's checkpoint. The job is stopped, \
             since its answer could be wrong; use the program's libc for the job's files, or name a tracer's temporary log in \
             HOLDFAST_LOCAL_PATHS",
            path.display()
        ));
    }

    /// As [`Self::as_raw`], for a descendant of which the library has not told, and which so has no guard. That may be an orphan,
    /// unless it could be a wrapper's.
    pub(super) fn as_unannounced(&self, call: &seccomp_notif) -> Option<bool> {
        let is_no_first_run = || self.episode.first_runs_from.is_none_or(|from| has_begun_before(call.pid, from));
        let is_stranger = self.raw_calls.is_some() && is_no_first_run() && !self.guards.has(call.pid);
        let (rank, is_replaying) = self.joined.filter(|_| is_stranger)?;
        let has_wrapper = parent_of(&rank) != Some(std::process::id());
        (!has_wrapper || std::iter::successors(Some(call.pid), parent_of).any(|it| it == rank)).then_some(is_replaying)
    }

    pub(super) fn before_child_speaks(&self, call: &seccomp_notif) -> Result<()> {
        if !self.guards.has(call.pid) {
            return Ok(());
        }
        self.rank.refuse_replay(
            "must run a child process again for a replay, but that speaks through a network socket. The job is stopped, since \
             no peer may hear that twice; a command given to system() runs exactly once"
                .into(),
        );
        Err(Errno::CONNABORTED)
    }

    /// Whether the rank may append to this as to a tracer's log. No call tells one from a result, so a rank that may repeat its
    /// lines needs the user's word.
    pub(super) fn is_machines_log(&self, path: &Path, flags: OFlags) -> bool {
        flags.contains(OFlags::WRONLY | OFlags::APPEND)
            && raw_calls::is_temporary(path, self.rank.directory())
            && (self.raw_calls.as_ref().is_none_or(|it| it.is_moved) || self.rank.is_declared_local(path))
    }
}
