//! System calls without the C library. The restorer has none, and a snapshot must neither touch `errno` nor be
//! seen by whatever interposes on the library.

/// A positive `errno` value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Errno(pub i32);

/// The exit code of a restore that failed.
pub const RESTORE_FAILED: i32 = 125;

/// Makes system call `number`. Prefer [`syscall!`](crate::syscall).
///
/// # Safety
/// The arguments must be valid for that call, and its effects must break nothing that Rust relies on.
#[inline]
pub unsafe fn call(number: i64, given: &[u64]) -> Result<u64, Errno> {
    // SAFETY: the caller says so.
    unsafe { call_with_mark(number, given, crate::supervision::mark(number)) }
}

/// Likewise. The supervisor may hear of a call whose `mark` is zero.
///
/// # Safety
/// As for [`call`].
#[inline]
pub(crate) unsafe fn call_with_mark(number: i64, given: &[u64], mark: u64) -> Result<u64, Errno> {
    let argument = |index: usize| given.get(index).copied().unwrap_or(0);
    let result: i64;
    // SAFETY: this is the kernel's calling convention; the caller answers for the call itself.
    unsafe {
        core::arch::asm!(
            "syscall",
            // Or the program's next call could pass for ours.
            "mov r9d, 0",
            inlateout("rax") number => result,
            in("rdi") argument(0), in("rsi") argument(1), in("rdx") argument(2),
            in("r10") argument(3), in("r8") argument(4), inout("r9") argument(5) | mark => _,
            lateout("rcx") _, lateout("r11") _,
            options(nostack),
        );
    }
    if (-4095..0).contains(&result) { Err(Errno(-result as i32)) } else { Ok(result as u64) }
}

/// Makes a system call with integers and raw pointers as arguments. Needs an `unsafe` block; see [`call`].
#[macro_export]
macro_rules! syscall {
    ($number:expr $(, $argument:expr)* $(,)?) => {
        $crate::kernel::call($number, &[$($argument as u64),*])
    };
}
