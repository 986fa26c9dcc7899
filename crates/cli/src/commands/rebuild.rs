use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use holdfast_protocol::survey::{Survey, choose_rebuilder};
use holdfast_wire::{Request, request, survey};

use super::init::is_seated;
use crate::console::say;
use crate::contact::{PoolOptions, TIMEOUT};
use crate::units::count;

const REBUILDING_TIME: Duration = Duration::from_secs(120);

/// Start new coordinators when most of the old ones are gone for good
///
/// The ledger goes on from the most that any agent knows, in a new era of the pool. Old coordinators that
/// turn up later are fenced off and join as newcomers. Paused jobs resume.
#[derive(clap::Args)]
pub struct Rebuild {
    #[command(flatten)]
    pool: PoolOptions,
}

impl Rebuild {
    pub fn run(self) -> Result<()> {
        let mut everyone = self.pool.contact()?;
        let known = everyone.look()?;
        everyone.addresses.extend(known.pool.members.live.values().map(|member| member.spec.address.clone()));
        everyone.addresses.sort();
        everyone.addresses.dedup();
        let answers =
            everyone.survey_all_from(known.pool.view).filter_map(|(address, answer)| Some((address, answer.ok()?)));
        let answers: Vec<_> = answers.filter(|(_, it)| it.lineage.era().pool == known.lineage.era().pool).collect();
        let best = choose_rebuilder(&answers).map_err(|(_, Survey { name, .. })| {
            anyhow!("{name} is in touch with a majority of the coordinators, so they need no rebuilding")
        })?;
        let (founder, _) = best.context("the agents have stopped answering; look at their logs")?;
        request(founder, &everyone.secret, &Request::Rebuild, TIMEOUT)
            .with_context(|| format!("the agent at {founder} rebuilt nothing"))?;

        let mut sight = everyone.sight(founder.clone(), survey(founder, &everyone.secret, 0, TIMEOUT)?);
        let seated = sight.wait(REBUILDING_TIME, is_seated)?;
        ensure!(seated, "not all new coordinators have started; look at the log of the agent at {founder}");
        let (number, seats) = (sight.lineage.era().number, count(sight.pool.members.seats.len(), "coordinator"));
        say(format!("the pool is in era {number}, with {seats}"));
        Ok(())
    }
}
