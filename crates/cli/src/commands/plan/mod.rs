mod forecast;
mod prices;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Parser, value_parser};
use indicatif::DecimalBytes;

use self::forecast::{Calibration, Setting};
use self::prices::Prices;
use crate::console::{print, table};
use crate::report::Footprint;
use crate::units::{parse_duration, parse_size, seconds};

const EXAMPLES: &str = "\
Examples:
  holdfast plan --report run.events --duration 72h --spot-price 0.25 --on-demand-price 0.80 --loss-gap 20min
  holdfast plan --machines 256 --ranks-a-core 16 --state 313M --halo-rate 9M";

/// Predict what a job costs on spot machines, how long it takes, and what it needs
///
/// This is a model, calibrated on up to 64 one-core machines. For anything much larger it is a projection.
#[derive(Parser)]
#[command(after_help = EXAMPLES)]
pub struct Plan {
    /// Take the job's size, memory, traffic and time from its report or its events; other options override them
    #[arg(long, visible_alias = "events", value_name = "FILE")]
    report: Option<PathBuf>,
    /// How many machines the job fills. With a report, each is like one of the job's own, or has --cores of its ranks
    #[arg(long, value_name = "N", required_unless_present = "report", value_parser = value_parser!(u32).range(3..))]
    machines: Option<u32>,
    /// Cores a machine [default: as the report's ranks need, or 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    cores: Option<u32>,
    /// Ranks that share a core
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    ranks_a_core: u32,
    /// The memory that one machine's ranks use, such as 20G
    #[arg(long, value_name = "SIZE", required_unless_present = "report", value_parser = parse_size)]
    state: Option<u64>,
    /// The percentage of that which changes between two checkpoints
    #[arg(long, value_name = "PERCENT", default_value_t = 100, value_parser = value_parser!(u8).range(..=100))]
    changed: u8,
    /// What one machine's ranks send in a second, such as 200M
    #[arg(long, value_name = "SIZE", required_unless_present = "report", value_parser = parse_size)]
    halo_rate: Option<u64>,
    /// A machine's network, in Gbit/s
    #[arg(long, value_name = "GBIT", default_value_t = 10.0)]
    network: f64,
    /// The network takes much processor time, as a tunnel in user space does
    #[arg(long)]
    dear_network: bool,
    /// What a machine's disk writes or reads in a second, such as 500M [default: it keeps up]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    disk_rate: Option<u64>,
    /// The percentage of its time for which a rank with a core of its own waits for messages
    #[arg(long, value_name = "PERCENT", default_value_t = 15, value_parser = value_parser!(u8).range(..100))]
    waiting: u8,
    /// By how many percent logging slows the job between checkpoints [default: 2, or 5 on a dear network]
    #[arg(long, value_name = "PERCENT")]
    logging_cost: Option<u16>,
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
    /// How many machines may go at once [default: a third of them, but from 3 to 20]
    #[arg(long, value_name = "N")]
    burst: Option<u32>,
    /// The time between checkpoints [default: the best]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    checkpoint_every: Option<Duration>,
    #[command(flatten)]
    prices: Prices,
}

impl Plan {
    fn setting(&self, job: Option<Footprint>) -> Result<Setting> {
        let share = |job: Footprint| match self.cores {
            Some(cores) => f64::from(cores) * f64::from(self.ranks_a_core) / f64::from(job.ranks),
            None => 1.0 / f64::from(job.machines),
        };
        let a_machine = |total: fn(Footprint) -> f64| job.map_or(1.0, |job| total(job) * share(job));
        let cores = (a_machine(|job| job.ranks.into()) / f64::from(self.ranks_a_core)).ceil();
        let mut calibration = if self.dear_network { Calibration::DEAR_NETWORK } else { Calibration::CHEAP_NETWORK };
        self.logging_cost.inspect(|percent| calibration.logged_pace = 100.0 / (100.0 + f64::from(*percent)));
        let setting = Setting {
            calibration,
            machines: self.machines.or(job.map(|job| job.machines)).expect("one is required").into(),
            cores: self.cores.map_or(cores, f64::from),
            ranks_a_core: self.ranks_a_core.into(),
            state: self.state.map_or(a_machine(|job| job.state), |state| state as f64),
            changed: f64::from(self.changed) / 100.0,
            halo_rate: self.halo_rate.map_or(a_machine(|job| job.send_rate), |rate| rate as f64),
            network_rate: self.network * 1e9 / 8.0,
            disk_rate: self.disk_rate.map_or(f64::INFINITY, |rate| rate.max(1) as f64),
            waiting: f64::from(self.waiting) / 100.0,
            loss_gap: self.loss_gap.as_secs_f64(),
            notice: self.notice.as_secs_f64(),
            unannounced: f64::from(self.unannounced) / 100.0,
            replace_after: self.replace_after.as_secs_f64(),
        };
        ensure!(
            setting.network_rate > setting.halo_rate,
            "the halos alone fill the network; check --halo-rate and --network"
        );
        ensure!(setting.loss_gap >= 1.0, "--loss-gap must be a second or more");
        Ok(setting)
    }

    pub fn run(self) -> Result<()> {
        let job = self.report.as_deref().map(Footprint::read).transpose()?;
        let setting = self.setting(job)?;
        let duration = self.prices.duration.map(|it| it.as_secs_f64()).or(job.map(|job| job.work));
        let duration =
            self.prices.are_given().then(|| duration.context("prices need --duration or --report")).transpose()?;
        let given = self.checkpoint_every.map(|interval| interval.as_secs_f64().max(setting.saving_time()));
        let interval = given.unwrap_or_else(|| setting.best_interval(Setting::goodput));
        let (goodput, spares) = (setting.goodput(interval), setting.spares());
        let charged = goodput * setting.machines / (setting.machines + f64::from(spares));
        let coordinated = setting.coordinated_goodput(setting.best_interval(Setting::coordinated_goodput));
        let [cost, saving, stall] =
            [setting.checkpoint_cost(), setting.saving_time(), setting.stall(interval, goodput)].map(seconds);
        let burst = self.burst.map_or((setting.machines / 3.0).floor().clamp(3.0, 20.0), f64::from);
        print(table([
            format!("goodput\t{goodput:.2}\tof the time is useful work; {charged:.2} if the spares are charged for"),
            format!("with global rollback\t{coordinated:.2}\tthe same checkpoints, at their own best interval"),
            format!("checkpoint every\t{}\teach costs {cost}, and is saved after {saving}", seconds(interval)),
            format!("a silent loss costs\t{stall}\treplaying at {:.1} times real speed", setting.replay_speed()),
            format!("a drain takes\t{}\ta shorter notice is of no use", seconds(setting.drain_time())),
            format!("log memory\t{}\ta machine", DecimalBytes(setting.log_bytes(interval) as u64)),
            format!("spares\t{spares}\tenough for 99% of the time"),
            format!(
                "{burst} lost at once\t{:.2}%\tchance that such a --burst ends the job, unless it runs with --archive",
                100.0 * setting.burst_risk(burst)
            ),
        ]));
        let comparison = duration.and_then(|duration| self.prices.compare(&setting, goodput, duration));
        comparison.inspect(|comparison| print(format!("\n{comparison}")));
        job.and_then(Footprint::caveat).inspect(|caveat| print(caveat));
        Ok(())
    }
}

/// What is expected of ranks like these on an ordinary spot fleet, with the command that says more.
pub fn outlook(job: Footprint) -> String {
    const CORES: f64 = 16.0;
    let [state, halo_rate] =
        [job.state, job.send_rate].map(|all| (all * CORES / f64::from(job.ranks) / 1048576.0).ceil());
    let command =
        format!("plan --machines 64 --cores {CORES} --state {state}M --halo-rate {halo_rate}M --loss-gap 20min");
    let expectation = match Plan::parse_from(command.split(' ')).setting(None) {
        Ok(setting) => format!("a goodput of {:.2}", setting.goodput(setting.best_interval(Setting::goodput))),
        Err(_) => "that its messages alone would fill a network of 10 Gbit/s".into(),
    };
    format!(
        "On 64 machines of such ranks, with a loss every 20 minutes, the model expects {expectation}:\n  holdfast {command}"
    )
}
