//! What glibc 2.28 lacks, so that one build runs from RHEL 8 on. `scripts/lower-glibc.py` does the rest, after linking.

pub mod hidden;

use std::ffi::CStr;

/// Defines functions that are one system call, and that are not exported. They go through libc's `syscall`, which sets
/// `errno` and which a rank redirects as it does libc's own wrappers.
macro_rules! system_calls {
    ($($name:ident = $number:ident,)*) => {$(
        std::arch::global_asm!(
            concat!(".globl ", stringify!($name), "; .hidden ", stringify!($name), "; .text"),
            concat!(stringify!($name), ":"),
            "mov r8, rcx; mov rcx, rdx; mov rdx, rsi; mov rsi, rdi; mov edi, {number}",
            "jmp syscall@PLT",
            number = const libc::$number,
        );
    )*};
}

system_calls! {
    stat = SYS_stat,
    stat64 = SYS_stat,
    lstat64 = SYS_lstat,
    fstat = SYS_fstat,
    fstat64 = SYS_fstat,
    fstatat64 = SYS_newfstatat,
    close_range = SYS_close_range,
}

/// The version of this machine's glibc, such as `(2, 36)`.
pub fn version() -> (u32, u32) {
    // SAFETY: glibc gives a string that lasts.
    let text = unsafe { CStr::from_ptr(libc::gnu_get_libc_version()) }.to_string_lossy();
    let mut numbers = text.split('.').map(|number| number.parse().unwrap_or(0));
    (numbers.next().unwrap_or(0), numbers.next().unwrap_or(0))
}

/// The value of a variable of libc's that older versions lack.
macro_rules! if_defined {
    ($name:literal, $type:ty) => {{
        let address: *const $type;
        // SAFETY: the loader gives a weak symbol's address or null, and libc's variable has this type.
        unsafe {
            std::arch::asm!(
                concat!(".weak ", $name),
                concat!("mov {}, [rip + ", $name, "@GOTPCREL]"),
                out(reg) address,
                options(pure, readonly, nostack),
            );
            address.as_ref().copied()
        }
    }};
}

/// Where in a `pthread_t` glibc caches the thread's id, as it tells debuggers. None before 2.34. A signal handler may ask.
pub fn tid_offset() -> Option<u32> {
    if_defined!("_thread_db_pthread_tid", [u32; 3]).map(|[_bits, _count, offset]| offset)
}

/// Where glibc keeps each thread's restartable-sequence area, from the thread pointer, and how much of it is in use. None
/// if it registered none, as before 2.35. A signal handler may ask.
pub fn rseq_area() -> Option<(isize, u32)> {
    if_defined!("__rseq_offset", isize).zip(if_defined!("__rseq_size", u32)).filter(|(_, size)| *size != 0)
}
