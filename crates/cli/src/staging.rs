//! Ships a program and its own libraries to a pool that shares no file system with the launcher.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use holdfast_agent::Installation;
use holdfast_platform::Environment;
use holdfast_protocol::MachineId;
use holdfast_protocol::pool::Pool;
use holdfast_wire::{PIECE, Program, Request, StagedFile, Staging, request};

use crate::contact::TIMEOUT;

/// The system's libraries belong with the system's loader, so each machine must have its own.
const SYSTEM_FOLDERS: [&str; 4] = ["/lib", "/lib64", "/usr/lib", "/usr/lib64"];
const ELF: &[u8] = b"\x7fELF";

/// Gives the files to the coordinators' machines, from which the others fetch them.
/// `also` are those that the programs start or load later.
pub fn stage(
    program: &Program,
    also: &[PathBuf],
    job: MachineId,
    pool: &Pool,
    secret: &[u8],
) -> Result<Vec<StagedFile>> {
    let read = |path: PathBuf| {
        let contents = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        Ok((StagedFile { job, name }, contents))
    };
    let mut files: Vec<(StagedFile, Vec<u8>)> = Vec::new();
    let apps = program.apps.iter().map(|app| (&app.path, program.environment_of(app), true));
    for (path, environment, is_app) in apps.chain(also.iter().map(|path| (path, program.environment.clone(), false))) {
        let named = read(path.clone())?;
        let first_line = named.1.split(|&byte| byte == b'\n').next().unwrap_or_default();
        let is_for_python = first_line.windows(6).any(|it| it == b"python");
        ensure!(
            !is_app || named.1.starts_with(ELF) || !also.is_empty() && !is_for_python,
            "{} is not a compiled program; if it is a shell script, name the program that it starts with --stage-also",
            path.display()
        );
        let libraries = if named.1.starts_with(ELF) { own_libraries(path, environment)? } else { Vec::new() };
        for found in [anyhow::Ok(named)].into_iter().chain(libraries.into_iter().map(read)) {
            let (file, contents) = found?;
            match files.iter().find(|(known, _)| known.name == file.name) {
                Some((_, known)) => {
                    ensure!(*known == contents, "two files to stage are named {}; rename one", file.name)
                }
                None => files.push((file, contents)),
            }
        }
    }

    let seats = pool.members.seats.iter().map(|seat| &pool.members.live[seat].spec);
    let outcomes: Vec<_> = std::thread::scope(|scope| {
        let files = &files;
        let sending: Vec<_> =
            seats.map(|seat| (seat, scope.spawn(move || send(files, &seat.address, secret)))).collect();
        sending.into_iter().map(|(seat, thread)| (seat, thread.join().expect("a panic aborts"))).collect()
    });
    let failures: Vec<_> =
        outcomes.iter().filter_map(|(seat, outcome)| Some((seat, outcome.as_ref().err()?))).collect();
    if let Some((seat, error)) = failures.first().filter(|_| 2 * failures.len() >= outcomes.len()) {
        bail!("cannot stage the program on {}: {error}", seat.name);
    }
    Ok(files.into_iter().map(|(file, _)| file).collect())
}

fn own_libraries(of: &Path, mut environment: Environment) -> Result<Vec<PathBuf>> {
    let installation = Installation::find()?;
    installation.add_library(&mut environment);
    let mut libraries = holdfast_platform::libraries(of, &environment)?;
    let everywhere = || SYSTEM_FOLDERS.iter().map(Path::new).chain([&*installation.libraries]);
    libraries.retain(|library| !everywhere().any(|folder| library.starts_with(folder)));
    Ok(libraries)
}

fn send(files: &[(StagedFile, Vec<u8>)], address: &str, secret: &[u8]) -> Result<()> {
    for (file, contents) in files {
        for offset in (0..=contents.len()).step_by(PIECE) {
            let piece = contents[offset..contents.len().min(offset + PIECE)].to_vec();
            let put = Request::Staging(Staging::Put(file.clone(), offset as u64, piece.into()));
            // The last piece waits for the whole file to reach the disk.
            request(address, secret, &put, 10 * TIMEOUT)?;
        }
    }
    Ok(())
}
