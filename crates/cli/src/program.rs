//! Finds the user's program, and fixes what it needs of a machine.

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, anyhow, ensure};
use holdfast_launcher::event::unix_time;
use holdfast_platform::{Level, Needs, Processor};
use holdfast_protocol::pool::JobSpec;
use holdfast_protocol::{JobId, Rank};
use holdfast_wire::Program;
use rustix::fs::{Access, access};

/// The program of a command line, with our environment and directory.
pub fn describe(command: &[OsString]) -> Result<Program> {
    Ok(Program {
        path: find(&command[0])?,
        arguments: command.to_vec(),
        environment: std::env::vars_os().collect(),
        directory: std::env::current_dir().context("cannot tell the current directory")?,
        stack_limit: rustix::process::getrlimit(rustix::process::Resource::Stack).current,
        launched: unix_time(),
        log_budget: None,
        needs: None,
        staged: Vec::new(),
        archive: None,
    })
}

/// The most that all these processors can give the program.
pub fn needs(program: &Program, processors: &[Processor], ceiling: Level, any_processor: bool) -> Result<Needs> {
    let mut environment = program.environment.clone();
    holdfast_agent::Installation::find()?.add_library(&mut environment);
    Needs::choose(&program.path, &environment, processors, ceiling, any_processor)
        .map_err(|unfit| anyhow!("cannot run {}: {unfit}", program.path.display()))
}

/// The command that starts `rank`, as it is on this machine.
pub fn rank_command(job: JobId, spec: &JobSpec, rank: Rank) -> io::Result<Command> {
    let program: Program = holdfast_wire::decode(&spec.program).ok_or(io::ErrorKind::InvalidData)?;
    let installation = holdfast_agent::Installation::find().map_err(io::Error::other)?;
    let mut command = Command::from(installation.rank_command(&program, job, rank.0, spec.size));
    command.current_dir(&program.directory);
    Ok(command)
}

/// Searches as a shell does, and then in the current directory as other MPIs do.
fn find(name: &OsStr) -> Result<PathBuf> {
    let is_executable = |path: &Path| path.is_file() && access(path, Access::EXEC_OK).is_ok();
    let folders = std::env::var_os("PATH").filter(|_| !name.as_bytes().contains(&b'/')).unwrap_or_default();
    let mut candidates = std::env::split_paths(&folders).map(|folder| folder.join(name));
    let path = candidates.find(|path| is_executable(path)).unwrap_or_else(|| name.into());
    ensure!(path.exists(), "there is no program {}; check its name and path", path.display());
    ensure!(is_executable(&path), "{} is not an executable file; check its name and permissions", path.display());
    Ok(std::path::absolute(path)?)
}
