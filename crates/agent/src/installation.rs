//! The other files of the installation, which are found relative to the running program.

use holdfast_platform::Environment;
use holdfast_protocol::JobId;
use holdfast_wire::Program;
use std::ffi::{OsStr, OsString};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::Error;

/// Where the parts of Holdfast are on this machine.
#[derive(Clone)]
pub struct Installation {
    pub libraries: PathBuf,
    pub mpi: PathBuf,
    pub restorer: PathBuf,
    /// Ours if there is one, and otherwise whichever is on the path.
    pub etcd: PathBuf,
}

impl Installation {
    pub fn find() -> Result<Installation, Error> {
        let program = std::env::current_exe()?;
        let bin = program.parent().unwrap_or(&program);
        let libraries = bin.with_file_name("lib");
        let required = |path: PathBuf| if path.exists() { Ok(path) } else { Err(Error::Incomplete(path)) };
        Ok(Installation {
            mpi: required(libraries.join("libmpich.so.12"))?,
            restorer: required(bin.join("holdfast-restore"))?,
            etcd: required(bin.join("etcd")).unwrap_or_else(|_| "etcd".into()),
            libraries,
        })
    }

    /// The job's command, with the environment that one of its ranks gets.
    pub fn rank_command(&self, program: &Program, job: JobId, rank: u32, size: u32) -> Command {
        let mut environment = program.environment.clone();
        program.needs.iter().for_each(|needs| needs.confine(&mut environment));
        self.add_library(&mut environment);
        let mut command = Command::new(&program.path);
        command.arg0(program.arguments.first().map_or(program.path.as_os_str(), OsString::as_os_str));
        command.args(program.arguments.iter().skip(1)).env_clear().envs(environment);
        command.env("HOLDFAST_RANK", rank.to_string()).env("HOLDFAST_JOB", job.to_string());
        // Job scripts know these from MPICH's launcher.
        command.env("PMI_RANK", rank.to_string()).env("PMI_SIZE", size.to_string());
        command.env("HOLDFAST_DIR", &program.directory);
        command
    }

    /// Makes a program that starts in `environment` use our MPI.
    pub fn add_library(&self, environment: &mut Environment) {
        prepend(environment, "LD_LIBRARY_PATH", &self.libraries);
        prepend(environment, "LD_PRELOAD", &self.mpi);
    }
}

pub(crate) fn prepend(environment: &mut Environment, name: &str, path: &Path) {
    let mut value = OsString::from(path);
    if let Some(old) = environment.get(OsStr::new(name)).filter(|old| !old.is_empty()) {
        value.extend([OsStr::new(":"), old]);
    }
    environment.insert(name.into(), value);
}
