//! The open files that ranks lend to their commands.
//!
//! A command gets a real open file description, at its rank's position. If it leaves a process running, the rank shares that
//! position until the process has ended. The command's waiter has the description too, for the next launcher.
//! `journal/real-descriptors.md` has the reasons.

pub(in crate::service) mod escapes;
mod faults;
mod holders;
pub(in crate::service) mod positions;
pub(in crate::service) mod relay;
mod turns;

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::SystemTime;

use holdfast_sandbox::Policy;
use rustix::fs::{self, Mode, OFlags, SeekFrom};
use rustix::io::Errno;

use crate::service::open_files::{Key, OpenFiles};
use crate::wire::command_setup::{BesideChildren, CommandFile, Position, Underlying};
use crate::wire::{FileId, Handle};
pub(in crate::service) use holders::Remnant;

/// A rank counts its handles from 1.
const NO_HANDLE: Handle = Handle(0);

/// An open file description, with the mount namespace in which it has its path, if that is not the launcher's.
pub(in crate::service) struct Description(
    pub File,
    #[expect(dead_code, reason = "it is only kept open")] Option<OwnedFd>,
);

/// One command's share in a description.
#[derive(Clone)]
pub(in crate::service) struct Loan {
    pub key: Key,
    pub description: Arc<Description>,
    /// The rank shares the position with whatever the command leaves running.
    pub is_followed: bool,
    /// It does so through its script instead.
    stays_with_script: bool,
    /// A lock on it would be the command's, and one that no later launcher knows of.
    must_stay_unlocked: bool,
    /// The job waits for what has it.
    pub is_output: bool,
    /// As the command got it, if that may write.
    first: Option<Version>,
}

/// The position, and the time of the last write unless that may be another appender's.
type Version = (u64, Option<(i64, i64)>);

/// A command that has loans, and may have processes.
struct Borrower {
    /// None for a command of an earlier launcher's.
    number: Option<u64>,
    text: String,
    loans: Vec<Loan>,
    stage: Stage,
}

enum Stage {
    /// Its rank waits for it, unless it is a filter.
    Running { is_awaited: bool },
    /// A restart would not run it again if it `is_before_log`.
    Returned { remnant: Remnant, is_before_log: bool },
}

#[derive(Default)]
struct State {
    /// One that has a lock, or whose position has been shared, stays until its handle is closed.
    descriptions: HashMap<Key, Arc<Description>>,
    borrowers: Vec<Borrower>,
    /// Where processes have left the positions that an earlier launcher has shared with them.
    last_offsets: HashMap<Key, (u64, SystemTime)>,
    faults: faults::Faults,
    has_adopted: bool,
}

/// All of a job's. Any thread may use them.
#[derive(Clone, Default)]
pub(in crate::service) struct Loans(Arc<Mutex<State>>);

impl Description {
    /// Only makes system calls. Others may be moving the end meanwhile.
    pub fn position(&self, is_shared: bool) -> Position {
        let size = || fs::fstat(&self.0).map_or(0, |it| it.st_size as u64);
        let (before, offset) = (size(), fs::tell(&self.0).unwrap_or(0));
        Position { offset, is_at_end: (before..=size()).contains(&offset), is_shared, is_scripts: false }
    }

    fn appends(&self) -> bool {
        fs::fcntl_getfl(&self.0).is_ok_and(|it| it.contains(OFlags::APPEND))
    }

    /// One that appends only since the rank's children write too stands for a position at the end.
    fn catch_up(&self) -> rustix::io::Result<()> {
        if fs::fcntl_getfl(&self.0)? & (OFlags::APPEND | OFlags::ACCMODE) == OFlags::APPEND | OFlags::WRONLY {
            fs::seek(&self.0, SeekFrom::End(0))?;
        }
        Ok(())
    }

    fn version(&self) -> Version {
        let written = self.0.metadata().ok().filter(|_| !self.appends()).map(|it| (it.mtime(), it.mtime_nsec()));
        (fs::tell(&self.0).unwrap_or(0), written)
    }

    fn has_lock(&self) -> bool {
        std::fs::read_to_string(format!("/proc/self/fdinfo/{}", self.0.as_raw_fd()))
            .is_ok_and(|it| it.contains("lock:"))
    }

    /// Whether it may serve for `file` with these `flags`.
    fn fits(&self, file: &File, flags: OFlags) -> bool {
        let id = |file: &File| file.metadata().ok().map(|it| (it.dev(), it.ino()));
        id(&self.0) == id(file)
            && fs::fcntl_getfl(&self.0).is_ok_and(|own| (own ^ flags) & OFlags::ACCMODE == OFlags::RDONLY)
    }

    fn open(file: &File, flags: OFlags, policy: &Policy) -> io::Result<Description> {
        if let Some((file, mounts)) = holdfast_sandbox::read_only_view(file.as_fd(), policy)? {
            return Ok(Description(file.into(), mounts));
        }
        let (link, flags) = (format!("/proc/self/fd/{}", file.as_raw_fd()), flags & (OFlags::ACCMODE | OFlags::SYNC));
        let open = || fs::open(&link, flags | OFlags::CLOEXEC, Mode::empty());
        // A file may be used through a descriptor although its mode now forbids that.
        let opened = open().or_else(|error| {
            let mode = Mode::from_raw_mode(fs::fstat(file)?.st_mode);
            if error != Errno::ACCESS || fs::fchmod(file, mode | Mode::RUSR | Mode::WUSR).is_err() {
                return Err(error);
            }
            let opened = open();
            fs::fchmod(file, mode).and(opened)
        });
        Ok(Description(opened?.into(), None))
    }
}

impl Loan {
    /// For the end of its command. Only makes system calls.
    pub fn position(&self, has_left_any: bool) -> Position {
        let position = self.description.position(has_left_any && (self.is_followed || self.stays_with_script));
        Position { is_scripts: self.stays_with_script, ..position }
    }

    /// Whether its rank goes on at a position of its own, so that no process may move this one after the command's end.
    fn is_watched(&self) -> bool {
        !self.is_followed && !self.stays_with_script
    }

    fn is_written(&self) -> bool {
        self.first.is_some_and(|first| first != self.description.version())
    }
}

impl State {
    fn forget_ended(&mut self) {
        self.borrowers.retain(|it| !matches!(&it.stage, Stage::Returned { remnant, .. } if !remnant.is_alive()));
    }

    fn is_shared(&mut self, key: Key) -> bool {
        self.forget_ended();
        self.borrowers.iter().flat_map(|it| &it.loans).any(|loan| loan.key == key && loan.is_followed)
    }

    /// Takes over what the waiters of earlier launchers have, by the job's `records`.
    fn adopt(&mut self, records: Option<&Path>) {
        self.has_adopted = true;
        let Some(records) = records else { return };
        self.last_offsets = relay::last_offsets(records);
        for (remnant, loans) in relay::fetch(records, |name| self.borrowers.iter().any(|it| it.has_leash(name))) {
            let text = "an earlier launcher's command";
            for (loan, offset) in &loans {
                if loan.is_followed {
                    self.descriptions.entry(loan.key).or_insert_with(|| loan.description.clone());
                } else {
                    self.faults.watch_position(loan, *offset, text);
                }
            }
            let (loans, stage) =
                (loans.into_iter().map(|it| it.0).collect(), Stage::Returned { remnant, is_before_log: true });
            self.borrowers.push(Borrower { number: None, text: text.into(), loans, stage });
        }
    }

    /// The description of which the rank has last known this `position`.
    fn find(&mut self, key: Key, position: Position, records: Option<&Path>) -> Option<Arc<Description>> {
        if position.is_shared && !self.descriptions.contains_key(&key) {
            self.adopt(records);
        }
        self.descriptions.get(&key).cloned()
    }

    /// Where the rank goes on if the description has gone with its launcher and all its processes.
    fn without_description(&mut self, key: Key, last: Position, file: &File, writes: bool) -> Position {
        let size = file.metadata().map_or(0, |it| it.len());
        let (is_appending, written) = (last.is_at_end && writes, file.metadata().and_then(|it| it.modified()).ok());
        let offset = match self.last_offsets.remove(&key) {
            // The rank may have appended since that note.
            Some((offset, noted)) if !is_appending || written < Some(noted) => offset,
            _ if is_appending => size,
            _ => last.offset,
        };
        Position { offset, is_at_end: offset == size, is_shared: false, is_scripts: false }
    }
}

impl Borrower {
    fn name_in_background(&self) -> Option<OsString> {
        let Stage::Returned { remnant: Remnant::Leash(leash), .. } = &self.stage else { return None };
        Path::new(leash.name()).file_stem().map(Into::into)
    }

    fn has_leash(&self, name: &std::ffi::OsStr) -> bool {
        matches!(&self.stage, Stage::Returned { remnant: Remnant::Leash(own), .. } if own.name() == name)
    }
}

/// What it takes to lend one file, on any thread.
pub(in crate::service) struct Wanted {
    key: Key,
    terms: CommandFile,
    file: File,
}

impl Loans {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic aborts")
    }

    /// Gives None for a file that no command may have. `of_script` gets a description from the rank's script.
    pub fn lend(
        &self,
        (number, text, is_awaited): (u64, &str, bool),
        wanted: Vec<Option<Wanted>>,
        (policy, records): (&Policy, Option<&Path>),
        of_script: impl Fn(i32) -> Option<OwnedFd>,
    ) -> io::Result<Vec<Option<Loan>>> {
        let mut loans: Vec<Option<Loan>> = Vec::new();
        for wanted in wanted {
            let is_second = |it: &Wanted| loans.iter().flatten().any(|other| other.key == it.key);
            let loan = wanted.map(|it| self.lend_one(&it, is_second(&it), (policy, records), &of_script));
            loans.push(loan.transpose()?);
        }
        let own = Vec::from_iter(loans.iter().flatten().cloned());
        if !own.is_empty() {
            let (text, stage) = (text.into(), Stage::Running { is_awaited });
            let (borrower, mut state) = (Borrower { number: Some(number), text, loans: own, stage }, self.state());
            if !is_awaited {
                state.faults.watch_positions(&borrower);
            }
            state.borrowers.push(borrower);
        }
        Ok(loans)
    }

    /// A file without a name that has been opened again has a second description for its handle. Only the first is followed.
    fn lend_one(
        &self,
        Wanted { key, terms, file }: &Wanted,
        is_second: bool,
        (policy, records): (&Policy, Option<&Path>),
        of_script: impl Fn(i32) -> Option<OwnedFd>,
    ) -> io::Result<Loan> {
        let (key, flags, mut position) = (*key, OFlags::from_bits_retain(terms.flags as u32), terms.position);
        let is_second = is_second || terms.beside_children == Some(BesideChildren::Apart);
        let is_second = is_second || key.1 == NO_HANDLE || !position.is_shared && self.state().is_shared(key);
        let known = self.state().find(key, position, records).filter(|it| !is_second && it.fits(file, flags));
        if position.is_shared && known.is_none() {
            position = self.state().without_description(key, position, file, terms.is_writable());
        }
        let scripts = || terms.in_script.and_then(of_script).map(|it| Description(it.into(), None));
        let mut stays_with_script = false;
        let (description, is_placed, is_followed) = match known {
            Some(known) => (known, position.is_shared || terms.is_beside_script && terms.in_script.is_some(), true),
            None => match scripts() {
                Some(it) => {
                    stays_with_script = it.has_lock() && !terms.is_output;
                    (Arc::new(it), terms.is_beside_script, !stays_with_script)
                }
                None => (Arc::new(Description::open(file, flags, policy)?), false, !is_second),
            },
        };
        if is_placed && !flags.contains(OFlags::APPEND) {
            description.catch_up()?;
        }
        fs::fcntl_setfl(&description.0, flags & OFlags::APPEND)?;
        if !is_placed {
            fs::seek(&description.0, SeekFrom::Start(position.offset))?;
        }
        if is_followed {
            self.state().descriptions.insert(key, description.clone());
        }
        let first = terms.is_writable().then(|| description.version());
        let is_output = terms.is_output;
        let must_stay_unlocked = !is_output && terms.in_script.is_none() && !description.has_lock();
        Ok(Loan { key, description, is_followed, stays_with_script, must_stay_unlocked, is_output, first })
    }

    /// For the end of a command, which has left a `remnant` or nothing.
    pub fn end(&self, number: u64, remnant: Option<Remnant>) {
        let mut state = self.state();
        let Some(index) = state.borrowers.iter().position(|it| it.number == Some(number)) else { return };
        let mut borrower = state.borrowers.swap_remove(index);
        state.faults.check_locks(&borrower);
        if remnant.is_some() {
            state.faults.watch_positions(&borrower);
        }
        borrower.loans.retain(|loan| loan.is_followed || loan.is_output);
        if let Some(remnant) = remnant {
            state.borrowers.push(Borrower { stage: Stage::Returned { remnant, is_before_log: false }, ..borrower });
        } else if matches!(borrower.stage, Stage::Running { is_awaited: true }) {
            // The answer has the position. A description that stayed would pass for another process's with a lease.
            for loan in borrower.loans.iter().filter(|it| it.is_followed && !it.description.has_lock()) {
                if !state.is_shared(loan.key) {
                    state.descriptions.remove(&loan.key);
                }
            }
        }
    }

    /// For handles that are closed, as all of a rank's are to its script once it has ended.
    pub fn close(&self, is_closed: impl Fn(Key) -> bool) {
        let mut state = self.state();
        state.descriptions.retain(|key, _| !is_closed(*key));
        state.forget_ended();
    }

    /// Whether any command with a loan may have a process.
    pub fn are_in_use(&self) -> bool {
        let mut state = self.state();
        state.forget_ended();
        !state.borrowers.is_empty()
    }

    /// The commands that ranks wait for, and that have written through a loan. A restart would have them do so again.
    pub fn half_done(&self) -> Vec<u64> {
        let has_written = |it: &&Borrower| {
            matches!(it.stage, Stage::Running { is_awaited: true }) && it.loans.iter().any(Loan::is_written)
        };
        self.state().borrowers.iter().filter(has_written).filter_map(|it| it.number).collect()
    }

    /// For when another undo log begins.
    pub fn begin_log(&self) {
        for borrower in &mut self.state().borrowers {
            if let Stage::Returned { is_before_log, .. } = &mut borrower.stage {
                *is_before_log = true;
            }
        }
    }

    /// A command from before the undo log whose processes may still write to the file of `key`. Gives its text, and
    /// its name in the background.
    pub fn earlier_writer(&self, key: Key) -> Option<(String, Option<OsString>)> {
        let mut state = self.state();
        state.forget_ended();
        let is_held = |it: &Loan| it.key == key && holders::has_holder(std::slice::from_ref(&it.description));
        let is_it = |it: &&Borrower| {
            matches!(it.stage, Stage::Returned { is_before_log: true, .. }) && it.loans.iter().any(is_held)
        };
        state.borrowers.iter().find(is_it).map(|it| (it.text.clone(), it.name_in_background()))
    }
}

impl OpenFiles {
    /// None unless it is a regular file: a folder would lead round the sandbox.
    pub(in crate::service) fn wanted(&self, rank: u32, terms: &CommandFile) -> io::Result<Option<Wanted>> {
        let (key, file) = match &terms.file {
            Underlying::Open(handle) if self.size((rank, *handle)).is_none() => return Ok(None),
            Underlying::Open(handle) => ((rank, *handle), self.duplicate((rank, *handle))?),
            Underlying::Copy(contents) => {
                let mut copy = super::unnamed_file()?;
                copy.write_all(contents).map(|()| ((rank, NO_HANDLE), copy))?
            }
        };
        Ok(Some(Wanted { key, terms: terms.clone(), file }))
    }

    /// The undo log follows the ends of the files again that no command has any more.
    pub(in crate::service) fn log_ended_loans(&mut self) {
        let Some(log) = self.undo_log.as_mut() else { return };
        let mut state = self.loans.state();
        state.forget_ended();
        let loans = state.borrowers.iter().flat_map(|it| &it.loans);
        let lent = HashSet::<FileId>::from_iter(loans.filter_map(|it| Some(self.handles.get(&it.key)?.real_id)));
        for opened in self.handles.values().filter(|it| it.writable && !lent.contains(&it.real_id)) {
            log.after_loans(opened.real_id, &opened.file.get());
        }
    }

    fn loans_with_adopted(&self) -> MutexGuard<'_, State> {
        let mut state = self.loans.state();
        if !state.has_adopted {
            state.adopt(self.records.as_deref());
        }
        state
    }

    /// For a later launcher, which must watch the positions that the last has.
    pub(in crate::service) fn adopt_loans(&self) {
        self.loans.state().adopt(self.records.as_deref());
        self.loans.read_faults(self.records.as_deref());
    }

    /// The description through which an append must go, so that it moves the position that others share.
    pub(in crate::service) fn shared_description(&self, key: Key) -> Option<Arc<Description>> {
        self.loans_with_adopted().descriptions.get(&key).filter(|it| !it.appends()).cloned()
    }

    /// Whether a process that a command has left running still has a file as that command had it for stdout or stderr.
    pub(in crate::service) fn is_output_held(&self) -> bool {
        let mut state = self.loans_with_adopted();
        // A command of an earlier launcher's may have returned since.
        state.adopt(self.records.as_deref());
        state.forget_ended();
        let outputs = state.borrowers.iter().flat_map(|it| &it.loans).filter(|loan| loan.is_output);
        let outputs = Vec::from_iter(outputs.map(|loan| loan.description.clone()));
        drop(state);
        holders::has_holder(&outputs)
    }
}
