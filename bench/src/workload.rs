//! The solver at some size, the machines that it runs on, and its time without protection.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::time::Instant;

use holdfast_testbed::event::{History, Kind};
use holdfast_testbed::job::{Job, Outcome};
use holdfast_testbed::pool::{Hardware, Pool, address_of};
use holdfast_testbed::site::Site;
use holdfast_testbed::{cores, programs};

use crate::imitation::{DISK_BYTES, Imitation};
use crate::large::Large;

#[derive(clap::Args, Clone)]
#[group(skip)]
pub struct Options {
    /// The solver's profile, or a program of another shape
    #[arg(long, default_value = "main", value_parser = ["main", "fine", "heavy", "large", "small", "deep", "cartesian", "transposes", "particles"])]
    profile: String,
    /// Machines that the job fills [default: as many as have 24 cores in all; 9 for large]
    #[arg(long)]
    machines: Option<usize>,
    /// Cores of each machine [default: 8 for fine and heavy, 2 for large, otherwise 1]
    #[arg(long)]
    cores_each: Option<usize>,
    /// Ranks for each core [default: 1 for fine, heavy and large, otherwise 16]
    #[arg(long)]
    ranks_a_core: Option<usize>,
    /// Further cores of each machine, which get no ranks
    #[arg(long, default_value_t = 0)]
    idle_cores: usize,
    /// Further options for the solver, in one argument, such as "--report-every 1"
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    solver_options: String,
    /// Further options for `holdfast run`, in one argument; a headline figure has none
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    run_options: String,
    /// Further options for the agents of the profile `large`, in one argument
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    agent_options: String,
    #[command(flatten)]
    large: Large,
    #[command(flatten)]
    imitation: Imitation,
}

impl Options {
    pub fn is_large(&self) -> bool {
        self.profile == "large"
    }

    /// Tells the agents of the profile `large` how long they last after SIGTERM.
    pub fn with_grace_period(mut self, seconds: u64) -> Options {
        if seconds > 0 {
            self.agent_options += &format!(" --grace-period {seconds}s");
        }
        self
    }
}

/// A run without protection or faults.
pub struct Timing {
    pub stdout: String,
    pub seconds: f64,
    /// The part of that which the solver spent on its steps.
    pub stepping: f64,
}

impl Timing {
    pub fn of(outcome: &Outcome) -> Timing {
        let stepping =
            outcome.stderr.split_once(" ranks in ").and_then(|(_, rest)| rest.split(' ').next()?.parse().ok());
        let stepping = stepping.expect("the solver reports its time");
        Timing { stdout: outcome.stdout.clone(), seconds: outcome.elapsed.as_secs_f64(), stepping }
    }

    /// The time for `factor` times the steps. Start-up happens only once.
    pub fn scaled(&self, factor: f64) -> f64 {
        self.seconds + self.stepping * (factor - 1.0)
    }
}

/// A pool whose every machine has cores of its own, and a solver that fills it but for the spares.
pub struct Workload {
    pub pool: Pool,
    pub machines: usize,
    pub ranks: usize,
    profile: String,
    solver_options: String,
    run_options: String,
    /// As many cores as the job's machines have.
    cores: Vec<usize>,
}

/// Founds a pool of machines with cores of their own. The desk gets the cores that are left, or shares the last.
pub fn pinned_pool(machines: usize, cores_each: usize, slots: usize) -> Result<Pool, String> {
    found(machines, cores_each, slots, None)
}

fn found(machines: usize, cores_each: usize, slots: usize, imitation: Option<&Imitation>) -> Result<Pool, String> {
    let sharing = imitation.map_or(1, |it| usize::from(it.machines_a_core));
    let (all, needed) = (cores::available(), machines.div_ceil(sharing) * cores_each);
    if needed > all.len() {
        return Err(format!("{machines} machines need {needed} cores and there are {}; use fewer", all.len()));
    }
    let hardware = |cores: &[usize]| Hardware {
        cores: cores.to_vec(),
        agent_options: format!("--slots {slots}"),
        disk_size: imitation.map(|_| DISK_BYTES * cores_each as u64),
    };
    let founders: Vec<_> = all[..needed].chunks(cores_each).flat_map(|cores| vec![hardware(cores); sharing]).collect();
    let mut site = Site::open(&all[needed.min(all.len() - 1)..]);
    site.agent_wrapper = imitation.map(Imitation::agent_wrapper).unwrap_or_default();
    Ok(Pool::found(site, &founders[..machines]))
}

/// A machine with a core for each of `ranks`, and two like it that hold its copies. Short of cores, those two share.
pub fn one_machine(ranks: usize) -> Result<Pool, String> {
    let all = cores::available();
    if all.len() >= 3 * ranks {
        return pinned_pool(3, ranks, ranks);
    }
    let (own, rest) = all.split_at_checked(ranks).ok_or(format!("there are only {} cores; use fewer", all.len()))?;
    let rest = if rest.is_empty() { own } else { rest };
    let hardware = |cores: &[usize]| Hardware {
        cores: cores.to_vec(),
        agent_options: format!("--slots {ranks}"),
        disk_size: None,
    };
    Ok(Pool::found(Site::open(rest), &[own, rest, rest].map(hardware)))
}

/// Other MPIs start their daemons through a remote shell. The site's `remote-shell` stands in for that, with a named
/// pipe to each machine, for as long as these servers are kept.
pub fn serve_remote_shell(pool: &Pool) -> Result<Vec<Job>, String> {
    let (script, orders) = (pool.site.path("remote-shell"), pool.site.path("orders-").display().to_string());
    // It ends with its command, or MPICH 5 takes the start for failed.
    let text = format!(
        "#!/bin/sh\nto=$1 end=$(mktemp -u); shift; mkfifo $end; echo \"($*) 9>$end\" >{orders}$to; exec cat $end\n"
    );
    let written =
        std::fs::write(&script, text).and_then(|()| std::fs::set_permissions(&script, Permissions::from_mode(0o755)));
    written.map_err(|error| error.to_string())?;
    let serve = |machine: String| {
        let (pipe, mut shell) =
            (format!("{orders}{}", address_of(&machine)), pool.site.command(pool.host(&machine), "sh"));
        pool.site.start("remote-shell", shell.args(["-c", &format!("mkfifo {pipe}; while true; do sh {pipe}; done")]))
    };
    Ok(pool.machines().into_iter().map(serve).collect())
}

/// How many checkpoints a job saved of each of its ranks, on average.
pub fn checkpoints_saved(outcome: &Outcome, ranks: usize) -> f64 {
    outcome.history.kinds().filter(|kind| matches!(kind, Kind::Saved { .. })).count() as f64 / ranks as f64
}

/// Says what gave the figures.
pub fn describe_host() -> String {
    let info = std::fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    let model =
        info.lines().find_map(|line| line.strip_prefix("model name")?.split_once(": ")).map_or("", |(_, name)| name);
    let load = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
    let load = load.split(' ').next().unwrap_or_default();
    format!("one host, {} cores of {model}, at load {load} beforehand", cores::available().len())
}

/// Each core's busy time so far, in hundredths of a second.
fn busy_ticks() -> Vec<f64> {
    let table = std::fs::read_to_string("/proc/stat").expect("/proc is mounted");
    let busy = |line: &str| {
        let ticks: Vec<f64> = line.split(' ').filter_map(|number| number.parse().ok()).collect();
        // User, nice, system, and the two kinds of interrupt.
        [0, 1, 2, 5, 6].iter().map(|&column| ticks[column]).sum()
    };
    table.lines().skip(1).take_while(|line| line.starts_with("cpu")).map(busy).collect()
}

impl Workload {
    /// A pool of fewer than three machines gets further spares, so that there are two holders.
    pub fn start(options: &Options, spares: usize) -> Result<Workload, String> {
        let (ranks_per_core, usual_cores) = match &*options.profile {
            "fine" | "heavy" => (1, 8),
            "large" => (1, 2),
            _ => (16, 1),
        };
        let cores_each = options.cores_each.unwrap_or(usual_cores);
        let machines = options.machines.unwrap_or(if options.is_large() { 9 } else { 24 / cores_each });
        let spares = spares.max(3usize.saturating_sub(machines));
        let slots = options.ranks_a_core.unwrap_or(ranks_per_core) * cores_each;
        println!("{}", describe_host());
        println!(
            "{}: {machines} machines and {spares} spares, each of {cores_each} cores and {slots} ranks",
            options.profile
        );
        if options.idle_cores > 0 {
            println!("each machine has {} more cores, for its agent", options.idle_cores);
        }
        if !options.run_options.is_empty() {
            println!("not the default settings: {}", options.run_options);
        }
        let imitation = Some(&options.imitation).filter(|it| it.imitate).inspect(|it| println!("{it:?}"));
        let (mut solver_options, mut run_options) = (options.solver_options.clone(), options.run_options.clone());
        let pool = if !options.is_large() {
            found(machines + spares, cores_each + options.idle_cores, slots, imitation)?
        } else if imitation.is_some() || options.idle_cores > 0 {
            return Err("the profile `large` takes neither --imitate nor --idle-cores".to_owned());
        } else {
            println!("{:?}", options.large);
            solver_options = format!("{} {solver_options}", options.large.solver_options());
            run_options += " --sync-determinants";
            options.large.found(machines + spares, cores_each, &options.agent_options)?
        };
        Ok(Workload {
            pool,
            machines,
            ranks: machines * slots,
            profile: options.profile.clone(),
            solver_options,
            run_options,
            cores: cores::available()[..machines.div_ceil(options.imitation.machines_a_core.into()) * cores_each]
                .to_vec(),
        })
    }

    /// The solver's command line.
    pub fn ocean(&self, steps: u64) -> String {
        let Workload { profile, ranks, solver_options, .. } = self;
        let solver = match &**profile {
            "deep" | "cartesian" | "transposes" | "particles" => {
                programs::repository().join("build").join(profile).display().to_string()
            }
            _ => format!("{} --profile {profile}", programs::shipped("ocean")),
        };
        format!("{solver} --grid-for {ranks} --steps {steps} {solver_options}").trim_end().to_owned()
    }

    /// Launches the solver on the pool.
    pub fn launch(&self, protect: &str, steps: u64) -> Job {
        self.launch_command(protect, &self.ocean(steps))
    }

    /// Launches any command line on the pool.
    pub fn launch_command(&self, protect: &str, command: &str) -> Job {
        let (ranks, options) = (self.ranks, &self.run_options);
        self.pool.holdfast("run", &format!("-n {ranks} --protect {protect} {options} {command}"))
    }

    /// The events of a small job with as many ranks, until its first save. The next job gets the same places and holders.
    pub fn rehearse(&self) -> History {
        let (ranks, ocean) = (self.ranks, programs::shipped("ocean"));
        let solver = format!("{ocean} --profile small --grid-for {ranks} --steps 1000000");
        let mut job = self.pool.holdfast("run", &format!("-n {ranks} --name rehearsal --checkpoint-every 1s {solver}"));
        job.until_all_saved(ranks);
        self.pool.holdfast("cancel", "rehearsal").finish().succeeded();
        job.finish().history
    }

    /// Times stock MPICH on the same grid and cores, with one rank a core since it spins.
    pub fn time_stock(&self, steps: u64) -> Timing {
        let mut command = std::process::Command::new("mpiexec.mpich");
        command.args(["-n", &self.cores.len().to_string(), "-bind-to", &format!("user:{}", cores::list(&self.cores))]);
        let outcome = self.pool.site.start("stock", command.args(self.ocean(steps).split(' '))).finish().succeeded();
        let timing = Timing::of(&outcome);
        println!("stock MPICH, {steps} steps: {:.2} s ({:.2} s stepping)", timing.seconds, timing.stepping);
        timing
    }

    /// Times `--protect none`, and prints the load that it puts on its machines.
    pub fn time_unprotected(&self, steps: u64) -> Timing {
        let (start, before) = (Instant::now(), busy_ticks());
        let outcome = self.launch("none", steps).finish().succeeded();
        let (seconds, after) = (start.elapsed().as_secs_f64(), busy_ticks());
        let used = self.pool.machines().into_iter().filter(|machine| !outcome.history.ranks_on(machine).is_empty());
        let cores: Vec<_> = used.flat_map(|machine| self.pool.hardware(&machine).cores.clone()).collect();
        let busy = cores.iter().map(|&core| after[core] - before[core]).sum::<f64>() / cores.len() as f64 / seconds;
        println!("--protect none, {steps} steps: {:.2} s, cores {busy:.0}% busy", outcome.elapsed.as_secs_f64());
        outcome.stderr.lines().filter(|line| !line.starts_with("holdfast:")).for_each(|line| println!("    {line}"));
        Timing::of(&outcome)
    }

    /// The number of steps that stock MPICH gets through in about so many seconds.
    pub fn steps_for(&self, seconds: f64) -> u64 {
        let mut steps = 10;
        loop {
            let stepping = self.time_stock(steps).stepping;
            if stepping > 2.0 {
                return (seconds / stepping * steps as f64).ceil() as u64;
            }
            steps *= 5;
        }
    }
}
