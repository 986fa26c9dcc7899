//! `--auto-restart`: after a failed replay or the loss of every copy, the launcher becomes a `holdfast restart` (journal/auto-restart.md).
//!
//! It is executed afresh, so that no thread, lock or open file of the old job's session is left.

use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use holdfast_protocol::cluster::{Ending, Scheduling};
use holdfast_wire::Place;

use crate::console::say;
use crate::contact::Token;
use crate::job_folder::Syncing;

/// A job that has failed so often after restarts from one set, without archiving another, is given up.
const MOST_FROM_ONE_SET: usize = 3;

/// Why Holdfast has stopped a job that could go on from its archive.
#[derive(Clone, Copy, PartialEq)]
pub enum Cause {
    /// A replay differed, or could not be let go on.
    FailedReplay,
    LostCopies,
}

impl Cause {
    pub fn of(ending: &Ending) -> Option<Cause> {
        let reason = ending.reason.as_ref().filter(|_| ending.code == 1)?;
        let words =
            ["is not deterministic", "a replay", "on replay", "its replay", "cannot replay", "cannot be replayed, and"];
        match reason.starts_with("every sound copy of") {
            true => Some(Cause::LostCopies),
            false => words.iter().any(|it| reason.contains(it)).then_some(Cause::FailedReplay),
        }
    }
}

/// The end of such a job.
pub struct Setback {
    pub cause: Cause,
    /// Their addresses, since a burst may have taken all the agents that the user has named.
    pub coordinators: Vec<String>,
    pub scheduling: Scheduling,
}

/// Adds `set` to the `earlier` restarts that have led to no newer one. Fails if those are too many.
pub fn count(earlier: &mut Vec<u64>, set: u64) -> Result<()> {
    earlier.retain(|other| *other >= set);
    ensure!(
        earlier.len() < MOST_FROM_ONE_SET,
        "giving up, since the job has failed after each of {MOST_FROM_ONE_SET} restarts from generation {set}. If replays \
         differ, make the program deterministic, or else use a pool with fewer losses; `holdfast restart` tries again"
    );
    earlier.push(set);
    Ok(())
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
    /// As [`count`] has left them.
    pub earlier: &'a [u64],
}

impl AutoRestart<'_> {
    /// Returns the job's `code`, unless there is an `archive` to go on from.
    pub fn follow(&self, (code, archive): (i32, Option<(Place, Setback)>)) -> Result<i32> {
        let Some((archive, Setback { cause, mut coordinators, scheduling })) = archive else { return Ok(code) };
        coordinators.retain(|address| !self.pool.is_empty() && !self.pool.contains(address));
        let why = if cause == Cause::LostCopies { "no copy has come back" } else { "a replay has failed" };
        say(format!("{why}, so the job goes back to its archive {archive}, as --auto-restart allows"));
        let mut command = Command::new(std::env::current_exe()?);
        let syncing = self.sync_files.to_possible_value().expect("none is skipped");
        command.args(["restart", "--sync-files", syncing.get_name()]).args(self.quiet.then_some("--quiet"));
        command.args(self.any_processor.then_some("--any-processor"));
        command.args(self.pool.iter().chain(&coordinators).map(|address| format!("--pool={address}")));
        command.args((!scheduling.needs_slots).then_some("--oversubscribe"));
        command.args(scheduling.time_limit.map(|limit| format!("--time={limit}ms")));
        command.args(self.machines.map(|count| format!("--machines={count}")));
        command.args(self.earlier.iter().map(|set| format!("--failed-from={set}")));
        for (option, path) in [("--token-file", self.token.token_file.as_deref()), ("--events", self.events)] {
            command.args(path.into_iter().flat_map(|path| [option.as_ref(), path.as_os_str()]));
        }
        Err(command.arg(archive.to_string()).exec()).context("cannot run `holdfast restart`; run it yourself")
    }
}
