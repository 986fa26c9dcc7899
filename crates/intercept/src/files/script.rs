//! The program's side of a script at the launcher: the descriptors that it was given, and the script's last part.

pub(super) mod pipes;

use holdfast_files::preview::READ_TWICE;
use holdfast_files::wire::script::{Cue, HAS_EXCLUSIVE_LOCK, HAS_SHARED_LOCK, Origin, Reached, Setting};
use holdfast_files::wire::{Lock, LockFamily, LockMode};
use libc::c_int;
use rustix::fs::{Mode, OFlags};
use rustix::io::{Errno, Result};
use std::cell::RefCell;
use std::os::fd::{AsRawFd, OwnedFd};
use std::rc::Rc;

use super::Files;
use super::descriptors::shared_position::{ScriptsPosition, SharedPosition};
use super::descriptors::{Backing, Description, Operation, borrowed, on_placeholder};
use super::names::{NameOperation, shown};

/// Above those that a script can name, and those that the agent gives.
pub(super) const OUTPUT_FROM: c_int = 1010;
const LOST: &str = "its script is gone, as it is after a launcher has been replaced";

fn stop_for_second_reader() -> ! {
    let problem = "a rank and another process of its script have read the same bytes of a pipe";
    holdfast_rank::abort(
        1,
        &format!("{problem}. The job is stopped; let them share a named pipe (mkfifo) in the script"),
    )
}

/// A script that waits for the program to end.
pub(super) struct Awaiting {
    /// The rank's own stdout and stderr, which the script prints to.
    output: [OwnedFd; 2],
    is_last: bool,
    /// What it has given the program, each with its number there and, if it is only read, its first position.
    given: Vec<(c_int, Option<u64>, Rc<RefCell<Description>>)>,
}

impl Description {
    /// Whether children or appends may have taken the position further than the rank knows. The stand-in then seeks the end.
    fn is_beyond_rank(&self) -> bool {
        self.loan.is_some() && self.flags & libc::O_ACCMODE == libc::O_WRONLY || self.flags & libc::O_APPEND != 0
    }
}

impl Files {
    /// Gives the program what its script opened for it.
    pub(super) fn take_on(&mut self, setting: Setting) {
        let own = |number| borrowed(number).and_then(|stream| rustix::io::fcntl_dupfd_cloexec(stream, OUTPUT_FROM));
        let output = [1, 2].map(|number| own(number).expect("a rank starts with its streams open"));
        for (number, origin) in &setting.descriptors {
            if let Err(error) = self.inherit(*number, origin, &output) {
                let name = if let Origin::File { path, .. } = origin { shown(path) } else { "a descriptor".into() };
                holdfast_rank::abort(1, &format!("cannot pass {name} from a script to its rank: {error}"));
            }
        }
        let is_closed = |number: &c_int| setting.descriptors.iter().all(|(open, _)| open != number);
        for number in (0..3).filter(is_closed) {
            self.operate(number, Operation::Close).ok();
        }
        if setting.late {
            self.report(
                "was not seen to be an MPI program until MPI_Init, so what it does before that was done twice. If it \
                 is Python, start it with `python -m mpi4py`"
                    .into(),
            );
        }
        if let (None, Some((mask, _))) = (self.masks, setting.masks) {
            self.masks = setting.masks;
            self.set_mask(mask).ok();
        }
        self.folder = setting.folder.into_vec();
        for (number, bytes) in &setting.read_ahead {
            if let Some(input) = self.descriptors.get(number)
                && let Backing::Input(waiting) | Backing::Pipe(_, waiting) = &mut input.borrow_mut().backing
            {
                waiting.extend(bytes.iter());
            }
        }
        let given = setting.descriptors.iter().filter_map(|(number, origin)| {
            let first = match *origin {
                Origin::File { flags, position, .. } if flags as c_int == libc::O_RDONLY => Some(position),
                Origin::File { .. } | Origin::SharedFile { .. } => None,
                Origin::Copy { position, .. } => Some(position),
                Origin::Pipe { .. } | Origin::Standard(0) => Some(0),
                _ => return None,
            };
            Some((*number, first, self.descriptors.get(number)?.clone()))
        });
        self.script = setting.awaited.then_some(Awaiting { output, is_last: setting.is_last, given: given.collect() });
    }

    fn inherit(&mut self, number: c_int, origin: &Origin, output: &[OwnedFd; 2]) -> Result<()> {
        let opened = match *origin {
            Origin::Standard(stream) if stream == number => return Ok(()),
            Origin::Standard(stream) => return self.replace(number, &output[stream as usize - 1]),
            Origin::Null => {
                let null = holdfast_rank::open(c"/dev/null", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?;
                // It may have the very number, which dropping it would close.
                let moved = rustix::io::fcntl_dupfd_cloexec(&null, OUTPUT_FROM);
                drop(null);
                return self.replace(number, &moved?);
            }
            Origin::Duplicate(original) => return self.alias(original, number),
            Origin::Pipe { flags } => self.install(Backing::Pipe(number, Default::default()), flags as c_int)? as c_int,
            Origin::Copy { ref contents, position } => {
                let opened = self.install(Backing::Copy(contents[..].into()), libc::O_RDONLY)? as c_int;
                self.descriptors[&opened].borrow_mut().position = Some(position);
                opened
            }
            Origin::File { ref path, flags, position } | Origin::SharedFile { ref path, flags, position, .. } => {
                let opened = self.open_inherited(path, flags)?;
                self.operate(opened, Operation::Seek { offset: position as i64, from: libc::SEEK_SET })?;
                if let Origin::SharedFile { is_at_end, .. } = *origin {
                    let with_script = Some(ScriptsPosition { descriptor: number, is_at_end });
                    let shared = SharedPosition { with_script, ..SharedPosition::default() };
                    self.descriptors[&opened].borrow_mut().shared_position = Some(shared);
                }
                opened
            }
        };
        if opened != number {
            self.alias(opened, number)?;
            self.operate(opened, Operation::Close)?;
        }
        Ok(())
    }

    /// Also takes over the script's lock on it.
    fn open_inherited(&mut self, path: &[u8], flags: u32) -> Result<c_int> {
        let locked = flags & (HAS_SHARED_LOCK | HAS_EXCLUSIVE_LOCK);
        let opened =
            self.at_launcher(path, NameOperation::Open { flags: (flags - locked) as c_int, mode: 0 })? as c_int;
        if locked != 0 && self.handle_of(opened).is_some() {
            let mode = if locked == HAS_SHARED_LOCK { LockMode::Shared } else { LockMode::Exclusive };
            self.set_lock(opened, Lock { family: LockFamily::Flock, mode, start: 0, end: u64::MAX }, false)?;
        }
        Ok(opened)
    }

    fn replace(&mut self, number: c_int, with: &OwnedFd) -> Result<()> {
        self.forget(number as u32..=number as u32);
        on_placeholder(libc::SYS_dup3, [with.as_raw_fd(), number, 0]).map(drop)
    }

    /// Reads from or writes to one of the script's pipes.
    pub(super) fn transfer(&mut self, cue: Cue) -> Result<Vec<u8>> {
        let Some(Reached::Transferred(transfer)) = self.cue(cue) else {
            let advice = "redirect to a file rather than a pipe";
            holdfast_rank::abort(1, &format!("a rank cannot use its pipe, because {LOST}; {advice}"))
        };
        transfer.map(|bytes| bytes.into_vec()).map_err(Errno::from_raw_os_error)
    }

    /// The stand-in's number for a `description`, if the script waits and has given it to the program.
    pub(super) fn number_in_script(&self, description: &Rc<RefCell<Description>>) -> Option<c_int> {
        self.script.as_ref()?.given.iter().find(|(.., it)| Rc::ptr_eq(it, description)).map(|(number, ..)| *number)
    }

    /// Has the script go on in its files where the program has ended.
    fn return_positions(&mut self) {
        for (descriptor, first, input) in
            self.script.as_mut().map(|it| std::mem::take(&mut it.given)).unwrap_or_default()
        {
            let input = &mut *input.borrow_mut();
            if input.is_stream() {
                self.follow_children(input, 0);
                if input.position != first && self.script.as_ref().is_some_and(|script| !script.is_last) {
                    self.return_unread(descriptor, input);
                }
            } else if input.shared_position.is_some() {
                // The script's own description has the position already.
                self.cue(Cue::Seek { descriptor, offset: 0, is_relative: true });
            } else if let Some(position) = input.position.filter(|_| input.position != first && !input.is_beyond_rank())
            {
                self.cue(Cue::Seek { descriptor, offset: position as i64, is_relative: false });
            }
        }
    }

    /// Lets the script go on after the program, and gives the code that the rank ends with.
    pub(super) fn finish_script(&mut self, code: c_int) -> c_int {
        self.script.is_some().then(|| self.tell_node());
        self.return_positions();
        match self.script.is_some().then(|| self.cue(Cue::Exit { code })) {
            Some(Some(Reached::End { code })) => return code,
            Some(_) if self.script.as_ref().is_some_and(|script| script.is_last) => {}
            Some(_) => {
                self.report(format!("has ended, but {LOST}. Any commands after the program have not been run"));
                return if code == 0 { 1 } else { code };
            }
            None => {}
        }
        code
    }

    pub(super) fn cue(&mut self, cue: Cue) -> Option<Reached> {
        let progress = self.client.cue(cue).ok()?;
        for (stream, bytes) in self.script.as_ref()?.output.iter().zip([&progress.stdout, &progress.stderr]) {
            super::write_all(stream, bytes).ok();
        }
        if matches!(progress.reached, Reached::Transferred(Err(error)) if error == READ_TWICE.raw_os_error()) {
            stop_for_second_reader();
        }
        Some(progress.reached)
    }
}
