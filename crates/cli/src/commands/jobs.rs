//! The verbs that list jobs and change their state.

use anyhow::{Result, ensure};
use holdfast_protocol::JobId;
use holdfast_protocol::cluster::{JobLogEntry, LogEntry};
use signal_hook::consts::SIGTERM;

use crate::console::{print, say};
use crate::contact::{PoolOptions, Sight};
use crate::job_folder::JobFolder;
use crate::launch::cancellation;
use crate::overview::{Overview, jobs_table};

/// List the pool's jobs
#[derive(clap::Args)]
pub struct Jobs {
    #[command(flatten)]
    pool: PoolOptions,
    /// List the last 1,000 jobs that have ended too
    #[arg(short, long)]
    all: bool,
    /// Print a JSON array
    #[arg(long)]
    json: bool,
}

impl Jobs {
    pub fn run(self) -> Result<()> {
        let sight = self.pool.contact()?.look()?;
        let mut jobs = Overview::of(&sight).jobs;
        jobs.retain(|job| self.all || job.exit_code.is_none());
        match jobs_table(&jobs) {
            _ if self.json => print(serde_json::to_string(&jobs)?),
            Some(table) => print(table),
            None if self.all => say("the pool has had no job"),
            None => say("no job is running; --all lists those that have ended"),
        }
        if !sight.in_touch {
            say("this may be stale, since no majority of the coordinators can be reached");
        }
        sight.ensure_caught_up()
    }
}

/// Some of a pool's running jobs.
#[derive(clap::Args)]
pub struct Chosen {
    #[command(flatten)]
    pool: PoolOptions,
    /// Their numbers or names, as in `holdfast jobs`
    #[arg(required = true)]
    jobs: Vec<String>,
}

impl Chosen {
    fn find(&self) -> Result<(Sight, Vec<JobId>)> {
        let sight = self.pool.contact()?.look()?;
        let running = |which: &String| {
            let (id, job) = sight.job(Some(which))?;
            ensure!(job.ending.is_none(), "job {id} has already ended; see `holdfast jobs --all`");
            Ok(id)
        };
        let jobs = self.jobs.iter().map(running).collect::<Result<_>>()?;
        Ok((sight, jobs))
    }

    pub fn cancel(self) -> Result<()> {
        let ((mut sight, jobs), secret) = (self.find()?, self.pool.contact()?.secret);
        for &id in &jobs {
            sight.enact(LogEntry::Job(id, JobLogEntry::End(cancellation(SIGTERM, "`holdfast cancel`"))), |pool| {
                pool.has_ended(id)
            })?;
        }
        let unfenced = jobs
            .iter()
            .filter_map(|id| sight.pool.jobs.get(id))
            .filter(|job| !JobFolder::see_off(&job.spec, &sight.pool, &secret));
        if unfenced.count() > 0 {
            std::thread::sleep(holdfast_launcher::leases_last(&sight.pool));
        }
        Ok(())
    }

    pub fn set_suspended(self, suspended: bool) -> Result<()> {
        let (mut sight, jobs) = self.find()?;
        for id in jobs {
            // The agent that answered may be behind, so only a log entry of this command's own shows how things stand.
            while !sight.pool.has_ended(id) {
                let (switches, was_so) =
                    (sight.pool.jobs[&id].switches, sight.pool.jobs[&id].is_suspended() == suspended);
                sight.enact(LogEntry::Job(id, JobLogEntry::Switch { switches, suspended }), |pool| {
                    pool.has_ended(id) || pool.jobs[&id].switches > switches
                })?;
                if sight.pool.jobs.get(&id).is_some_and(|job| job.switches == switches + 1 + u32::from(was_so)) {
                    break;
                }
            }
        }
        Ok(())
    }
}
