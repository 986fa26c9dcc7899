//! Commands that the program writes to, by `popen`. They are there for their effects, which a replay must not repeat.
//! So they run at the launcher, which is given each write once. They do not outlive that launcher.

use holdfast_files::wire::{Answer, Request};
use libc::{FILE, c_int};
use rustix::io::{Errno, Result};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::mem::ManuallyDrop;
use std::os::fd::FromRawFd;

use super::descriptors::{Backing, Operation, is_ours, on_placeholder};
use super::order::enter_for_pclose;
use super::script::OUTPUT_FROM;
use super::{Files, before_publishing, enter, enter_for_command};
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
    /// Duplicates of the descriptors for which its two streams are captured, unless descriptors are short.
    output: [Option<c_int>; 2],
}

/// `popen` for writing. None if the caller is not the program.
pub(crate) fn open(command: &[u8]) -> Option<*mut FILE> {
    let mut files = enter_for_command(command)?;
    let (command, given) = (&files.under_mask(command), files.inheritance(false));
    let setup = given.setup.clone();
    files.filters.opened += 1;
    let (filter, folder, variables) = (files.filters.opened, files.folder_for_command(), files.environment.changes());
    let mut buffer = Vec::with_capacity(BUFFER);
    let room = buffer.as_mut_ptr();
    let started = files.client.request(&Request::OpenFilter { filter, command, folder: &folder, variables, setup });
    if started.is_err() {
        files.follow_command(&given, []);
    }
    let descriptor = started.and_then(|_| {
        files.share_with_filter(&given);
        // A duplicate of a pipe that the command has itself would keep that from ending.
        let output = [0, 1].map(|stream| given.printer(stream).and_then(|it| files.keep_stream(it)));
        files
            .filters
            .running
            .insert(filter, Filter { command: String::from_utf8_lossy(command).into(), buffer, output });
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
    // A later one may print to an earlier one.
    let running = enter().map(|files| Vec::from_iter(files.filters.running.keys().rev().copied()));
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
    let Filter { buffer, output, .. } = files.filters.running.remove(&filter).expect("just seen");
    if !is_stream_closed {
        std::mem::forget(buffer);
    }
    drop(files);
    let status = answer.map(|answer| print_output(answer, [output[0].unwrap_or(1), output[1].unwrap_or(2)]));
    // SAFETY: the duplicates are this filter's.
    output.into_iter().flatten().for_each(|descriptor| _ = unsafe { libc::close(descriptor) });
    // The program is left to do the rest of its work, which it might not if the command had failed.
    status.or_else(|error| if error == Errno::SRCH { Ok(0) } else { Err(error) })
}

/// Prints a command's stdout and stderr through the rank's own `descriptors`, and so once and in its place. Gives its wait status.
pub(super) fn print_output(answer: Answer, descriptors: [c_int; 2]) -> usize {
    let Answer::Ran { wait_status, stdout, stderr, .. } = answer else { unreachable!("it answers a command") };
    (descriptors[0] != 1 && !stdout.is_empty()).then(before_publishing);
    for (descriptor, bytes) in descriptors.into_iter().zip([stdout, stderr]) {
        // SAFETY: it is not closed, and a write to one that the program has closed only fails.
        ManuallyDrop::new(unsafe { File::from_raw_fd(descriptor) }).write_all(&bytes).ok();
    }
    wait_status as usize
}

impl Files {
    fn keep_stream(&mut self, stream: c_int) -> Option<c_int> {
        let copy = match is_ours(stream) {
            true => self.duplicate(stream, OUTPUT_FROM, true),
            false => on_placeholder(libc::SYS_fcntl, [stream, libc::F_DUPFD_CLOEXEC, OUTPUT_FROM]),
        };
        copy.ok().map(|copy| copy as c_int)
    }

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
