//! The pool that commands use when none is named.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::ArgMatches;

use crate::console::{print, say};
use crate::contact::{Contact, Token};
use crate::job_folder;
use crate::remembered::{self, Remembered};
use crate::units::count;

/// Name the pool that later commands use, or show it
///
/// Its addresses and the path of its secret are remembered. --pool and HOLDFAST_POOL still come first, and `run --machines`
/// still starts a local pool.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  holdfast use a:7400,b:7400 --token-file pool.token\n  holdfast use local")]
pub struct Use {
    /// Any of the pool's agents, or `local` to forget it
    #[arg(value_name = "HOST:PORT,...", value_delimiter = ',')]
    addresses: Vec<String>,
    #[command(flatten)]
    token: Token,
}

impl Use {
    pub fn run(self) -> Result<()> {
        let (path, pool) = (remembered::path()?, self.addresses.join(","));
        if pool.is_empty() {
            print(remembered::read().map_or("local".into(), |it| it.pool));
        } else if pool == "local" {
            if path.exists() {
                fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
            }
            say("jobs now run on this computer");
        } else {
            let sight = Contact { addresses: self.addresses, secret: self.token.read()? }.look()?;
            let token_file = self.token.token_file.map(std::path::absolute).transpose()?;
            let text = serde_json::to_string(&Remembered { pool: pool.clone(), token_file })?;
            let written = fs::create_dir_all(job_folder::root()?).and_then(|()| fs::write(&path, text));
            written.with_context(|| format!("cannot write {}; set HOLDFAST_STATE_DIR", path.display()))?;
            say(format!("commands now use {pool}, a pool of {}", count(sight.pool.members.live.len(), "machine")));
        }
        Ok(())
    }
}

/// The variables that stand for the remembered pool, for a verb that takes a pool and has these options.
pub fn variables((verb, options): (&str, &ArgMatches)) -> Vec<(&'static str, PathBuf)> {
    let is_given = |option| options.try_contains_id(option).ok();
    let is_wanted =
        is_given("pool") == Some(false) && !(matches!(verb, "run" | "restart") && is_given("machines") == Some(true));
    let Some(Remembered { pool, token_file }) = remembered::read().filter(|_| is_wanted) else { return Vec::new() };
    let token = token_file.filter(|_| is_given("token_file") != Some(true)).map(|path| ("HOLDFAST_TOKEN_FILE", path));
    [("HOLDFAST_POOL", pool.into())].into_iter().chain(token).collect()
}
