//! What a process writes before it joins. That goes to its machine's files, where a replay must not write it again.

use libc::c_int;
use rustix::fs::{FileType, MemfdFlags, Mode, memfd_create};
use rustix::io::Result;
use std::collections::BTreeSet;
use std::os::fd::IntoRawFd;
use std::os::unix::ffi::OsStringExt;

use super::{Early, ask_runtime, changes, has_had_child, on_machine, open_on_machine};
use crate::Kind;
use crate::files::names::{Name, NameOperation};
use crate::files::outputs::{self, Opened, Output};
use crate::files::places::is_within;

/// Whether a file that is opened so gives the process nothing that it has not written itself.
pub(in crate::files) fn is_output(flags: c_int) -> bool {
    let is_new = flags & (libc::O_TRUNC | libc::O_EXCL) != 0;
    flags & libc::O_TMPFILE == 0 && (flags & libc::O_ACCMODE == libc::O_WRONLY || flags & libc::O_RDWR != 0 && is_new)
}

pub(super) fn is_for_writing(flags: c_int) -> bool {
    flags & (libc::O_TMPFILE | libc::O_PATH) == 0 && flags & libc::O_ACCMODE != libc::O_RDONLY
}

fn throwaway() -> Result<usize> {
    memfd_create(c"repeated", MemfdFlags::CLOEXEC).map(|file| file.into_raw_fd() as usize)
}

/// Whether an earlier process has written all of its outputs that does not go through the launcher.
pub(super) fn has_written_outputs() -> bool {
    ask_runtime(|runtime| runtime.first_outcome(Kind::EarlyOutputs as u8)) == Some(vec![1])
}

/// This file, if it became the job's as an earlier process joined.
fn as_adopted(name: &[u8]) -> Option<Output> {
    let record = |kind| ask_runtime(|runtime| runtime.first_outcome(kind as u8));
    let (verdicts, open) = (record(Kind::AdoptedOutputs)?, record(Kind::OpenOutputs)?);
    outputs::adopted(&open, &verdicts).find(|it| it.opened.path == name)
}

impl Early {
    /// Opens the machine's file, unless an earlier process has written it.
    pub(super) fn open_output(&mut self, given: Name, name: Vec<u8>, flags: c_int, mode: u32) -> Result<usize> {
        let found = on_machine(given);
        let plain = found.ok().filter(|it| FileType::from_raw_mode(it.st_mode).is_file());
        let (adopted, is_emptied) = (as_adopted(&name), flags & (libc::O_TRUNC | libc::O_EXCL) != 0);
        let is_written = adopted.is_some() || self.places.is_in_directory(&name) && has_written_outputs();
        let was_made =
            || adopted.as_ref().map_or(self.missing.contains(&name) && !has_had_child(), |it| it.opened.is_new);
        let opened = match plain.filter(|_| is_written) {
            Some(_) if is_emptied || flags & libc::O_CREAT != 0 && was_made() => self.make_again(&name, flags, mode),
            Some(_) if is_output(flags) => throwaway(),
            // It would read the job's later updates, and write over them.
            Some(now) if adopted.is_some_and(|it| it.modified != (now.st_mtime, now.st_mtime_nsec as i64)) => {
                Err(changes::refuse("update", &name))
            }
            _ => (self.repeat_change(given, &name, &NameOperation::Open { flags, mode }))
                .unwrap_or_else(|| open_on_machine(given, flags, mode)),
        }?;
        let (is_new, is_in_workspace) = (is_emptied || found.is_err(), self.places.is_workspace(&name));
        outputs::note(opened as c_int, Opened { path: name, flags, is_new, is_in_workspace });
        Ok(opened)
    }

    fn make_again(&mut self, name: &[u8], flags: c_int, mode: u32) -> Result<usize> {
        let path = holdfast_rank::scratch_dir().join("repeated").into_os_string().into_vec();
        let path = [&path, name].concat();
        for end in (1..path.len()).filter(|end| path[*end] == b'/') {
            rustix::io::retry_on_intr(|| rustix::fs::mkdir(&path[..end], Mode::RWXU)).ok();
        }
        rustix::io::retry_on_intr(|| rustix::fs::unlink(&path[..])).ok();
        let opened = open_on_machine(
            Name { folder: libc::AT_FDCWD, text: &path, argument: 0 },
            flags | libc::O_CREAT,
            mode | 0o600,
        );
        self.repeated.insert(name.into(), path);
        opened
    }

    /// Carries out a call on a name that a replay has made again.
    pub(super) fn on_repeated(&mut self, name: &[u8], operation: &mut NameOperation) -> Option<Result<usize>> {
        let own = Name { folder: libc::AT_FDCWD, text: self.repeated.get(name)?, argument: 0 };
        match operation {
            NameOperation::Open { flags, mode } => Some(open_on_machine(own, *flags, *mode)),
            NameOperation::Status { into, .. } => Some(into.fill_from_machine(own.text)),
            NameOperation::Remove { folder: false } => {
                self.repeated.remove(name);
                self.remade.remove(name);
                self.removed.insert(name.into());
                Some(Ok(0))
            }
            NameOperation::Rename { .. } => self.repeated.remove(name).and(None),
            _ => None,
        }
    }

    /// A replay is told what its first process found, and so goes on to make the changes that this has made already.
    pub(super) fn repeat_change(&self, given: Name, name: &[u8], operation: &NameOperation) -> Option<Result<usize>> {
        let is_in = |names: &BTreeSet<Vec<u8>>| names.iter().any(|absent| is_within(name, absent));
        let is_done = match *operation {
            NameOperation::Rename { from, .. } => on_machine(from).is_err(),
            _ => (is_in(&self.absent) || is_in(&self.unlisted)) && on_machine(given).is_ok(),
        };
        (is_done && self.is_replay == Some(true)).then_some(())?;
        Some(match *operation {
            NameOperation::Open { flags, .. }
                if flags & libc::O_APPEND != 0
                    && is_output(flags)
                    && (self.absent.contains(name) || self.looks.contains_key(name)) =>
            {
                throwaway()
            }
            // The same bytes again do no harm to what the job has added since.
            NameOperation::Open { flags, mode } => {
                open_on_machine(given, flags & !(libc::O_TRUNC | libc::O_EXCL), mode)
            }
            _ => Ok(0),
        })
    }
}
