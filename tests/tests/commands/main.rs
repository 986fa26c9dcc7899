//! The `holdfast` command's verbs, as a user meets them.

mod checking;
mod counts;
mod documents;
mod examples_shown;
mod habits;
mod launchers;
mod many_jobs;
mod monitoring;
mod pipes;
mod staging;
mod takeover;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::pool::{Hardware, Pool};
use holdfast_testbed::site::Site;

fn hardware(lane: &Lane, agent_options: &str) -> Hardware {
    Hardware { cores: lane.cores().into(), agent_options: agent_options.into(), disk_size: None }
}

fn pool(lane: &Lane, machines: usize, agent_options: &str) -> Pool {
    Pool::found(Site::open(lane.cores()), &vec![hardware(lane, agent_options); machines])
}
