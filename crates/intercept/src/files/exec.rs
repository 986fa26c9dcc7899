//! A program that executes itself again before it uses MPI, as to set the loader's variables. It has joined by then, and
//! leaves its place to its next run. That opens its files again by name, and takes along no lock, thread or child, so a program
//! with any gets no such help.

use holdfast_files::wire::{Request, frame, script};
use libc::{c_char, c_int};
use rustix::fs::FileType;
use rustix::io::{FdFlags, Result};
use std::collections::BTreeMap;
use std::ffi::{CStr, CString};
use std::rc::Rc;

use super::descriptors::{Backing, Operation, borrowed};
use super::environment::Environment;
use super::names::{NameOperation, shown};
use super::places::tidy;
use super::{Files, children, enter};
use crate::identity;
use crate::kernel::{self, Arguments};

/// Tells this luggage from a script's.
const TAG: &[u8] = b"\xff\xff\xff\xffagain";

/// A file that stays open: its path, flags and position, and its descriptors.
type Kept = (Vec<u8>, c_int, u64, Vec<c_int>);
/// The environment with which the program first joined, its [`Files::masks`], and its open files.
pub(crate) type Luggage = (BTreeMap<Vec<u8>, Vec<u8>>, Option<(u32, u32)>, Vec<Kept>);

/// None unless this process has executed its program again.
pub(crate) fn luggage() -> Option<Luggage> {
    script::receive(holdfast_rank::luggage()?.strip_prefix(TAG)?).ok()
}

impl Files {
    /// What to execute for `path`, if that is the program. In a restored process the kernel's link names the restorer.
    fn own_program_at(&self, path: &[u8]) -> Option<CString> {
        let path = if identity::is_own_program(path) { &self.program } else { path };
        let id = |path: &[u8]| rustix::fs::stat(path).ok().map(|status| (status.st_dev, status.st_ino));
        CString::new(path).ok().filter(|_| id(path).is_some() && id(path) == id(&self.program))
    }

    /// The descriptors of ours that an `exec` closes, and the files that it keeps. None if it would have to keep anything else of ours.
    fn sort_for_exec(&mut self) -> Option<(Vec<c_int>, Vec<Kept>)> {
        let closes = |it| borrowed(it).and_then(rustix::io::fcntl_getfd).is_ok_and(|it| it.contains(FdFlags::CLOEXEC));
        let is_unread_input = |backing: &Backing| matches!(backing, Backing::Input(ahead) if ahead.is_empty());
        let others =
            self.descriptors.iter().filter(|(number, it)| **number != 0 || !is_unread_input(&it.borrow().backing));
        let (closed, mut open): (Vec<_>, Vec<_>) = others.map(|(number, _)| *number).partition(|it| closes(*it));
        if self.script.is_some() || children::has_started() || closed.iter().any(|it| self.filter_of(*it).is_some()) {
            return None;
        }
        let mut kept = Vec::new();
        while let Some(first) = open.first().map(|number| self.descriptors[number].clone()) {
            let duplicates = open.extract_if(.., |number| Rc::ptr_eq(&self.descriptors[number], &first)).collect();
            kept.push(self.keep(duplicates)?);
        }
        Some((closed, kept))
    }

    /// None unless opening its name again would give the same.
    fn keep(&mut self, numbers: Vec<c_int>) -> Option<Kept> {
        let (handle, path) = self.handle_of(numbers[0]).zip(self.path_of(numbers[0]))?;
        let is_plain = numbers[0] > 2 && self.places.is_in_directory(&tidy(&path)) && !self.client.was_locked(handle);
        let status =
            self.client.status(handle).ok().filter(|it| is_plain && FileType::from_raw_mode(it.mode).is_file())?;
        self.client.status_at(&path, true).ok().filter(|named| named.id == status.id)?;
        let position = self.operate(numbers[0], Operation::Seek { offset: 0, from: libc::SEEK_CUR }).ok()?;
        let flags = self.descriptors[&numbers[0]].borrow().flags;
        Some((path, flags, position as u64, numbers))
    }

    /// Their placeholders have kept the numbers taken.
    pub(super) fn open_again(&mut self, kept: Vec<Kept>) {
        for (path, flags, position, numbers) in kept {
            let mut open = || -> Result<usize> {
                let opened = self.at_launcher(&path, NameOperation::Open { flags, mode: 0 })? as c_int;
                self.operate(opened, Operation::Seek { offset: position as i64, from: libc::SEEK_SET })?;
                numbers.iter().try_for_each(|number| self.alias(opened, *number))?;
                if numbers.contains(&opened) { Ok(0) } else { self.operate(opened, Operation::Close) }
            };
            if let Err(error) = open() {
                holdfast_rank::abort(
                    1,
                    &format!("a rank cannot keep {} open as it executes its program again: {error}", shown(&path)),
                );
            }
        }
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
    let Some(program) = program else { return };
    let Some((closed, kept)) = files.sort_for_exec() else { return };
    arguments[0] = program.as_ptr() as usize;
    closed.into_iter().for_each(|descriptor| _ = files.operate(descriptor, Operation::Close));
    kept.iter().flat_map(|(.., numbers)| numbers).for_each(|&number| files.forget(number as u32..=number as u32));
    files.stop_following();
    files.leave_working_folder();
    files.client.request(&Request::Settle).ok();
    let Environment(first) = &files.environment;
    holdfast_rank::prepare_exec_again([TAG, &frame(&(first, files.masks, kept))].concat());
    // SAFETY: the caller says so.
    let failure = unsafe { kernel::call(libc::SYS_execve, arguments) };
    drop(files);
    holdfast_rank::abort(1, &format!("a rank cannot execute its program again: {failure:?}"))
}
