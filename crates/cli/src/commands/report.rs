use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

use crate::console::say;
use crate::contact::{Contact, Token};
use crate::job_folder::JobFolder;
use crate::report::{Story, page};
use crate::tally::read_events;

/// Write one self-contained HTML page about a job: its losses, where the time went, and its logs
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  holdfast report --events run.events\n  holdfast report --pool a:7400 -o job3.html 3"
)]
pub struct Report {
    /// A file that `run --events` wrote; of several jobs in it, the last is taken
    #[arg(long, value_name = "FILE", required_unless_present = "pool", conflicts_with = "job")]
    events: Option<PathBuf>,
    /// Any of the pool's agents
    #[arg(long, env = "HOLDFAST_POOL", value_name = "HOST:PORT,...", value_delimiter = ',')]
    pool: Vec<String>,
    #[command(flatten)]
    token: Token,
    /// Where to write the page
    #[arg(short, long, value_name = "FILE", default_value = "holdfast-report.html")]
    output: PathBuf,
    /// The job's number or name [default: the latest job]
    job: Option<String>,
}

impl Report {
    pub fn run(self) -> Result<()> {
        let events = match self.events {
            Some(events) => events,
            None => {
                let sight = Contact { addresses: self.pool, secret: self.token.read()? }.look()?;
                let (id, job) = sight.job(self.job.as_deref())?;
                JobFolder::find(id, &job.spec)?.events()
            }
        };
        let story = Story::of(read_events(&events).with_context(|| format!("cannot read {}", events.display()))?);
        ensure!(story.tally.ranks > 0, "{} has no job's events; record them with `run --events`", events.display());
        std::fs::write(&self.output, page(&story)?)
            .with_context(|| format!("cannot write {}", self.output.display()))?;
        say(format!("wrote {}", self.output.display()));
        Ok(())
    }
}
