//! What is due when the program collects a child.

use libc::pid_t;
use std::mem::take;

use super::destination::Destination;
use super::monitor::Monitor;
use super::{
    Child, Children, backlog, close_ended, decoy, end_transcript_if_last, note_other_channel, observe, with_children,
    writes,
};
use crate::files::this_thread;

/// Passes on what a child has written, now that the program has heard of its end.
pub(super) fn collect(pid: pid_t) {
    decoy::check();
    writes::before_collection(pid);
    // The child keeps its place meanwhile, or timing would decide whether another thread finds it.
    let found = with_children(|children| {
        let child = children.all.iter_mut().find(|child| child.pid == Some(pid))?;
        let (destinations, monitor) = (child.destinations.clone(), child.monitor.take());
        child.pid = None;
        let mut child =
            Child { destinations, unfinished: Vec::new(), monitor, updates: take(&mut child.updates), ..*child };
        let gathered = child.take_output(children);
        Some((child, gathered))
    });
    if let Some((mut child, gathered)) = found {
        child.updates.extend(with_children(|children| children.take_updates(pid)));
        child.updates.drain(..).for_each(|update| update.finish(child.thread == this_thread()));
        child.pass_on(gathered);
        child.check_refusals();
        // What it has left running may write more.
        if child.monitor.as_ref().is_some_and(Monitor::may_have_more) {
            note_other_channel();
        } else {
            child.destinations.iter_mut().for_each(Destination::release_stream);
        }
        with_children(|children| {
            let key = child.key;
            let unfinished = children.all.extract_if(.., |it| it.key == key).flat_map(|it| it.unfinished).collect();
            let place = children.all.partition_point(|it| it.key < key);
            children.all.insert(place, Child { unfinished, ..child });
        });
    }
    close_ended();
    decoy::check();
    super::telling::after_collection();
    end_transcript_if_last();
}

impl Child {
    /// Stops the job if it has taken one of its pipes for the file that the rank has.
    pub(super) fn check_refusals(&self) {
        if let Some(index) = self.monitor.as_ref().and_then(Monitor::refusing_pipe) {
            let problem = "for reading, by position, or as /dev/fd/N, but has only a pipe in its place";
            let advice = "The job is stopped, since its answer could be wrong; let the child open the file";
            let file = self.destinations[index].shown();
            holdfast_rank::abort(
                1,
                &format!("a child process has used its rank's open file {file} {problem}. {advice}"),
            );
        }
    }

    fn take_output(&mut self, children: &mut Children) -> Vec<Vec<u8>> {
        let gathered = self.monitor.as_mut().map(Monitor::take_output).unwrap_or_default();
        gathered.iter().enumerate().for_each(|(index, bytes)| children.note_taken(self.name_of(index), bytes));
        gathered
    }

    pub(super) fn pass_on_output(&mut self) {
        let gathered = with_children(|children| self.take_output(children));
        self.pass_on(gathered);
    }

    fn pass_on(&self, gathered: Vec<Vec<u8>>) {
        let mut gathered = gathered.into_iter();
        // Only a child that has run has a monitor, and that has passed stderr on already.
        let has_run = self.monitor.is_some();
        for (index, destination) in self.destinations.iter().enumerate() {
            let (_, bytes) = observe(libc::SYS_tee, 0, || (Ok(0), gathered.next().unwrap_or_default()));
            if !(has_run && destination.is_stderr()) {
                backlog::write(
                    self.name_of(index),
                    destination,
                    &bytes,
                    self.monitor.as_ref().is_some_and(|it| it.may_have(index)),
                );
            }
        }
    }
}
