//! When a running child's writes reach the job files that it has inherited: before the rank's next call on such a file.
//!
//! Timing decides how much the child has written by then, so that is a determinant.

use holdfast_files::wire::{frame, script};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::monitor::{Monitor, pause};
use super::{Child, Children, observe, with_children};
use crate::Kind;
use crate::files::decode::Call;
use crate::files::order::enter_out_of_turn;
use crate::files::places::tidy;
use crate::files::{is_entered, this_thread};

/// Whether any child has [`Child::unfinished`] files.
pub(super) static HAS_UNFINISHED: AtomicBool = AtomicBool::new(false);

/// A child's key, and the index of one of its destinations.
type Output = (u64, usize);

fn may_be_due() -> bool {
    HAS_UNFINISHED.load(Relaxed) && holdfast_rank::recording() && !is_entered()
}

/// Passes on what children have written to the file that this call is about.
#[inline]
pub(in crate::files) fn before_call(call: &Call) {
    let path = may_be_due().then(enter_out_of_turn).flatten().and_then(|files| match call {
        Call::OnDescriptor(descriptor, _) | Call::Lock(descriptor, _) => files.path_of(*descriptor),
        Call::OnName(name, _) => files.job_path(*name).ok(),
        _ => None,
    });
    if let Some(path) = path.map(|path| tidy(&path)) {
        pass_on(|other| tidy(other) == path);
    }
}

/// Passes on all that they have written to files, since a command or another child may read any.
pub(in crate::files) fn before_process() {
    if may_be_due() {
        pass_on(|_| true);
    }
}

fn pass_on(is_wanted: impl Fn(&[u8]) -> bool) {
    let outputs = with_children(|children| children.unfinished(is_wanted));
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
            Some(child.destinations[index].clone())
        });
        destination.filter(|_| !bytes.is_empty()).inspect(|destination| destination.write(&bytes));
    }
}

/// A child that runs again may have yet to write so much, and one that is skipped has left it in the transcript.
fn take((key, index): Output, length: usize) -> Vec<u8> {
    let attempt = |children: &mut Children| match children.with_key(key).and_then(|child| child.monitor.as_mut()) {
        Some(monitor) => monitor.take_start(index, length),
        None => Some(Vec::new()),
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
    fn unfinished(&self, is_wanted: impl Fn(&[u8]) -> bool) -> Vec<Output> {
        let own = self.all.iter().filter(|child| child.thread == this_thread());
        let all = own.flat_map(|child| child.unfinished.iter().map(move |index| (child, *index)));
        let wanted = all.filter(|(child, index)| child.destinations[*index].path().is_some_and(&is_wanted));
        wanted.map(|(child, index)| (child.key, index)).collect()
    }

    /// For each, how many bytes wait, and whether more may come.
    fn progress(&mut self, outputs: &[Output]) -> Vec<(usize, bool)> {
        let concerned = self.all.iter_mut().filter(|child| outputs.iter().any(|(key, _)| *key == child.key));
        Monitor::empty_pipes(concerned.filter_map(|child| child.monitor.as_mut()));
        let progress = |&(key, index): &Output| Some(self.with_key(key)?.monitor.as_mut()?.progress(index));
        outputs.iter().map(progress).map(Option::unwrap_or_default).collect()
    }
}
