//! Random bytes from the system. One key is recorded, and the bytes are ChaCha20's, so any number cost no more.

use holdfast_rank::{outcome, recording};
use libc::{c_int, c_uint, c_void};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use rustix::rand::GetRandomFlags;
use std::cell::Cell;
use std::hash::{DefaultHasher, Hash, Hasher};

use crate::kernel::interpose;
use crate::{Kind, from_program};

/// The launcher draws it. Unlike the time of the launch it is in no list of jobs, and not in the cluster log.
pub(crate) fn jobs_key() -> [u8; 32] {
    std::env::var_os("HOLDFAST_RANDOM_KEY").and_then(|key| key.as_encoded_bytes().try_into().ok()).unwrap_or_default()
}

/// A hash that is the same in every process.
pub(crate) fn mix(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

pub(crate) fn fill(into: &mut [u8]) {
    if !recording() {
        return fill_from_kernel(into);
    }
    thread_local!(static KEY: Cell<Option<[u8; 32]>> = const { Cell::new(None) });
    let draw = || {
        let mut key = [0; 32];
        fill_from_kernel(&mut key);
        key
    };
    let mut key = KEY.get().unwrap_or_else(|| outcome(Kind::Random as u8, draw));
    let mut generator = ChaCha20Rng::from_seed(key);
    // The key is replaced at each use, so a checkpoint does not give away earlier bytes.
    generator.fill_bytes(&mut key);
    KEY.set(Some(key));
    generator.fill_bytes(into);
}

fn fill_from_kernel(into: &mut [u8]) {
    let mut filled = 0;
    while filled < into.len() {
        let draw = || rustix::rand::getrandom(&mut into[filled..], GetRandomFlags::empty());
        filled += rustix::io::retry_on_intr(draw).expect("the kernel gives random bytes");
    }
}

/// # Safety
/// `into` must have room for `length` bytes.
pub(crate) unsafe fn fill_raw(into: *mut c_void, length: usize) {
    if length > 0 {
        // SAFETY: the caller says so.
        fill(unsafe { std::slice::from_raw_parts_mut(into.cast(), length) });
    }
}

fn word() -> u32 {
    let mut bytes = [0; 4];
    fill(&mut bytes);
    u32::from_le_bytes(bytes)
}

interpose! {
    fn getrandom(into: *mut c_void, length: usize, flags: c_uint) -> isize = |real| {
        if !from_program() {
            return real(into, length, flags);
        }
        fill_raw(into, length);
        length as isize
    };

    fn getentropy(into: *mut c_void, length: usize) -> c_int = |real| {
        if !from_program() || length > 256 {
            return real(into, length);
        }
        fill_raw(into, length);
        0
    };

    fn arc4random() -> u32 = |real| if !from_program() { real() } else { word() };

    fn arc4random_buf(into: *mut c_void, length: usize) -> () =
        |real| if !from_program() { real(into, length) } else { fill_raw(into, length) };

    fn arc4random_uniform(bound: u32) -> u32 = |real| {
        if !from_program() || bound < 2 {
            return real(bound);
        }
        // The lowest few values would make the small results likelier.
        std::iter::repeat_with(word).find(|&value| value >= bound.wrapping_neg() % bound).expect("endless") % bound
    };
}

/// `std::random_device::operator()`, which would ask the processor itself. The library that defines it may be out of
/// reach from here, so it is replaced even in a process that has not attached.
const _: holdfast_rank::stack::EntryPoint = holdfast_rank::entry_point!(
    #[unsafe(export_name = "_ZNSt13random_device9_M_getvalEv")]
    |_device: *mut c_void| random_device_value()
);

fn random_device_value() -> u32 {
    let mut value = 0_u32;
    // SAFETY: `value` has room for four bytes, which the kernel always gives in full.
    unsafe { getrandom((&raw mut value).cast(), 4, 0) };
    value
}
