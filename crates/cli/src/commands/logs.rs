use std::io::{BufWriter, ErrorKind, Write};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use holdfast_protocol::Lane;

use crate::contact::PoolOptions;
use crate::job_folder::JobFolder;
use crate::spool::Reader;

const LOOK_AGAIN: Duration = Duration::from_millis(100);
/// `attach` leaves a job without a launcher for a moment.
const LOOKS_WITHOUT_LAUNCHER: u32 = 20;

/// Print all that a job has printed so far
#[derive(clap::Args)]
#[command(after_help = "Example:\n  holdfast logs --pool a:7400 --rank 12 --stderr --follow 3")]
pub struct Logs {
    #[command(flatten)]
    pool: PoolOptions,
    /// Only what these ranks have printed
    #[arg(long, value_name = "R,...", value_delimiter = ',')]
    rank: Vec<u32>,
    /// The job's stderr in place of its stdout
    #[arg(long)]
    stderr: bool,
    /// Go on until the job ends. Ctrl-C leaves the job running
    #[arg(short, long)]
    follow: bool,
    /// The job's number or name [default: the latest job]
    job: Option<String>,
}

impl Logs {
    pub fn run(self) -> Result<()> {
        match self.copy() {
            Err(error) if error.downcast_ref().map(std::io::Error::kind) == Some(ErrorKind::BrokenPipe) => Ok(()),
            outcome => outcome,
        }
    }

    fn copy(&self) -> Result<()> {
        let mut sight = self.pool.contact()?.look()?;
        let (id, job) = sight.job(self.job.as_deref())?;
        if let Some(rank) = self.rank.iter().find(|rank| **rank >= job.spec.size) {
            bail!("job {id} has no rank {rank}; its last is {}", job.spec.size - 1);
        }
        let folder = JobFolder::find(id, &job.spec)?;
        let path = folder.spool(if self.stderr { Lane::Stderr } else { Lane::Stdout });
        let mut reader = Reader::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let (mut stdout, mut looks_without_launcher) = (BufWriter::new(std::io::stdout().lock()), 0);
        let mut total = 0;
        loop {
            looks_without_launcher = if folder.has_launcher() { 0 } else { looks_without_launcher + 1 };
            let is_over = looks_without_launcher > 0 && sight.pool.has_ended(id);
            while let Some(chunk) = reader.next_chunk()? {
                total += chunk.bytes.len() as u64;
                if self.rank.is_empty() || self.rank.contains(&chunk.rank) {
                    stdout.write_all(&chunk.bytes)?;
                }
            }
            stdout.flush()?;
            if is_over && reader.is_cut_short(&path, total)? {
                bail!("the rest of job {id}'s output is missing: {} is cut short or damaged", path.display());
            }
            match looks_without_launcher {
                _ if is_over || !self.follow => return Ok(()),
                0 => {}
                LOOKS_WITHOUT_LAUNCHER => {
                    bail!("job {id} has no launcher to take its output; try `holdfast attach {id}`")
                }
                _ => sight.refresh()?,
            }
            std::thread::sleep(LOOK_AGAIN);
        }
    }
}
