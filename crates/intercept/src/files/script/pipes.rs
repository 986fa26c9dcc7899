//! Lets a command, or the rest of the script, go on in the script's pipes where the program stands.

use holdfast_files::wire::command_input::CommandInput;
use holdfast_files::wire::script::{Cue, Reached};
use libc::c_int;
use rustix::io::{FdFlags, fcntl_getfd};

use super::LOST;
use crate::files::Files;
use crate::files::descriptors::{Backing, Description, borrowed};

/// Those that a command inherits.
#[derive(Default)]
pub(in crate::files) struct SharedPipes {
    /// Each in the rank and in the stand-in.
    pub numbers: Vec<(c_int, c_int)>,
    /// One whose other end a process of the script's has.
    unended: Option<c_int>,
}

impl Files {
    /// Gives back what has been read ahead of an `input`, which the stand-in has as `descriptor`.
    /// None if that cannot be done, and else whether a process has its other end.
    pub(super) fn return_unread(&mut self, descriptor: c_int, input: &mut Description) -> Option<bool> {
        self.follow_children(input, 0);
        let (Backing::Input(ahead) | Backing::Pipe(_, ahead)) = &mut input.backing else { return None };
        let cue = Cue::Seek { descriptor, offset: -(ahead.len() as i64), is_relative: true };
        let Reached::Transferred(Ok(has_ended)) = self.cue(cue)? else { return None };
        ahead.clear();
        Some(has_ended[..] == [0])
    }

    /// Standard input is among them only if the command gets no copy as its `input`, since that outlasts the script.
    pub(in crate::files) fn pipes_for_command(&mut self, input: &CommandInput) -> SharedPipes {
        let is_inherited = |number: c_int| match number {
            0 => matches!(input, CommandInput::Unknown),
            1 | 2 => false,
            _ => borrowed(number).and_then(fcntl_getfd) == Ok(FdFlags::empty()),
        };
        let pipes = Vec::from_iter(self.descriptors.iter().filter_map(|(&number, description)| {
            let Backing::Pipe(theirs, _) = description.borrow().backing else { return None };
            is_inherited(number).then(|| (number, theirs, description.clone()))
        }));
        let mut shared = SharedPipes::default();
        for (number, theirs, description) in pipes {
            // Whoever has a copy would read the same bytes again.
            let is_stdin = self.descriptors.get(&0).is_some_and(|it| std::rc::Rc::ptr_eq(it, &description));
            let pipe = &mut *description.borrow_mut();
            self.follow_children(pipe, 0);
            let has_copy = pipe.shared_input.is_some() || is_stdin && !is_inherited(0);
            if !has_copy && let Some(is_unended) = self.return_unread(theirs, pipe) {
                pipe.forget_rest();
                shared.numbers.push((number, theirs));
                shared.unended = shared.unended.or(is_unended.then_some(theirs));
            }
        }
        shared
    }

    /// A command takes the loss of the script for the end of its pipes.
    pub(in crate::files) fn check_pipes(&mut self, shared: &SharedPipes) {
        let Some(descriptor) = shared.unended else { return };
        if self.cue(Cue::Seek { descriptor, offset: 0, is_relative: true }).is_none() {
            self.script.iter_mut().for_each(|script| script.is_last = false);
            self.report(format!("has run a command whose pipe may have been cut short, because {LOST}"));
        }
    }
}
