//! Keeps the runs out of a `--wdir` that is not below the job's directory.

use std::os::unix::fs::symlink;
use std::path::Path;

use anyhow::{Context, Result, bail};
use holdfast_wire::Program;

/// Gives the `workplace` a link to each, so that it is copied and compared like any link's target.
pub fn link(given: &Program, workplace: &Path) -> Result<()> {
    let elsewhere = given.directories().into_iter().filter(|it| !it.starts_with(&given.directory));
    (1..).zip(elsewhere).try_for_each(|(number, directory)| {
        symlink(&directory, workplace.join(format!(".wdir-{number}")))
            .with_context(|| format!("cannot copy {}; start the check from there", directory.display()))
    })
}

/// Fails unless every rank starts in one of the `copies`.
pub fn check(program: &Program, copies: [&Path; 2]) -> Result<()> {
    match program.directories().into_iter().find(|it| !copies.iter().any(|copy| it.starts_with(copy))) {
        Some(real) => bail!(
            "the runs cannot have copies of --wdir {}, which is shared or holds the current directory; give another, or \
             start the check from there",
            real.display()
        ),
        None => Ok(()),
    }
}
