//! The copy of the job's directory in which one run takes place.

use std::collections::BTreeSet;
use std::fs;
use std::io::Read;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use holdfast_sandbox::{Access, Policy, resolved};
use holdfast_wire::Program;
use indicatif::HumanBytes;
use walkdir::WalkDir;

use crate::confinement;
use crate::local::pool::systems_cp;

const COPY_MAX: u64 = 8 << 30;

/// Copies the directory, and into `outside` all that the job could write through its links, each under its whole path.
/// Returns the program as it is to run there, and the links to those copies.
pub fn prepare(given: &Program, workplace: &Path, outside: &Path) -> Result<(Program, Vec<PathBuf>)> {
    let (policy, directory) = (confinement::policy(&given.all_grants(), None)?, resolved(&given.directory));
    let take = |from: &Path, to: &Path| copy(from, to).and_then(|()| remove_hidden(given, &policy, from, to));
    take(&directory, workplace)?;
    super::working_directories::link(given, workplace)?;
    // This command's own output grows from run to run.
    let logs = ["/proc/self/fd/1", "/proc/self/fd/2"].into_iter().flat_map(fs::read_link);
    logs.filter_map(|log| moved(&log, &directory, workplace)).for_each(|log| drop(fs::remove_file(log)));
    // A folder comes before what lies in it.
    let mut pending = BTreeSet::from_iter(links(&directory, workplace));
    let surroundings = [directory.clone(), resolved(&std::env::temp_dir())];
    let is_apart = |target: &Path| !surroundings.iter().any(|it| it.starts_with(target));
    let (mut copies, mut leading_out) = (vec![(directory, workplace.to_owned())], Vec::new());
    while let Some((target, link)) = pending.pop_first() {
        let failure = || format!("cannot keep a link from leading to {}", target.display());
        if let Some(copied) = copies.iter().find_map(|(original, copy)| moved(&target, original, copy)) {
            replace(&link, || Ok(symlink(copied, &link)?)).with_context(failure)?;
        } else if policy.access(&target) == Access::Write && !target.exists() {
            replace(&link, || Ok(())).with_context(failure)?;
        } else if policy.access(&target) == Access::Write && is_apart(&target) && can_be_copied(&target) {
            let copy = under(outside, &target);
            copy.parent().map(fs::create_dir_all).transpose()?;
            take(&target, &copy)?;
            replace(&link, || Ok(symlink(&copy, &link)?)).with_context(failure)?;
            pending.extend(links(&target, &copy));
            copies.push((target, copy));
            leading_out.push(link);
        }
    }
    // `..` must lead from a copy to what lies beside its original.
    let above = BTreeSet::from_iter(copies[1..].iter().flat_map(|(original, _)| original.ancestors().skip(1)));
    for neighbour in above.into_iter().flat_map(fs::read_dir).flatten().flatten().map(|it| it.path()) {
        symlink(&neighbour, under(outside, &neighbour)).ok();
    }
    let mut program = Program { directory: workplace.into(), ..given.clone() };
    copies.iter().for_each(|(original, copy)| close_original(original, copy, &mut program));
    program.grants.0.extend(leading_out.first().map(|_| (outside.into(), Access::Write)));
    Ok((program, leading_out))
}

/// After a run, puts the copies in place of the `links` that lead to them, so that they are compared.
pub fn gather(workplace: &Path, outside: &Path, links: &[PathBuf]) -> Result<()> {
    [workplace, outside].into_iter().for_each(make_removable);
    for link in links.iter().rev() {
        if let Some(copy) =
            link.read_link().ok().filter(|copy| resolved(copy).starts_with(resolved(outside)) && copy.exists())
        {
            replace(link, || Ok(fs::rename(copy, link)?))?;
        }
    }
    Ok(fs::read_dir(outside)?.try_for_each(|entry| fs::remove_dir_all(entry?.path()))?)
}

fn under(folder: &Path, whole_path: &Path) -> PathBuf {
    PathBuf::from_iter(folder.iter().chain(whole_path.iter().skip(1)))
}

/// Nothing could be deleted from a copy of a read-only folder.
fn make_removable(workplace: &Path) {
    let folders = WalkDir::new(workplace).into_iter().flatten().filter(|it| it.file_type().is_dir());
    folders.for_each(|folder| drop(fs::set_permissions(folder.path(), fs::Permissions::from_mode(0o700))));
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    let mut size = 0;
    for file in WalkDir::new(from).into_iter().flatten() {
        size += file.metadata().map_or(0, |metadata| metadata.len());
        ensure!(
            size < COPY_MAX,
            "each run gets a copy of {}, which holds over {}; start from a folder with only the inputs, or links to where the \
             job may only read them",
            from.display(),
            HumanBytes(COPY_MAX)
        );
    }
    let mut copy = systems_cp();
    let copied = copy.args(["--archive", "--reflink=auto", "--no-target-directory"]).args([from, to]).output()?;
    let complaint = String::from_utf8_lossy(&copied.stderr);
    ensure!(
        copied.status.success(),
        "cannot copy {}: {}",
        from.display(),
        complaint.lines().next().unwrap_or_default()
    );
    Ok(())
}

/// The links in the `copy`, each after the place that it leads to in the `original`.
fn links(original: &Path, copy: &Path) -> Vec<(PathBuf, PathBuf)> {
    let links = WalkDir::new(copy).min_depth(1).into_iter().flatten().filter(|it| it.path_is_symlink());
    let target = |link: &Path| Some(resolved(&moved(link.parent()?, copy, original)?.join(link.read_link().ok()?)));
    links.filter_map(|link| Some((target(link.path())?, link.into_path()))).collect()
}

/// The place in `to` that `path` has in `from`.
fn moved(path: &Path, from: &Path, to: &Path) -> Option<PathBuf> {
    Some(PathBuf::from_iter(to.iter().chain(path.strip_prefix(from).ok()?)))
}

/// Removes a link, also from a read-only folder, and lets `make` put something in its place.
fn replace(link: &Path, make: impl FnOnce() -> Result<()>) -> Result<()> {
    let folder = link.parent().expect("it lies in the copy");
    let mode = folder.metadata()?.permissions();
    fs::set_permissions(folder, fs::Permissions::from_mode(0o700))?;
    fs::remove_file(link)?;
    make()?;
    Ok(fs::set_permissions(folder, mode)?)
}

/// Neither a device nor a folder that all users share.
fn can_be_copied(path: &Path) -> bool {
    path.metadata().is_ok_and(|it| it.is_file() || it.is_dir() && it.permissions().mode() & libc::S_ISVTX == 0)
}

fn is_script(path: &Path) -> bool {
    let mut start = [0; 2];
    fs::File::open(path).and_then(|mut file| file.read_exact(&mut start)).is_ok() && start == *b"#!"
}

/// Leaves the job of a run no way to write in the `original` of a `copy`, unless that is the temporary folder itself.
fn close_original(original: &Path, copy: &Path, program: &mut Program) {
    let in_copy = |path: &Path| moved(path, original, copy);
    // A script may go to the folder that it lies in.
    for app in program.apps.iter_mut().filter(|app| is_script(&app.path)) {
        app.path = in_copy(&app.path).filter(|path| path.exists()).unwrap_or(app.path.clone());
    }
    let temporary = resolved(&std::env::temp_dir());
    if original == temporary || original.parent().is_none() {
        return;
    }
    let writable = program.grants.0.iter_mut().filter(|(path, access)| *access == Access::Write && *path != temporary);
    for path in writable.map(|(path, _)| path).chain(program.apps.iter_mut().flat_map(|app| &mut app.working_directory))
    {
        *path = in_copy(path).unwrap_or(path.clone());
    }
    // A grant only widens, but of two for one path the narrower comes first.
    program.grants.0.extend([Access::Hidden, Access::Read].map(|access| (original.into(), access)));
}

/// Takes out of the `copy` what the job may not read in the `original`, such as a token file.
fn remove_hidden(program: &Program, policy: &Policy, original: &Path, copy: &Path) -> Result<()> {
    let is_granted_in = |folder: &Path| {
        program.grants.0.iter().any(|(path, access)| *access > Access::Hidden && path.starts_with(folder))
    };
    let mut entries = WalkDir::new(copy).min_depth(1).into_iter();
    while let Some(entry) = entries.next() {
        let Ok(entry) = entry else { continue };
        let original = original.join(entry.path().strip_prefix(copy)?);
        if policy.access(&original) > Access::Hidden || is_granted_in(&original) {
            continue;
        }
        if entry.file_type().is_dir() {
            entries.skip_current_dir();
            fs::remove_dir_all(entry.path())?;
        } else {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
