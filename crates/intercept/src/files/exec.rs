//! A program that executes itself again before it uses MPI, as to set the loader's variables. It has joined by then, and
//! leaves its place to its next run. That takes along no open file, thread or child, so a program with any gets no such help.

use holdfast_files::wire::{Request, frame, script};
use libc::{c_char, c_int};
use rustix::io::FdFlags;
use std::collections::BTreeMap;
use std::ffi::{CStr, CString};

use super::descriptors::{Backing, Operation, borrowed};
use super::environment::Environment;
use super::{Files, children, enter};
use crate::identity;
use crate::kernel::{self, Arguments};

/// Tells this luggage from a script's.
const TAG: &[u8] = b"\xff\xff\xff\xffagain";

/// The environment with which the program first joined, if this process has executed it again.
pub(crate) fn first_environment() -> Option<BTreeMap<Vec<u8>, Vec<u8>>> {
    script::receive(holdfast_rank::luggage()?.strip_prefix(TAG)?).ok()
}

impl Files {
    /// What to execute for `path`, if that is the program. In a restored process the kernel's link names the restorer.
    fn own_program_at(&self, path: &[u8]) -> Option<CString> {
        let path = if identity::is_own_program(path) { &self.program } else { path };
        let id = |path: &[u8]| rustix::fs::stat(path).ok().map(|status| (status.st_dev, status.st_ino));
        CString::new(path).ok().filter(|_| id(path).is_some() && id(path) == id(&self.program))
    }

    /// The descriptors of ours that an `exec` closes. None if it would have to keep one, or anything else of ours.
    fn closed_by_exec(&self) -> Option<Vec<c_int>> {
        let is_plain = self.script.is_none() && self.masks.is_none() && !children::has_started();
        let closes = |it| borrowed(it).and_then(rustix::io::fcntl_getfd).is_ok_and(|it| it.contains(FdFlags::CLOEXEC));
        let is_unread_input = |backing: &Backing| matches!(backing, Backing::Input(ahead) if ahead.is_empty());
        let others =
            self.descriptors.iter().filter(|(number, it)| **number != 0 || !is_unread_input(&it.borrow().backing));
        let numbers = Vec::from_iter(others.map(|(number, _)| *number));
        (is_plain && numbers.iter().all(|it| closes(*it) && self.filter_of(*it).is_none())).then_some(numbers)
    }
}

/// Carries out an `execve` if it is such a one, and else returns.
///
/// # Safety
/// The arguments must be valid for that call.
pub(crate) unsafe fn again(mut arguments: Arguments) {
    let is_early = holdfast_rank::recording() && holdfast_rank::heard() == 0 && !holdfast_rank::has_started_threads();
    let Some(mut files) = (is_early && arguments[0] != 0).then(enter).flatten() else { return };
    // SAFETY: the caller says so.
    let program = files.own_program_at(unsafe { CStr::from_ptr(arguments[0] as *const c_char) }.to_bytes());
    let Some((program, closed)) = program.zip(files.closed_by_exec()) else { return };
    arguments[0] = program.as_ptr() as usize;
    closed.into_iter().for_each(|descriptor| _ = files.operate(descriptor, Operation::Close));
    files.stop_following();
    files.client.request(&Request::Settle).ok();
    let Environment(first) = &files.environment;
    holdfast_rank::prepare_exec_again([TAG, &frame(first)].concat());
    // SAFETY: the caller says so.
    let failure = unsafe { kernel::call(libc::SYS_execve, arguments) };
    drop(files);
    holdfast_rank::abort(1, &format!("a rank cannot execute its program again: {failure:?}"))
}
