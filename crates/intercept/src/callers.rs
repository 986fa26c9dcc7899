//! The calls that have led a compiled program to an entry point, by which readings of clocks are told apart.
//!
//! Unwinding takes microseconds. So it is only asked where on the stack each return address lies, and that is remembered.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::sync::{Mutex, OnceLock};

use holdfast_rank::stack;

use crate::{loaded, random};

/// So many calls are looked at, from the innermost.
pub(crate) const DEPTH: usize = 12;
const KNOWN_MAX: usize = 1 << 14;
/// A library may lie elsewhere in a rank that has started again, but its code keeps its place within a page.
const PAGE: usize = 4096;

/// Where on a stack a return address lies, and that address.
type Frame = (usize, usize);
/// Where the next return address lies, if there is one.
type Known = BTreeMap<Frame, Option<usize>>;

static KNOWN: Mutex<Known> = Mutex::new(BTreeMap::new());
/// The calls end at libc's, since a rank that starts again may have another.
static LIBC: OnceLock<Range<usize>> = OnceLock::new();

type Step = unsafe extern "C" fn(*mut c_void, *mut c_void) -> c_int;

unsafe extern "C" {
    fn _Unwind_Backtrace(step: Step, frames: *mut c_void) -> c_int;
    fn _Unwind_GetCFA(context: *mut c_void) -> usize;
    fn _Unwind_GetIP(context: *mut c_void) -> usize;
}

pub(crate) fn prepare() {
    LIBC.get_or_init(|| loaded::segment_around(libc::gnu_get_libc_version as *const () as usize).unwrap_or(0..0));
}

fn is_in_libc(address: usize) -> bool {
    LIBC.get().is_some_and(|libc| libc.contains(&address))
}

pub(crate) fn hash() -> u16 {
    let Some(first) = stack::return_slot() else { return 0 };
    let mut known = KNOWN.lock().expect("a panic ends the process");
    follow(&known, first).unwrap_or_else(|| {
        if known.len() > KNOWN_MAX {
            known.clear();
        }
        let frames = unwind();
        let next = frames.iter().skip(1).map(|&(slot, _)| Some(slot)).chain([None]);
        // The outermost of a stack that was cut short may be further in at another time.
        known.extend(frames.iter().copied().zip(next).take(DEPTH));
        follow(&known, first).unwrap_or(0)
    })
}

/// None if the stack has a return address that has not been seen at its place.
fn follow(known: &Known, first: usize) -> Option<u16> {
    let (mut slot, mut offsets) = (Some(first), [0; DEPTH]);
    for offset in &mut offsets {
        let Some(at) = slot else { break };
        // SAFETY: the entry point's return address lies there, or one has lain there above the same frame of this stack.
        let address = unsafe { (at as *const usize).read_volatile() };
        slot = *known.get(&(at, address))?;
        *offset = if is_in_libc(address) { 0 } else { (address % PAGE) as u16 };
    }
    Some(random::mix(offsets) as u16)
}

/// The frames from the entry point's on, and one more than are looked at.
fn unwind() -> Vec<Frame> {
    /// # Safety
    /// Only the unwinder may call this.
    unsafe extern "C" fn step(context: *mut c_void, frames: *mut c_void) -> c_int {
        // SAFETY: that is what the unwinder was given.
        let frames = unsafe { &mut *frames.cast::<Vec<Frame>>() };
        // SAFETY: the context is the unwinder's.
        let (slot, address) = unsafe { (_Unwind_GetCFA(context).wrapping_sub(8), _Unwind_GetIP(context)) };
        if frames.is_empty() && Some(slot) != stack::return_slot() {
            return 0;
        }
        // SAFETY: that word is on the stack. Below a frame that a signal has interrupted it is no return address.
        let is_call = address != 0 && unsafe { (slot as *const usize).read_volatile() } == address;
        frames.extend(is_call.then_some((slot, address)));
        c_int::from(!is_call || is_in_libc(address) || frames.len() > DEPTH)
    }
    let mut frames = Vec::<Frame>::new();
    // SAFETY: `step` takes that argument.
    unsafe { _Unwind_Backtrace(step, (&raw mut frames).cast()) };
    frames
}
