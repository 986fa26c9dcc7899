use anyhow::Result;

use crate::console::{print, say};
use crate::contact::PoolOptions;
use crate::health;
use crate::overview::Overview;

/// Show the pool's machines, its running jobs and what holds them up, and why the latest others have ended
#[derive(clap::Args)]
pub struct Status {
    #[command(flatten)]
    pool: PoolOptions,
    /// Print JSON, with the jobs that have ended too
    #[arg(long)]
    json: bool,
    /// With --json, ask each machine for its figures too, as the table always does
    #[arg(long, requires = "json")]
    figures: bool,
}

impl Status {
    pub fn run(self) -> Result<()> {
        let contact = self.pool.contact()?;
        let sight = contact.look()?;
        let mut overview = Overview::of(&sight);
        if self.figures || !self.json {
            health::examine(&mut overview, &contact.secret);
        }
        print(if self.json { serde_json::to_string(&overview)? } else { overview.text() });
        if !sight.in_touch {
            let advice = "jobs resume when the coordinators are back; if some are gone for good, `holdfast rebuild` says what to do";
            say(sight.complaint.as_deref().unwrap_or(advice));
        }
        sight.ensure_current()
    }
}
