//! One module for each of the command's verbs.

mod agent;
mod drain;
mod init;
mod run;
mod status;

use std::process::ExitCode;

use anyhow::Result;

#[derive(clap::Subcommand)]
pub enum Command {
    Run(run::Run),
    Status(status::Status),
    Agent(agent::Agent),
    Init(init::Init),
    Drain(drain::Drain),
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Command::Run(command) => return command.run(),
            Command::Status(command) => command.run()?,
            Command::Agent(command) => command.run()?,
            Command::Init(command) => command.run()?,
            Command::Drain(command) => command.run()?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
