//! `mpiexec` and `mpirun`: starts a job as an existing job script asks, through `holdfast run`.
//!
//! It is no shell script, because a shell's own variables would replace exported ones of the same name.

mod config_file;
mod mca;
mod options;
mod ranks;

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
SIGTERM ends the job too. One that has an --archive is archived first, if that takes under 20 s.
Without -n, it starts as many ranks as MPICH's or Open MPI's mpiexec would, or says that it cannot tell.
Their options that place or bind ranks, or tune their networks, have no other effect.";

fn main() -> ExitCode {
    start().map(|()| ExitCode::SUCCESS).unwrap_or_else(|refusal| {
        eprintln!("mpiexec: {refusal:#}");
        ExitCode::from(2)
    })
}

fn start() -> Result<()> {
    let path = holdfast()?;
    let mut holdfast = Command::new(&path);
    let variables = std::env::vars_os().filter(|(_, value)| !value.is_empty());
    let environment = variables.map(|(name, value)| (name.to_string_lossy().into(), value.to_string_lossy().into()));
    match options::parse(std::env::args_os().skip(1).collect(), &environment.collect())? {
        Asked::Help => {
            println!("{USAGE}");
            return Ok(());
        }
        Asked::Version => holdfast.arg("--version"),
        Asked::Job(job) => {
            // SAFETY: it has no preconditions. The alarm outlives the `exec`, and the launcher cancels the job at it.
            job.seconds.map(|seconds| unsafe { libc::alarm(seconds) });
            holdfast.args(["run", "--on-sigterm=stop"]).args(job.options).args(job.programs).envs(job.variables)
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
