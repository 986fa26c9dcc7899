//! Resuming a wait whose time limit the kernel neither remembers nor updates, such as that of `epoll_wait`.
//!
//! Made afresh at each checkpoint, it might never end. But the limit is in a register or in memory that the program expects to find
//! unchanged. So the call is made from a stub of ours, with the time that is left. Nothing says when it began, so that counts
//! from its first interruption.

use std::cell::Cell;
use std::mem::offset_of;

use holdfast_image_format::syscall;
use libc::{REG_R8, REG_R10, REG_RAX, REG_RBX, REG_RCX, REG_RDI, REG_RDX, REG_RIP};

use super::calls::{Registers, SYSCALL};

const SECOND: i64 = 1_000_000_000;
const MILLISECOND: i64 = 1_000_000;
/// The registers that [`stub`] puts back.
const BORROWED: [i32; 5] = [REG_RIP, REG_RBX, REG_RDX, REG_R10, REG_R8];

#[derive(Clone, Copy)]
pub enum Limit {
    /// In the fourth argument.
    Milliseconds,
    /// This register points to a `timespec`.
    At(i32),
    /// A socket has these nanoseconds, which each call gets anew.
    OfSocket(i64),
}

impl Limit {
    pub fn of_socket(descriptor: i64, option: i32) -> Option<Limit> {
        let time = socket_option(descriptor, option)?;
        Some(Limit::OfSocket(time[0].saturating_mul(SECOND).saturating_add(time[1] * 1000))).filter(|_| time != [0; 2])
    }
}

pub fn socket_option(descriptor: i64, option: i32) -> Option<[i64; 2]> {
    let (mut value, mut length) = ([0_i64; 2], 16_u32);
    // SAFETY: the kernel writes no more than that.
    unsafe {
        syscall!(libc::SYS_getsockopt, descriptor, libc::SOL_SOCKET, option, value.as_mut_ptr(), &raw mut length)
    }
    .ok()?;
    Some(value)
}

#[repr(C)]
struct Detour {
    borrowed: Cell<[i64; 5]>,
    /// The call's, until it returns.
    number: Cell<i64>,
    limit: Cell<[i64; 2]>,
    /// The nanoseconds that were left at that time.
    left: Cell<i64>,
    since: Cell<i64>,
}

thread_local! {
    // SAFETY: it has only integers.
    static DETOUR: Detour = const { unsafe { std::mem::zeroed() } };
}

fn now() -> i64 {
    let mut time = [0_i64; 2];
    // SAFETY: the kernel writes one `timespec`.
    let _ = unsafe { syscall!(libc::SYS_clock_gettime, libc::CLOCK_MONOTONIC, time.as_mut_ptr()) };
    time[0] * SECOND + time[1]
}

/// As the handler begins. It may end on a machine with another clock.
pub fn stop_clock() {
    DETOUR.with(|it| it.left.set(it.left.get().saturating_sub(now() - it.since.get()).max(0)));
}

pub fn start_clock() {
    DETOUR.with(|it| it.since.set(now()));
}

/// If the call that has just ended is the stub's, gives its number, and makes it look like the program's.
pub fn take_back(registers: &mut Registers) -> Option<i64> {
    (registers[REG_RIP as usize] as usize == stub as *const () as usize + SYSCALL.len()).then_some(())?;
    let (borrowed, number) = DETOUR.with(|it| (it.borrowed.get(), it.number.take()));
    BORROWED.into_iter().zip(borrowed).for_each(|(name, value)| registers[name as usize] = value);
    registers[REG_RCX as usize] = registers[REG_RIP as usize];
    Some(number)
}

/// Has the thread make the call again. False if that is a handler's, which has interrupted another such.
///
/// # Safety
/// The registers must be those with which the calling thread has just left that call.
pub unsafe fn resume(registers: &mut Registers, number: i64, limit: Limit, was_resumed: bool) -> bool {
    DETOUR.with(|detour| {
        if detour.number.get() != 0 {
            return false;
        }
        let left = match limit {
            _ if was_resumed => detour.left.get(),
            Limit::Milliseconds => i64::from(registers[REG_R10 as usize] as i32) * MILLISECOND,
            Limit::OfSocket(time) => time,
            Limit::At(name) => {
                // SAFETY: the kernel has just read it.
                let [seconds, rest] = unsafe { (registers[name as usize] as *const [i64; 2]).read_unaligned() };
                seconds.saturating_mul(SECOND).saturating_add(rest)
            }
        };
        if let (Limit::OfSocket(_), 0) = (limit, left) {
            let is_local =
                socket_option(registers[REG_RDI as usize], libc::SO_DOMAIN) == Some([libc::AF_UNIX.into(), 0]);
            let error = if number == libc::SYS_connect && !is_local { libc::EINPROGRESS } else { libc::EAGAIN };
            registers[REG_RAX as usize] = -i64::from(error);
            return true;
        }
        detour.borrowed.set(BORROWED.map(|name| registers[name as usize]));
        detour.number.set(number);
        detour.left.set(left);
        detour.limit.set([left / SECOND, left % SECOND]);
        match limit {
            Limit::Milliseconds => registers[REG_R10 as usize] = (left + MILLISECOND - 1) / MILLISECOND,
            Limit::At(name) => registers[name as usize] = detour.limit.as_ptr() as i64,
            Limit::OfSocket(_) => {}
        }
        registers[REG_RAX as usize] = number;
        registers[REG_RBX as usize] = std::ptr::from_ref(detour) as i64;
        registers[REG_RIP as usize] = stub as *const () as i64;
        true
    })
}

/// # Safety
/// Only [`resume`] may send a thread here.
#[unsafe(naked)]
unsafe extern "C" fn stub() {
    std::arch::naked_asm!(
        // For a cancellation's unwinding: the stack is the caller's, and its place and `rbx` are where `rbx` points.
        ".cfi_startproc; .cfi_def_cfa rsp, 0",
        ".cfi_escape 0x10, 16, 2, 0x73, 0; .cfi_escape 0x10, 3, 2, 0x73, 8",
        "syscall",
        // A second `connect` runs out of time with another error than the first. This keeps the flags.
        "lea rcx, [rax + {already}]; jrcxz 2f; jmp 3f; 2: mov rax, -{in_progress}; 3:",
        "mov rcx, [rbx]; mov r11, [rbx + 8]; mov rdx, [rbx + 16]; mov r10, [rbx + 24]; mov r8, [rbx + 32]",
        ".cfi_register rip, rcx; .cfi_register rbx, r11",
        "mov qword ptr [rbx + {number}], 0",
        "mov rbx, r11",
        "jmp rcx",
        ".cfi_endproc",
        already = const libc::EALREADY, in_progress = const libc::EINPROGRESS,
        number = const offset_of!(Detour, number),
    )
}
