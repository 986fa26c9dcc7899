use anyhow::Result;

use crate::console::print;
use crate::contact::PoolOptions;
use crate::overview::Overview;

/// Show the pool's machines and running jobs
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
        let overview = Overview::of(&self.pool.contact()?.look()?);
        print(if self.json { serde_json::to_string(&overview)? } else { overview.text() });
        Ok(())
    }
}
