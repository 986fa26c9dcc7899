//! What a process leaves to the next one that has the rank's place. A provisional one may execute any program, and the MPI program
//! itself again, as to set the loader's variables. The next opens its files again by name, and takes along no lock or child.

use holdfast_files::wire::{Request, frame, script};
use libc::{c_char, c_int};
use rustix::fs::FileType;
use rustix::io::{FdFlags, Result};
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::{CStr, CString};
use std::rc::Rc;

use super::descriptors::{Backing, Description, Operation, borrowed};
use super::names::{NameOperation, shown};
use super::{Entered, Files, children, enter, joining};
use crate::kernel::{self, Arguments};
use crate::{Kind, identity};

/// Tells this luggage from a script's.
const TAG: &[u8] = b"\xff\xff\xff\xffagain";

/// A file that stays open: its path, flags and position, and its descriptors.
type Kept = (Vec<u8>, c_int, u64, Vec<c_int>);

/// What goes on of [`Files`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct CallerState {
    /// That with which the rank first joined.
    pub(super) environment: Option<BTreeMap<Vec<u8>, Vec<u8>>>,
    pub(super) masks: Option<(u32, u32)>,
    pub(crate) changed_limits: u16,
    /// The kernel's working directory, and the job's folder that it stands for.
    pub(super) folder: Option<(Vec<u8>, Vec<u8>)>,
    pub(super) kept: Vec<Kept>,
    /// What has been read ahead of standard input.
    pub(super) input: Vec<u8>,
    /// With the next, what the keys of records count.
    pub(super) starts: u64,
    pub(super) numbered_calls: u64,
    pub(super) wrapper: Option<String>,
}

/// None unless an earlier process of the rank has left its place to this one.
pub(crate) fn caller_state() -> Option<CallerState> {
    script::receive(holdfast_rank::caller_state()?.strip_prefix(TAG)?).ok()
}

/// Whether the kernel would execute it. A search of `PATH` tries names in vain, and libc gives a file of no format to the shell.
pub(super) fn is_executable(path: &CStr) -> bool {
    let flags = rustix::fs::OFlags::CLOEXEC | rustix::fs::OFlags::NONBLOCK;
    let mut start = *b"\x7fELF";
    holdfast_rank::open(path, flags, rustix::fs::Mode::empty()).and_then(|it| rustix::io::read(it, &mut start)).ok();
    holdfast_rank::marked::access(path, rustix::fs::Access::EXEC_OK).is_ok()
        && holdfast_rank::marked::stat(path).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_file())
        && matches!(&start, b"\x7fELF" | [b'#', b'!', ..])
}

impl Entered {
    /// Closes all files, leaves the job, and gives the exec state.
    pub(super) fn resign(&mut self, caller_state: &CallerState) -> Vec<u8> {
        self.forget(0..=u32::MAX);
        self.release_all_closed();
        self.stop_following();
        self.leave_working_folder();
        self.client.request(&Request::Settle).ok();
        joining::withdraw_offer();
        // The threads that wait for the files must find none.
        std::mem::forget(self.files.take());
        self.turn = None;
        holdfast_rank::resign(Kind::Exec as u8, [TAG, &frame(caller_state)].concat())
    }
}

impl Files {
    pub(super) fn pack(&self, kept: Vec<Kept>) -> CallerState {
        let ahead = |it: &Rc<RefCell<Description>>| match &it.borrow().backing {
            Backing::Input(ahead) => Some(ahead.iter().copied().collect()),
            _ => None,
        };
        CallerState {
            environment: Some(self.environment.0.clone()),
            masks: self.masks,
            changed_limits: crate::settings::CHANGED.load(std::sync::atomic::Ordering::Relaxed),
            folder: rustix::process::getcwd([]).ok().map(|here| (here.into_bytes(), self.folder.clone())),
            kept,
            input: self.descriptors.values().find_map(ahead).unwrap_or_default(),
            starts: children::count_starts(0),
            numbered_calls: self.numbered_calls,
            wrapper: self.wrapper.clone(),
        }
    }

    /// What to execute for `path`, if that may have the place. In a restored process the kernel's link names the restorer.
    fn successor_at(&self, path: &[u8]) -> Option<CString> {
        let path = if identity::is_own_program(path) { &self.program } else { path };
        let id = |path: &[u8]| holdfast_rank::marked::stat(path).ok().map(|status| (status.st_dev, status.st_ino));
        CString::new(path)
            .ok()
            .filter(|it| is_executable(it) && (joining::is_provisional() || id(path) == id(&self.program)))
    }

    /// Whether a script waits for the rank, or only that can serve one of the standard streams.
    pub(super) fn must_outlast_exec(&mut self) -> bool {
        let input = self.descriptors.get(&0).cloned();
        self.script.is_some()
            || self.descriptors.range(1..=2).next().is_some()
            || input.is_some_and(|input| self.rest_of(&mut input.borrow_mut()).is_none_or(|rest| !rest.is_empty()))
    }

    /// The files that an `exec` keeps open. The error names what it cannot take along.
    fn keep_for_exec(&mut self) -> std::result::Result<Vec<Kept>, String> {
        if self.script.is_some() || self.descriptors.keys().any(|it| self.filter_of(*it).is_some()) {
            return Err("a script or command that waits for it".into());
        }
        if children::has_real_children() {
            return Err("a child process".into());
        }
        let stays = |it: &c_int| borrowed(*it).and_then(rustix::io::fcntl_getfd) == Ok(FdFlags::empty());
        let is_input = |it: &c_int| *it == 0 && matches!(self.descriptors[it].borrow().backing, Backing::Input(_));
        let (mut open, mut kept) =
            (Vec::from_iter(self.descriptors.keys().copied().filter(|it| stays(it) && !is_input(it))), Vec::new());
        while let Some((number, first)) = open.first().map(|number| (*number, self.descriptors[number].clone())) {
            let duplicates = open.extract_if(.., |number| Rc::ptr_eq(&self.descriptors[number], &first)).collect();
            let name = self.path_of(number).map_or(format!("descriptor {number}"), |path| shown(&path).into());
            kept.push(
                self.keep(&first, duplicates, false).ok_or(format!("{name} open, which is locked or has no name"))?,
            );
        }
        Ok(kept)
    }

    /// None unless opening its name again would give the same. Processes that `share` a position at the end get that by appending.
    pub(super) fn keep(
        &mut self,
        description: &RefCell<Description>,
        numbers: Vec<c_int>,
        share: bool,
    ) -> Option<Kept> {
        let tell = Operation::Seek { offset: 0, from: libc::SEEK_CUR };
        let position = self.operate_on(&mut description.borrow_mut(), tell).ok()? as u64;
        let Description { backing: Backing::Job { handle, path, .. }, flags, .. } = &*description.borrow() else {
            return None;
        };
        let status = self.client.status(*handle).ok().filter(|_| !self.client.was_locked(*handle))?;
        self.client.status_at(path, true).ok().filter(|named| named.id == status.id)?;
        let append = if share && position == status.size { libc::O_APPEND } else { 0 };
        Some((path.clone(), flags | append, position, numbers))
    }

    /// Their placeholders have kept the numbers taken.
    pub(super) fn open_again(&mut self, kept: Vec<Kept>) {
        for (path, flags, position, numbers) in kept {
            let mut open = || -> Result<usize> {
                let opened = self.at_launcher(&path, NameOperation::Open { flags, mode: 0 })? as c_int;
                self.operate(opened, Operation::Seek { offset: position as i64, from: libc::SEEK_SET })?;
                numbers
                    .iter()
                    .filter(|number| **number != opened)
                    .try_for_each(|number| self.alias(opened, *number))?;
                if numbers.contains(&opened) { Ok(0) } else { self.operate(opened, Operation::Close) }
            };
            if let Err(error) = open() {
                holdfast_rank::abort(
                    1,
                    &format!("a rank cannot keep {} open for its next program: {error}", shown(&path)),
                );
            }
        }
    }
}

/// Carries out an `execve` if the place passes through it, and else returns.
///
/// # Safety
/// The arguments must be valid for that call.
pub(crate) unsafe fn again(mut arguments: Arguments) {
    let is_early = holdfast_rank::recording() && holdfast_rank::heard() == 0 && !holdfast_rank::is_finalized();
    let Some(mut files) = (is_early && arguments[0] != 0).then(enter).flatten() else { return };
    // SAFETY: the caller says so.
    let program = files.successor_at(unsafe { CStr::from_ptr(arguments[0] as *const c_char) }.to_bytes());
    let (Some(program), rank) = (program, files.rank) else { return };
    let problem = match files.keep_for_exec() {
        Err(obstacle) => format!("it has {obstacle}. Have a shell script prepare what the program needs"),
        Ok(kept) => {
            arguments[0] = program.as_ptr() as usize;
            let caller_state = files.pack(kept);
            holdfast_rank::leave_exec_state(&files.resign(&caller_state));
            holdfast_rank::keep_descriptors_on_exec();
            // SAFETY: the caller says so.
            unsafe { kernel::call(libc::SYS_execve, arguments) }.expect_err("it has returned").to_string()
        }
    };
    drop(files);
    holdfast_rank::abort(1, &format!("rank {rank} cannot execute {}: {problem}", program.to_string_lossy()))
}
