//! `mpiexec` and `mpirun`: starts a job as an existing job script asks, through `holdfast run`.
//!
//! It is no shell script, because a shell's own variables would replace exported ones of the same name.

mod config_file;
mod options;

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result};
use holdfast_glibc as _;

use options::Asked;

const USAGE: &str = "\
usage: mpiexec [-n RANKS] [-env NAME VALUE] [-x NAME=VALUE] [-wdir FOLDER] PROGRAM [ARGUMENTS...] [: ...]
       mpiexec -configfile FILE

Runs PROGRAM with `holdfast run`: on the pool that HOLDFAST_POOL or `holdfast use` names, or else on this machine.
Several programs of one job have `:` between them, or a line each in FILE. -genv sets a variable for all.
HOLDFAST_RUN_OPTIONS holds more options for it, such as \"--checkpoint-every 5s\".
--timeout SECONDS, or MPIEXEC_TIMEOUT, cancels the job after that long.
MPICH's and Open MPI's options that place or bind ranks, or tune their networks, are accepted and ignored.";

fn main() -> ExitCode {
    start().map(|()| ExitCode::SUCCESS).unwrap_or_else(|refusal| {
        eprintln!("mpiexec: {refusal:#}");
        ExitCode::from(2)
    })
}

fn start() -> Result<()> {
    let path = holdfast()?;
    let mut holdfast = Command::new(&path);
    match options::parse(std::env::args_os().skip(1).collect(), &|name| std::env::var(name).ok())? {
        Asked::Help => {
            println!("{USAGE}");
            return Ok(());
        }
        Asked::Version => holdfast.arg("--version"),
        Asked::Job(job) => {
            // SAFETY: it has no preconditions. The alarm outlives the `exec`, and the launcher cancels the job at it.
            job.seconds.map(|seconds| unsafe { libc::alarm(seconds) });
            holdfast.arg("run").args(job.options).args(job.programs).envs(job.variables)
        }
    };
    Err(holdfast.exec()).with_context(|| format!("cannot run {}", path.display()))
}

/// A wheel has a copy of this program in the environment's `bin`, and the installation below its `lib`.
fn holdfast() -> Result<PathBuf> {
    let own = std::env::current_exe().context("cannot find the installation")?;
    let in_wheel = own.with_file_name("../lib/holdfast/bin/holdfast");
    Ok(if in_wheel.exists() { in_wheel } else { own.with_file_name("holdfast") })
}
