//! Holdfast beside the real programs of a site: Slurm, systemd and cloud-init, Prometheus, and a browser.
//!
//! These need root and packages that start daemons, so they are run by `make site-check` and not by `make test`.

mod browser;
mod fleet;
mod prometheus;
mod slurm;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::event::History;
use holdfast_testbed::job::Job;
use holdfast_testbed::pool::{Hardware, Pool};
use holdfast_testbed::process::Signal;
use holdfast_testbed::programs;
use holdfast_testbed::site::Site;

/// The solver's arguments, but for the number of steps.
const OCEAN: &str = "--profile small --grid-for 64 --report-every 1 --steps";

fn pool(lane: &Lane, machines: usize, agent_options: &str) -> Pool {
    let hardware = Hardware { cores: lane.cores().into(), agent_options: agent_options.into(), disk_size: None };
    Pool::found(Site::open(lane.cores()), &vec![hardware; machines])
}

/// Ends the solver, and insists that all it has printed is what stock MPICH prints.
fn stop_and_compare(mut job: Job, lane: &Lane) -> History {
    job.until_printed(2);
    job.process().signal(Signal::INT);
    let outcome = job.finish();
    let ocean = format!("{} {OCEAN} {}", programs::shipped("ocean"), outcome.stdout.lines().count() - 1);
    assert!(outcome.stdout == programs::stock(2, lane.cores(), &ocean), "the output differs");
    outcome.history
}
