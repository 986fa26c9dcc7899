//! What a session is started with.

use std::io;
use std::sync::mpsc::Sender;

use holdfast_files::Policy;
use holdfast_protocol::pool::JobSpec;
use holdfast_protocol::{Annals, JobId, Rank};

use crate::diary::DiaryPlace;
use crate::event::Record;
use crate::legacy::Legacy;
use crate::printer::Sink;

/// What a session is there for.
pub enum Task {
    /// A new job. Its `submitter` must be a fresh id, and becomes the session's.
    Submit(JobSpec),
    /// A job that had another launcher.
    Attach {
        /// Its number.
        job: JobId,
        /// What that launcher has left.
        legacy: Legacy,
        /// The user agrees that survivors go back, once, if the job is halted for want of that already.
        go_back: bool,
    },
    /// A new job that goes on from another's archive, with [`Legacy::of_set`].
    Restart(JobSpec, Legacy),
}

/// Makes the command that starts a rank of a job, for a script that is to run at the launcher.
pub type RankCommand = Box<dyn FnMut(JobId, &JobSpec, Rank) -> io::Result<std::process::Command> + Send>;

/// What a session needs.
pub struct Settings {
    /// Agents to ask when no news comes.
    pub addresses: Vec<String>,
    /// The pool's secret.
    pub secret: Vec<u8>,
    /// The ledger, as one of the agents knew it.
    pub annals: Annals,
    /// The job.
    pub task: Task,
    /// What it may read and write here.
    pub policy: Policy,
    /// Where to keep what [`Legacy::read`] needs, if the job is to outlive this session.
    pub diary: Option<DiaryPlace>,
    /// The pool ends with this session, so it need not be told that the job has.
    pub owns_pool: bool,
    /// How a rank starts.
    pub rank_command: RankCommand,
    /// Takes the job's stdout.
    pub stdout: Box<dyn Sink>,
    /// Takes the job's stderr.
    pub stderr: Box<dyn Sink>,
    /// Is told of all that happens.
    pub records: Sender<Record>,
}
