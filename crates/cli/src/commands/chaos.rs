use std::time::Duration;

use anyhow::Result;

use crate::console::{Outlet, say};
use crate::job_options::JobOptions;
use crate::launch::{Output, Telling};
use crate::local::mischief::{Fault, Mischief};
use crate::local::wiring::Wiring;
use crate::units::parse_duration;

/// Two more than a checkpoint needs, so that one can be saved while a machine is away.
const MACHINES: u32 = 5;

/// Run a program on a local pool, and inject faults at random
///
/// Each fault is noted in the events as `injected`. The next comes only after the job has recovered from the last,
/// unless --overlap is given. `holdfast check` also compares the output with an undisturbed run's.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  holdfast chaos -n 16 --faults destroy,freeze --every 5s --events run.events ./model"
)]
pub struct Chaos {
    /// The faults to draw from; each comes once before any comes again [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// The mean time between faults
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "5s")]
    every: Duration,
    /// Inject faults during recoveries too, and before lost copies are replaced. Three in quick succession may take
    /// every copy of a rank, or the coordinators' majority
    #[arg(long)]
    overlap: bool,
    /// The same seed draws the same faults, victims and gaps [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    #[command(flatten)]
    telling: Telling,
    #[command(flatten)]
    job: JobOptions,
}

impl Chaos {
    pub fn run(mut self) -> Result<i32> {
        self.job.spread_for_losses(MACHINES)?;
        let (program, progress) = (self.job.program()?, self.telling.progress()?);
        let seed = self.seed.unwrap_or_else(|| fastrand::u64(..1_000_000));
        let output = Output::direct(Outlet::Stdout, Outlet::Stderr);
        if self.faults.is_empty() {
            self.faults = <Fault as clap::ValueEnum>::value_variants().into();
        }
        let wiring = self.faults.iter().any(|fault| fault.needs_wiring()).then(Wiring::new);
        let ranks = program.ranks();
        let (mut pool, launch) = self.job.launch_on(wiring, program, output, progress)?;
        say(format!("faults are drawn with --seed {seed}"));
        launch.run_beside(|heard, records| self.harass(Mischief::new(&mut pool, heard, records, seed), ranks))
    }

    fn harass(&self, mut mischief: Mischief, ranks: u32) -> Result<()> {
        mischief.wait_for_calm();
        let mut deck = Vec::new();
        loop {
            let gap = self.every.mul_f64(0.5 + mischief.random.f64());
            mischief.linger(gap);
            if mischief.is_over || !self.overlap && !mischief.wait_for_repair() {
                return Ok(());
            }
            if deck.is_empty() {
                deck = self.faults.clone();
            }
            let fault = deck.swap_remove(mischief.random.usize(..deck.len()));
            let rank = mischief.random.u32(..ranks);
            mischief.inject(fault, rank)?;
        }
    }
}
