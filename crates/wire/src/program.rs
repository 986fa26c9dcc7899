//! What a job runs.

use holdfast_platform::{Environment, Needs};
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use crate::StagedFile;

/// The contents of `JobSpec::program`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Program {
    /// Absolute, and the same on every machine.
    pub path: PathBuf,
    /// With the program's name first.
    pub arguments: Vec<OsString>,
    /// The launcher's.
    pub environment: Environment,
    /// The launcher's, in which the job's files are.
    pub directory: PathBuf,
    /// The launcher's, as `ulimit -s` sets it, in bytes. None if unlimited.
    pub stack_limit: Option<u64>,
    /// In Unix seconds.
    pub launched: f64,
    /// Memory for this job's logs on each machine, in place of the agent's own setting.
    pub log_budget: Option<u64>,
    /// What a machine must offer to run it. None only until the pool's processors are known.
    pub needs: Option<Needs>,
    /// If any, the program and then its libraries, which agents fetch and run in place of `path`.
    pub staged: Vec<StagedFile>,
    /// None unless it was run with `--archive`.
    pub archive: Option<ArchiveTerms>,
}

/// Where whole generations of a job go.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveTerms {
    /// Absolute, and the same on every machine.
    pub folder: PathBuf,
    /// The least time between archived generations.
    pub every: Duration,
    /// The generation there that the job was restarted from.
    pub seed: Option<u64>,
}
