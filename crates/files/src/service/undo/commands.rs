//! Logs what commands change. Their writes are not seen, so a file that one opens for writing is saved whole, unless that
//! is to append. Other programs may append there too, later, so it is noted where the command has left the file's end.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Access, OFlags, RenameFlags, access};
use rustix::io::Errno;

use super::digests::digest;
use super::notes::{self, Note};
use super::own_appends::Slot;
use super::record::{Digest, Record};
use super::watcher::Order;
use super::{UndoLog, doubled, gone, status};
use crate::service::paths::Paths;
use crate::service::supervisor::Event;
use crate::service::system_calls::Change;
use crate::wire::{FileId, Status};

/// Beside the logs: the commands that have changed a file while they had no launcher, each with a zero byte after it.
const UNSEEN: &str = "unseen";

/// There, it stands for any child that has done so after its agent's end.
const ORPHAN: &str = "a child that a rank has left running";

/// The children of rank 0 count as the command of this number, and those of the others follow.
pub(in crate::service) const FIRST_OF_CHILDREN: u64 = 1 << 62;

/// The text of the command as which a script counts once its program has ended.
pub(in crate::service) const REST_OF_SCRIPT: &str = "the rest of a rank's script";

/// A command that still has processes.
#[derive(Default)]
pub(super) struct Supervised {
    pub text: String,
    /// A restart from a set that began now would run it again.
    is_awaited: bool,
    is_unseen: bool,
    /// It has changed something otherwise than by appending.
    has_changed: bool,
    appends: HashMap<PathBuf, Append>,
    /// The files in whose [`Unwritten`] it counts.
    opened: HashMap<FileId, PathBuf>,
    /// The names that its calls were to make, change or remove.
    named: BTreeSet<PathBuf>,
}

struct Append {
    from: Option<u64>,
    /// The offset of its record, if it needs one.
    record: Option<u64>,
    /// Nothing else of the job has changed the file meanwhile.
    is_alone: bool,
    /// For the proofs of that record, and of those in earlier logs.
    slots: Vec<Slot>,
}

/// A file that commands have opened for writing, as Fortran does with its inputs, and that is not known to be written.
/// If it never is, a rollback must not take back what its user does to it.
pub(super) struct Unwritten {
    records: Range<u64>,
    status: Status,
    /// How many of them have not ended.
    openers: usize,
    /// What it had when the first of those opened it. A tool may put its time back, and a store through a mapping need not change that.
    digest: Option<Digest>,
    is_touched: bool,
}

/// The commands in the log in `folder` that have changed files in ways that it cannot undo.
pub(super) fn unseen(folder: &Path, records: &[(u64, Record, Option<Note>)]) -> Vec<String> {
    let marks = fs::read(folder.with_file_name(UNSEEN)).unwrap_or_default();
    let is_marked = |text: &str| marks.split(|byte| *byte == 0).any(|it| !it.is_empty() && it == text.as_bytes());
    let commands = records.iter().filter_map(|(at, record, _)| match record {
        Record::Command(text) if is_marked(text) => Some(text.clone()),
        Record::Unseen(text) if !super::left_running::is_of_unfinished_work(folder, *at) => Some(text.clone()),
        _ => None,
    });
    Vec::from_iter(commands.chain(is_marked(ORPHAN).then(|| ORPHAN.into())))
}

/// For before such a child changes a file. The `folder` of the logs is gone if the job has succeeded.
pub(in crate::service) fn note_orphans_change(folder: &Path) -> io::Result<()> {
    let mut marks = File::options().append(true).create(true).open(folder.join(UNSEEN))?;
    marks.write_all(&[ORPHAN.as_bytes(), &[0]].concat())?;
    marks.sync_data().and_then(|()| super::sync_folder(folder))
}

/// The commands that run while there is no log.
#[derive(Default)]
pub(in crate::service) struct Unlogged {
    /// Where the logs lie, if the job has an archive.
    pub folder: Option<PathBuf>,
    /// Some rank has started a child, with or without a log.
    pub has_children: bool,
    pub left_running: super::left_running::LeftRunning,
    /// Why the log lacks the request that is being carried out, and is suspended.
    pub failure: Option<io::Error>,
    commands: HashMap<u64, Supervised>,
}

impl Unlogged {
    /// The commands that a restart from a set that began now would run again on files that they have changed.
    pub fn half_done(&self, log: Option<&UndoLog>) -> Vec<u64> {
        let all = log.into_iter().flat_map(|log| &log.commands).chain(&self.commands);
        all.filter(|(_, command)| command.is_half_done()).map(|(id, _)| *id).collect()
    }

    /// Returns where its supervisor is to note that the command has changed a file without a launcher, and what.
    pub fn begin_command(
        &mut self,
        log: Option<&mut UndoLog>,
        id: u64,
        text: &[u8],
        is_awaited: bool,
    ) -> Option<io::Result<(File, Vec<u8>)>> {
        let (marks, text) = (self.folder.as_ref()?.join(UNSEEN), String::from_utf8_lossy(text).into_owned());
        let (mark, (appends, opened, named)) = ([text.as_bytes(), &[0]].concat(), Default::default());
        let command = Supervised { text, is_awaited, is_unseen: false, has_changed: false, appends, opened, named };
        log.map_or(&mut self.commands, |log| &mut log.commands).insert(id, command);
        Some(File::options().append(true).create(true).open(marks).map(|marks| (marks, mark)))
    }

    /// For one that has just begun. Its changes are not logged.
    pub fn forget_command(&mut self, log: Option<&mut UndoLog>, id: u64) {
        log.map_or(&mut self.commands, |log| &mut log.commands).remove(&id);
    }

    /// Only learns whether it has changed a file, which it would do again.
    pub fn follow_command(&mut self, id: u64, event: &Event) {
        let Some(command) = self.commands.get_mut(&id) else { return };
        match event {
            Event::Changes(..) => command.has_changed = true,
            Event::Refused(_) | Event::NoRoom(_) | Event::Kills(_) => {}
            Event::Unseen => command.is_unseen = true,
            Event::Returned => command.is_awaited = false,
            Event::Ended => _ = self.commands.remove(&id),
        }
    }
}

impl UndoLog {
    /// For when the files have been returned to a set, whose log is in `folder`.
    pub fn forget_unseen(folder: &Path) {
        fs::remove_file(folder.with_file_name(UNSEEN)).ok();
    }

    /// Follows a rank's children under this `id`, if it does not yet.
    pub(in crate::service) fn expect_children(&mut self, id: u64, text: String) {
        self.commands.entry(id).or_insert(Supervised { text, ..Supervised::default() });
    }

    /// Fails if the log lacks a change, and does not say so.
    pub(in crate::service) fn follow_command(
        &mut self,
        id: u64,
        event: &Event,
        paths: &Paths,
        is_open: impl Fn(FileId) -> bool,
    ) -> io::Result<()> {
        self.begin_request();
        let Some(mut command) = self.commands.remove(&id) else { return Ok(()) };
        self.note_change();
        self.watcher.order(Order::Prove);
        matches!(event, Event::Ended).then(|| self.writers.end(id));
        let is_seen = match event {
            Event::Changes(change, _) => {
                self.before_commands_change(&mut command, change, paths, is_open).is_ok()
                    && self.note_childs_open(id, change, paths).is_ok()
            }
            Event::Refused(_) | Event::NoRoom(_) | Event::Kills(_) => true,
            Event::Unseen => false,
            Event::Returned => (command.is_awaited = false, true).1,
            Event::Ended => return self.note_ends(command).or(Ok(())),
        };
        command.named.extend(self.named.drain(..));
        let noted = if is_seen { Ok(()) } else { self.note_unseen(&mut command) };
        self.commands.insert(id, command);
        noted
    }

    fn note_childs_open(&mut self, id: u64, change: &Change, paths: &Paths) -> io::Result<()> {
        let (FIRST_OF_CHILDREN.., Change::Open(name, _)) = (id, change) else { return Ok(()) };
        paths.writable(name, true).and_then(|path| path.metadata().ok()).map_or(Ok(()), |it| self.note_writer(id, &it))
    }

    /// For before the `children` of a rank get a descriptor by which they may write `file`. A new one is removed anyway.
    pub(in crate::service) fn note_writer(&mut self, children: u64, file: &fs::Metadata) -> io::Result<()> {
        let is_new = self.changed.get(&FileId { device: file.dev(), inode: file.ino() }).is_some_and(|it| it.is_new);
        if is_new || !file.is_file() { Ok(()) } else { self.writers.add(children, file) }
    }

    /// Whether a command that it follows has processes left, other than `these`.
    pub(in crate::service) fn has_commands_but(&self, these: &[u64]) -> bool {
        self.commands.keys().any(|id| !these.contains(id) && *id < FIRST_OF_CHILDREN)
    }

    /// Takes over the commands that go on from the `last` log. Fails like [`Self::follow_command`].
    pub(in crate::service) fn inherit_commands(
        &mut self,
        last: Option<UndoLog>,
        unlogged: &mut Unlogged,
    ) -> io::Result<()> {
        unlogged.folder = self.folder.parent().map(Path::to_owned);
        let going_on;
        (going_on, self.watcher) = last.map(|last| (last.commands, last.watcher)).unwrap_or_default();
        for (id, mut command) in going_on.into_iter().chain(unlogged.commands.drain()) {
            // What it has left running would not run again, so its work must stay.
            if !command.is_awaited {
                continue;
            }
            let is_seen = !command.is_half_done();
            (command.has_changed, command.is_unseen) = (!is_seen, false);
            command.opened.clear();
            command.named = command.appends.keys().cloned().collect();
            // It will run again from its start, so what it has appended before the set must go too.
            for (path, append) in &mut command.appends {
                append.record = append.is_alone.then(|| self.before_append(path, append.from)).transpose()?;
                append.slots.extend(self.slot_for(path, append.record));
            }
            if !is_seen {
                self.note_unseen(&mut command)?;
            }
            self.commands.insert(id, command);
        }
        Ok(())
    }

    /// Something is about to change `path` or what lies in it.
    pub(super) fn disturb_appends(&mut self, path: &Path) -> bool {
        let all = self.commands.values_mut().flat_map(|command| &mut command.appends);
        all.filter(|(other, _)| other.starts_with(path)).map(|(_, append)| append.is_alone = false).count() > 0
    }

    fn note_unseen(&mut self, command: &mut Supervised) -> io::Result<()> {
        let is_noted = std::mem::replace(&mut command.is_unseen, true);
        if is_noted { Ok(()) } else { self.append(Record::Unseen(command.text.clone())) }
    }

    fn slot_for(&mut self, path: &Path, record: Option<u64>) -> Option<Slot> {
        let slot = Slot::of(&self.folder, record?);
        self.watcher.order(Order::ProveIn(path.into(), slot.clone()));
        Some(slot)
    }

    /// Leaves out an open that does not write, or is known to fail.
    pub(super) fn announce_open(&mut self, path: &Path, flags: OFlags) {
        let may_open = match access(path, Access::WRITE_OK) {
            Ok(()) => !flags.contains(OFlags::CREATE | OFlags::EXCL),
            Err(error) => error == Errno::NOENT && flags.contains(OFlags::CREATE),
        };
        let writes = flags.intersects(OFlags::ACCMODE) && !flags.intersects(OFlags::PATH | OFlags::DIRECTORY);
        (may_open && writes).then(|| self.watcher.order(Order::Announce(path.into())));
    }

    /// For before a command opens `path` for writing.
    fn watch_stamp(&mut self, path: &Path, size: Option<u64>, flags: OFlags) -> io::Result<()> {
        // An old file would take a lease, during which others' opens fail if they do not wait. Only appends are worth that.
        if size.is_some() && flags & (OFlags::APPEND | OFlags::TRUNC) != OFlags::APPEND {
            return self.stamps.before_unseen(path);
        }
        if let Some(slot) = self.stamps.watch(path)? {
            self.watcher.order(if size.is_some() {
                Order::Watch(path.into(), size)
            } else {
                Order::WatchNew(path.into())
            });
            self.watcher.order(Order::ProveIn(path.into(), slot));
        }
        Ok(())
    }

    /// Ends the proofs in these `slots`. A `command` that is being followed is not among the log's.
    fn end_proofs(&mut self, slots: Vec<Slot>, command: Option<&Supervised>) {
        let appended = self.commands.values().chain(command).flat_map(|it| it.appends.keys());
        self.watcher.order(Order::End(slots, appended.chain(self.stamps.watched()).map(Into::into).collect()));
    }

    fn note_ends(&mut self, command: Supervised) -> io::Result<()> {
        let mut slots = self.stamps.release(|path| !self.commands.values().any(|other| other.has_named(path)));
        slots.extend(command.appends.values().flat_map(|it| it.slots.clone()));
        self.end_proofs(slots, None);
        // All slots of this log are in one file.
        command.appends.values().find_map(|it| it.slots.last()).map(|slot| slot.sync());
        // What a rank has changed gets its old size back in any case.
        let is_logged = |path: &Path| status(path).is_some_and(|it| self.changed.contains_key(&it.id));
        let appends = command.appends.iter().filter(|(path, _)| !is_logged(path));
        let mut notes =
            Vec::from_iter(appends.filter_map(|(path, it)| it.record.zip(Note::of_end(path, it.from.unwrap_or(0)))));
        for (id, path) in command.opened {
            let Some(file) = self.unwritten.get_mut(&id) else { continue };
            let traits = |it: &Status| (it.id, it.size, it.mode);
            let has_contents = || file.digest.is_some_and(|it| digest(&path) == Some(it));
            let Some(now) = status(&path).filter(|now| traits(now) == traits(&file.status) && has_contents()) else {
                self.unwritten.remove(&id);
                continue;
            };
            file.openers -= 1;
            file.is_touched |= now.modified != file.status.modified;
            let (until, modified) = (file.records.end, now.modified);
            let note = if file.is_touched { Note::Touched { until, modified } } else { Note::Unwritten { until } };
            notes.extend((file.openers == 0).then_some((file.records.start, note)));
        }
        notes::write(&self.folder, &notes)?;
        self.cancel_free(command.named)
    }

    /// For before a file may be written.
    pub(super) fn end_unwritten(&mut self, id: FileId) -> io::Result<Option<Unwritten>> {
        if let Some(file) = self.unwritten.get(&id).filter(|file| file.openers == 0) {
            notes::write(&self.folder, &[(file.records.start, Note::Written)])?;
        }
        Ok(self.unwritten.remove(&id))
    }

    /// Saves a file that a command may write anywhere.
    fn before_update(&mut self, command: &mut Supervised, path: PathBuf, found: Status) -> io::Result<()> {
        let (known, is_logged) = (self.end_unwritten(found.id)?, self.changed.contains_key(&found.id));
        let start = self.log.1;
        self.before_change(&path, 0..u64::MAX)?;
        let first = || {
            (!is_logged).then_some(Unwritten {
                records: start..self.log.1,
                status: found,
                openers: 0,
                digest: None,
                is_touched: false,
            })
        };
        if let Some(mut file) = known.or_else(first) {
            if file.openers == 0 {
                (file.status, file.digest) = (found, digest(&path));
            }
            file.openers += usize::from(command.opened.insert(found.id, path).is_none());
            self.unwritten.insert(found.id, file);
        }
        Ok(())
    }

    fn before_commands_open(
        &mut self,
        command: &mut Supervised,
        path: PathBuf,
        flags: OFlags,
        is_open: impl Fn(FileId) -> bool,
    ) -> io::Result<()> {
        let found = self.look(&path);
        let is_logged = found.is_some_and(|it| self.changed.contains_key(&it.id));
        let may_change = match found {
            Some(_) if access(&path, Access::WRITE_OK) == Err(Errno::ACCESS) => false,
            Some(_) => {
                path.is_file() && !flags.contains(OFlags::EXCL) && flags.intersects(OFlags::ACCMODE | OFlags::TRUNC)
            }
            None => flags.contains(OFlags::CREATE),
        };
        let appends = flags & (OFlags::APPEND | OFlags::TRUNC) == OFlags::APPEND;
        if !may_change || appends && found.is_some() && command.appends.contains_key(&path) {
            return Ok(());
        }
        self.watch_stamp(&path, found.map(|it| it.size), flags)?;
        command.named.insert(path.clone());
        let is_alone = !self.disturb_appends(&path) && !found.is_some_and(|it| is_open(it.id));
        if appends {
            doubled::note_append(&self.folder, &path)?;
            found.map(|it| self.end_unwritten(it.id)).transpose()?;
            // With the right to read, it may map the file and write anywhere.
            let may_map = found.is_some_and(|it| it.size > 0) && flags & OFlags::ACCMODE == OFlags::RDWR;
            may_map.then(|| self.before_change(&path, 0..u64::MAX)).transpose()?;
            let (from, is_logged) = (found.map(|it| it.size), is_logged || may_map);
            let record = (!is_logged).then(|| self.before_append(&path, from)).transpose()?;
            let followed = is_logged.then(|| self.ends.before_command(&path)).transpose()?.flatten();
            self.watcher.order(Order::Watch((&path).into(), from));
            followed.iter().for_each(|slot| self.watcher.order(Order::ProveIn((&path).into(), slot.clone())));
            let slots = Vec::from_iter(self.slot_for(&path, record).or(followed));
            command.appends.insert(path, Append { from, record, is_alone, slots });
            return Ok(());
        }
        command.has_changed = true;
        // Another computer need not have a command's scratch files.
        if found.is_some() && !is_logged && self.folder.ancestors().nth(2).is_some_and(|own| !path.starts_with(own)) {
            gone::note(&self.folder, [path.clone()])?;
        }
        if let Some(found) = found.filter(|_| !flags.contains(OFlags::TRUNC)) {
            self.ends.set(&path, u64::MAX)?;
            return self.before_update(command, path, found);
        }
        command.forget_appends(&path);
        self.before_open(path.clone(), flags).and_then(|()| self.ends.set(&path, u64::MAX))
    }

    /// Returns the offset of its record.
    fn before_append(&mut self, path: &Path, from: Option<u64>) -> io::Result<u64> {
        let record = Record::Appending { path: path.into(), from, old: status(path) };
        let length = record.encode().len() as u64;
        self.append(record).map(|()| self.log.1 - length)
    }

    fn before_commands_change(
        &mut self,
        command: &mut Supervised,
        change: &Change,
        paths: &Paths,
        is_open: impl Fn(FileId) -> bool,
    ) -> io::Result<()> {
        let (name, follow) = change.names()[0];
        let Some(path) = paths.writable(name, follow) else { return Ok(()) };
        self.awaited.compare_before_write(&path);
        // A name that is taken now, and so gets no record, may be free by the time of the call.
        match change {
            Change::Open(_, flags) if flags.contains(OFlags::CREATE) => _ = command.named.insert(path.clone()),
            Change::Make(_) => _ = command.named.insert(path.clone()),
            Change::Rename(_, to, _) => command.named.extend(paths.writable(to, false)),
            _ => {}
        }
        command.has_changed |= !matches!(change, Change::Open(..));
        // A watch goes by the name.
        let is_leaving = matches!(change, Change::Remove(_) | Change::Rename(..));
        let slots = self.stamps.release(|other| is_leaving && other.starts_with(&path));
        (!slots.is_empty()).then(|| self.end_proofs(slots, Some(command)));
        match *change {
            Change::Open(_, flags) => self
                .before_commands_open(command, path.clone(), flags, is_open)
                .map(|()| self.announce_open(&path, flags)),
            Change::Make(_) if status(&path).is_none() => self.append(Record::Absent(path.into())),
            Change::Make(_) => Ok(()),
            Change::Remove(_) => {
                command.forget_appends(&path);
                self.before_removal(&path, false, is_open)
            }
            Change::Rename(_, ref to, flags) => {
                let flags = RenameFlags::from_bits_retain(flags);
                let Some(to) = paths.writable(to, false).filter(|to| may_rename(&path, to, flags)) else {
                    return Ok(());
                };
                command.forget_appends(&path);
                command.forget_appends(&to);
                self.before_rename(path, to, flags, false, is_open)
            }
            Change::Truncate(_, size) => {
                self.stamps.before_unseen(&path).and_then(|()| self.before_change(&path, size..u64::MAX))
            }
            Change::SetMode(_) => self.before_mode(&path),
            Change::SetStatus(_, _, part) => self.before_status(&path, part),
        }
    }
}

impl Supervised {
    /// Whether it has used `path`, or a name in it.
    pub fn has_named(&self, path: &Path) -> bool {
        self.named.range(path.to_owned()..).next().is_some_and(|it| it.starts_with(path))
    }

    /// Whether it would run again, and has done more than a new log could take back.
    fn is_half_done(&self) -> bool {
        self.is_awaited && (self.has_changed || self.is_unseen || self.appends.values().any(|it| !it.is_alone))
    }

    fn forget_appends(&mut self, path: &Path) {
        self.appends.retain(|other, _| !other.starts_with(path));
    }
}

/// The result of a command's call is not seen, so the renames that `mv` tries in vain are not logged at all.
fn may_rename(from: &Path, to: &Path, flags: RenameFlags) -> bool {
    let device = |path: &Path| Some(path.parent()?.metadata().ok()?.dev());
    let fits = |(moved, other): (Status, Status)| {
        let is_empty = || fs::read_dir(to).is_ok_and(|mut it| it.next().is_none());
        let is_replaceable = if other.is_folder() { moved.is_folder() && is_empty() } else { !moved.is_folder() };
        flags.contains(RenameFlags::EXCHANGE) || flags.is_empty() && is_replaceable && moved.id != other.id
    };
    device(from) == device(to) && status(from).zip(status(to)).is_none_or(fits)
}
