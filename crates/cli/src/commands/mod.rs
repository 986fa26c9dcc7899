//! One module for each of the command's verbs.

mod agent;
mod attach;
mod drain;
mod init;
mod jobs;
mod logs;
mod rebuild;
mod run;
mod status;

use std::process::ExitCode;

use anyhow::Result;

use crate::launch::exit_code;

#[derive(clap::Subcommand)]
pub enum Command {
    Run(run::Run),
    Attach(attach::Attach),
    Logs(logs::Logs),
    Jobs(jobs::Jobs),
    /// End jobs, and delete their checkpoints
    Cancel(jobs::Chosen),
    /// Stop jobs where they are. They keep their machines and memory, and use no processor
    Suspend(jobs::Chosen),
    /// Let suspended jobs go on
    Resume(jobs::Chosen),
    Status(status::Status),
    Agent(agent::Agent),
    Init(init::Init),
    Drain(drain::Drain),
    Rebuild(rebuild::Rebuild),
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Command::Run(command) => return command.run(),
            Command::Attach(command) => return command.run().map(exit_code),
            Command::Logs(command) => command.run()?,
            Command::Jobs(command) => command.run()?,
            Command::Cancel(jobs) => jobs.cancel()?,
            Command::Suspend(jobs) => jobs.set_suspended(true)?,
            Command::Resume(jobs) => jobs.set_suspended(false)?,
            Command::Status(command) => command.run()?,
            Command::Agent(command) => command.run()?,
            Command::Init(command) => command.run()?,
            Command::Drain(command) => command.run()?,
            Command::Rebuild(command) => command.run()?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
