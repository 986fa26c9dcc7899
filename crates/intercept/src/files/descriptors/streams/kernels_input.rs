//! A command's copy of a standard input that is the kernel's, such as a wrapper's pipe or temporary file.

use holdfast_files::preview::{has_ended, rest_of_pipe};
use holdfast_files::wire::command_input::CommandInput;
use holdfast_files::wire::{frame, script};
use holdfast_rank::marked;
use rustix::fs::{FileType, OFlags};
use std::fs::File;
use std::io::Read;
use std::mem::ManuallyDrop;
use std::os::fd::{BorrowedFd, FromRawFd};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use crate::files::borrowed;

const COPY_MAX: u64 = 16 << 20;

/// The inode of the pipe whose end a command has last waited for.
static AWAITED: AtomicU64 = AtomicU64::new(0);

/// The process has joined with such an input. A restored one may lack that, and must still use its records.
static WAS_GIVEN: AtomicBool = AtomicBool::new(false);

/// Among the keys of records.
static NEXT_KEY: AtomicU64 = AtomicU64::new(0);

/// None unless it is a pipe, socket or file that may be read.
fn input() -> Option<(BorrowedFd<'static>, rustix::fs::Stat)> {
    let (input, status) = borrowed(0).and_then(|it| Ok((it, rustix::fs::fstat(it)?))).ok()?;
    let kind = FileType::from_raw_mode(status.st_mode);
    let is_readable = !rustix::fs::fcntl_getfl(input).ok()?.contains(OFlags::WRONLY);
    (is_readable && matches!(kind, FileType::Fifo | FileType::Socket | FileType::RegularFile))
        .then_some((input, status))
}

pub(in crate::files) fn note_at_start() {
    WAS_GIVEN.store(input().is_some(), Relaxed);
    // An earlier program of this rank's has used others.
    NEXT_KEY.store((9 << 60) + (holdfast_rank::position().0 << 32), Relaxed);
}

/// It is recorded, since a pipe's writer may be slower on a replay. The caller has the files, so any thread's come in order.
pub(super) fn for_command() -> CommandInput {
    let find = || match input() {
        None => Some(CommandInput::Nothing),
        Some((file, status)) if FileType::from_raw_mode(status.st_mode).is_file() => rest_of_file(file, &status),
        Some((pipe, status)) => rest_of_stream(pipe, &status),
    };
    if !WAS_GIVEN.load(Relaxed) {
        return CommandInput::Nothing;
    }
    let found = || Some(frame(&find().unwrap_or(CommandInput::Unknown)));
    let record = holdfast_rank::keyed_outcome(NEXT_KEY.fetch_add(1, Relaxed), found).unwrap_or_default();
    script::receive(&record[..]).expect("we made it")
}

fn rest_of_stream(pipe: BorrowedFd, status: &rustix::fs::Stat) -> Option<CommandInput> {
    let may_end = AWAITED.swap(status.st_ino, Relaxed) != status.st_ino || has_ended(pipe);
    let rest = may_end.then(|| rest_of_pipe(pipe)).flatten().map(|bytes| CommandInput::Bytes(bytes.into()));
    rest.or_else(|| (rustix::io::ioctl_fionread(pipe) == Ok(0)).then_some(CommandInput::Idle))
}

fn rest_of_file(file: BorrowedFd, status: &rustix::fs::Stat) -> Option<CommandInput> {
    let at = marked::tell(file).ok()?;
    let length = Some((status.st_size as u64).saturating_sub(at)).filter(|it| *it <= COPY_MAX)?;
    let mut bytes = vec![0; length as usize];
    (marked::pread(file, &mut bytes[..], at) == Ok(bytes.len())).then(|| CommandInput::Bytes(bytes.into()))
}

/// Reads as the program would, so the caller must not have the files.
pub(super) fn skip(length: u64) {
    // SAFETY: it is not closed, and a read of one that the program has closed only fails.
    let input = ManuallyDrop::new(unsafe { File::from_raw_fd(0) });
    (&*input).read_exact(&mut vec![0; length.min(COPY_MAX) as usize]).ok();
}
