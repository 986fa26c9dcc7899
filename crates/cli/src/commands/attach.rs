use anyhow::{Context, Result, ensure};
use holdfast_launcher::{Legacy, Task};
use holdfast_protocol::JobId;
use holdfast_protocol::pool::Protect;

use crate::console::say;
use crate::contact::PoolOptions;
use crate::job_folder::JobFolder;
use crate::launch::{Launch, Output, Telling};

/// The options of a launcher that goes on from another's diary.
#[derive(clap::Args)]
pub struct Takeover {
    #[command(flatten)]
    pub pool: PoolOptions,
    #[command(flatten)]
    pub telling: Telling,
    /// Repeat a rename, removal or command that the last launcher may or may not have finished
    #[arg(long)]
    pub force: bool,
}

/// Become a job's launcher: print the output that no launcher has printed, follow it, and exit with its code
///
/// This works after `run --detach`, after the terminal has closed, and after the launcher was killed. A launcher that
/// still runs makes way. Ctrl-C leaves the job waiting for the next launcher; to watch only, use
/// `holdfast logs --follow`.
#[derive(clap::Args)]
pub struct Attach {
    #[command(flatten)]
    takeover: Takeover,
    /// Let a job that has halted for lost ranks go on: every rank goes back to its saved checkpoint, this once
    #[arg(long)]
    go_back: bool,
    /// The job's number or name [default: the latest job]
    job: Option<String>,
}

impl Attach {
    pub fn run(self) -> Result<i32> {
        let contact = self.takeover.pool.contact()?;
        let mut sight = contact.look()?;
        let (id, job) = sight.job(self.job.as_deref())?;
        let cannot = |id: JobId| format!("cannot attach to job {id}");
        ensure!(
            job.ending.is_some() || job.spec.protect != Protect::None,
            "{}: under --protect none ranks keep no output for a second launcher; try `holdfast logs --follow {id}`",
            cannot(id)
        );
        let (progress, mut folder) = (self.takeover.telling.progress()?, JobFolder::find(id, &job.spec)?);
        folder.take_over().with_context(|| cannot(id))?;
        let (diary, policy) = (folder.diary(), folder.policy(&self.takeover.pool.token)?);
        let output = Output::spooled(folder, true)?;
        sight.refresh()?;
        if let Some(ending) = &sight.pool.jobs[&id].ending {
            ending.reason.iter().for_each(say);
            return Ok(ending.code);
        }
        let mut legacy = Legacy::read(&diary, self.takeover.force).with_context(|| cannot(id))?;
        output.published.iter().for_each(|&(stream, offset)| legacy.set_published(stream, offset));
        let task = Task::Attach { job: id, legacy, go_back: self.go_back };
        Launch { contact, annals: sight.annals(), task, policy, output, progress }.run()
    }
}
