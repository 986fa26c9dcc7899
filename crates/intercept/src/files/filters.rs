//! Commands that the program writes to, by `popen`. They are there for their effects, which a replay must not repeat.
//! So their input is gathered in a file, and they run at the launcher once that is complete.

use holdfast_files::wire::Request;
use libc::{FILE, c_int};
use rustix::io::Result;

use super::{enter, run_in};

const NOTICE: &str = "gave a command to popen for writing. It runs once, at the launcher, when the rank closes it, and so \
    finds files as they are then";

pub(super) struct Filter {
    input: Vec<u8>,
    command: Vec<u8>,
    folder: Vec<u8>,
}

/// Programs drive gnuplot step by step, and rewrite its data between the steps.
fn must_keep_pace(command: &[u8]) -> bool {
    let program = command.split(u8::is_ascii_whitespace).find(|word| !word.is_empty()).unwrap_or_default();
    program.rsplit(|&byte| byte == b'/').next() == Some(b"gnuplot")
}

/// `popen` for writing. None if the caller is not the program, or the command must be an ordinary child.
pub(crate) fn open(command: &[u8]) -> Option<*mut FILE> {
    if must_keep_pace(command) {
        return None;
    }
    let mut files = enter()?;
    files.report(NOTICE.into());
    let folder = files.folder.clone();
    drop(files);
    let mut name = *b"/tmp/holdfast-input-XXXXXX\0";
    // SAFETY: both are C strings, and the first may be changed.
    let stream = unsafe { libc::fdopen(libc::mkostemp(name.as_mut_ptr().cast(), libc::O_CLOEXEC), c"w".as_ptr()) };
    if !stream.is_null() {
        enter()?.filters.push(Filter { input: name[..name.len() - 1].into(), command: command.into(), folder });
    }
    Some(stream)
}

/// `pclose`, if the stream is a filter's.
///
/// # Safety
/// It must be open.
pub(crate) unsafe fn close(stream: *mut FILE) -> Option<Result<usize>> {
    // SAFETY: the caller says so.
    let descriptor: c_int = unsafe { libc::fileno(stream) };
    let mut files = enter()?;
    let input = files.path_of(descriptor)?;
    let filter = files.filters.extract_if(.., |filter| filter.input == input).next()?;
    drop(files);
    // SAFETY: the caller says so.
    unsafe { libc::fclose(stream) };
    run(filter)
}

/// For a program that exits without closing them. libc has flushed their streams.
pub(super) fn close_all() {
    let filters = enter().map(|mut files| std::mem::take(&mut files.filters));
    filters.into_iter().flatten().for_each(|filter| _ = run(filter));
}

fn run(Filter { input, command, folder }: Filter) -> Option<Result<usize>> {
    let status = run_in(Some(&folder), &[b"exec <", &input[..], b"; ", &command].concat());
    enter()?.client.request(&Request::Remove { path: &input, folder: false }).ok();
    status
}
