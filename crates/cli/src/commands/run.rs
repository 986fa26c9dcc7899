use std::ffi::OsString;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::value_parser;
use holdfast_launcher::Task;
use holdfast_platform::{Level, Processor};
use holdfast_protocol::MachineId;
use holdfast_protocol::pool::{JobSpec, MAX_RANKS, Pool, Protect};
use holdfast_wire::Program;

use crate::console::{Outlet, say};
use crate::contact::{Contact, Sight, Token};
use crate::detach::{self, Side};
use crate::job_folder::JobFolder;
use crate::launch::{Launch, Output, Telling, exit_code};
use crate::local_pool::{LocalPool, Shape};
use crate::program;
use crate::units::{count, parse_duration, parse_size};

/// A rank's machine and its two holders.
const MACHINES_TO_SAVE: usize = 3;
/// A pool that has had no newcomer for this long is taken to be complete.
const SETTLING_TIME: Duration = Duration::from_millis(700);

const EXAMPLES: &str = "\
Examples:
  holdfast run -n 8 ./model input.nml
  holdfast run -n 64 --machines 8 --events run.events ./model
  holdfast run --pool a:7400,b:7400 -n 1024 --min-machines 32 ./model";

/// Run an MPI program, print its output, and exit with its code
///
/// The program is any executable built for MPICH, or a script that starts one. It must be at the same path on every
/// machine. Its output files appear in the current directory.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Run {
    /// How many ranks
    #[arg(short = 'n', long, value_name = "N", value_parser = value_parser!(u32).range(1..=MAX_RANKS.into()))]
    ranks: u32,
    /// Any of the pool's agents [default: a local pool, started and removed for you]
    #[arg(long, env = "HOLDFAST_POOL", value_name = "HOST:PORT,...", value_delimiter = ',')]
    pool: Vec<String>,
    #[command(flatten)]
    token: Token,
    /// Print the job's number and return; `holdfast logs` and `holdfast attach` give its output
    #[arg(short, long, requires = "pool")]
    detach: bool,
    /// Spread the ranks evenly over a local pool of K agents
    #[arg(long, value_name = "K", conflicts_with = "pool", value_parser = value_parser!(u32).range(1..=1024))]
    machines: Option<u32>,
    /// Pause while fewer machines are alive
    #[arg(long, value_name = "K", default_value_t = 1)]
    min_machines: u32,
    /// The time between checkpoints [default: picked from their cost and the rate of losses]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    checkpoint_every: Option<Duration>,
    /// How the job is kept alive
    #[arg(long, value_enum, default_value_t = Protection::Log)]
    protect: Protection,
    /// Memory for the job's message logs on each machine, such as 2G [default: each agent's own]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    log_budget: Option<u64>,
    /// How long to wait for a machine to return when it has the last copy of a rank
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "45s")]
    wait_for_copies: Duration,
    /// The most that libraries may use of a processor: sse2, sse4, avx, avx2 or avx512. Newcomers need as much
    #[arg(long, value_name = "LEVEL", default_value = "avx2")]
    cpu_features: Level,
    /// Vouch that the program gives the same bits on Intel and AMD, although it has MKL, FFTW or the like
    #[arg(long)]
    any_processor: bool,
    #[command(flatten)]
    telling: Telling,
    /// The program and its arguments
    #[arg(required = true, trailing_var_arg = true, value_name = "PROGRAM")]
    command: Vec<OsString>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Protection {
    /// Only lost ranks go back, and replay from the senders' logs
    Log,
    /// No logs or checkpoints: any loss ends the job
    None,
    /// Any loss takes every rank back to a common checkpoint
    Global,
}

impl Run {
    pub fn run(self) -> Result<ExitCode> {
        let program = Program { log_budget: self.log_budget, ..program::describe(&self.command)? };
        let mut progress = self.telling.progress()?;
        if self.pool.is_empty() {
            let shapes = match self.machines {
                Some(machines) => Shape::spread(self.ranks, machines),
                None if self.protect == Protection::None => Shape::together(self.ranks, 0),
                None => Shape::together(self.ranks, MACHINES_TO_SAVE - 1),
            };
            let machines = count(shapes.len(), "machine");
            ensure!(self.min_machines as usize <= shapes.len(), "--min-machines is above the local pool's {machines}");
            let mut pool = LocalPool::start(&shapes)?;
            let task = Task::Submit(self.spec(program, &vec![Processor::here(); shapes.len()])?);
            let (contact, history) = pool.assemble()?;
            let output = Output::direct(Outlet::Stdout, Outlet::Stderr);
            return Launch { contact, history, task, output, progress }.run().map(exit_code);
        }
        if self.detach {
            match detach::split()? {
                Side::Foreground(code) => return Ok(code),
                Side::Background(foreground) => progress.foreground = Some(foreground),
            }
        }
        let contact = Contact { addresses: self.pool.clone(), secret: self.token.read()? };
        let mut sight = contact.look()?;
        self.wait_for_newcomers(&mut sight)?;
        let members = sight.pool.members.live.values();
        let processors: Vec<_> = members.filter_map(|member| holdfast_wire::decode(&member.spec.processor)).collect();
        let spec = self.spec(program, &processors)?;
        let output = Output::spooled(JobFolder::create(spec.submitter)?, !self.detach)?;
        Launch { contact, history: sight.history, task: Task::Submit(spec), output, progress }.run().map(exit_code)
    }

    /// A job that starts while the pool is still coming together would be crowded, and then have to move.
    fn wait_for_newcomers(&self, sight: &mut Sight) -> Result<()> {
        let mut last_change = (sight.pool.members.live.len(), Instant::now());
        let settled = |pool: &Pool| {
            let live = &pool.members.live;
            if live.len() != last_change.0 {
                last_change = (live.len(), Instant::now());
            }
            let slots: u64 = live.values().map(|member| u64::from(member.spec.slots)).sum();
            slots >= self.ranks.into() && live.len() >= MACHINES_TO_SAVE || last_change.1.elapsed() >= SETTLING_TIME
        };
        sight.wait(10 * SETTLING_TIME, settled).map(drop)
    }

    fn spec(&self, mut program: Program, machines: &[Processor]) -> Result<JobSpec> {
        program.needs = Some(program::needs(&program, machines, self.cpu_features, self.any_processor)?);
        if machines.len() < MACHINES_TO_SAVE && self.protect != Protection::None {
            let machines = count(machines.len(), "machine");
            say(format!("with only {machines} nothing can be saved; a checkpoint needs two machines besides its own"));
        }
        Ok(JobSpec {
            submitter: MachineId(holdfast_wire::random_id()),
            size: self.ranks,
            protect: match self.protect {
                Protection::Log => Protect::Log,
                Protection::None => Protect::None,
                Protection::Global => Protect::Global,
            },
            min_machines: self.min_machines,
            checkpoint_every: self.checkpoint_every.map(|interval| interval.as_millis() as u64),
            wait_for_copies: self.wait_for_copies.as_millis() as u64,
            program: holdfast_wire::encode(&program).into(),
        })
    }
}
