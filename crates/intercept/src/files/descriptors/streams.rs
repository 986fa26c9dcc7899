//! Inputs that can be read only once: the job's standard input, and a script's pipes.
//!
//! A child or a command gets a copy of all that is left, and the rank then passes over what the child has read.

pub(in crate::files) mod kernels_input;

use holdfast_files::wire::command_input::{CommandInput, Taken};
use holdfast_files::wire::script::{Cue, Reached};
use holdfast_files::wire::{Answer, Request};
use libc::c_int;
use rustix::fs::{Mode, OFlags};
use std::cell::RefCell;
use std::collections::VecDeque;
use std::os::fd::AsRawFd;
use std::rc::Rc;

use super::{Backing, Description, Operation, borrowed, is_ours, on_placeholder};
use crate::files::{Entered, Files};

/// The name of such a copy, and of a decoy for one.
pub(in crate::files) use holdfast_rank::STREAM_COPY;

/// This tells the placeholder for the job's input from any other `/dev/null`. It outlasts an `exec`, and `fcntl` cannot clear it.
const INPUT_MARK: OFlags = OFlags::from_bits_retain(libc::O_DSYNC as u32);

const SKIPPED_AT_ONCE: u64 = 1 << 20;
/// What a pipe of the kernel's holds.
const PIPE_BYTES: u32 = 1 << 16;

/// What is known of the bytes that a stream has yet to give.
#[derive(Default)]
pub(in crate::files) enum Rest {
    #[default]
    Unasked,
    /// They were too many, or their end had not come.
    Unknown,
    /// All from this position on.
    Known(u64, Vec<u8>),
}

impl Description {
    pub(in crate::files) fn is_stream(&self) -> bool {
        matches!(self.backing, Backing::Input(_) | Backing::Pipe(..))
    }

    /// Another process may read some of it.
    pub(in crate::files) fn forget_rest(&mut self) {
        if let Rest::Known(..) = self.rest {
            self.rest = Rest::Unasked;
        }
    }
}

impl Files {
    /// Makes standard input the job's, unless it has been redirected. It begins with what has been read `ahead`.
    pub(in crate::files) fn take_over_input(&mut self, ahead: Vec<u8>) {
        // That is the agent's, or a wrapper has taken this process for any child.
        let is_copy =
            |link: &[u8]| link.strip_prefix(b"/memfd:").is_some_and(|it| it.starts_with(STREAM_COPY.to_bytes()));
        if holdfast_rank::marked::readlink(c"/proc/self/fd/0").is_ok_and(|link| is_copy(link.as_bytes()))
            && let Ok(null) = holdfast_rank::open(c"/dev/null", OFlags::CLOEXEC | INPUT_MARK, Mode::empty())
        {
            self.forget(0..=0);
            on_placeholder(libc::SYS_dup3, [null.as_raw_fd(), 0, 0]).ok();
        }
        let is_marked = |flags: OFlags| flags & (OFlags::ACCMODE | INPUT_MARK) == INPUT_MARK;
        if !is_ours(0)
            && borrowed(0).and_then(rustix::fs::fcntl_getfl).is_ok_and(is_marked)
            && borrowed(0).and_then(rustix::fs::fstat).is_ok_and(|stat| stat.st_rdev == rustix::fs::makedev(1, 3))
        {
            self.bind(0, Description::new(Backing::Input(ahead.into()), libc::O_RDONLY)).ok();
        }
    }

    /// Whether this is standard input, and a read of it would wait.
    pub(in crate::files) fn would_wait(&mut self, descriptor: c_int) -> bool {
        let is_empty = |it: &Rc<RefCell<Description>>| matches!(&it.borrow().backing, Backing::Input(waiting) if waiting.is_empty());
        self.descriptors.get(&descriptor).is_some_and(is_empty) && self.client.request(&Request::PollInput).is_err()
    }

    /// How much of standard input can be read without waiting. It reads `ahead` to know.
    pub(super) fn count_input(&mut self, ahead: &mut VecDeque<u8>) -> rustix::io::Result<c_int> {
        if ahead.is_empty() && self.client.request(&Request::PollInput).is_ok() {
            *ahead = self.request_bytes(&Request::Input { wanted: PIPE_BYTES })?.into();
        }
        Ok(ahead.len().try_into().unwrap_or(c_int::MAX))
    }

    pub(in crate::files) fn is_open_stream(&self, descriptor: c_int) -> bool {
        self.descriptors.get(&descriptor).is_some_and(|it| it.borrow().is_stream())
    }

    pub(in crate::files) fn is_blocking_input(&self, descriptor: c_int) -> bool {
        let is_empty = |it: &Description| matches!(&it.backing, Backing::Input(waiting) if waiting.is_empty());
        self.descriptors
            .get(&descriptor)
            .is_some_and(|it| is_empty(&it.borrow()) && it.borrow().flags & libc::O_NONBLOCK == 0)
    }

    /// Opens `/dev/stdin` or the like. A stream has only one position.
    pub(in crate::files) fn open_descriptor(&mut self, descriptor: c_int, flags: c_int) -> rustix::io::Result<usize> {
        let description = self.descriptors.get(&descriptor).cloned();
        match description.as_ref().map(|it| it.borrow()).as_deref() {
            Some(Description { backing: Backing::Copy(contents), .. }) => {
                self.install(Backing::Copy(contents.clone()), flags)
            }
            _ => self.duplicate(descriptor, 0, flags & libc::O_CLOEXEC != 0),
        }
    }

    /// All that a stream has yet to give, if that is known. The launcher is asked only once.
    pub(in crate::files) fn rest_of(&mut self, description: &mut Description) -> Option<Vec<u8>> {
        let position = description.position?;
        if let Rest::Unasked = description.rest {
            description.rest =
                self.preview(&mut description.backing).map_or(Rest::Unknown, |it| Rest::Known(position, it));
        }
        let Rest::Known(start, bytes) = &description.rest else { return None };
        Some(bytes.get((position - start) as usize..).unwrap_or_default().to_vec())
    }

    fn preview(&mut self, backing: &mut Backing) -> Option<Vec<u8>> {
        match backing {
            Backing::Input(waiting) => {
                Some(waiting.iter().copied().chain(self.request_bytes(&Request::PreviewInput).ok()?).collect())
            }
            Backing::Pipe(descriptor, waiting) => {
                let Reached::Transferred(Ok(bytes)) = self.cue(Cue::Preview { descriptor: *descriptor })? else {
                    return None;
                };
                Some(waiting.iter().copied().chain(bytes).collect())
            }
            _ => None,
        }
    }

    /// Passes over what a child has read of its copy.
    pub(in crate::files) fn skip(&mut self, description: &mut Description, mut length: u64) {
        let mut buffer = vec![0; length.min(SKIPPED_AT_ONCE) as usize];
        while length > 0
            && let Ok(count @ 1..) =
                self.operate_alone(description, Operation::Read { into: vec![&mut buffer], at: None })
        {
            length -= count as u64;
            buffer.truncate(length as usize);
        }
    }

    pub(in crate::files) fn input_for_command(&mut self) -> CommandInput {
        let Some(shared) = self.descriptors.get(&0).cloned() else { return kernels_input::for_command() };
        let description = &mut *shared.borrow_mut();
        self.follow_children(description, 0);
        let is_readable = description.flags & libc::O_ACCMODE != libc::O_WRONLY;
        match (&description.backing, description.position.filter(|_| is_readable)) {
            (Backing::Input(ahead), _) => CommandInput::Standard(Vec::from(ahead.clone()).into()),
            (Backing::Copy(all), Some(at)) => {
                CommandInput::Bytes(all.get(at as usize..).unwrap_or_default().to_vec().into())
            }
            (Backing::Pipe(..), Some(_)) => {
                self.rest_of(description).map_or(CommandInput::Unknown, |it| CommandInput::Bytes(it.into()))
            }
            _ => CommandInput::Nothing,
        }
    }
}

/// Has the rank go on after what a command has read.
pub(in crate::files) fn after_command(mut files: Entered, answer: &rustix::io::Result<Answer>) {
    let Ok(Answer::Ran { taken, .. }) = answer else { return };
    let advice = "add `< FILE` or `< /dev/null` to the command";
    match *taken {
        Taken::Bytes(0) => {}
        Taken::Bytes(length) => {
            let Some(input) = files.descriptors.get(&0).cloned() else {
                drop(files);
                return kernels_input::skip(length);
            };
            let input = &mut *input.borrow_mut();
            files.skip(input, length);
            input.shared_input.iter().zip(input.position).for_each(|(shared, position)| shared.move_to(position));
        }
        Taken::TooEarly => files.report(format!("has run a command that reads the job's standard input. It gets none from a terminal or a pipe that is still empty; {advice}")),
        Taken::Withheld => {
            drop(files);
            let problem = "a command has read its rank's standard input, which was too long or had not ended";
            holdfast_rank::abort(1, &format!("{problem}. The job is stopped, since its answer could be wrong; {advice}"))
        }
    }
}
