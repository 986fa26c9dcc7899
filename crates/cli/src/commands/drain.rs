use std::time::Duration;

use anyhow::{Context, Result, ensure};
use holdfast_protocol::pool::{Decree, Pool};

use crate::console::say;
use crate::contact::PoolOptions;
use crate::units::{parse_duration, seconds};

/// Move all ranks, copies and seats off machines, and wait until they have left the pool
#[derive(clap::Args)]
pub struct Drain {
    #[command(flatten)]
    pool: PoolOptions,
    /// How long to wait; the machines go on draining afterwards
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "10min")]
    timeout: Duration,
    /// Their names, as in `holdfast status`
    #[arg(required = true)]
    machines: Vec<String>,
}

impl Drain {
    pub fn run(self) -> Result<()> {
        let mut sight = self.pool.contact()?.look()?;
        let find = |name: &String| {
            let member = sight.pool.members.live.values().find(|member| member.spec.name == *name);
            member
                .map(|member| member.spec.id)
                .with_context(|| format!("the pool has no machine {name}; see `holdfast status`"))
        };
        let machines = self.machines.iter().map(find).collect::<Result<Vec<_>>>()?;
        let stays = sight.pool.members.live.iter().any(|(id, member)| !member.draining && !machines.contains(id));
        ensure!(stays, "no machine would be left to drain to; to end a pool, kill its agents");
        for machine in &machines {
            sight.enact(Decree::Drain(*machine), |pool| pool.members.live.get(machine).is_none_or(|it| it.draining))?;
        }
        let gone = |pool: &Pool| machines.iter().all(|machine| !pool.members.is_live(*machine));
        let names = self.machines.join(", ");
        ensure!(
            sight.wait(self.timeout, gone)?,
            "still draining {names} after {}; the other machines may lack room, see `holdfast status`",
            seconds(self.timeout.as_secs_f64())
        );
        for machine in machines {
            let lost =
                sight.history.contains(&Decree::Lost(machine)) && !sight.history.contains(&Decree::Left(machine));
            let how = if lost { "was lost while it drained" } else { "has left the pool" };
            say(format!("{} {how}", sight.pool.members.name(machine)));
        }
        Ok(())
    }
}
