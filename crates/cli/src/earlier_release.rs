//! Hands a restart to the release that ran the job. Its images contain that release's library, so no other can go on with it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use holdfast_agent::Installation;
use holdfast_format::{FORMAT, from_stored_since};
use holdfast_launcher::UndoFolder;
use holdfast_sandbox::resolved;
use holdfast_wire::{Place, format_1};

use crate::archiving;
use crate::console::say;

const LIBRARY: &str = "libmpich.so.12";

/// The hash of the library with which the job was launched.
fn recorded_hash(format: u8, folder: &UndoFolder) -> Result<Option<u64>> {
    if format == 1 {
        let record = archiving::read_record(folder, UndoFolder::JOB)?;
        let (_, program): (format_1::JobSpec, format_1::Program) =
            from_stored_since(1, &record).context("cannot read the job's description")?;
        return Ok(program.hash_of(LIBRARY));
    }
    let (_, program) = archiving::read_job(folder)?;
    Ok(program.apps.iter().find_map(|app| app.needs.as_ref()?.fingerprint.hash_of(LIBRARY)))
}

/// Whether another build of this format has launched the job.
pub fn has_another_library(folder: &UndoFolder) -> Result<bool> {
    let own = holdfast_platform::hash(&fs::read(Installation::find()?.mpi)?);
    Ok(recorded_hash(FORMAT, folder)?.is_some_and(|recorded| recorded != own))
}

/// Becomes `holdfast restart` of the `release` that the user has named, if that is the one that the job's own record in
/// `folder` was made by. Returns only if it fails, and nothing has changed then.
pub fn restart(
    format: u8,
    release: Option<&Path>,
    archive: &Place,
    folder: &UndoFolder,
) -> Result<std::convert::Infallible> {
    let recorded = recorded_hash(format, folder)?;
    let release = release.with_context(|| {
        let difference = if format == FORMAT { format!("its {LIBRARY} is not this Holdfast's") } else { format!("it is in format {format} and this Holdfast has format {FORMAT}") };
        format!(
            "{difference}. A job goes on only under the release that launched it, so pass --release FOLDER, where FOLDER \
             has that release's bin/ and lib/. Nothing has changed"
        )
    })?;
    let (library, command) = (resolved(&release.join("lib").join(LIBRARY)), resolved(&release.join("bin/holdfast")));
    for file in [&library, &command] {
        let (name, user) = (file.display(), rustix::process::geteuid().as_raw());
        let found =
            file.metadata().with_context(|| format!("--release must name a folder with bin/ and lib/: {name}"))?;
        ensure!(
            [0, user].contains(&found.uid()),
            "{name} is another user's; make a copy of that release, and name that"
        );
        ensure!(
            !matches!(archive, Place::Folder(archive) if file.starts_with(resolved(archive))),
            "{name} is in the archive, which the pool's machines can write; name your own copy of that release"
        );
    }
    ensure!(
        recorded == Some(holdfast_platform::hash(&fs::read(&library)?)),
        "{} is not the release that launched the job: its {LIBRARY} differs from the one on record in {}. Nothing has \
         changed; name another with --release",
        release.display(),
        folder.0.display()
    );
    let origin = if format == FORMAT { "another build's".into() } else { format!("in format {format}") };
    say(format!("the archive is {origin}, so the release in {} goes on with it", release.display()));
    let (mut given, mut earlier) = (std::env::args_os().skip(1), Command::new(&command));
    while let Some(word) = given.next() {
        if word == "--release" {
            given.next();
        } else if !word.as_encoded_bytes().starts_with(b"--release=") {
            earlier.arg(word);
        }
    }
    Err(earlier.exec()).with_context(|| format!("cannot run {}", command.display()))
}
