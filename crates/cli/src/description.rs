//! A job's whole description, from which its launcher starts scripts and commands. The cluster log has only a summary.

use std::ffi::OsString;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result};
use holdfast_protocol::MachineId;
use holdfast_wire::Program;

use crate::contact::LastingContact;
use crate::staging;

const ASK_AGAIN: Duration = Duration::from_secs(1);

pub struct Description {
    /// Only the launcher that submits the job has it from the start.
    pub known: OnceLock<Program>,
    pub submitter: Option<MachineId>,
    pub contact: LastingContact,
}

impl Description {
    pub fn program(&self) -> Result<&Program> {
        if let Some(program) = self.known.get() {
            return Ok(program);
        }
        let program = staging::fetch(self.submitter.context("the pool has no such job")?, &self.contact.now())?;
        Ok(self.known.get_or_init(|| program))
    }

    /// Waits until the pool can tell.
    pub fn await_program(&self) -> &Program {
        loop {
            match self.program() {
                Ok(program) => break program,
                Err(_) => std::thread::sleep(ASK_AGAIN),
            }
        }
    }

    /// What turns this process's environment into the one that the job was launched with. It waits likewise.
    pub fn changes_of_environment(&self) -> Vec<(OsString, Option<OsString>)> {
        let launched = self.await_program().jobs_environment();
        let begins = |name: &OsString, prefix: &str| name.as_encoded_bytes().starts_with(prefix.as_bytes());
        // Those of the launch may have expired.
        let has_credentials = std::env::vars_os().any(|(name, _)| begins(&name, "AWS_"));
        let stays = |name: &OsString| begins(name, "HOLDFAST_") || has_credentials && begins(name, "AWS_");
        let names = std::env::vars_os().map(|(name, _)| name).chain(launched.keys().cloned());
        let changed = names.filter(|name| !stays(name) && std::env::var_os(name).as_ref() != launched.get(name));
        changed.map(|name| (name.clone(), launched.get(&name).cloned())).collect()
    }
}
