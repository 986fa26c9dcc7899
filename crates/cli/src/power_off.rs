//! No fence refuses a write that a cut-off computer's kernel delivers late to a network file system, so it must be off.

use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};

use crate::console::say;
use crate::job_folder::JobFolder;

#[derive(clap::Args)]
pub struct PowerOff {
    /// A shell command that turns the old launcher's computer off, whose name is in $HOLDFAST_OLD_HOST. On a network file system another computer needs this or --force
    #[arg(long, value_name = "COMMAND")]
    power_off: Option<String>,
}

impl PowerOff {
    /// Fails if the last launcher of the job with this `folder` could not be replaced safely. With `force`, the user vouches for that.
    pub fn check(&self, folder: &JobFolder, force: bool) -> Result<()> {
        match folder.unfenceable_host().filter(|_| !force && self.power_off.is_none()) {
            Some(host) => bail!(
                "its launcher on {host} writes to a network file system, so that computer could deliver an old write after a \
                 takeover. Give --power-off a command that turns it off (`true`, if it is off already), or pass --force"
            ),
            None => Ok(()),
        }
    }

    /// Turns that launcher's computer off, if that is needed and there is a command for it.
    pub fn run(&self, folder: &JobFolder) -> Result<()> {
        let Some((host, command)) = folder.unfenceable_host().zip(self.power_off.as_ref()) else { return Ok(()) };
        say(format!("turning {host} off"));
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", command]).env("HOLDFAST_OLD_HOST", &host).stdin(Stdio::null()).stdout(std::io::stderr());
        let status = shell.status().context("cannot run the command of --power-off")?;
        ensure!(
            status.success(),
            "the command of --power-off has failed ({status}); turn {host} off, and pass `--power-off true`"
        );
        Ok(())
    }
}
