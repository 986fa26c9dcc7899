use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use holdfast_archive::Archive;
use holdfast_launcher::{Legacy, Task};
use holdfast_protocol::pool::JobSpec;
use holdfast_protocol::{Lane, MachineId};
use holdfast_wire::Program;

use super::attach::Takeover;
use crate::console::say;
use crate::job_folder::JobFolder;
use crate::launch::{Launch, Output};
use crate::spool::Reader;

/// Go on with a job that has stopped, from the last generation in its archive
///
/// The job must have been run with --archive, by this user with this home folder; the pool may be another. Output that
/// was published after that generation is not published again. If the ranks do not repeat it exactly, the job stops.
#[derive(clap::Args)]
pub struct Restart {
    #[command(flatten)]
    takeover: Takeover,
    /// Vouch that no wildcard or clock decides the order in which ranks use a file that they share
    #[arg(long)]
    same_order: bool,
    /// The folder that --archive named
    #[arg(value_name = "DIR")]
    archive: PathBuf,
}

impl Restart {
    pub fn run(self) -> Result<i32> {
        let cannot = format!("cannot restart from {}", self.archive.display());
        self.prepare().context(cannot)?.run()
    }

    fn prepare(self) -> Result<Launch> {
        let (archive, contact) = (Archive(std::path::absolute(&self.archive)?), self.takeover.pool.contact()?);
        let (mut charter, sight) = (archive.charter()?, contact.look()?);
        if let Some((id, _)) = sight.pool.running().find(|(_, job)| charter.submitters.contains(&job.spec.submitter)) {
            bail!("it is job {id}, which has not ended; attach to that, or cancel it first");
        }
        let mut folder = JobFolder::of_stopped_job(&charter.submitters)?;
        let number = archive.latest().context("it has no whole generation; run the job from its start")?;
        let index = archive.index(number)?;
        let mut legacy = Legacy::read(&folder.diary(), self.takeover.force)?;

        let submitter = MachineId(holdfast_wire::random_id());
        charter.submitters.push(submitter);
        archive.write_charter(&charter)?;
        folder.pass_to(submitter)?;
        let (diary, stdout) = (folder.diary(), folder.spool(Lane::Stdout));
        let policy = folder.policy(&self.takeover.pool.token)?;
        let output = Output::spooled(folder, true)?;
        output.published.iter().for_each(|&(stream, offset)| legacy.set_published(stream, offset));
        let mut printed = Reader::open(&stdout)?;
        // What cannot be read is found to be missing.
        legacy.rewind(&index, &diary, std::iter::from_fn(|| printed.next_chunk().ok()?), self.same_order)?;

        let mut program: Program = holdfast_wire::decode(&charter.spec.program).context("another version wrote it")?;
        program.archive.iter_mut().for_each(|terms| (terms.folder, terms.seed) = (archive.0.clone(), Some(number)));
        let spec = JobSpec { submitter, seeded: true, program: holdfast_wire::encode(&program).into(), ..charter.spec };
        say(format!("restarting from generation {number} of the archive"));
        let progress = self.takeover.telling.progress()?;
        Ok(Launch { contact, annals: sight.annals(), task: Task::Restart(spec, legacy), policy, output, progress })
    }
}
