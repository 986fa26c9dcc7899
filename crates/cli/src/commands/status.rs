use anyhow::Result;

use crate::console::{print, say};
use crate::contact::PoolOptions;
use crate::overview::Overview;

/// Show the pool's machines, its running jobs, and why the latest others have ended
#[derive(clap::Args)]
pub struct Status {
    #[command(flatten)]
    pool: PoolOptions,
    /// Print JSON, with the jobs that have ended too
    #[arg(long)]
    json: bool,
}

impl Status {
    pub fn run(self) -> Result<()> {
        let sight = self.pool.contact()?.look()?;
        let overview = Overview::of(&sight);
        print(if self.json { serde_json::to_string(&overview)? } else { overview.text() });
        if !sight.in_touch {
            let advice =
                "jobs resume when most coordinators are back; if those are gone for good, try `holdfast rebuild`";
            say(sight.complaint.as_deref().unwrap_or(advice));
        }
        Ok(())
    }
}
