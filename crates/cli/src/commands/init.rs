use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use holdfast_protocol::cluster::Pool;
use holdfast_protocol::membership::survey::{Answer, choose_founder};
use holdfast_wire::{Request, request};

use crate::console::say;
use crate::contact::{Contact, PoolOptions, TIMEOUT};
use crate::hidden_paths;
use crate::units::count;

/// Agents are often started in the same breath as this command.
const STARTING_TIME: Duration = Duration::from_secs(5);
const FOUNDING_TIME: Duration = Duration::from_secs(60);
/// An agent whose `--join` leads nowhere never comes.
const JOINING_TIME: Duration = Duration::from_secs(10);

/// Found a pool; once in its life, after its first agents start
#[derive(clap::Args)]
pub struct Init {
    #[command(flatten)]
    pool: PoolOptions,
}

impl Init {
    pub fn run(self) -> Result<()> {
        let contact = self.pool.contact()?;
        let deadline = Instant::now() + STARTING_TIME;
        while let Err(error) = contact.survey_best() {
            if Instant::now() >= deadline {
                return Err(error);
            }
            std::thread::sleep(Duration::from_millis(100));
        }
        hidden_paths::remember_data_folders();
        let founders = answers(&contact);
        let first = choose_founder(&founders).map_err(|(address, _)| {
            anyhow!("the agent at {address} is in a pool already; new machines join that with `holdfast agent --join`")
        })?;
        let (founder, _) = first.context("the agents have stopped answering; look at their logs")?;
        request(founder, &contact.secret, &Request::Found, TIMEOUT)
            .with_context(|| format!("the agent at {founder} founded no pool"))?;

        let (address, survey) = contact.survey_best()?;
        let mut sight = contact.sight(address, survey);
        let founded = sight.wait(FOUNDING_TIME, is_seated)?;
        ensure!(founded, "the coordinators did not start; look at the log of the agent at {founder}");
        sight.wait(JOINING_TIME, |pool| pool.members.live.len() >= founders.len())?;
        let seated = sight.wait(FOUNDING_TIME, is_seated)?;
        ensure!(seated, "the pool is founded, but not all coordinators have started; see `holdfast status`");
        let members = &sight.pool.members;
        let (machines, seats) = (count(members.live.len(), "machine"), count(members.seats.len(), "coordinator"));
        say(format!("the pool is founded, with {machines} and {seats} so far; `holdfast use` saves naming it again"));
        Ok(())
    }
}

/// The agents that answer, in the order given, so that two of these commands at once pick the same one.
fn answers(contact: &Contact) -> Vec<Answer> {
    let mut answers: Vec<_> =
        contact.survey_all().filter_map(|(address, answer)| Some((address, answer.ok()?))).collect();
    answers.sort_by_key(|(address, _)| contact.addresses.iter().position(|given| given == address));
    answers.dedup_by(|(one, _), (other, _)| one == other);
    answers
}

pub(super) fn is_seated(Pool { members, .. }: &Pool) -> bool {
    !members.seats.is_empty() && members.seats.iter().all(|seat| members.live[seat].seated)
}
