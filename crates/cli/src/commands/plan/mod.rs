mod forecast;

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::value_parser;

use self::forecast::{Calibration, Setting};
use crate::console::{print, table};
use crate::units::{parse_duration, parse_size, seconds};

/// Predict a job's goodput, and what it needs, before running it
///
/// This is a model, calibrated on up to 64 one-core machines. For anything much larger it is a projection.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  holdfast plan --machines 256 --ranks-a-core 16 --state 313M --halo-rate 9M")]
pub struct Plan {
    /// How many machines the job fills
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(3..))]
    machines: u32,
    /// Cores a machine
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    cores: u32,
    /// Ranks that share a core
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    ranks_a_core: u32,
    /// The memory that one machine's ranks use, such as 20G
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    state: u64,
    /// What one machine's ranks send in a second, such as 200M
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    halo_rate: u64,
    /// A machine's network, in Gbit/s
    #[arg(long, value_name = "GBIT", default_value_t = 10.0)]
    network: f64,
    /// The network takes much processor time, as a tunnel in user space does
    #[arg(long)]
    dear_network: bool,
    /// The mean time between losses, in the whole pool
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "70s")]
    loss_gap: Duration,
    /// How long before it goes a machine is told
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "0s")]
    notice: Duration,
    /// The percentage of losses that come without that notice
    #[arg(long, value_name = "PERCENT", default_value_t = 10, value_parser = value_parser!(u8).range(1..=100))]
    unannounced: u8,
    /// How long a replacement takes to come
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "180s")]
    replace_after: Duration,
    /// How many machines may go at once
    #[arg(long, value_name = "N", default_value_t = 20)]
    burst: u32,
    /// The time between checkpoints [default: the best]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    checkpoint_every: Option<Duration>,
}

impl Plan {
    pub fn run(self) -> Result<()> {
        let setting = Setting {
            calibration: if self.dear_network { Calibration::DEAR_NETWORK } else { Calibration::CHEAP_NETWORK },
            machines: self.machines.into(),
            cores: self.cores.into(),
            ranks_a_core: self.ranks_a_core.into(),
            state: self.state as f64,
            halo_rate: self.halo_rate as f64,
            network_rate: self.network * 1e9 / 8.0,
            loss_gap: self.loss_gap.as_secs_f64(),
            notice: self.notice.as_secs_f64(),
            unannounced: f64::from(self.unannounced) / 100.0,
            replace_after: self.replace_after.as_secs_f64(),
        };
        ensure!(setting.network_rate > setting.halo_rate, "the halos alone fill the network; check --halo-rate");
        ensure!(setting.loss_gap >= 1.0, "--loss-gap must be a second or more");
        let given = self.checkpoint_every.map(|interval| interval.as_secs_f64().max(setting.saving_time()));
        let interval = given.unwrap_or_else(|| setting.best_interval(Setting::goodput));
        let (goodput, spares) = (setting.goodput(interval), setting.spares());
        let charged = goodput * setting.machines / (setting.machines + f64::from(spares));
        let coordinated = setting.coordinated_goodput(setting.best_interval(Setting::coordinated_goodput));
        let [cost, saving, stall] =
            [setting.checkpoint_cost(), setting.saving_time(), setting.stall(interval, goodput)].map(seconds);
        print(table([
            format!("goodput\t{goodput:.2}\t{charged:.2} if the spares are charged for"),
            format!("with global rollback\t{coordinated:.2}\tthe same checkpoints, at their own best interval"),
            format!("checkpoint every\t{}\teach costs {cost}, and is saved after {saving}", seconds(interval)),
            format!("a silent loss costs\t{stall}\treplaying at {:.1} times real speed", setting.replay_speed()),
            format!("a drain takes\t{}\ta shorter notice is of no use", seconds(setting.drain_time())),
            format!("log memory\t{:.1} GB\ta machine", setting.log_bytes(interval) / 1e9),
            format!("spares\t{spares}\tenough for 99% of the time"),
            format!(
                "a burst of {}\t{:.2}%\tchance that it ends the job, unless there is an archive",
                self.burst,
                100.0 * setting.burst_risk(self.burst.into())
            ),
        ]));
        Ok(())
    }
}
