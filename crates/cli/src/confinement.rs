//! What a job may read and write. The launcher takes that from its user alone, and never from the pool.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use holdfast_agent::Installation;
use holdfast_sandbox::{Access, Grants, Policy, Support, resolved};
use holdfast_wire::{App, Program};

use crate::console::say;
use crate::job_folder;

/// A job writes in its own directory and in temporary folders, and reads all that is not private.
#[derive(clap::Args, Clone)]
pub struct Confinement {
    /// Let the job write here too, besides its directory and temporary folders
    #[arg(long, value_name = "PATH", env = "HOLDFAST_ALLOW_WRITE", value_delimiter = ':')]
    allow_write: Vec<PathBuf>,
    /// Let the job read this although it is private, as the hidden files of your home folder are
    #[arg(long, value_name = "PATH", env = "HOLDFAST_ALLOW_READ", value_delimiter = ':')]
    allow_read: Vec<PathBuf>,
    /// Keep the job from reading this, but for its own directory and what is allowed
    #[arg(long, value_name = "PATH", env = "HOLDFAST_HIDE", value_delimiter = ':')]
    hide: Vec<PathBuf>,
}

impl Confinement {
    /// What the options say.
    pub fn grants(&self) -> Result<Grants> {
        ensure!(self.hide.iter().all(|path| resolved(path) != Path::new("/")), "no program runs with all of / hidden");
        let kinds =
            [(&self.hide, Access::Hidden), (&self.allow_read, Access::Read), (&self.allow_write, Access::Write)];
        let all = kinds.into_iter().flat_map(|(paths, access)| paths.iter().map(move |path| (resolved(path), access)));
        Ok(Grants(all.collect()))
    }

    /// For a job that is known only from `source`, which may be forged. It gets its directory, where its records must have
    /// been found, and the rest only if the options repeat it. Fails if it then lacks a place to write, but for `force`.
    pub fn vet(&self, program: &Program, source: &str, force: bool) -> Result<Grants> {
        let claimed = program.all_grants().0;
        let hidden = claimed.iter().filter(|(_, access)| *access == Access::Hidden).cloned();
        let own = hidden.chain(grants_of_this_computer()).chain([(program.directory.clone(), Access::Write)]);
        let grants = Grants(own.chain(self.grants()?.0).collect());
        let policy = policy(&grants, None)?;
        let lacking = claimed.iter().filter(|(path, access)| policy.access(path) < *access && path.exists());
        let option = |access| if access == Access::Write { "--allow-write" } else { "--allow-read" };
        let options: Vec<_> = lacking.map(|(path, access)| format!("{} {}", option(*access), path.display())).collect();
        if !options.is_empty() {
            let lack = format!("{source} says that the job may use more; if so, pass `{}`", options.join(" "));
            // What it may read is mostly software that was on the first launcher's path.
            ensure!(
                force || !options.iter().any(|it| it.starts_with(option(Access::Write))),
                "{lack}, or else --force"
            );
            say(lack);
        }
        Ok(grants)
    }
}

/// What `program` needs to start and the user's temporary folder, but not other jobs' records.
pub fn implied_grants(program: &Program) -> Grants {
    let of = |app: &App| holdfast_sandbox::software(&app.path, &program.environment_of(app));
    let software = BTreeSet::from_iter(program.apps.iter().flat_map(of));
    Grants(software.into_iter().map(|path| (path, Access::Read)).chain(grants_of_this_computer()).collect())
}

/// Those that depend on no program.
pub fn grants_of_this_computer() -> impl Iterator<Item = (PathBuf, Access)> {
    let software = holdfast_sandbox::software("/bin/sh".as_ref(), &std::env::vars_os().collect());
    let records = job_folder::root().map(|root| (resolved(&root), Access::Hidden));
    let temporary = (resolved(&std::env::temp_dir()), Access::Write);
    software.into_iter().map(|path| (path, Access::Read)).chain(records).chain([temporary])
}

/// The policy for a job's file requests, scripts and commands on this computer.
pub fn policy(grants: &Grants, secrets: impl IntoIterator<Item = PathBuf>) -> Result<Policy> {
    // Before the job runs, which could use up what it takes to find out.
    Support::here()?;
    Ok(Installation::find()?.policy(grants, &Vec::from_iter(secrets))?)
}
