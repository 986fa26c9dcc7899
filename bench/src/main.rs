//! The benchmarks. Each prints its report on stdout and its progress on stderr.

mod churn;
mod crowd;
mod drain;
mod goodput;
mod imitation;
mod large;
mod latency;
mod matrix;
mod plot;
mod program;
mod replay;
mod report;
mod scale;
mod stall;
mod statistics;
mod timeline;
mod undisturbed;
mod victims;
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
    /// The phases of one loss, and the time of a replayed step
    Replay(replay::Options),
    /// The solver, protected but undisturbed, against stock MPICH
    Undisturbed(undisturbed::Options),
    /// Any programs that are built for MPICH, protected but undisturbed, against stock MPICH
    Program(program::Options),
    /// One-way times inside a machine against MPICH, and between machines against Open MPI over TCP
    Pingpong(latency::PingPong),
    /// Every kind of MPI traffic at one rank a core, against MPICH 4, MPICH 5 and Open MPI 5
    Matrix(matrix::Options),
    /// The time that `holdfast run -n 8` takes for an empty program
    Launch(latency::Options),
    /// Start-up, memory, connections, coordinator load and stalls, on pools of up to a thousand machines
    Scale(scale::Options),
}

fn main() -> ExitCode {
    let verdict = match Benchmark::parse() {
        Benchmark::Goodput(options) => goodput::measure(&options),
        Benchmark::Analyse(options) => report::analyse(&options),
        Benchmark::Drain(options) => drain::measure(&options),
        Benchmark::Replay(options) => replay::measure(&options),
        Benchmark::Undisturbed(options) => undisturbed::measure(&options),
        Benchmark::Program(options) => program::measure(&options),
        Benchmark::Pingpong(options) => latency::pingpong(&options),
        Benchmark::Matrix(options) => matrix::measure(&options),
        Benchmark::Launch(options) => latency::launch(&options),
        Benchmark::Scale(options) => scale::measure(&options),
    };
    verdict.map_or_else(
        |problem| {
            eprintln!("bench: {problem}");
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    )
}
