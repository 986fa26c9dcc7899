//! What a process writes before it joins. That goes to its machine's files, where a replay must not write it again.

use libc::c_int;
use rustix::fs::{FileType, MemfdFlags, memfd_create};
use rustix::io::Result;
use std::collections::BTreeSet;
use std::os::fd::IntoRawFd;

use super::{Early, ask_runtime, on_machine, open_on_machine};
use crate::Kind;
use crate::files::names::{Name, NameOperation};
use crate::files::outputs;
use crate::files::places::is_within;

/// Whether a file that is opened so gives the process nothing that it has not written itself.
pub(super) fn is_output(flags: c_int) -> bool {
    let is_new = flags & (libc::O_TRUNC | libc::O_EXCL) != 0;
    flags & libc::O_TMPFILE == 0 && (flags & libc::O_ACCMODE == libc::O_WRONLY || flags & libc::O_RDWR != 0 && is_new)
}

fn throwaway() -> Result<usize> {
    memfd_create(c"repeated", MemfdFlags::CLOEXEC).map(|file| file.into_raw_fd() as usize)
}

/// Whether an earlier process has written all of its outputs that does not go through the launcher.
pub(super) fn has_written_outputs() -> bool {
    ask_runtime(|runtime| runtime.first_outcome(Kind::EarlyOutputs as u8)) == Some(vec![1])
}

/// Whether this file became the job's as an earlier process joined.
fn was_adopted(name: &[u8]) -> bool {
    let recorded = ask_runtime(|runtime| runtime.first_outcome(Kind::AdoptedOutputs as u8));
    recorded.is_some_and(|recorded| outputs::decode(&recorded).iter().any(|output| output.1 == name))
}

impl Early {
    /// Opens the machine's file, unless an earlier process has written it.
    pub(super) fn open_output(&mut self, given: Name, name: Vec<u8>, flags: c_int, mode: u32) -> Result<usize> {
        let is_plain = on_machine(given).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_file());
        let is_written = self.places.is_in_directory(&name) && has_written_outputs() || was_adopted(&name);
        let opened = if is_plain && is_written {
            throwaway()
        } else {
            let repeated = self.repeat_change(given, &name, &NameOperation::Open { flags, mode });
            repeated.unwrap_or_else(|| open_on_machine(given, flags, mode))
        }?;
        outputs::note(opened as c_int, name, flags);
        Ok(opened)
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
                if flags & libc::O_APPEND != 0 && (self.absent.contains(name) || self.looks.contains_key(name)) =>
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
