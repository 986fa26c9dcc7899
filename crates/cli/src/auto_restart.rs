//! `--auto-restart`: after a replay has failed, the launcher becomes a `holdfast restart` (journal/auto-restart.md).
//!
//! It is executed afresh, so that no thread, lock or open file of the old job's session is left.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::os::fd::{FromRawFd, IntoRawFd, RawFd};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use holdfast_files::taken_input;
use holdfast_protocol::cluster::Ending;
use holdfast_wire::Place;

use crate::console::say;
use crate::contact::Token;
use crate::job_folder::Syncing;
use crate::stop_signals;

/// A job that has failed so often after restarts from one set, without archiving another, is given up.
const MOST_FROM_ONE_SET: usize = 3;

/// Whether Holdfast has stopped the job because a replay differed, or could not be let go on.
pub fn is_failed_replay(ending: &Ending) -> bool {
    let words =
        ["is not deterministic", "a replay", "on replay", "its replay", "cannot replay", "cannot be replayed, and"];
    let says_so = |reason: &String| words.iter().any(|it| reason.contains(it));
    ending.code == 1 && ending.reason.as_ref().is_some_and(says_so)
}

/// Adds `set` to the `earlier` restarts that have led to no newer one. Fails if those are too many.
pub fn count(earlier: &mut Vec<u64>, set: u64) -> Result<()> {
    earlier.retain(|other| *other >= set);
    ensure!(
        earlier.len() < MOST_FROM_ONE_SET,
        "giving up, since a replay has failed after each of {MOST_FROM_ONE_SET} restarts from generation {set}. Make the \
         program deterministic, or use a pool with fewer losses; `holdfast restart` tries again"
    );
    earlier.push(set);
    Ok(())
}

/// Of the pairs of a signal and its milliseconds since the Unix epoch, the signals that came after the `set`'s time.
pub fn signals_since(pairs: &[u64], set: Duration) -> Vec<i32> {
    let (later, earlier): (Vec<&[u64; 2]>, _) =
        pairs.as_chunks().0.iter().partition(|[_, time]| Duration::from_millis(*time) > set);
    let names = BTreeSet::from_iter(earlier.iter().filter_map(|it| signal_hook::low_level::signal_name(it[0] as i32)));
    names.iter().for_each(|name| say(format!("if a {name} came while that set was being taken, send it again")));
    later.iter().map(|[signal, _]| *signal as i32).collect()
}

/// Passes on what has been taken from a pipe. Failing that, `restart` gets no input, and so stops if the rank reads on.
fn hand_over_input(restart: &mut Command) -> Result<()> {
    match taken_input::hand_over() {
        Some(bytes) => {
            let mut file = File::from(rustix::fs::memfd_create("input", rustix::fs::MemfdFlags::empty())?);
            file.write_all(&bytes)?;
            restart.arg(format!("--taken-input={}", file.into_raw_fd()));
        }
        None => _ = restart.stdin(Stdio::null()),
    }
    Ok(())
}

/// The other end of [`hand_over_input`].
#[expect(unsafe_code, reason = "the descriptor is inherited")]
pub fn inherit_input(descriptor: RawFd) -> Result<()> {
    taken_input::inherit(std::fs::read(format!("/proc/self/fd/{descriptor}"))?);
    // SAFETY: it is open, and the last launcher has left it for this alone.
    drop(unsafe { File::from_raw_fd(descriptor) });
    Ok(())
}

/// How a launcher has left its job.
pub struct Ended {
    pub code: i32,
    /// No abort, crash or cancellation has cut it short.
    pub has_run_to_its_end: bool,
    /// The job's archive, if it is now to be restarted from there.
    pub restart_from: Option<Place>,
    /// The last addresses of the pool's seats.
    pub seats: Vec<String>,
}

/// The options of this launcher that the next one is to have too.
pub struct AutoRestart<'a> {
    pub pool: &'a [String],
    pub machines: Option<u32>,
    pub token: &'a Token,
    pub sync_files: Syncing,
    pub events: Option<&'a std::path::Path>,
    pub quiet: bool,
    /// Only `restart`'s option is not on record with the job.
    pub any_processor: bool,
    /// This launcher began as a `holdfast run`, whose Ctrl-C cancels the job.
    pub is_run: bool,
    /// As [`count`] has left them.
    pub earlier: &'a [u64],
}

impl AutoRestart<'_> {
    /// Returns the job's `code`, unless there is an archive to go on from.
    pub fn follow(&self, Ended { code, restart_from, seats, .. }: Ended) -> Result<i32> {
        let Some(archive) = restart_from else { return Ok(code) };
        if let Some(code) = stop_signals::exit_code() {
            return Ok(code);
        }
        say(format!("a replay has failed, so the job goes back to its archive {archive}, as --auto-restart allows"));
        let mut command = Command::new(std::env::current_exe()?);
        let syncing = self.sync_files.to_possible_value().expect("none is skipped");
        command.args(["restart", "--sync-files", syncing.get_name()]).args(self.quiet.then_some("--quiet"));
        command.args(self.any_processor.then_some("--any-processor")).args(self.is_run.then_some("--as-run"));
        // The agents that the user has named may be gone. A local pool has ended.
        let seats = seats.iter().filter(|seat| !self.pool.is_empty() && !self.pool.contains(seat));
        command.args(self.pool.iter().chain(seats).map(|address| format!("--pool={address}")));
        command.args(self.machines.map(|count| format!("--machines={count}")));
        command.args(self.earlier.iter().map(|set| format!("--failed-from={set}")));
        let signals = crate::signal_relay::history();
        command.args(signals.iter().map(|(signal, time)| format!("--signalled={signal},{}", time.as_millis())));
        for (option, path) in [("--token-file", self.token.token_file.as_deref()), ("--events", self.events)] {
            command.args(path.into_iter().flat_map(|path| [option.as_ref(), path.as_os_str()]));
        }
        hand_over_input(&mut command)?;
        Err(stop_signals::exec(command.arg(archive.to_string()), self.pool.is_empty()))
            .context("cannot run `holdfast restart`; run it yourself")
    }
}
