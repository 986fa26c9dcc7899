//! What commands have left running when their log ended.
//!
//! A restart from a later set does not repeat that work, so no later log has its changes. A restart from an earlier set
//! does, so the command's last log must say that it lacks them.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::record::{LENGTH, LOG, Record, note_record};
use super::{FIRST_OF_CHILDREN, UndoLog};
use crate::service::paths::Paths;
use crate::service::supervisor::Event;

/// By a command's number: the folder of the last log that has ended while it followed the command, and its text.
#[derive(Default)]
pub(in crate::service) struct LeftRunning(HashMap<u64, (PathBuf, String)>);

impl LeftRunning {
    /// For a `log` that is ending.
    pub fn add(&mut self, log: &UndoLog) {
        let commands = log.commands.iter().filter(|(id, _)| **id < FIRST_OF_CHILDREN);
        self.0.extend(commands.map(|(id, command)| (*id, (log.folder.clone(), command.text.clone()))));
    }

    /// Fails if a log before the `current` one lacks a change, and does not say so.
    pub fn follow(&mut self, current: &UndoLog, id: u64, event: &Event, paths: &Paths) -> io::Result<()> {
        matches!(event, Event::Ended).then(|| self.0.remove(&id));
        let Some((folder, text)) = self.0.get(&id).filter(|_| !current.commands.contains_key(&id)) else {
            return Ok(());
        };
        let is_stored = |path: PathBuf| path.metadata().map_or(true, |it| it.is_file() || it.is_dir());
        let is_change = match event {
            Event::Changes(change, _) => {
                change.names().into_iter().filter_map(|(name, follow)| paths.writable(name, follow)).any(is_stored)
            }
            _ => matches!(event, Event::Unseen),
        };
        if is_change { note_unseen(folder, text).map(|()| _ = self.0.remove(&id)) } else { Ok(()) }
    }
}

fn note_unseen(folder: &Path, command: &str) -> io::Result<()> {
    let open = |name| File::options().write(true).open(folder.join(name));
    let (log, length) = match open(LOG).and_then(|log| Ok((log, open(LENGTH)?))) {
        // It has gone with its set.
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        files => files?,
    };
    let (record, end) = (Record::Unseen(command.into()).encode(), log.metadata()?.len());
    log.write_all_at(&record, end)?;
    log.sync_data()?;
    note_record(&length, end, &record)
}
