//! The profile `large`: 2,000 machines with 40 TB, scaled to one host. State and time are divided by seven, and each core keeps
//! its rates of link and disk, so all three keep their real shares of the time between losses (journal/large-profile.md).

use holdfast_testbed::cores;
use holdfast_testbed::pool::{Hardware, Pool};
use holdfast_testbed::programs;
use holdfast_testbed::site::Site;

/// The machines that hold the seats. They have no slots and are never lost, as is nearly so among thousands.
pub const COORDINATORS: usize = 5;
/// Each of the solver's fields takes so many MB of a rank. Two of them are no tracers.
const FIELD_MB: f64 = 5.53;

#[derive(clap::Args, Clone, Debug)]
#[group(skip)]
#[command(next_help_heading = "The profile `large`")]
pub struct Large {
    /// The state of a rank
    #[arg(long, default_value_t = 360, value_parser = clap::value_parser!(u32).range(22..))]
    rank_mb: u32,
    /// A machine's link, each way, for each of its cores
    #[arg(long, default_value_t = 3125)]
    core_link_mbit_s: usize,
    /// A machine's disk, for each of its cores; reads and spilled logs take their part
    #[arg(long, default_value_t = 125)]
    core_disk_mb_s: usize,
    /// A machine's memory, over its state
    #[arg(long, default_value_t = 6.4)]
    memory_to_state: f64,
    /// Sync the disk that all machines share, in place of waiting for as long as a machine's own would take
    #[arg(long)]
    real_syncs: bool,
}

impl Large {
    pub fn solver_options(&self) -> String {
        format!("--tracers {}", (f64::from(self.rank_mb) / FIELD_MB).round() - 2.0)
    }

    /// The coordinators and the desk get the cores that the `machines` leave, or share the last.
    pub fn found(&self, machines: usize, cores_each: usize, agent_options: &str) -> Result<Pool, String> {
        let (all, needed) = (cores::available(), machines * cores_each);
        if needed > all.len() {
            return Err(format!("{machines} machines need {needed} cores and there are {}; use fewer", all.len()));
        }
        let rest = &all[needed.min(all.len() - 1)..];
        let path = |path| programs::repository().join(path).display().to_string();
        let mut site = Site::open(rest);
        site.link_mbit_s = Some(self.core_link_mbit_s * cores_each);
        site.agent_wrapper = vec![
            format!("DISK_MB_A_SECOND={}", self.core_disk_mb_s * cores_each),
            format!("DISK_REAL_SYNCS={}", u8::from(self.real_syncs)),
            path("bench/imitation/own-disk.sh"),
            path("build/imitation/own_disk.so"),
        ];
        let memory = (self.memory_to_state * f64::from(self.rank_mb) * cores_each as f64 / 1.048576).round();
        let hardware = |cores: &[usize], options: &str| Hardware {
            cores: cores.to_vec(),
            agent_options: format!("{options} --memory {memory}M {agent_options}"),
            disk_size: None,
        };
        let mut founders = vec![hardware(rest, "--slots 0 --lasting"); COORDINATORS];
        founders
            .extend(all[..needed].chunks(cores_each).map(|cores| hardware(cores, &format!("--slots {cores_each}"))));
        let pool = Pool::found(site, &founders);
        let lasting = &pool.machines()[..COORDINATORS];
        pool.until_status("the lasting machines held the seats", |it| {
            it.coordinators().iter().all(|it| lasting.contains(it))
        });
        Ok(pool)
    }
}
