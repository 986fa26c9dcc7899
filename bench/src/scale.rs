//! What grows with the size of a job: one pool after another, of up to a thousand machines on this host.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use holdfast_testbed::event::{History, Kind};
use holdfast_testbed::job::Job;
use holdfast_testbed::programs;
use holdfast_testbed::wait::unix_time;

use crate::crowd::{self, Crowd};
use crate::plot;
use crate::stall::{Loss, stall};
use crate::statistics::median;
use crate::workload::describe_host;

const SLOTS: usize = 16;
/// No phase of a run may take longer, so that one which hangs needs nobody to stop it.
const PHASE_LIMIT: Duration = Duration::from_secs(900);

#[derive(clap::Args)]
pub struct Options {
    /// The sizes of the pools, without their spares; with none, only the plots are drawn
    #[arg(long, value_delimiter = ',', num_args = 0.., default_value = "16,64,256,1000")]
    machines: Vec<usize>,
    /// A fixed patience for the agents [default: theirs, which grows with the queue for the host's cores]
    #[arg(long)]
    patience: Option<String>,
    /// The job's checkpoint interval
    #[arg(long, default_value = "15s")]
    checkpoint_every: String,
    /// Machines to lose one at a time
    #[arg(long, default_value_t = 2)]
    singles: usize,
    /// Machines to lose at once after that, but at most an eighth of the pool
    #[arg(long, default_value_t = 20)]
    burst: usize,
    /// The solver's steps times the number of machines; doubled for another run if the job ends before the losses
    #[arg(long, default_value_t = 40_000)]
    work: usize,
    /// Picks the machines that are lost
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Further options for `holdfast run`, in one argument
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    run_options: String,
    /// Where the logs, the figures and the plots go. Figures that are there for other sizes are plotted too
    #[arg(long, default_value = "build/scale")]
    folder: PathBuf,
    /// Where the plot goes, such as journal/scale.svg [default: scale.svg in the folder]
    #[arg(long)]
    plot: Option<PathBuf>,
}

/// Why a size has not been measured to the end.
enum Mishap {
    /// The job succeeded before all the losses had been dealt.
    TooShort,
    Failed(String),
}

impl<Text: Into<String>> From<Text> for Mishap {
    fn from(text: Text) -> Mishap {
        Mishap::Failed(text.into())
    }
}

/// One size's figures, which are printed and written down as they come.
struct Figures {
    path: PathBuf,
    lines: String,
}

impl Figures {
    fn note(&mut self, name: &str, value: f64) {
        println!("    {name}: {value:.2}");
        self.lines += &format!("{name}\t{value:.3}\n");
        std::fs::write(&self.path, &self.lines).expect("the folder is ours");
    }

    fn note_spread(&mut self, name: &str, values: &[f64]) {
        self.note(&format!("{name}, median"), median(values));
        self.note(&format!("{name}, most"), values.iter().copied().fold(0.0, f64::max));
    }
}

pub fn measure(options: &Options) -> Result<(), String> {
    crowd::enter_namespaces()?;
    crowd::guard_host();
    println!("{}; --checkpoint-every {} {}", describe_host(), options.checkpoint_every, options.run_options);
    let verdict = options.machines.iter().try_for_each(|&machines| {
        for work in [1, 2, 4, 8].map(|factor| factor * options.work) {
            match measure_size(options, machines, work) {
                Ok(()) => return Ok(()),
                Err(Mishap::TooShort) => println!("    the job has ended before the losses"),
                Err(Mishap::Failed(problem)) => return Err(problem),
            }
        }
        Err("the job keeps ending before the losses; raise --work".into())
    });
    let plot = options.plot.clone().unwrap_or_else(|| options.folder.join("scale.svg"));
    plot::draw(&options.folder, &plot).map_err(|error| format!("cannot plot: {error}")).and(verdict)
}

/// Waits for the event that `is_last`, and returns its time. Each is looked at once.
fn until(job: &mut Job, from: usize, what: &str, mut is_last: impl FnMut(&Kind) -> bool) -> Result<f64, Mishap> {
    let (mut seen, began) = (from, Instant::now());
    while began.elapsed() < PHASE_LIMIT {
        let ended = job.ended();
        for event in &job.history().0[seen..] {
            seen += 1;
            if is_last(&event.kind) {
                return Ok(event.time);
            } else if event.kind == (Kind::Finished { exit_code: 0 }) {
                return Err(Mishap::TooShort);
            }
        }
        if ended {
            return Err(format!("the job failed before {what}:\n{}", job.stderr()).into());
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    Err(format!("{PHASE_LIMIT:?} have passed before {what}:\n{}", job.stderr()).into())
}

/// Machines that are full of ranks, chosen at random among those whose loss together leaves every rank a copy.
fn choose_victims(history: &History, count: usize, random: &mut fastrand::Rng) -> Vec<String> {
    let (placement, saved) = (history.placement(), history.last_saved());
    let gone: BTreeSet<_> = history.lost().collect();
    let set = |rank| saved[rank].1.iter().chain([&placement[rank].machine]).map(String::as_str).collect::<Vec<_>>();
    let sets: BTreeSet<_> = placement.keys().map(set).collect();
    let mut hosts: Vec<_> = placement.values().map(|rank| &*rank.machine).collect();
    hosts.sort();
    let full = hosts.chunk_by(|a, b| a == b).filter(|ranks| ranks.len() >= SLOTS);
    let mut hosts: Vec<_> = full.map(|ranks| ranks[0]).collect();
    random.shuffle(&mut hosts);
    let mut victims = Vec::new();
    for host in hosts {
        let is_dead = |machine: &&str| *machine == host || victims.contains(machine) || gone.contains(machine);
        if victims.len() < count && !sets.iter().any(|set| set.iter().all(is_dead)) {
            victims.push(host);
        }
    }
    victims.into_iter().map(str::to_owned).collect()
}

/// Silences machines, and waits until their ranks have caught up. Returns the longest stall, and its detection.
fn lose(crowd: &mut Crowd, job: &mut Job, victims: &[String]) -> Result<(f64, f64), Mishap> {
    let (from, time) = (job.history().0.len(), unix_time());
    crowd.silence(victims);
    // Ranks may have moved since the last event, so later events put right which were there.
    let (mut unnoticed, mut replaying) = (BTreeSet::from_iter(victims), BTreeSet::new());
    let placement = job.history().placement().into_values();
    replaying.extend(placement.filter(|at| victims.contains(&at.machine)).map(|at| at.rank));
    until(job, from, "the lost ranks had caught up", |kind| {
        match kind {
            Kind::Lost { machine } => _ = unnoticed.remove(machine),
            Kind::Replaced { rank, .. } => _ = replaying.insert(*rank),
            Kind::Moved(at) if victims.contains(&at.machine) => _ = replaying.insert(at.rank),
            Kind::Moved(at) => _ = replaying.remove(&at.rank),
            Kind::CaughtUp { rank, .. } => _ = replaying.remove(rank),
            _ => {}
        }
        unnoticed.is_empty() && replaying.is_empty()
    })?;
    crowd.bury();
    let stalls = victims.iter().filter_map(|machine| stall(job.history(), &Loss { time, machine: machine.clone() }));
    let longest = stalls.max_by(|a, b| a.total().total_cmp(&b.total())).ok_or("no rank was restored")?;
    println!("    {} lost: {longest:.2?}", victims.len());
    Ok((longest.total(), longest.detect))
}

/// The percentage of a core that each agent uses over a few seconds.
fn processor_use(crowd: &Crowd) -> Vec<f64> {
    let read = |agent: &std::process::Child| (crowd::processor_time(agent.id()), Instant::now());
    let before: Vec<_> = crowd.agents.values().map(read).collect();
    std::thread::sleep(Duration::from_secs(3));
    let after = crowd.agents.values().map(read);
    after.zip(before).map(|(end, start)| 100.0 * (end.0 - start.0) / (end.1 - start.1).as_secs_f64()).collect()
}

fn note_sizes(crowd: &Crowd, figures: &mut Figures) {
    let agents: Vec<_> = crowd.agents.values().map(|agent| agent.id()).collect();
    let private = |process: u32| crowd::number_in(&format!("/proc/{process}/status"), "RssAnon:") / 1000.0;
    let ranks = agents.iter().flat_map(|agent| crowd::children(*agent)).filter(|child| child.name != "etcd");
    figures.note_spread("private MB a rank", &ranks.map(|rank| private(rank.id)).collect::<Vec<_>>());
    figures.note_spread("private MB an agent", &agents.iter().map(|agent| private(*agent)).collect::<Vec<_>>());
    let sockets: Vec<_> = agents.iter().map(|agent| crowd::sockets(*agent) as f64).collect();
    figures.note_spread("sockets an agent", &sockets);
}

/// Silences machines singly and then in a burst, and returns their names.
fn lose_machines(
    options: &Options,
    burst: usize,
    crowd: &mut Crowd,
    job: &mut Job,
    figures: &mut Figures,
) -> Result<BTreeSet<String>, Mishap> {
    let (mut random, mut silenced) = (fastrand::Rng::with_seed(options.seed), BTreeSet::new());
    for (count, rounds, name) in [(1, options.singles, "one loss"), (burst, usize::from(burst > 0), "a burst")] {
        let (mut stalls, mut rests) = (Vec::new(), Vec::new());
        for _ in 0..rounds {
            let victims = choose_victims(job.history(), count, &mut random);
            let (stall, detect) = lose(crowd, job, &victims)?;
            silenced.extend(victims);
            stalls.push(stall);
            rests.push(stall - detect);
        }
        if rounds > 0 {
            figures.note(&format!("seconds of stall, {name}"), median(&stalls));
            figures.note(&format!("stall after detection in seconds, {name}"), median(&rests));
        }
    }
    Ok(silenced)
}

fn measure_size(options: &Options, machines: usize, work: usize) -> Result<(), Mishap> {
    let (ranks, burst) = (machines * SLOTS, options.burst.min(machines / 8));
    let (spares, steps) = (options.singles + burst, work.div_ceil(machines));
    let patience = options.patience.as_ref().map_or(String::new(), |patience| format!("--patience {patience}"));
    println!("{machines} machines and {spares} spares, {ranks} ranks, {steps} steps {patience}");
    let folder = std::path::absolute(options.folder.join(machines.to_string())).map_err(|error| error.to_string())?;
    let mut figures = Figures { path: folder.join("figures.tsv"), lines: String::new() };
    // A quarter of the small profile's cells a rank.
    let ocean = programs::shipped("ocean");
    let arguments = format!("--profile small --grid-for {} --steps {steps} --report-every 1", ranks / 4);

    let began = unix_time();
    let agent_options = format!("--slots {SLOTS} --cores 1 --memory 4G {patience}");
    let mut crowd = Crowd::found(machines + spares, &agent_options, &folder)?;
    figures.note("seconds to form the pool", unix_time() - began);
    std::thread::sleep(Duration::from_secs(2));
    figures.note_spread("% of a core an idle agent", &processor_use(&crowd));

    let launched = unix_time();
    let run_options = format!("-n {ranks} --checkpoint-every {} {}", options.checkpoint_every, options.run_options);
    let mut job = crowd.holdfast("run", &format!("{run_options} {ocean} {arguments}"));
    // After a false alarm, a rank's first process to be heard of may be a restored one.
    let mut running = BTreeSet::new();
    let started = until(&mut job, 0, "all ranks had started", |kind| match kind {
        Kind::Started(at) | Kind::Restored { incarnation: at, .. } => running.insert(at.rank) && running.len() == ranks,
        _ => false,
    })?;
    figures.note("seconds to start the ranks", started - launched);
    let decrees = |crowd: &Crowd| (crowd.patient_status().decrees, unix_time());
    let launcher = job.id();
    let (before, launcher_before) = (decrees(&crowd), crowd::processor_time(launcher));
    let mut saved = BTreeSet::new();
    let all_saved = until(
        &mut job,
        0,
        "all ranks were saved",
        |kind| matches!(kind, Kind::Saved { rank, .. } if saved.insert(*rank) && saved.len() == ranks),
    )?;
    figures.note("seconds until all are saved", all_saved - launched);
    note_sizes(&crowd, &mut figures);
    let steady = decrees(&crowd);
    let launcher_share = (crowd::processor_time(launcher) - launcher_before) / (steady.1 - before.1);
    figures.note("launcher, % of a core", 100.0 * launcher_share);
    figures.note("launcher, sockets", crowd::sockets(launcher) as f64);
    figures.note("decrees a second, steady", (steady.0 - before.0) as f64 / (steady.1 - before.1));

    let mut silenced = lose_machines(options, burst, &mut crowd, &mut job, &mut figures)?;
    let churned = decrees(&crowd);
    figures.note("decrees a second, under losses", (churned.0 - steady.0) as f64 / (churned.1 - steady.1));

    until(&mut job, 0, "its end", |kind| matches!(kind, Kind::Finished { .. }))?;
    let outcome = job.finish().succeeded();
    figures.note("decrees for each loss", (decrees(&crowd).0 - steady.0) as f64 / spares.max(1) as f64);
    figures.note("seconds in all", outcome.elapsed.as_secs_f64());
    let false_alarms: Vec<_> = outcome.history.lost().filter(|machine| !silenced.remove(*machine)).collect();
    figures.note("false alarms", false_alarms.len() as f64);
    for machine in false_alarms {
        println!("    {machine} was given up alive; see {}", folder.join(format!("{machine}.log")).display());
    }
    drop(crowd);
    let stock = Command::new("mpiexec.mpich").args(["-n", "1", &ocean]).args(arguments.split(' ')).output();
    let expected = stock.map_err(|error| format!("cannot run stock MPICH: {error}"))?.stdout;
    if expected != outcome.stdout.as_bytes() {
        return Err(format!("the output differs from stock MPICH's; it is in {}", folder.display()).into());
    }
    println!("    the output is right");
    Ok(())
}
