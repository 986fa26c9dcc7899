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
use holdfast_sandbox::{Access, Grants, Policy, resolved};
use holdfast_wire::{Place, format_1};

use crate::archiving;
use crate::console::say;

const LIBRARY: &str = "libmpich.so.12";

/// The hash of the library with which the job was launched, and its grants as far as they can be read.
fn read_record(format: u8, folder: &UndoFolder) -> Result<(Option<u64>, Grants)> {
    if format == 1 {
        let record = archiving::read_record(folder, UndoFolder::JOB)?;
        let (_, program): (format_1::JobSpec, format_1::Program) =
            from_stored_since(1, &record).context("cannot read the job's description")?;
        return Ok((program.hash_of(LIBRARY), program.into_summary().all_grants()));
    }
    let (_, program) = archiving::read_job(folder)?;
    Ok((program.apps.iter().find_map(|app| app.needs.as_ref()?.fingerprint.hash_of(LIBRARY)), program.all_grants()))
}

/// Only the library's hash is on record, and the programs run outside any sandbox. So this fails if another user, the pool or
/// a job with these `grants` could have changed a part of the `release`.
fn check_is_users(release: &Path, archive: &Place, mut grants: Grants) -> Result<()> {
    grants.0.retain(|(_, access)| *access == Access::Write);
    let (policy, user) = (Policy::new(&grants, &[])?, rustix::process::geteuid().as_raw());
    let mut parts = vec![release.join("lib").join(LIBRARY), release.join("bin/holdfast"), release.into()];
    for folder in ["bin", "lib"].map(|name| release.join(name)) {
        parts.extend(
            walkdir::WalkDir::new(folder).into_iter().flatten().map(|it| it.into_path()).filter(|it| it.exists()),
        );
    }
    for part in parts.iter().map(|part| resolved(part)) {
        let name = part.display();
        let found =
            part.metadata().with_context(|| format!("--release must name a folder with bin/ and lib/: {name}"))?;
        ensure!(
            [0, user].contains(&found.uid()) && found.mode() & 0o002 == 0,
            "{name} is another user's, or any may write it; make a copy of that release, and name that"
        );
        ensure!(
            !matches!(archive, Place::Folder(archive) if part.starts_with(resolved(archive))),
            "{name} is in the archive, which the pool's machines can write; name your own copy of that release"
        );
        ensure!(
            policy.access(&part) < Access::Write,
            "{name} is where the job may write; unpack that release again elsewhere, as in your home folder, and name that"
        );
    }
    Ok(())
}

/// Whether another build of this format has launched the job.
pub fn has_another_library(folder: &UndoFolder) -> Result<bool> {
    let own = holdfast_platform::hash(&fs::read(Installation::find()?.mpi)?);
    Ok(read_record(FORMAT, folder)?.0.is_some_and(|recorded| recorded != own))
}

/// Becomes `holdfast restart` of the `release` that the user has named, if that is the one that the job's own record in
/// `folder` was made by. Returns only if it fails, and nothing has changed then.
pub fn restart(
    format: u8,
    release: Option<&Path>,
    archive: &Place,
    folder: &UndoFolder,
    grants: Grants,
) -> Result<std::convert::Infallible> {
    let (recorded, claimed) = read_record(format, folder)?;
    let difference = if format == FORMAT {
        format!("its {LIBRARY} is not this Holdfast's")
    } else {
        format!("it is in format {format} and this Holdfast has format {FORMAT}")
    };
    let release = release.with_context(|| {
        format!(
            "{difference}. A job goes on only under the release that launched it, so pass --release FOLDER, where FOLDER \
             has that release's bin/ and lib/. Nothing has changed"
        )
    })?;
    let (library, command) = (resolved(&release.join("lib").join(LIBRARY)), resolved(&release.join("bin/holdfast")));
    check_is_users(release, archive, Grants([grants.0, claimed.0].concat()))?;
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
