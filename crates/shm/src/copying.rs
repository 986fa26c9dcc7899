//! Copies into and out of tapes.
//!
//! A log's blocks come round again only after a checkpoint, by when no cache has them. An ordinary copy would first fetch
//! each line that it is about to overwrite, and push the program's own data out to make room. So long stretches are
//! written past the caches, and asked for well ahead when they are read. Only SSE2 is used, since a rank may be restored on
//! any processor.

use std::arch::x86_64::{__m128i, _MM_HINT_T1, _mm_loadu_si128, _mm_prefetch, _mm_sfence, _mm_stream_si128};
use std::mem::MaybeUninit;
use std::sync::atomic::{Ordering::SeqCst, compiler_fence};

/// A shorter stretch reaches its reader sooner through the caches.
pub(crate) const LONG: usize = 8 << 10;
const LINE: usize = 64;
/// How far a read asks ahead. The processor's own guesses stop at the end of each page.
const AHEAD: usize = 8 << 10;
/// A write goes through this many parts side by side, which keeps more of the memory's banks busy.
const PARTS: usize = 4;

/// Writes `bytes` past the caches. [`settle`] must follow before they are read or published.
///
/// # Safety
/// `to` must be valid for writes of as many bytes.
pub(crate) unsafe fn write_long(bytes: &[u8], to: *mut u8) {
    let (start, rest) = bytes.split_at(to.align_offset(LINE).min(bytes.len()));
    let (lines, end) = rest.as_chunks::<LINE>();
    // SAFETY: the three parts together are as long as `bytes`, and the lines are aligned at `to`.
    unsafe {
        to.copy_from_nonoverlapping(start.as_ptr(), start.len());
        let write = |index: usize| {
            let (from, to) =
                (lines[index].as_ptr().cast::<__m128i>(), to.add(start.len() + index * LINE).cast::<__m128i>());
            (0..4).for_each(|quarter| _mm_stream_si128(to.add(quarter), _mm_loadu_si128(from.add(quarter))));
        };
        let part = lines.len() / PARTS;
        (0..part).for_each(|index| (0..PARTS).for_each(|which| write(which * part + index)));
        (PARTS * part..lines.len()).for_each(write);
        to.add(bytes.len() - end.len()).copy_from_nonoverlapping(end.as_ptr(), end.len());
    }
}

/// Orders all that [`write_long`] has written before any later store.
#[inline]
pub(crate) fn settle() {
    // SAFETY: every x86-64 processor has the instruction.
    unsafe { _mm_sfence() }
}

/// Copies `bytes`, after which the reader is likely to go on at `next`.
pub(crate) fn read_long(bytes: &[u8], next: *const u8, into: &mut [MaybeUninit<u8>]) {
    let ((lines, end), (targets, last)) = (bytes.as_chunks::<LINE>(), into.as_chunks_mut::<LINE>());
    for (index, (line, target)) in lines.iter().zip(targets).enumerate() {
        let at = index * LINE + AHEAD;
        let ahead = at.checked_sub(bytes.len()).map_or(bytes.as_ptr().wrapping_add(at), |at| next.wrapping_add(at));
        // SAFETY: a prefetch is a hint, and cannot fault.
        unsafe { _mm_prefetch(ahead.cast(), _MM_HINT_T1) };
        // Without this the compiler makes one `memcpy` of all lines, and asks for them afterwards.
        compiler_fence(SeqCst);
        target.write_copy_of_slice(line);
    }
    last.write_copy_of_slice(end);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_at_any_alignment_write_their_own_bytes_and_no_others() {
        let bytes: Vec<u8> = (1..=250).cycle().take(LONG + 200).collect();
        for (at, length) in (0..LINE).flat_map(|at| [0, 5, 64, 127, LONG + at].map(|length| (at, length))) {
            let (mut written, mut read) = (vec![0; bytes.len()], vec![MaybeUninit::new(0); length]);
            // SAFETY: the stretch lies within the vector.
            unsafe { write_long(&bytes[..length], written.as_mut_ptr().add(at)) };
            settle();
            read_long(&written[at..at + length], std::ptr::null(), &mut read);
            // SAFETY: it was made of zeros.
            assert_eq!(unsafe { read.assume_init_ref() }, &bytes[..length]);
            assert_eq!(written.iter().filter(|byte| **byte != 0).count(), length);
        }
    }
}
