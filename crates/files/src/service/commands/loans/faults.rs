//! Finds what a command has done to a loan that its rank cannot follow. The job must then stop.

use std::ffi::CStr;
use std::fs::File;
use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{Mode, OFlags};

use super::{Borrower, Description, Loan, Loans};
use crate::service::commands::unnamed_file;
use crate::service::waiter::COMMANDS_FOLDER;
use crate::service::{background, disk};

/// Among the commands' records: the reasons that supervisors and waiters have found, each with a zero byte after it. They may
/// have no launcher then.
const NOTES: &CStr = c"faults";
const NOTE_MAX: u64 = 1 << 16;

pub(super) fn seek_beside_children(text: &str) -> String {
    format!(
        "`{text}` has sought in a log that a child of its rank may write too, so that both can only append there; wait for \
         the child first, or let the command open the file itself"
    )
}

pub(super) fn moved_apart(text: &str) -> String {
    format!(
        "`{text}` has gone on beside its rank, and used that one's descriptor of a file without a name, or of a log that a \
         child has too. They cannot share its position; let the command open a file of its own, by name"
    )
}

/// Opens the [`NOTES`] in this `folder`, with more `flags`. Allocates nothing.
pub(super) fn open_notes(folder: &File, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::RDWR | OFlags::APPEND | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    Ok(rustix::fs::openat(folder, NOTES, flags, Mode::RUSR | Mode::WUSR)?.into())
}

/// Allocates nothing.
pub(super) fn note(notes: &File, reason: &str) {
    rustix::io::writev(notes.as_fd(), &[IoSlice::new(reason.as_bytes()), IoSlice::new(&[0])]).ok();
}

#[derive(Default)]
pub(super) struct Faults {
    found: Option<String>,
    /// The [`NOTES`] of a job without records.
    notes: Option<File>,
    /// The descriptions that processes may still have, although no rank shares their positions. Each has the offset at which its
    /// rank has gone on, and its command's text.
    unfollowed: Vec<(Arc<Description>, u64, String)>,
}

impl Faults {
    /// For the end of a command.
    pub fn check_locks(&mut self, Borrower { text, loans, .. }: &Borrower) {
        if loans.iter().any(|it| it.must_stay_unlocked && it.description.has_lock()) {
            self.found = Some(format!(
                "`{text}` has left a lock on a descriptor of its rank's, which that rank could neither use nor keep; take \
                 the lock in the program, or release it in the command"
            ));
        }
    }

    /// For when a command's processes begin to run beside its rank.
    pub fn watch_positions(&mut self, Borrower { text, loans, .. }: &Borrower) {
        for loan in loans.iter().filter(|it| it.is_watched()) {
            self.watch_position(loan, loan.description.position(false).offset, text);
        }
    }

    pub fn watch_position(&mut self, loan: &Loan, offset: u64, text: &str) {
        self.unfollowed.push((loan.description.clone(), offset, text.into()));
    }
}

impl Loans {
    /// For before a rank appends through a `description`, where its last append has ended at `last_end`.
    pub fn check_append(&self, description: &Description, last_end: u64, name: &str) {
        let position = description.position(false);
        if !position.is_at_end && position.offset < last_end {
            self.state().faults.found = Some(format!(
                "what a command has left running has sought back in {name} while its rank was writing there, so that rank's \
                 bytes are at the end instead; let the command open a file of its own"
            ));
        }
    }

    /// For a command that has got a log in append mode, and then no supervisor.
    pub fn note_unsupervised(&self, text: &str) {
        self.state().faults.found = Some(format!(
            "`{text}` shares a log with a child of its rank, and has got no supervisor that would notice a seek there; wait \
             for the child first, or redirect the command"
        ));
    }

    /// Where a supervisor of the job that has these `records` is to [`note`] a fault.
    pub(super) fn open_faults(&self, records: Option<&Path>) -> io::Result<File> {
        if let Some(folder) = records.map(|it| it.join(COMMANDS_FOLDER)) {
            std::fs::create_dir(&folder).ok();
            return open_notes(&background::open_folder(&folder)?, OFlags::CREATE);
        }
        match &mut self.state().faults.notes {
            Some(notes) => notes.try_clone(),
            none => none.insert(unnamed_file()?).try_clone(),
        }
    }

    /// Lets [`Self::take_fault`] give the first that is noted there.
    pub fn read_faults(&self, records: Option<&Path>) {
        let open =
            |records: &Path| open_notes(&background::open_folder(&records.join(COMMANDS_FOLDER))?, OFlags::empty());
        let recorded = records.and_then(|it| open(it).ok());
        let Faults { found, notes, .. } = &mut self.state().faults;
        let bytes = recorded.as_ref().or(notes.as_ref()).and_then(|it| disk::read(it, 0, NOTE_MAX).ok());
        if let Some(first) = bytes.iter().flat_map(|it| it.split(|byte| *byte == 0)).find(|it| !it.is_empty()) {
            found.get_or_insert(String::from_utf8_lossy(first).into());
        }
    }

    /// Gives each reason once.
    pub fn take_fault(&self) -> Option<String> {
        let state = &mut *self.state();
        let Faults { found, unfollowed, .. } = &mut state.faults;
        let moved = unfollowed.extract_if(.., |(it, offset, _)| it.position(false).offset != *offset).next();
        unfollowed.retain(|(.., text)| state.borrowers.iter().any(|it| it.text == *text));
        found.take().or(moved.map(|(.., text)| moved_apart(&text)))
    }
}
