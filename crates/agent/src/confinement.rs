//! What a job's code may use on this machine.

use holdfast_sandbox::{Access, Grants, Policy};
use std::io;
use std::path::PathBuf;

use crate::Config;
use crate::installation::Installation;

#[derive(Clone)]
pub(crate) struct Confinement {
    secrets: Vec<PathBuf>,
    /// See [`Config::takes_grants`].
    takes_grants: bool,
}

impl Confinement {
    pub fn of(config: &Config) -> Confinement {
        let secrets = config.token_file.iter().chain([&config.data_dir]).cloned().collect();
        Confinement { secrets, takes_grants: config.takes_grants }
    }

    /// The policy of a job for which the pool claims these `grants`.
    pub fn policy(&self, installation: &Installation, mut grants: Grants) -> io::Result<Policy> {
        grants.0.retain(|(_, access)| self.takes_grants || *access == Access::Hidden);
        installation.policy(&grants, &self.secrets)
    }
}
