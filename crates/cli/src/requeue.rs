//! `--requeue`: after a setback the launcher becomes the same `holdfast run` again (journal/requeue.md).

use std::ffi::OsString;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::fs::{FileType, SeekFrom};
use rustix::stdio::stdin;

use crate::auto_restart::{Ended, describe, pool_options};
use crate::console::say;
use crate::stop_signals;

#[derive(clap::Args)]
pub struct RequeueOptions {
    /// If a loss ends the job, run the same command again, up to N times. The program finds its files as the last run has left them. Implies --go-back
    // That finishes a job which cannot be saved or replayed, if it has restart files of its own. It is off because output is
    // repeated and no file is taken back. Turn it on for a program that is written for a batch system's requeue (journal/requeue.md).
    #[arg(long, value_name = "N", conflicts_with = "archive", value_parser = clap::value_parser!(u32).range(1..))]
    requeue: Option<u32>,
    /// So many runs of this command have ended in a setback
    #[arg(long, hide = true, default_value_t)]
    after_runs: u32,
}

/// The next run of a job that may be requeued.
pub struct Requeue {
    /// It counts from 1.
    number: u32,
    most: u32,
    /// Where standard input stood as the job began, if it is a file.
    input_at: Option<u64>,
}

/// Fails if standard input can be read only once, which does not do for this `option`.
pub fn refuse_piped_input(option: &str) -> Result<()> {
    let kind = rustix::fs::fstat(stdin()).map(|it| FileType::from_raw_mode(it.st_mode));
    ensure!(
        !matches!(kind, Ok(FileType::Fifo | FileType::Socket)),
        "with {option} several jobs get the same standard input, so it cannot be a pipe; redirect it from a file, or from /dev/null"
    );
    Ok(())
}

impl RequeueOptions {
    /// Before the job begins.
    pub fn prepare(&self) -> Result<Option<Requeue>> {
        let Some(most) = self.requeue else { return Ok(None) };
        refuse_piped_input("--requeue")?;
        if self.after_runs > 0 {
            stop_signals::heed_blocked()?;
        }
        Ok(Some(Requeue { number: self.after_runs + 1, most, input_at: rustix::fs::tell(stdin()).ok() }))
    }
}

impl Requeue {
    /// Returns the job's code, unless it is to be run again.
    pub fn follow(self, pool: &[String], Ended { code, setback, seats, .. }: Ended) -> Result<i32> {
        let (Requeue { number, most, input_at }, Some(setback)) = (self, setback) else { return Ok(code) };
        if let Some(code) = stop_signals::exit_code() {
            return Ok(code);
        } else if number > most {
            say(format!("giving up, since the job has failed {number} times, and --requeue allows no more"));
            return Ok(code);
        }
        say(format!(
            "{}, so the command runs again from its start, as --requeue allows ({number} of {most}). Its files stay as they are",
            describe(setback)
        ));
        input_at.map(|at| rustix::fs::seek(stdin(), SeekFrom::Start(at))).transpose().context("cannot rewind stdin")?;
        let mut words = Vec::from_iter(std::env::args_os().skip(2));
        // An earlier launcher has put that first.
        words.drain(..usize::from(number > 1));
        let is_named = |option: &String| words.contains(&OsString::from(option));
        let pool_options = Vec::from_iter(pool_options(pool, &seats).into_iter().filter(|it| !is_named(it)));
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["run", &format!("--after-runs={number}")]).args(pool_options).args(words);
        Err(stop_signals::exec(&mut command, pool.is_empty())).context("cannot run the command again; run it yourself")
    }
}
