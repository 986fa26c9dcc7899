//! The file that a command gets as its standard input. It alone tells what the command has read, also to a waiter.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::fd::AsFd;

use rustix::fs::{self, Timespec, Timestamps};

use super::commands::unnamed_file;
use super::input::Input;
use crate::wire::command_input::{CommandInput, Taken};

/// The errand that makes it, unless there is no input.
pub(super) fn prepare(wanted: &CommandInput, input: &Input) -> impl FnOnce() -> io::Result<Option<File>> + use<> {
    let (wanted, standard) = (wanted.clone(), input.begin_copy());
    move || {
        let rest = match wanted {
            CommandInput::Nothing => Ok(Vec::new()),
            CommandInput::Bytes(bytes) => Ok(bytes.into_vec()),
            CommandInput::Standard(ahead) => standard().map(|rest| [ahead.into_vec(), rest].concat()),
            CommandInput::Unknown => Err(Taken::Withheld),
            CommandInput::Idle => Err(Taken::TooEarly),
        };
        (!rest.as_ref().is_ok_and(Vec::is_empty)).then(|| file_with(rest)).transpose()
    }
}

/// Without the bytes it is empty, and its time of modification says why. A read then sets its time of access.
fn file_with(rest: Result<Vec<u8>, Taken>) -> io::Result<File> {
    let (mut file, time) = (unnamed_file()?, |tv_sec| Timespec { tv_sec, tv_nsec: 0 });
    match rest {
        Ok(bytes) => file.write_all(&bytes).and_then(|()| file.rewind())?,
        Err(reason) => {
            let last_modification = time(matches!(reason, Taken::Withheld).into());
            fs::futimens(&file, &Timestamps { last_access: time(0), last_modification })?;
        }
    }
    Ok(file)
}

/// Only makes system calls.
pub(super) fn taken(file: impl AsFd) -> Taken {
    match fs::fstat(&file).ok().filter(|it| it.st_rdev == 0).map(|it| (it.st_mtime, it.st_atime)) {
        Some((0, 1..)) => Taken::TooEarly,
        Some((1, 1..)) => Taken::Withheld,
        _ => Taken::Bytes(fs::tell(file).unwrap_or(0)),
    }
}
