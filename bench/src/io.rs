//! A snapshot of all ranks, written or read on one host, against stock MPICH on the same disk.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use holdfast_testbed::job::Job;
use holdfast_testbed::pool::{Hardware, Pool};
use holdfast_testbed::site::Site;
use holdfast_testbed::{cores, process, programs};

use crate::statistics::{median, with_all};
use crate::workload::describe_host;

const MIB: f64 = (1 << 20) as f64;

#[derive(clap::Args)]
pub struct Options {
    #[arg(short = 'n', long, default_value_t = 256)]
    ranks: usize,
    /// The ranks are divided among so many machines, which share the cores
    #[arg(long, default_value_t = 4)]
    machines: usize,
    /// What each rank writes, in MiB
    #[arg(long, default_value_t = 64)]
    each: usize,
    /// Runs of each, taken alternately
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    repeats: u32,
    /// Each rank syncs its file before it closes it
    #[arg(long)]
    sync: bool,
    /// Further options of `holdfast run`
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    with: String,
    /// A shape of bench/io.c, and the KiB of one call
    #[arg(default_values = ["each:1024", "each:65536", "stdio:8", "one:1024", "independent:1024", "collective:65536", "read:1024"])]
    shapes: Vec<String>,
}

#[derive(Default)]
struct Runs {
    /// From the first open to the last close, and to the end of the next file call; and from the launch to the end.
    seconds: Vec<f64>,
    settled_seconds: Vec<f64>,
    whole_seconds: Vec<f64>,
    /// The most that the host's memory has grown, without its cache of files; and the most that the launcher had.
    host_bytes: f64,
    launcher_bytes: f64,
}

/// The sum of these lines of a table in `/proc`.
fn bytes_in(table: &str, keys: &[&str]) -> f64 {
    let table = fs::read_to_string(table).unwrap_or_default();
    let size = |key: &&str| table.split_once(key)?.1.split_whitespace().next()?.parse::<f64>().ok();
    1024.0 * keys.iter().filter_map(size).sum::<f64>()
}

impl Runs {
    fn add(&mut self, start: impl FnOnce() -> Job) -> Result<(), String> {
        let used = || bytes_in("/proc/meminfo", &["AnonPages:", "Shmem:"]);
        let (before, began, mut job) = (used(), Instant::now(), start());
        let mut launcher = None;
        while !job.ended() {
            launcher = launcher.or_else(|| process::child_of(job.id()));
            let status = format!("/proc/{}/status", launcher.as_ref().map_or(0, |it| it.id));
            self.host_bytes = self.host_bytes.max(used() - before);
            self.launcher_bytes = self.launcher_bytes.max(bytes_in(&status, &["VmHWM:"]));
            std::thread::sleep(Duration::from_millis(20));
        }
        self.whole_seconds.push(began.elapsed().as_secs_f64());
        let stdout = job.finish().succeeded().stdout;
        let [closed, settled] = stdout.split_whitespace().flat_map(str::parse).collect::<Vec<_>>()[..] else {
            return Err(format!("the program has printed {stdout:?}"));
        };
        self.seconds.push(closed);
        self.settled_seconds.push(settled);
        Ok(())
    }
}

fn compare(options: &Options, pool: &Pool, program: &str, row: &str) -> Result<(), String> {
    let (shape, piece) = row.split_once(':').ok_or(format!("{row} should be like each:1024"))?;
    let sync = if options.sync { "sync" } else { "" };
    let line = |shape| format!("-n {} {program} {shape} {} {piece} {sync}", options.ranks, options.each);
    let stock = |shape| {
        let mut command = pool.site.command(&pool.site.desk, "mpiexec.mpich");
        pool.site.start("rival", command.args(line(shape).split_whitespace()))
    };
    let ours = |shape| pool.holdfast("run", &format!("{} {}", options.with, line(shape)));
    let clear = || Command::new("find").arg(pool.site.path("work")).args(["-mindepth", "1", "-delete"]).status();
    if shape == "read" {
        ours("one").finish().succeeded();
    }
    let (mut theirs, mut own) = (Runs::default(), Runs::default());
    for _ in 0..options.repeats {
        for (runs, start) in [(&mut theirs, &stock as &dyn Fn(_) -> Job), (&mut own, &ours)] {
            runs.add(|| start(shape))?;
            if shape != "read" {
                clear().map_err(|error| error.to_string())?;
            }
        }
    }
    clear().map_err(|error| error.to_string())?;
    println!(
        "{row}: {:.2} of MPICH's rate, {} s against {} s; settled {:.2} s; launch to end {:.1} s against {:.1} s; \
         host {:.0} MiB against {:.0}, launcher {:.0}",
        median(&theirs.seconds) / median(&own.seconds),
        with_all(&own.seconds),
        with_all(&theirs.seconds),
        median(&own.settled_seconds),
        median(&own.whole_seconds),
        median(&theirs.whole_seconds),
        own.host_bytes / MIB,
        theirs.host_bytes / MIB,
        own.launcher_bytes / MIB,
    );
    Ok(())
}

pub fn measure(options: &Options) -> Result<(), String> {
    println!("{}", describe_host());
    let (cores, slots) = (cores::available(), options.ranks.div_ceil(options.machines.max(1)));
    let hardware = Hardware { cores: cores.clone(), agent_options: format!("--slots {slots}"), disk_size: None };
    let pool = Pool::found(Site::open(&cores), &vec![hardware; options.machines.max(3)]);
    let program = programs::compile("bench/io.c", &pool.site.path(""));
    options.shapes.iter().try_for_each(|row| compare(options, &pool, &program, row))
}
