//! The benchmarks. Each prints its report on stdout and its progress on stderr.

mod churn;
mod crowd;
mod drain;
mod goodput;
mod io;
mod latency;
mod plot;
mod program;
mod replay;
mod report;
mod scale;
mod stall;
mod statistics;
mod time_plot;
mod timeline;
mod undisturbed;
mod workload;

use std::process::ExitCode;

use clap::Parser;

/// Measures the build in dist/, or the one that HOLDFAST_DIST names.
#[derive(Parser)]
#[command(name = "bench/run")]
enum Benchmark {
    /// Goodput of the solver on a pool that silently loses machines
    Goodput(goodput::Options),
    /// Stalls, promises and goodput of a run made elsewhere, from its events and a list of its losses
    Analyse(report::Options),
    /// The time and the stall for draining a machine, or the speed after shrinking to half and growing back
    Drain(drain::Options),
    /// How much faster than they first ran a lost machine's ranks replay
    Replay(replay::Options),
    /// The solver, protected but undisturbed, against stock MPICH
    Undisturbed(undisturbed::Options),
    /// Any programs that are built for MPICH, protected but undisturbed, against stock MPICH
    Program(program::Options),
    /// A snapshot of 16 GB by 256 ranks, in several ways, against stock MPICH on the same disk
    Io(io::Options),
    /// One-way times inside a machine against MPICH, and between machines against Open MPI over TCP
    Pingpong(latency::PingPong),
    /// The time that `holdfast run -n 8` takes for an empty program
    Launch(latency::Options),
    /// Start-up, memory, connections, coordinator load and stalls, on pools of up to a thousand machines
    Scale(scale::Options),
    /// Draws where the time of some runs has gone, from a table of their accounts
    PlotTime(time_plot::Options),
}

fn main() -> ExitCode {
    let verdict = match Benchmark::parse() {
        Benchmark::Goodput(options) => goodput::measure(&options),
        Benchmark::Analyse(options) => report::analyse(&options),
        Benchmark::Drain(options) => drain::measure(&options),
        Benchmark::Replay(options) => replay::measure(&options),
        Benchmark::Undisturbed(options) => undisturbed::measure(&options),
        Benchmark::Program(options) => program::measure(&options),
        Benchmark::Io(options) => io::measure(&options),
        Benchmark::Pingpong(options) => latency::pingpong(&options),
        Benchmark::Launch(options) => latency::launch(&options),
        Benchmark::Scale(options) => scale::measure(&options),
        Benchmark::PlotTime(options) => time_plot::draw(&options).map_err(|error| error.to_string()),
    };
    verdict.map_or_else(
        |problem| {
            eprintln!("bench: {problem}");
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    )
}
