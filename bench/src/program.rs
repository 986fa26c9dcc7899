//! Any MPI program, protected and undisturbed, against stock MPICH on the same cores and links.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use holdfast_testbed::job::Job;
use holdfast_testbed::pool::{Pool, address_of};

use crate::statistics::{median, with_all};
use crate::workload::{checkpoints_saved, describe_host, one_machine, pinned_pool, serve_remote_shell};

#[derive(clap::Args)]
pub struct Options {
    /// Each has a core to itself
    #[arg(short = 'n', long, default_value_t = 4)]
    ranks: usize,
    /// The ranks are divided among so many machines, between which stock MPICH uses TCP. Give --expect with it
    #[arg(long, default_value_t = 1)]
    machines: usize,
    /// Runs of each, taken alternately
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    repeats: u32,
    /// A folder whose files each run finds in its directory
    #[arg(long)]
    inputs: Option<PathBuf>,
    /// Text that each run must print
    #[arg(long)]
    expect: Option<String>,
    /// Further options of `holdfast run`
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    with: String,
    /// Programs that are built for MPICH, each with its arguments in one word
    #[arg(required = true)]
    programs: Vec<String>,
}

fn lay_out(folder: &Path, inputs: Option<&Path>) -> Result<(), String> {
    let mut script = Command::new("sh");
    script.args(["-c", r#"find "$0" -mindepth 1 -delete && if [ -n "$1" ]; then cp -RL "$1"/. "$0"; fi"#]);
    let status = script.arg(folder).arg(inputs.unwrap_or(Path::new(""))).status();
    status.is_ok_and(|status| status.success()).then_some(()).ok_or_else(|| "cannot copy the inputs".into())
}

/// The ratio of the median times, each from the launch to the end.
fn compare(options: &Options, pool: &Pool, program: &str) -> Result<f64, String> {
    let ranks = options.ranks.to_string();
    let stock = || {
        let mut command = pool.site.command(pool.host("m1"), "mpiexec.mpich");
        if options.machines > 1 {
            let slots = options.ranks / options.machines;
            let hosts: Vec<_> =
                (1..=options.machines).map(|at| format!("{}:{slots}", address_of(&format!("m{at}")))).collect();
            command.env("UCX_TLS", "tcp,self").env("UCX_NET_DEVICES", "eth0");
            command.args(["-iface", "eth0", "-hosts", &hosts.join(","), "-launcher", "rsh", "-launcher-exec"]);
            command.arg(pool.site.path("remote-shell"));
        }
        pool.site.start("rival", command.args(["-n", &ranks]).args(program.split_whitespace()))
    };
    let ours = || pool.holdfast("run", &format!("-n {ranks} {} {program}", options.with));
    let (mut times, mut saved) = ([Vec::new(), Vec::new()], Vec::new());
    for _ in 0..options.repeats {
        for (who, start) in [&stock as &dyn Fn() -> Job, &ours].into_iter().enumerate() {
            lay_out(&pool.site.path("work"), options.inputs.as_deref())?;
            let (began, mut job) = (Instant::now(), start());
            // Over TCP, stock MPICH may hang in MPI_Finalize. So its time ends a little early, with its result.
            if let Some(text) = options.expect.as_ref().filter(|_| who == 0 && options.machines > 1) {
                job.until("stock MPICH had printed its result", |job| job.stdout().contains(text));
                times[who].push(began.elapsed().as_secs_f64());
                continue;
            }
            let outcome = job.finish().succeeded();
            if let Some(text) = options.expect.as_ref().filter(|text| !outcome.stdout.contains(*text)) {
                return Err(format!("{program} has not printed {text:?}:\n{}", outcome.stdout));
            }
            times[who].push(outcome.elapsed.as_secs_f64());
            saved.extend((who == 1).then(|| checkpoints_saved(&outcome, options.ranks)));
        }
    }
    let (ratio, name) = (median(&times[1]) / median(&times[0]), program.rsplit('/').next().unwrap_or(program));
    println!("{name}: {ratio:.3}x, {} s against {} s; saved {saved:?}", with_all(&times[1]), with_all(&times[0]));
    Ok(ratio)
}

pub fn measure(options: &Options) -> Result<(), String> {
    println!("{}", describe_host());
    let (slots, mut product) = (options.ranks / options.machines.max(1), 1.0);
    let pool = match options.machines {
        1 => one_machine(options.ranks)?,
        machines if machines * slots == options.ranks => pinned_pool(machines.max(3), slots, slots)?,
        _ => return Err("the machines must have the same number of ranks".into()),
    };
    let _servers = serve_remote_shell(&pool)?;
    for program in &options.programs {
        let absolute = std::path::absolute(program).map_err(|error| error.to_string())?;
        product *= compare(options, &pool, &absolute.display().to_string())?;
    }
    println!("geometric mean: {:.3}x", product.powf(1.0 / options.programs.len() as f64));
    Ok(())
}
