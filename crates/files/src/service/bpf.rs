//! The steps of which seccomp filters are made.

use std::ops::RangeInclusive;

use libc::{BPF_ABS, BPF_JEQ, BPF_JGE, BPF_JGT, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, sock_filter};

pub(super) type Steps = Vec<sock_filter>;

/// Offsets in `struct seccomp_data`.
pub(super) const NUMBER: u32 = 0;
pub(super) const ARCHITECTURE: u32 = 4;
pub(super) const INSTRUCTION: u32 = 8;
/// From a value's lower half to its upper.
pub(super) const UPPER: u32 = 4;

pub(super) const NOTIFY: sock_filter = step(BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0);
pub(super) const ALLOW: sock_filter = step(BPF_RET, libc::SECCOMP_RET_ALLOW, 0);
pub(super) const NO_SUCH_CALL: sock_filter = step(BPF_RET, libc::SECCOMP_RET_ERRNO | libc::ENOSYS as u32, 0);

const fn step(code: u32, k: u32, skipped_if_false: u8) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: skipped_if_false, k }
}

pub(super) fn argument(index: usize) -> u32 {
    16 + 8 * index as u32
}

pub(super) fn load(offset: u32) -> Steps {
    vec![step(BPF_LD | BPF_W | BPF_ABS, offset, 0)]
}

/// Takes the steps of `then` if what is loaded passes this `kind` of test.
pub(super) fn test(kind: u32, value: u32, then: &[sock_filter]) -> Steps {
    let length = then.len().try_into().expect("a jump is that short");
    [&[step(BPF_JMP | kind | BPF_K, value, length)], then].concat()
}

pub(super) fn case(value: u32, then: &[sock_filter]) -> Steps {
    test(BPF_JEQ, value, then)
}

/// Loads a word, and tests that.
pub(super) fn when(offset: u32, kind: u32, value: u32, then: &[sock_filter]) -> Steps {
    [load(offset), test(kind, value, then)].concat()
}

/// Likewise, for whether it lies in this range.
pub(super) fn when_within(offset: u32, range: &RangeInclusive<u32>, then: &[sock_filter]) -> Steps {
    let mut unless_above = test(BPF_JGT, *range.end(), then);
    (unless_above[0].jt, unless_above[0].jf) = (unless_above[0].jf, 0);
    when(offset, BPF_JGE, *range.start(), &unless_above)
}

/// Picks the call only if this argument passes the test.
pub(super) fn only_if(index: usize, kind: u32, value: u32) -> Steps {
    [when(argument(index), kind, value, &[NOTIFY]), vec![ALLOW]].concat()
}
