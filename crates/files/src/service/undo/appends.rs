//! What commands append. Their text only says where to look: it may name a file in a branch that is not taken, or a log
//! that other programs write too. So these records are made afterwards, of files that have grown while the command ran.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustix::fs::OFlags;

use super::record::Record;
use super::{UndoLog, commands, status};
use crate::service::paths::{Paths, Place};
use crate::wire::{Request, Status};

/// So many bytes are compared, to tell a file from one that was written anew.
const SAMPLE: u64 = 256;
/// Files get their times from the coarse clock.
const TICK: Duration = Duration::from_millis(20);

/// A file that a running command may append to.
pub(super) struct Watched {
    /// The rank, and its number for a filter.
    command: (u32, Option<u64>),
    pub path: PathBuf,
    since: SystemTime,
    /// With its last bytes.
    old: Option<(Status, Vec<u8>)>,
}

fn open(path: &Path) -> Option<File> {
    Place::exactly(path).ok()?.open_plain(OFlags::RDONLY).ok()
}

fn read(file: &File, from: u64, to: u64) -> Option<Vec<u8>> {
    let mut bytes = vec![0; (to - from) as usize];
    file.read_exact_at(&mut bytes, from).ok().map(|()| bytes)
}

fn last_bytes(file: &File, size: u64) -> Option<Vec<u8>> {
    read(file, size.saturating_sub(SAMPLE), size)
}

/// Whether a file that had grown `from` one size `to` another, beginning with `start`, has nothing after that.
pub(super) fn ends_with_appended(path: &Path, from: u64, to: u64, start: &[u8]) -> bool {
    let found = open(path).and_then(|file| {
        let size = file.metadata().ok().map(|it| it.len()).filter(|size| (from..=to).contains(size))?;
        read(&file, from, size.min(from + SAMPLE))
    });
    found.is_some_and(|found| start.starts_with(&found))
}

impl Watched {
    fn growth(self) -> Option<Record> {
        let (now, file) = (status(&self.path)?, open(&self.path)?);
        let has_grown = match &self.old {
            Some((old, last)) => old.id == now.id && old.size < now.size && last_bytes(&file, old.size)? == *last,
            // The command may have given this name to an older file.
            None => !file.metadata().ok()?.created().is_ok_and(|born| born + TICK < self.since),
        };
        let from = self.old.map(|(old, _)| old.size);
        let at = has_grown.then_some(from.unwrap_or(0))?;
        let start = read(&file, at, now.size.min(at + SAMPLE))?;
        Some(Record::Appended { path: self.path.into(), from, to: now.size, start })
    }
}

impl UndoLog {
    /// Looks at the files that `request` may append to, if it starts a command.
    pub(in crate::service) fn watch_appends(&mut self, rank: u32, request: &Request, paths: &Paths) {
        let (filter, text, folder, variables) = match request {
            Request::Run { command, folder, variables } => (None, command, folder, variables),
            Request::OpenFilter { filter, command, folder, variables } => (Some(*filter), command, folder, variables),
            _ => return,
        };
        let command = (rank, filter);
        self.watched.retain(|it| it.command != command);
        let names = commands::appended_to(text, folder, variables, |name| paths.readable(name));
        let watch = |path: PathBuf| {
            let old = match status(&path) {
                Some(old) if path.is_file() => Some((old, last_bytes(&open(&path)?, old.size)?)),
                Some(_) => return None,
                None => None,
            };
            Some(Watched { command, path, since: SystemTime::now(), old })
        };
        let files = std::collections::BTreeSet::from_iter(names.iter().filter_map(|name| paths.writable(name, true)));
        self.watched.extend(files.into_iter().filter_map(watch));
    }

    /// Logs what has grown, if `request` has ended a command. If that fails, the bytes stay, as a command's other changes do.
    pub(in crate::service) fn log_appends(&mut self, rank: u32, request: &Request) {
        let command = match *request {
            Request::Run { .. } => (rank, None),
            Request::CloseFilter { filter } => (rank, Some(filter)),
            _ => return,
        };
        for watched in Vec::from_iter(self.watched.extract_if(.., |it| it.command == command)) {
            // One that a rank has changed gets its old size back anyway.
            let is_logged = status(&watched.path).is_some_and(|it| self.changed.contains_key(&it.id));
            if let Some(record) = watched.growth().filter(|_| !is_logged) {
                self.last_request = self.log.1;
                self.append(record).ok();
            }
        }
    }
}
