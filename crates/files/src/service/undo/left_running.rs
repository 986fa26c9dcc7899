//! What commands have left running when their log ended.
//!
//! A restart from a later set does not repeat that work, so no later log has its changes. A restart from an earlier set
//! does, so the command's last log must say that it lacks them.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::record::{LENGTH, LOG, Record, note_record};
use super::{FIRST_OF_CHILDREN, UndoLog};
use crate::service::background::Background;
use crate::service::paths::Paths;
use crate::service::supervisor::Event;

/// Beside a log: on each line the offset of a [`Record::Unseen`], and the name in the [`Background`] of the work that it is about.
const WORK: &str = "work";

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

impl UndoLog {
    /// Notes that a rollback may take back what this `command` has left running, which a restart would not repeat.
    /// That work has this `name` in the background.
    pub(in crate::service) fn note_unseen_work(&mut self, command: String, name: Option<OsString>) -> io::Result<()> {
        if name.as_ref().is_some_and(|name| named_work(&self.folder).any(|(_, known)| known == *name)) {
            return Ok(());
        }
        let at = self.folder.join(LOG).metadata()?.len();
        self.append(Record::Unseen(command))?;
        let note = |name: OsString| {
            let mut file = File::options().append(true).create(true).open(self.folder.join(WORK))?;
            writeln!(file, "{at} {}", name.display())?;
            file.sync_data().and_then(|()| File::open(&self.folder)?.sync_all())
        };
        // Without this a restart only needs `--force`.
        name.map(note);
        Ok(())
    }
}

fn named_work(folder: &Path) -> impl Iterator<Item = (u64, OsString)> + use<> {
    let text = std::fs::read_to_string(folder.join(WORK)).unwrap_or_default();
    let parse = |line: &str| line.split_once(' ').and_then(|(at, name)| Some((at.parse().ok()?, name.into())));
    Vec::from_iter(text.lines().filter_map(parse)).into_iter()
}

/// Whether the record `at` this offset of the log in `folder` is about work that has been cut short. The restarted job names that
/// work and ends with 1 anyway, so a monitor that has only inherited its rank's log need not keep the job from going on.
pub(super) fn is_of_unfinished_work(folder: &Path, at: u64) -> bool {
    let is_cut_short = |name: &OsString| folder.parent().is_some_and(|home| Background::of(home).is_cut_short(name));
    named_work(folder).any(|(noted, name)| noted == at && is_cut_short(&name))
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
