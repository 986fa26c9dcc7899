//! One module for each of the command's verbs.

mod agent;
mod attach;
mod chaos;
mod check;
mod doctor;
mod drain;
mod init;
mod jobs;
mod logs;
mod plan;
mod rebuild;
mod report;
mod restart;
mod run;
mod status;
mod top;

use std::process::ExitCode;

use anyhow::Result;

use crate::console::print;
use crate::launch::exit_code;

#[derive(clap::Subcommand)]
pub enum Command {
    Run(run::Run),
    Attach(attach::Attach),
    Restart(restart::Restart),
    Logs(logs::Logs),
    Jobs(jobs::Jobs),
    /// End jobs, and delete their checkpoints
    Cancel(jobs::Chosen),
    /// Stop jobs where they are. They keep their machines and memory, and use no processor
    Suspend(jobs::Chosen),
    /// Let suspended jobs go on
    Resume(jobs::Chosen),
    Status(status::Status),
    Top(top::Top),
    Report(report::Report),
    Plan(plan::Plan),
    Check(check::Check),
    Chaos(chaos::Chaos),
    Doctor(doctor::Doctor),
    Agent(agent::Agent),
    Init(init::Init),
    Drain(drain::Drain),
    Rebuild(rebuild::Rebuild),
    /// Print a script that completes this command in a shell
    Completions {
        shell: clap_complete::Shell,
    },
}

impl Command {
    /// `grammar` describes the whole command line.
    pub fn run(self, grammar: fn() -> clap::Command) -> Result<ExitCode> {
        match self {
            Command::Run(command) => return command.run(),
            Command::Attach(command) => return command.run().map(exit_code),
            Command::Restart(command) => return command.run().map(exit_code),
            Command::Logs(command) => command.run()?,
            Command::Jobs(command) => command.run()?,
            Command::Cancel(jobs) => jobs.cancel()?,
            Command::Suspend(jobs) => jobs.set_suspended(true)?,
            Command::Resume(jobs) => jobs.set_suspended(false)?,
            Command::Status(command) => command.run()?,
            Command::Top(command) => command.run()?,
            Command::Report(command) => command.run()?,
            Command::Plan(command) => command.run()?,
            Command::Check(command) => return command.run(),
            Command::Chaos(command) => return command.run().map(exit_code),
            Command::Doctor(command) => return command.run(),
            Command::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut grammar(), "holdfast", &mut script);
                print(String::from_utf8(script)?.trim_end());
            }
            Command::Agent(command) => command.run()?,
            Command::Init(command) => command.run()?,
            Command::Drain(command) => command.run()?,
            Command::Rebuild(command) => command.run()?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
