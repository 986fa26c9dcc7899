//! Checksums of what a rank tells its children, for their transcript.
//!
//! A replay runs no child, so the files keep what the first run's commands and input led to. That is right only if the replay
//! would have told them the same (journal/replay-checksums.md).

use libc::c_long;
use rustix::io::Result;
use std::hash::{DefaultHasher, Hasher};

use crate::kernel::Arguments;

/// Where threads open files, timing decides the numbers of the descriptors that a command names. Those have so many digits.
const DESCRIPTOR_DIGITS: usize = 4;

pub(super) fn of_command(command: &[u8]) -> Vec<u8> {
    let may_vary = |run: &[u8]| run[0].is_ascii_digit() && run.len() <= DESCRIPTOR_DIGITS;
    let runs = command.chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
    checksum(runs.filter(|run| !(holdfast_rank::has_started_threads() && may_vary(run))))
}

/// Of the bytes that a `write` or `writev` has taken.
///
/// # Safety
/// The arguments must be valid for that call.
pub(super) unsafe fn of_write(number: c_long, [_, start, length, ..]: Arguments, result: Result<usize>) -> Vec<u8> {
    let Ok(mut left @ 1..) = result else { return Vec::new() };
    let whole = [libc::iovec { iov_base: start as _, iov_len: length }];
    // SAFETY: the caller says so.
    unsafe {
        let parts = if number == libc::SYS_write { &whole } else { std::slice::from_raw_parts(start as _, length) };
        checksum(parts.iter().filter(|part| part.iov_len > 0).map(|part: &libc::iovec| {
            let taken = part.iov_len.min(left);
            left -= taken;
            std::slice::from_raw_parts(part.iov_base.cast(), taken)
        }))
    }
}

fn checksum<'a>(parts: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut hasher = DefaultHasher::new();
    parts.for_each(|part| hasher.write(part));
    hasher.finish().to_le_bytes().into()
}

/// Stops the job unless this run tells what the `first` did. A transcript from an earlier release has no checksums.
pub(super) fn compare(first: &[u8], now: &[u8], problem: impl FnOnce() -> String) {
    if !first.is_empty() && first != now {
        let rank = super::enter_out_of_turn().map_or("a rank".into(), |files| format!("rank {}", files.rank));
        let advice = "The files that the child has written are those of the first run";
        holdfast_rank::abort(1, &format!("{rank} is not deterministic: on replay, {}. {advice}", problem()))
    }
}
