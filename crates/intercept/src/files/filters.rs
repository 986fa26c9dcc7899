//! Commands that the program writes to, by `popen`. They are there for their effects, which a replay must not repeat.
//! So they run at the launcher, which is given each write once. They do not outlive that launcher.

use holdfast_files::wire::Request;
use libc::{FILE, c_int};
use rustix::io::{Errno, Result};
use std::collections::BTreeMap;

use super::descriptors::{Backing, Operation};
use super::order::enter_for_pclose;
use super::{Files, enter, enter_for_command, print_output};
use crate::kernel::{last_error, returned};

/// Each write waits for the launcher, so stdio gets a larger buffer than it would take.
const BUFFER: usize = 256 << 10;
const FEED_MAX: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Filters {
    opened: u64,
    running: BTreeMap<u64, Filter>,
    /// One has lacked some of its input, or may have.
    is_any_lost: bool,
}

struct Filter {
    command: String,
    /// Stdio uses it until the stream is closed.
    buffer: Vec<u8>,
}

/// `popen` for writing. None if the caller is not the program.
pub(crate) fn open(command: &[u8]) -> Option<*mut FILE> {
    let mut files = enter_for_command(command)?;
    let command = &files.under_mask(command);
    files.filters.opened += 1;
    let (filter, folder, variables) = (files.filters.opened, files.folder.clone(), files.environment.changes());
    let mut buffer = Vec::with_capacity(BUFFER);
    let room = buffer.as_mut_ptr();
    let started = files.client.request(&Request::OpenFilter { filter, command, folder: &folder, variables });
    let descriptor = started.and_then(|_| {
        files.filters.running.insert(filter, Filter { command: String::from_utf8_lossy(command).into(), buffer });
        files.install(Backing::Filter(filter), libc::O_WRONLY | libc::O_CLOEXEC)
    });
    drop(files);
    // SAFETY: the mode is a C string, and the buffer lasts until `close` has closed the stream.
    unsafe {
        let descriptor = returned(descriptor) as c_int;
        let stream = if descriptor < 0 { std::ptr::null_mut() } else { libc::fdopen(descriptor, c"w".as_ptr()) };
        if !stream.is_null() {
            libc::setvbuf(stream, room.cast(), libc::_IOFBF, BUFFER);
        }
        Some(stream)
    }
}

/// `pclose`, if the stream is a filter's. In glibc, `fclose` does the same.
///
/// # Safety
/// It must be open.
pub(crate) unsafe fn close(stream: *mut FILE) -> Option<Result<usize>> {
    // SAFETY: the caller says so.
    let descriptor = unsafe { libc::fileno(stream) };
    let mut files = enter_for_pclose()?;
    let filter = files.filter_of(descriptor)?;
    // The last close would end the command, and keep its status to itself.
    let spare = files.duplicate(descriptor, 0, true);
    drop(files);
    // SAFETY: the caller says so.
    let flushed = if unsafe { libc::fclose(stream) } == 0 { Ok(0) } else { Err(last_error()) };
    spare.and_then(|spare| enter().ok_or(Errno::BADF)?.operate(spare as c_int, Operation::Close)).ok();
    // As in glibc, the command's failure comes before that of the last write.
    Some(finish(filter, true).and_then(|status| if status == 0 { flushed } else { Ok(status) }))
}

/// Waits for a filter whose descriptor has just been closed, unless it has others.
pub(super) fn after_close(filter: u64) {
    if enter().is_some_and(|files| !files.descriptors.keys().any(|it| files.filter_of(*it) == Some(filter))) {
        finish(filter, false).ok();
    }
}

/// For a program that exits without closing them. libc has flushed their streams. False if any filter has been lost.
pub(super) fn close_all() -> bool {
    let running = enter().map(|files| Vec::from_iter(files.filters.running.keys().copied()));
    running.into_iter().flatten().for_each(|filter| _ = finish(filter, false));
    enter().is_none_or(|files| !files.filters.is_any_lost)
}

fn finish(filter: u64, is_stream_closed: bool) -> Result<usize> {
    let mut files = enter().filter(|files| files.filters.running.contains_key(&filter)).ok_or(Errno::CHILD)?;
    let answer = files.client.request(&Request::CloseFilter { filter });
    if matches!(answer, Err(Errno::SRCH)) {
        files.lose_filter(filter);
    }
    files.refresh_mappings(true, true);
    let Filter { buffer, .. } = files.filters.running.remove(&filter).expect("just seen");
    if !is_stream_closed {
        std::mem::forget(buffer);
    }
    drop(files);
    // The program is left to do the rest of its work, which it might not if the command had failed.
    answer.map(print_output).or_else(|error| if error == Errno::SRCH { Ok(0) } else { Err(error) })
}

impl Files {
    pub(super) fn filter_of(&self, descriptor: c_int) -> Option<u64> {
        let Backing::Filter(filter) = self.descriptors.get(&descriptor)?.borrow().backing else { return None };
        Some(filter)
    }

    pub(super) fn feed(&mut self, filter: u64, bytes: &[u8]) -> Result<usize> {
        if !self.filters.running.contains_key(&filter) {
            return Err(Errno::PIPE);
        }
        for bytes in bytes.chunks(FEED_MAX) {
            match self.client.request(&Request::Feed { filter, bytes }) {
                Err(Errno::SRCH) => self.lose_filter(filter),
                answer => drop(answer?),
            }
        }
        Ok(bytes.len())
    }

    fn lose_filter(&mut self, filter: u64) {
        self.filters.is_any_lost = true;
        let command = &self.filters.running[&filter].command;
        self.report(format!(
            "writes to `{command}`, which was lost with an earlier launcher. What that command makes may be incomplete, \
             so the job's exit code will be 1"
        ));
    }
}
