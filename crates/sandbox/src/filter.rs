//! A seccomp filter, for what Landlock does not see: killing another process by lowering its limits, and the kernel's
//! keyrings, in which Kerberos may keep the user's tickets.

use std::io;

use libc::{
    BPF_ABS, BPF_ALU, BPF_AND, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, sock_filter, sock_fprog,
};

/// Offsets in `struct seccomp_data`.
const NUMBER: u32 = 0;
const ARCHITECTURE: u32 = 4;
const PROCESS: u32 = 16;
const NEW_LIMIT: u32 = 32;

const I386: u32 = 0x4000_0003;
const PRLIMIT_ON_I386: u32 = 340;
/// `request_key` and `keyctl` have the next two numbers, on both architectures.
const ADD_KEY_ON_I386: u32 = 286;
const X32_BIT: u32 = 0x4000_0000;

/// From now on `prlimit` sets the limits only of its caller and of this process, and no keyring can be used.
/// Only makes system calls.
pub(crate) fn enter() -> io::Result<()> {
    let step = |code: u32, k, jt, jf| sock_filter { code: code as u16, jt, jf, k };
    let load = |offset| step(BPF_LD | BPF_W | BPF_ABS, offset, 0, 0);
    // Skips `then` or `otherwise` steps.
    let equals = |value, then, otherwise| step(BPF_JMP | BPF_JEQ | BPF_K, value, then, otherwise);
    let at_least = |value, then, otherwise| step(BPF_JMP | BPF_JGE | BPF_K, value, then, otherwise);
    let mut steps = [
        load(ARCHITECTURE),
        equals(I386, 0, 4),
        load(NUMBER),
        equals(PRLIMIT_ON_I386, 7, 0),
        at_least(ADD_KEY_ON_I386, 0, 14),
        at_least(ADD_KEY_ON_I386 + 3, 13, 12),
        load(NUMBER),
        step(BPF_ALU | BPF_AND | BPF_K, !X32_BIT, 0, 0),
        equals(libc::SYS_prlimit64 as u32, 2, 0),
        at_least(libc::SYS_add_key as u32, 0, 9),
        at_least(libc::SYS_add_key as u32 + 3, 8, 7),
        load(PROCESS),
        equals(0, 6, 0),
        equals(rustix::process::getpid().as_raw_pid() as u32, 5, 0),
        load(NEW_LIMIT),
        equals(0, 0, 2),
        load(NEW_LIMIT + 4),
        equals(0, 1, 0),
        step(BPF_RET | BPF_K, libc::SECCOMP_RET_ERRNO | libc::EPERM as u32, 0, 0),
        step(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0, 0),
    ];
    let program = sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    // Without the flag, kernels before 5.16 would slow the process down against speculation attacks.
    let (mode, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW);
    // SAFETY: the kernel only reads the program, whose length it is told.
    if unsafe { libc::syscall(libc::SYS_seccomp, mode, flags, &raw const program) } == 0 {
        return Ok(());
    }
    let error = io::Error::last_os_error();
    if matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EINVAL | libc::EPERM)) { Ok(()) } else { Err(error) }
}
