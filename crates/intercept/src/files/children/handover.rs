//! What becomes of the children's output when one of them takes the rank's place.

use holdfast_files::wire::supervisor::VERIFY;
use std::cell::RefCell;
use std::os::fd::OwnedFd;
use std::rc::Rc;

use super::monitor::Monitor;
use super::{Child, with_children};
use crate::files::descriptors::Description;

/// By each child's key, what it has written to each of its destinations.
pub(in crate::files) type Gathered = Vec<(u64, Vec<Vec<u8>>)>;

/// What a child has a pipe in place of.
pub(in crate::files) enum Redirection {
    Stream(OwnedFd),
    File(Rc<RefCell<Description>>),
}

/// Returns once the guards have given the verdicts that they are busy with, and the supervisor has carried those out.
pub(in crate::files) fn await_verdicts() {
    with_children(|children| Monitor::empty_pipes(children.all.iter_mut().filter_map(|it| it.monitor.as_mut())));
    // It hears the guards before it takes the next call.
    crate::supervisor::request(VERIFY, 0).ok();
}

/// Also ends the transcript, which can never be whole.
pub(in crate::files) fn take_output() -> Gathered {
    super::checksums::before_handover();
    with_children(|children| {
        children.transcript = None;
        children.all.iter_mut().filter_map(|it| Some((it.key, it.monitor.as_mut()?.take_output()))).collect()
    })
}

pub(in crate::files) fn pass_on(gathered: &Gathered) {
    for (key, outputs) in gathered {
        for (index, bytes) in outputs.iter().enumerate().filter(|(_, bytes)| !bytes.is_empty()) {
            let describe = |child: &Child| child.destinations.get(index).cloned().map(|it| (child.name_of(index), it));
            let found = with_children(|children| children.all.iter().find(|it| it.key == *key).and_then(describe));
            // The monitor has passed stderr on already.
            if let Some((name, destination)) = found.filter(|(_, it)| !it.is_stderr()) {
                super::backlog::write(name, &destination, bytes, true);
            }
        }
    }
}

/// By the inode of each such pipe that some process still has. What comes for a stream is no longer held back.
pub(in crate::files) fn redirections() -> Vec<(u64, Redirection)> {
    let of_child = |Child { monitor, destinations, .. }: &mut Child| {
        Vec::from_iter(destinations.iter().enumerate().filter_map(|(index, destination)| {
            let pipe = monitor.as_mut()?.inode_of(index)?;
            let stream = || {
                if !destination.is_stderr() {
                    monitor.as_mut()?.relay(index, destination.open_stream().ok()?);
                }
                destination.open_stream().ok().map(Redirection::Stream)
            };
            Some((pipe, destination.description().map(Redirection::File).or_else(stream)?))
        }))
    };
    with_children(|children| children.all.iter_mut().flat_map(of_child).collect())
}

/// Passes over what the program has read of the rank's inputs while it was a child. A replay runs it again, so no record is needed.
pub(in crate::files) fn follow_inputs(files: &mut crate::files::Files) {
    for input in Vec::from_iter(files.descriptors.values().cloned()) {
        let moved = input.borrow().shared_input.as_ref().and_then(|it| it.take_move(0));
        moved.into_iter().for_each(|position| files.go_on_at(&mut input.borrow_mut(), position));
    }
}
