//! Every kind of MPI traffic at one rank a core, in several layouts, against three stock MPIs.

use std::collections::BTreeMap;
use std::process::Command;
use std::time::{Duration, Instant};

use clap::ValueEnum;
use holdfast_testbed::job::Job;
use holdfast_testbed::pool::{Hardware, Pool, address_of};
use holdfast_testbed::site::Site;
use holdfast_testbed::{cores, programs};

use crate::statistics::{median, percentile};
use crate::workload::{describe_host, serve_remote_shell};

/// The tests of `matrix.c`. Each line is a job, since some change how the rest of theirs is treated.
const JOBS: [&str; 13] = [
    "latency:8 rate:8 halo:8 barrier allreduce:8 allreduce:4096 bcast:8 allgather:8 alltoall:8 solver:8 work ioverlap:8",
    "halo:64 rows:2048 latency:65536 allreduce:65536 latency:1048576 bandwidth:1048576",
    "overlap:262144 allgather:65536 alltoall:65536",
    "bcast:1048576 allreduce:1048576",
    "allreduce:16777216",
    "solver_timed50:8 solver_timed:8 halo_timed:8",
    "fifty:8 fifty_logged:8",
    "slabs:512",
    "halo_wildcard:8",
    "halo_waitany:8",
    "halo_test:8",
    "halo_ssend:8",
    "fence:512",
];

#[derive(clap::Args)]
pub struct Options {
    /// Machines, and the ranks of each
    #[arg(long, value_delimiter = ',', default_value = "1x8,2x4,4x2,8x1", value_parser = parse_layout)]
    layouts: Vec<Layout>,
    /// Who runs, in turn [default: all]
    #[arg(long, value_delimiter = ',')]
    compare: Vec<Contender>,
    /// Runs of each
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    repeats: u32,
    /// How long each test is timed. In 1.6 s, the logs' memory is being reused
    #[arg(long, default_value_t = 0.1)]
    seconds: f64,
    /// Tests of bench/matrix.c, those of one job in one word [default: all]
    jobs: Vec<String>,
}

#[derive(Clone, Copy)]
struct Layout {
    machines: usize,
    each: usize,
}

fn parse_layout(text: &str) -> Result<Layout, &'static str> {
    let counts = text.split_once('x').and_then(|(machines, each)| Some((machines.parse().ok()?, each.parse().ok()?)));
    let layout = counts.map(|(machines, each)| Layout { machines, each });
    layout.filter(|it| it.ranks() > 0 && it.ranks() % 2 == 0).ok_or("write it as 2x4, with an even number of ranks")
}

impl Layout {
    fn ranks(self) -> usize {
        self.machines * self.each
    }

    /// A checkpoint needs three machines, so small layouts get some without ranks, on the spare cores if there are any.
    fn pool(self) -> Result<Pool, String> {
        let all = cores::available();
        let (own, rest) = all.split_at_checked(self.ranks()).ok_or("there are fewer cores than ranks")?;
        let rest = if rest.is_empty() { own } else { rest };
        let with_slots = own.chunks(self.each).map(|cores| (cores, self.each)).chain(std::iter::repeat((rest, 0)));
        let hardware = |(cores, slots): (&[usize], usize)| Hardware {
            cores: cores.to_vec(),
            agent_options: format!("--slots {slots}"),
            disk_size: None,
        };
        let pool = Pool::found(Site::open(rest), &Vec::from_iter(with_slots.take(self.machines.max(3)).map(hardware)));
        // BBR would hold back the others' bursts. Holdfast leaves it by itself.
        pool.machines().iter().for_each(|it| pool.host(it).script("sysctl -q net.ipv4.tcp_congestion_control=reno"));
        Ok(pool)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
enum Contender {
    Mpich4,
    /// Over UCX
    Mpich5,
    /// Over libfabric
    Mpich5Ofi,
    OpenMpi5,
    /// Holdfast with default settings
    Protected,
    /// With --sync-determinants, as a large job runs
    Syncing,
    Unprotected,
}

fn other_mpi(path: &str) -> String {
    programs::repository().join("build/other-mpis").join(path).display().to_string()
}

impl Contender {
    fn compile(self, site: &Site) -> Result<(), String> {
        let compiler = match self {
            Contender::Mpich5 | Contender::Mpich5Ofi => other_mpi("mpich/bin/mpicc"),
            Contender::OpenMpi5 => other_mpi("openmpi/bin/mpicc"),
            _ => "mpicc.mpich".into(),
        };
        programs::compile_with(&compiler, "bench/matrix.c", &site.path(format!("work/{self:?}")))
    }

    fn start(self, pool: &Pool, layout: Layout, arguments: &str) -> Job {
        let (ranks, program) = (layout.ranks().to_string(), format!("./{self:?} {arguments}"));
        let ours = |options| pool.holdfast("run", &format!("-n {ranks} {options} {program}"));
        match self {
            Contender::Protected => ours(""),
            Contender::Syncing => ours("--sync-determinants"),
            Contender::Unprotected => ours("--protect none"),
            _ => {
                let cores = cores::list(&cores::available()).replace(',', " ");
                let bound = format!("c=({cores}); exec taskset -c ${{c[${{PMI_RANK:-$PMIX_RANK}}]}} {program}");
                pool.site.start("rival", self.launcher(pool, layout).args(["-n", &ranks, "bash", "-c", &bound]))
            }
        }
    }

    /// A stock MPI's, for shared memory inside a machine and TCP between them.
    fn launcher(self, pool: &Pool, Layout { machines, each }: Layout) -> Command {
        let hosts =
            Vec::from_iter((1..=machines).map(|at| format!("{}:{each}", address_of(&format!("m{at}"))))).join(",");
        let shell = pool.site.path("remote-shell").display().to_string();
        let ucx = format!("UCX_TLS=self,sm{} UCX_NET_DEVICES=eth0", if machines > 1 { ",tcp" } else { "" });
        let hydra = format!("-iface eth0 -hosts {hosts} -launcher rsh -launcher-exec {shell}");
        let (newer, open) = (other_mpi("mpich/bin/mpiexec.hydra"), other_mpi("openmpi/bin/mpiexec"));
        let line = match self {
            Contender::Mpich4 => format!("{ucx} mpiexec.mpich {hydra}"),
            Contender::Mpich5 => format!("{ucx} MPIR_CVAR_CH4_NETMOD=ucx {newer} {hydra}"),
            Contender::Mpich5Ofi => {
                format!("MPIR_CVAR_CH4_NETMOD=ofi FI_PROVIDER=tcp FI_TCP_IFACE=eth0 {newer} {hydra}")
            }
            _ => format!(
                "{open} --allow-run-as-root --host {hosts} --bind-to none --prtemca plm_ssh_agent {shell} --prtemca \
                 plm_ssh_no_tree_spawn 1 --mca pml ob1 --mca btl self,sm,tcp --mca btl_tcp_if_include eth0"
            ),
        };
        let mut command = pool.site.command(pool.host("m1"), "env");
        command.args(line.split(' '));
        command
    }
}

/// The microseconds of each test. Over TCP a stock MPI may hang, in a test or in `MPI_Finalize`.
fn results(mut job: Job, who: Contender, limit: Duration) -> Vec<(String, f64)> {
    let began = Instant::now();
    while who < Contender::Protected && !job.ended() && !job.stdout().contains("OK\n") && began.elapsed() < limit {
        std::thread::sleep(Duration::from_millis(20));
    }
    if who < Contender::Protected && !job.stdout().contains("OK\n") {
        eprintln!("{who:?} has not finished: {}", job.stderr().lines().next().unwrap_or("it hangs"));
    }
    let printed = if who < Contender::Protected { job.stdout() } else { job.finish().succeeded().stdout };
    let result = |line: &str| {
        let mut words = line.strip_prefix("RESULT ")?.split(' ');
        Some((words.next()?.into(), words.next()?.parse().ok()?))
    };
    printed.lines().filter_map(result).collect()
}

fn row(test: &str, times: &BTreeMap<Contender, Vec<f64>>, columns: &[Contender]) -> String {
    let best = times.range(..Contender::Protected).map(|(_, runs)| median(runs)).min_by(f64::total_cmp);
    let cell = |who: &Contender| {
        let Some(runs) = times.get(who) else { return "no result".into() };
        let (middle, least, most) = (median(runs), percentile(runs, 0.0), percentile(runs, 1.0));
        let ratio = best.filter(|_| *who >= Contender::Protected).map(|best| format!(" **{:.2}x**", middle / best));
        let digits = if middle < 100.0 { 2 } else { 0 };
        format!("{middle:.digits$} ({least:.digits$}-{most:.digits$}){}", ratio.unwrap_or_default())
    };
    format!("| {test} | {} |", Vec::from_iter(columns.iter().map(cell)).join(" | "))
}

pub fn measure(options: &Options) -> Result<(), String> {
    println!("{}\nMicroseconds: the median (and range), and its ratio to the best stock MPI's", describe_host());
    let columns = if options.compare.is_empty() { Contender::value_variants() } else { &options.compare };
    let jobs = if options.jobs.is_empty() { &JOBS.map(String::from)[..] } else { &options.jobs };
    let limit = Duration::from_secs_f64(20.0 + 100.0 * options.seconds);
    for &layout in &options.layouts {
        let (pool, mut times) = (layout.pool()?, BTreeMap::<String, BTreeMap<_, Vec<_>>>::new());
        let _servers = serve_remote_shell(&pool)?;
        columns.iter().try_for_each(|who| who.compile(&pool.site))?;
        println!(
            "\n| {}x{} |{}",
            layout.machines,
            layout.each,
            String::from_iter(columns.iter().map(|it| format!(" {it:?} |")))
        );
        println!("|{}", " --- |".repeat(columns.len() + 1));
        for tests in jobs {
            for &who in (0..options.repeats).flat_map(|_| columns) {
                let job = who.start(&pool, layout, &format!("{} {tests}", options.seconds));
                for (test, time) in results(job, who, limit) {
                    times.entry(test).or_default().entry(who).or_default().push(time);
                }
            }
            tests
                .split(' ')
                .for_each(|test| println!("{}", row(test, &times.remove(test).unwrap_or_default(), columns)));
        }
    }
    Ok(())
}
