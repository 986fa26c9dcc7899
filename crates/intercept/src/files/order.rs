//! Getting at the files, in an order that a replay repeats.

use holdfast_rank::{FileCall, has_started_threads, in_file_order};
use std::cell::Cell;
use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;

use super::decode::Call;
use super::descriptors::Operation;
use super::names::NameOperation;
use super::{Entered, Files, is_entered, is_other_thread, lock, this_thread};
use crate::from_program;

/// So much of a write tells it from others.
const HASHED_MAX: usize = 256;

thread_local! {
    /// The hint of this thread's last start, if that had one.
    static LAST_START: Cell<u32> = const { Cell::new(0) };
}

/// The files, if the caller is the program and is not in the middle of a file call.
pub(crate) fn enter() -> Option<Entered> {
    enter_to(|_| FileCall { file: 0, action: 0, is_write: false })
}

/// To ask whether there is standard input, which a thread may do at any time beside the others' calls.
pub(super) fn enter_for_input() -> Option<Entered> {
    enter_to(|_| FileCall { file: hash("stdin"), action: hash("stdin"), is_write: false })
}

/// To pass a child's `bytes` on to the file at `path`, or else to close that. Threads that each have a child differ by these.
pub(super) fn enter_for_child(path: Option<&[u8]>, bytes: Option<&[u8]>) -> Option<Entered> {
    let is_write = bytes.is_some();
    let call = FileCall { file: hash(path), action: hash((path, "child", is_write)), is_write };
    let start = bytes.filter(|_| is_other_thread()).map(|bytes| (bytes.len(), &bytes[..bytes.len().min(HASHED_MAX)]));
    enter_to(|_| call.with_hint(hash(start) as u32))
}

/// To run a command at the launcher. Threads that do so differ by that.
pub(super) fn enter_to_run(command: &[u8]) -> Option<Entered> {
    enter_to(|_| FileCall { file: 0, action: 0, is_write: false }.with_hint(hash(command) as u32))
}

/// A thread that took another's place here would hold up that one's next start. The stream is mostly of its last child.
pub(super) fn enter_for_pclose() -> Option<Entered> {
    enter_to(|_| FileCall { file: 0, action: hash("pclose"), is_write: false }.with_hint(LAST_START.get()))
}

/// To start a child. A thread without MPI is known by its `command`, as far as that is known, and by the files that it has opened.
pub(super) fn enter_for_start(command: impl FnOnce() -> Vec<u8>) -> Option<Entered> {
    if !(has_started_threads() && is_other_thread() && from_program()) || is_entered() {
        return enter();
    }
    let command = command();
    enter_to(|files| {
        let own = files.descriptors.iter().filter(|(_, description)| description.borrow().opener == this_thread());
        // Timing decides their numbers.
        let paths = BTreeSet::from_iter(own.filter_map(|(number, _)| files.path_of(*number)));
        LAST_START.set(hash((&command, paths)) as u32);
        // Not as its file, which decides what calls have records, and so must repeat.
        FileCall { file: 0, action: 0, is_write: false }.with_hint(LAST_START.get())
    })
}

fn enter_to(describe: impl Fn(&Files) -> FileCall) -> Option<Entered> {
    super::joining::before_determinant();
    let mut entered = enter_out_of_turn()?;
    if has_started_threads() {
        drop(entered);
        let turn;
        (entered, turn) = in_file_order(super::children::is_task_running, || {
            let entered = lock().expect("this thread has let go");
            let call = describe(entered.files.as_ref()?);
            Some((entered, call))
        })?;
        entered.turn = turn;
    }
    entered.is_in_order = true;
    Some(entered)
}

/// For what neither asks the launcher nor records anything. Libraries do that as often as timing has it.
pub(super) fn enter_out_of_turn() -> Option<Entered> {
    from_program().then(lock).flatten().filter(|entered| entered.files.is_some()).map(super::children::park_after_exec)
}

pub(super) fn enter_for(call: &Call) -> Option<Entered> {
    let mut entered = if has_started_threads() {
        enter_out_of_turn().filter(|files| !files.must_order(call)).or_else(|| enter_to(|files| files.describe(call)))
    } else {
        enter()
    }?;
    entered.replies = Some(entered.client.replies());
    Some(super::children::catch_up(entered, call))
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

impl Files {
    /// The launcher answers only once all earlier records are stable. It also shows the `notice`.
    pub(crate) fn await_stable_records(&mut self, notice: String) {
        self.report(notice);
        self.client.request(&holdfast_files::wire::Request::Settle).ok();
    }

    fn must_order(&self, call: &Call) -> bool {
        match call {
            Call::OnName(_, NameOperation::Enter) if self.entered.is_some() => true,
            Call::OnName(name, _) => self.leads_to_launcher(*name),
            Call::OnDescriptor(descriptor, _) => !is_other_thread() || self.is_at_launcher(*descriptor),
            Call::LocalFolder(_) | Call::Lock(..) | Call::Replacing(_) | Call::Mask(_) | Call::Sync => true,
            Call::WorkingFolder(_) => self.asks_for_working_folder(),
            Call::LocalListing(..) | Call::Fails(_) => false,
        }
    }

    fn describe(&self, call: &Call) -> FileCall {
        let (path, action) = match call {
            Call::OnName(name, operation) => (self.job_path(*name).ok(), hash(discriminant(operation))),
            Call::OnDescriptor(descriptor, operation) => {
                let at =
                    if let Operation::Read { at, .. } | Operation::Write { at, .. } = operation { *at } else { None };
                // Threads that write at the file's position differ only in their bytes. Lines are short.
                let pieces = if let Operation::Write { from, at: None, .. } = operation { &from[..] } else { &[] };
                let starts =
                    Vec::from_iter(pieces.iter().map(|piece| (piece.len(), &piece[..piece.len().min(HASHED_MAX)])));
                (self.path_of(*descriptor), hash((discriminant(operation), at, starts)))
            }
            Call::Lock(descriptor, _) => (self.path_of(*descriptor), 0),
            _ => (None, 0),
        };
        let is_write = matches!(call, Call::OnDescriptor(_, Operation::Write { .. }));
        FileCall { file: hash(&path), action: hash((&path, action)), is_write }
    }
}
