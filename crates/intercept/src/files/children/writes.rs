//! When a running child's writes reach the job files that it has inherited: before the rank's next call on such a file.
//!
//! Timing decides how much the child has written by then, so that is a determinant. A file that the rank closes meanwhile stays open at the launcher.

use holdfast_files::wire::{FileId, Handle, frame, script};
use libc::pid_t;
use std::cell::RefCell;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::destination::Destination;
use super::monitor::{Monitor, pause};
use super::{Child, Children, backlog, observe, with_children};
use crate::Kind;
use crate::files::decode::Call;
use crate::files::descriptors::{Description, Operation};
use crate::files::order::enter_out_of_turn;
use crate::files::places::tidy;
use crate::files::{Files, enter, is_entered, this_thread};

/// Whether any child has [`Child::unfinished`] files.
pub(super) static HAS_UNFINISHED: AtomicBool = AtomicBool::new(false);

/// A child's key, and the index of one of its destinations.
type Output = (u64, usize);

/// The files that the rank has closed, and that these may still write. The oldest is first.
pub(in crate::files) type Closed = Vec<(Output, Rc<RefCell<Description>>)>;

/// Each takes a descriptor of the launcher's, and a thread may never hear of its child's end.
const CLOSED_MAX: usize = 256;
/// The determinant log and each of the launcher's commits have what is on offer, so more than this is written instead.
pub(super) const OFFERED_MAX: usize = 256 << 10;

impl Files {
    /// For when the last descriptor of this file has been closed.
    pub(in crate::files) fn keep_for_children(&mut self, description: &Rc<RefCell<Description>>) {
        if HAS_UNFINISHED.load(Relaxed) {
            let outputs = with_children(|children| children.unfinished(|_, it| it.is_for(description)));
            self.closed.extend(outputs.into_iter().map(|output| (output, description.clone())));
            while self.closed.len() > CLOSED_MAX {
                self.release(self.closed[0].0);
            }
        }
    }

    /// As far as others can tell, for one that a child may still write.
    pub(in crate::files) fn close_if_unused(&mut self, handle: Handle) {
        // Duplicates share a handle, and so does a file without a name that has been opened again.
        let has_it = |it: &Rc<RefCell<Description>>| it.borrow().handle() == Some(handle);
        let is_used = self.descriptors.values().any(has_it) || self.moved_locks.uses(handle);
        match (is_used, self.closed.iter().any(|(_, it)| has_it(it))) {
            (true, _) => {}
            _ if self.keep_for_mapping(handle) => {}
            (_, true) => self.client.flush_and_unlock(handle),
            _ => {
                if self.offers.contains_key(&handle) {
                    // They end with the handle, and any look at the file has them accepted.
                    self.client.doubt_caches();
                    self.client.status(handle).ok();
                    self.end_offers(self.client.id_of(handle), &mut Vec::new());
                }
                self.client.close(handle);
            }
        }
    }

    pub(in crate::files) fn release_all_closed(&mut self) {
        while let Some(&(output, _)) = self.closed.first() {
            self.release(output);
        }
    }

    fn release(&mut self, output: Output) {
        let found = self.closed.extract_if(.., |it| it.0 == output).next();
        found.and_then(|(_, description)| description.borrow().handle()).inspect(|it| self.close_if_unused(*it));
    }
}

/// Only the thread that has started a child keeps files for it, so a replay finds the same.
fn is_closed(output: Output) -> bool {
    enter_out_of_turn().is_some_and(|files| files.closed.iter().any(|it| it.0 == output))
}

fn may_be_due() -> bool {
    HAS_UNFINISHED.load(Relaxed) && holdfast_rank::recording() && !is_entered()
}

/// Passes on what children have written to the file that this call is about, and offers the rest if others may notice the call.
#[inline]
pub(in crate::files) fn before_call(call: &Call) {
    let file = may_be_due().then(enter_out_of_turn).flatten().and_then(|files| files.file_of(call));
    if let Some((path, id)) = file.map(|(path, id)| (tidy(&path), id)) {
        let is_same = |(other, others_id): (&[u8], FileId)| id == Some(others_id) || tidy(other) == path;
        pass_on(with_children(|children| children.unfinished(|_, it| it.file().is_some_and(is_same))));
    }
    is_noticed(call).then(offer_writes);
}

/// Whether other ranks may notice it.
pub(super) fn is_noticed(call: &Call) -> bool {
    match call {
        Call::OnName(_, operation) => operation.changes_something(),
        Call::OnDescriptor(_, Operation::Write { .. } | Operation::Resize { .. }) | Call::Lock(..) | Call::Sync => true,
        _ => false,
    }
}

/// Passes on all that they have written to files, since a command or another child may read any.
pub(in crate::files) fn before_process() {
    if may_be_due() {
        pass_on(with_children(|children| children.unfinished(|_, _| true)));
    }
}

/// Lets other ranks find all that children have written, since this one is about to send a message or change a file.
pub(super) fn offer_writes() {
    let outputs = may_be_due().then(|| with_children(|children| children.unfinished(|_, it| it.file().is_some())));
    let Some(outputs) = outputs.filter(|it| !it.is_empty()) else { return };
    let Some(mut files) = enter() else { return };
    let live = || frame(&with_children(|children| children.unoffered(&outputs, &files)));
    let record = holdfast_rank::outcome_bytes(Kind::ChildWrites as u8, live);
    let news: Vec<Option<Vec<u8>>> = script::receive(&record[..]).expect("we made it");
    let mut offer = |(key, index): Output, bytes: Vec<u8>| {
        let (name, description) = with_children(|children| {
            let child = children.with_key(key)?;
            child.name_of(index).zip(child.destinations[index].description())
        })?;
        files.offer(name, description, bytes)
    };
    let unless_offered = |(output, bytes): (Output, Option<Vec<u8>>)| {
        bytes.is_none_or(|bytes| !bytes.is_empty() && offer(output, bytes).is_none()).then_some(output)
    };
    let due = Vec::from_iter(outputs.into_iter().zip(news).filter_map(unless_offered));
    drop(files);
    pass_on(due);
}

/// Closes the files that were kept for a child that has ended. A thread without determinants has no other time to find that out.
pub(super) fn before_collection(pid: pid_t) {
    let outputs = with_children(|children| children.unfinished(|child, _| child.pid == Some(pid)));
    pass_on(outputs.into_iter().filter(|it| !holdfast_rank::recording() || is_closed(*it)).collect());
}

fn pass_on(outputs: Vec<Output>) {
    if outputs.is_empty() {
        return;
    }
    let live = || frame(&with_children(|children| children.progress(&outputs)));
    let record = holdfast_rank::outcome_bytes(Kind::ChildWrites as u8, live);
    let progress: Vec<(usize, bool)> = script::receive(&record[..]).expect("we made it");
    for ((key, index), (length, is_open)) in outputs.into_iter().zip(progress) {
        let bytes = if length == 0 { Vec::new() } else { take((key, index), length) };
        let destination = with_children(|children| {
            let child = children.with_key(key)?;
            child.unfinished.retain(|other| is_open || *other != index);
            Some((child.name_of(index), child.destinations[index].clone()))
        });
        let Some((name, destination)) = destination else { continue };
        backlog::write(name, &destination, &bytes, is_open);
        if !is_open && is_closed((key, index)) {
            destination.enter(None).iter_mut().for_each(|files| files.release((key, index)));
        }
    }
}

/// A child that runs again may have yet to write so much, and one that is skipped has left it in the transcript.
fn take((key, index): Output, length: usize) -> Vec<u8> {
    let attempt = |children: &mut Children| {
        let Some(child) = children.with_key(key) else { return Some(Vec::new()) };
        let name = child.name_of(index);
        let bytes = child.monitor.as_mut().map_or(Some(Vec::new()), |it| it.take_start(index, length))?;
        children.note_taken(name, &bytes);
        Some(bytes)
    };
    loop {
        match with_children(attempt) {
            Some(bytes) => return observe(libc::SYS_tee, 0, || (Ok(0), bytes)).1,
            None => pause(),
        }
    }
}

impl Children {
    fn with_key(&mut self, key: u64) -> Option<&mut Child> {
        self.all.iter_mut().find(|child| child.key == key)
    }

    /// Only those of this thread's children, since the order of other threads' starts and its own calls would not repeat.
    fn unfinished(&self, is_wanted: impl Fn(&Child, &Destination) -> bool) -> Vec<Output> {
        let own = self.all.iter().filter(|child| child.thread == this_thread());
        let all = own.flat_map(|child| child.unfinished.iter().map(move |index| (child, *index)));
        let wanted = all.filter(|(child, index)| is_wanted(child, &child.destinations[*index]));
        wanted.map(|(child, index)| (child.key, index)).collect()
    }

    /// For each, the bytes that have come since its last offer. None if it must be passed on: it has ended, has too many, or
    /// is from a second run that writes other bytes.
    fn unoffered(&mut self, outputs: &[Output], files: &Files) -> Vec<Option<Vec<u8>>> {
        let progress = self.progress(outputs);
        let news = |(&(key, index), (length, is_open)): (&Output, (usize, bool))| {
            let child = self.all.iter().find(|child| child.key == key).filter(|_| is_open && length <= OFFERED_MAX)?;
            let name = child.name_of(index)?;
            let known = Vec::from_iter([self.written_ahead(name)?].into_iter().chain(files.offered(name)));
            if length <= known.iter().map(|piece| piece.len()).sum() {
                return Some(Vec::new());
            }
            child.monitor.as_ref()?.copy(index, 0).strip_prefix(&known.concat()[..]).map(<[u8]>::to_vec)
        };
        outputs.iter().zip(progress).map(news).collect()
    }

    /// For each, how many bytes wait, and whether more may come.
    fn progress(&mut self, outputs: &[Output]) -> Vec<(usize, bool)> {
        let concerned = self.all.iter_mut().filter(|child| outputs.iter().any(|(key, _)| *key == child.key));
        Monitor::empty_pipes(concerned.filter_map(|child| child.monitor.as_mut()));
        let progress = |&(key, index): &Output| Some(self.with_key(key)?.monitor.as_mut()?.progress(index));
        outputs.iter().map(progress).map(Option::unwrap_or_default).collect()
    }
}
