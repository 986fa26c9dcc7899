//! Gives the pool all that it needs to start and restore a job's ranks, whatever then happens to the user's own files.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::channel;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use holdfast_agent::{Installation, Loader};
use holdfast_platform::{Environment, Inspector};
use holdfast_protocol::MachineId;
use holdfast_protocol::cluster::{Member, Pool};
use holdfast_sandbox::Policy;
use holdfast_wire::{PIECE, Program, Request, Response, StagedFile, Staging, decode, encode, request};

use crate::console::say;
use crate::contact::{Contact, TIMEOUT};

/// The system's libraries belong with the system's loader, so each machine must have its own.
const SYSTEM_FOLDERS: [&str; 6] = ["/lib", "/lib64", "/usr/lib", "/usr/lib64", "/usr/bin", "/usr/sbin"];
const ELF: &[u8] = b"\x7fELF";
/// The most that every machine keeps of a job's files, unless the user asks with `--stage`.
const UNASKED_MAX: u64 = 256 << 20;

/// With their contents.
pub type Files = Vec<(StagedFile, Vec<u8>)>;

/// Gives the description and the files to the coordinators' machines, from which the others fetch them.
pub fn stage(program: &Program, files: Files, job: MachineId, pool: &Pool, contact: &Contact) -> Result<()> {
    let files: Arc<[_]> = files.into_iter().map(|(file, contents)| (file, Bytes::from(contents))).collect();
    let (description, needs_files) = (encode(program), program.stage_also.is_some());
    let (addresses, (sender, results)) = (seats(pool), channel());
    for address in addresses.clone() {
        let (files, secret, sender) = (files.clone(), contact.secret.clone(), sender.clone());
        let put = Request::Staging(Staging::PutProgram(job, description.clone().into()));
        std::thread::spawn(move || {
            let described = request(&address, &secret, &put, TIMEOUT).map_err(anyhow::Error::from);
            // A machine with a full disk can still run the user's own files.
            let sent = described.and_then(|_| {
                send(&files, &address, &secret).or_else(|error| if needs_files { Err(error) } else { Ok(()) })
            });
            sender.send(sent.with_context(|| format!("cannot give the job to the agent at {address}"))).ok()
        });
    }
    drop(sender);
    // Without a majority the job is still submitted, and waits for one.
    let (mut stored, mut failure) = (0, anyhow!("the pool has no coordinator; try `holdfast rebuild`"));
    for result in results {
        match result {
            Ok(()) => stored += 1,
            Err(error) => failure = error,
        }
        if 2 * stored > addresses.len() {
            break;
        }
    }
    if stored > 0 { Ok(()) } else { Err(failure) }
}

/// The whole of what an earlier launcher has submitted.
pub fn fetch(job: MachineId, contact: &Contact) -> Result<Program> {
    let get = Request::Staging(Staging::GetProgram(job));
    let ask = |member: &Member| match request(&member.spec.address, &contact.secret, &get, TIMEOUT) {
        Ok(Response::Piece(description)) => decode(&description),
        _ => None,
    };
    contact.look()?.pool.members.live.values().find_map(ask).context("no machine has the job's description")
}

fn seats(pool: &Pool) -> Vec<String> {
    pool.members.seats.iter().map(|seat| pool.members.live[seat].spec.address.clone()).collect()
}

/// The executables and their own libraries.
pub fn gather(program: &Program, policy: &Policy, job: MachineId) -> Result<Files> {
    let (mut files, mut left_out, mut room) = (Files::new(), Vec::new(), UNASKED_MAX);
    let apps = program.apps.iter().map(|app| (&app.path, program.environment_of(app), program.directory_of(app), true));
    let also = program.stage_also.iter().flatten();
    let also = also.map(|path| (path, program.environment.clone(), program.directory.clone(), false));
    for (path, environment, folder, is_app) in apps.chain(also) {
        let loader = Loader::new(policy.clone(), &folder);
        if let Some(also) = program.stage_also.as_ref().filter(|_| is_app) {
            check_stageable(path, also)?;
        }
        let is_asked = program.stage_also.is_some();
        let itself = Some(path.clone()).filter(|path| is_asked || !is_system_file(path));
        for path in itself.into_iter().chain(own_libraries(path, environment, &loader)?) {
            let unreadable = || format!("cannot read {}", path.display());
            let (origin, size) = (path.canonicalize().with_context(unreadable)?, path.metadata()?.len());
            let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
            let namesake = files.iter().find(|(known, _)| known.name == name);
            if namesake.is_some_and(|(known, _)| known.origin == origin) {
                continue;
            }
            if !is_asked && (namesake.is_some() || size > room || name.starts_with('.')) {
                left_out.push(path.display().to_string());
                continue;
            }
            let mut contents = Vec::new();
            loader.open(&origin).and_then(|mut file| file.read_to_end(&mut contents)).with_context(unreadable)?;
            if let Some((_, known)) = namesake {
                ensure!(*known == contents, "two files to stage are named {name}; rename one");
                continue;
            }
            room = room.saturating_sub(size);
            files.push((StagedFile { job, name, origin, hash: holdfast_platform::hash(&contents) }, contents));
        }
    }
    if !left_out.is_empty() {
        say(format!("the pool keeps no copy of {}; do not change that while the job runs", left_out.join(", ")));
    }
    Ok(files)
}

fn check_stageable(path: &Path, also: &[PathBuf]) -> Result<()> {
    let contents = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let first_line = contents.split(|&byte| byte == b'\n').next().unwrap_or_default();
    let is_for_python = first_line.windows(6).any(|it| it == b"python");
    ensure!(
        contents.starts_with(ELF) || !also.is_empty() && !is_for_python,
        "{} is not a compiled program; if it is a shell script, name the program that it starts with --stage-also",
        path.display()
    );
    Ok(())
}

fn is_system_file(path: &Path) -> bool {
    path.canonicalize().is_ok_and(|path| SYSTEM_FOLDERS.iter().any(|folder| path.starts_with(folder)))
}

fn own_libraries(of: &Path, environment: Environment, loader: &Loader) -> Result<Vec<PathBuf>> {
    let installation = Installation::find()?;
    let mut libraries = installation.inspect(environment, |it| holdfast_platform::libraries(of, it, loader))?;
    libraries.retain(|library| !is_system_file(library) && !library.starts_with(&installation.libraries));
    Ok(libraries)
}

fn send(files: &[(StagedFile, Bytes)], address: &str, secret: &[u8]) -> Result<()> {
    for (file, contents) in files {
        for offset in (0..=contents.len()).step_by(PIECE) {
            let piece = contents.slice(offset..contents.len().min(offset + PIECE));
            let put = Request::Staging(Staging::Put(file.clone(), offset as u64, piece));
            // The last piece waits for the whole file to reach the disk.
            request(address, secret, &put, 10 * TIMEOUT)?;
        }
    }
    Ok(())
}
