//! Hiding the stop signal from a thread that was asleep.
//!
//! `SA_RESTART` covers reads and untimed waits, but sleeps and polls fail with `EINTR` whatever the handler asks. They
//! are resumed here, so that a checkpoint neither cuts a sleep short nor, by starting it afresh, keeps it from ending.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use libc::{REG_EFL, REG_R8, REG_R10, REG_RAX, REG_RBP, REG_RBX, REG_RCX, REG_RDI, REG_RDX, REG_RIP, REG_RSI, REG_RSP};

use super::frame;
use super::mask::swap_mask;

type Registers = [i64; 23];

const SYSCALL: [u8; 2] = [0x0f, 0x05];

/// How many threads are in the stop signal's handler.
static IN_HANDLER: AtomicU32 = AtomicU32::new(0);

/// Counts a thread as in the handler until it is dropped.
pub struct InHandler(());

impl InHandler {
    pub fn enter() -> InHandler {
        IN_HANDLER.fetch_add(1, SeqCst);
        InHandler(())
    }
}

impl Drop for InHandler {
    fn drop(&mut self) {
        IN_HANDLER.fetch_sub(1, SeqCst);
    }
}

/// Lets the threads of the last snapshot leave. A second stop signal on the way out would cost a sleeper its deadline.
pub fn wait_until_all_have_left() {
    // Bounded, since the program's own handler may have taken a thread away for good.
    for _ in 0..1000 {
        if IN_HANDLER.load(SeqCst) == 0 {
            return;
        }
        let _ = rustix::thread::nanosleep(&rustix::thread::Timespec { tv_sec: 0, tv_nsec: 200_000 });
    }
}

enum Wait {
    /// Making the same call again is exact: it has no deadline, or the kernel has updated the time left.
    Repeatable,
    /// The kernel remembers its deadline, until the handler returns.
    Remembered,
}

/// The call that the signal made fail, if it is a wait that we can resume.
///
/// The kernel does not say which call that was, but glibc loads the number right before the instruction: as a constant,
/// or since 2.41 from the stack.
///
/// # Safety
/// The registers must be those of an interrupted thread of this process.
unsafe fn failed_wait(registers: &Registers) -> Option<(i64, Wait)> {
    let register = |name: i32| registers[name as usize];
    // The instruction leaves its return address in rcx.
    if register(REG_RAX) != -i64::from(libc::EINTR) || register(REG_RCX) != register(REG_RIP) {
        return None;
    }
    // SAFETY: this is code that the thread has just run.
    let code = unsafe { (register(REG_RIP) as *const [u8; 11]).sub(1).read_unaligned() };
    // SAFETY: it is given only a slot that the thread has just used.
    let slot =
        |base: i32, offset: u8| unsafe { ((register(base) + i64::from(offset as i8)) as *const i64).read_unaligned() };
    let number = match code.strip_suffix(&SYSCALL)? {
        // `mov eax, number`, perhaps with one `mov edi, [rsp + offset]` after it.
        [.., 0xb8, low, high, 0, 0] | [0xb8, low, high, 0, 0, 0x8b, 0x7c, 0x24, _] => {
            u16::from_le_bytes([*low, *high]).into()
        }
        // `mov rax, [rsp + offset]`, or the same with a frame pointer.
        [.., 0x48, 0x8b, 0x44, 0x24, offset] => slot(REG_RSP, *offset),
        [.., 0x48, 0x8b, 0x45, offset] => slot(REG_RBP, *offset),
        // `mov [rsp + 8], r11` in the stub for cancellable calls, where `holdfast_intercept` has put the number in r11.
        [.., 0x4c, 0x89, 0x5c, 0x24, 8] => slot(REG_RSP, 8),
        _ => return None,
    };
    let wait = match number {
        libc::SYS_clock_nanosleep if register(REG_RSI) as i32 & libc::TIMER_ABSTIME != 0 => Wait::Repeatable,
        libc::SYS_clock_nanosleep | libc::SYS_nanosleep | libc::SYS_poll | libc::SYS_futex => Wait::Remembered,
        libc::SYS_select | libc::SYS_pselect6 | libc::SYS_ppoll => Wait::Repeatable,
        libc::SYS_pause | libc::SYS_rt_sigsuspend => Wait::Repeatable,
        libc::SYS_rt_sigtimedwait if register(REG_RDX) == 0 => Wait::Repeatable,
        _ => return None,
    };
    Some((number, wait))
}

/// Whether the signal has found the thread asleep in a system call, which has failed or is to be made again.
///
/// # Safety
/// `interrupted` must be the context of the handler that is running.
pub unsafe fn is_waiting(interrupted: *mut libc::ucontext_t) -> bool {
    // SAFETY: the caller's promise.
    let register = |name: i32| unsafe { (*interrupted).uc_mcontext.gregs[name as usize] };
    let has_failed = register(REG_RAX) == -i64::from(libc::EINTR);
    register(REG_RCX) == register(REG_RIP) + if has_failed { 0 } else { SYSCALL.len() as i64 }
}

fn rewind(registers: &mut Registers, number: i64) {
    registers[REG_RAX as usize] = number;
    registers[REG_RIP as usize] -= SYSCALL.len() as i64;
}

/// In a restored process, whose kernel remembers no deadline, has the wait begin again.
///
/// # Safety
/// `interrupted` must be the context of the handler that is running.
pub unsafe fn begin_again(interrupted: *mut libc::ucontext_t) {
    // SAFETY: the caller's promise.
    unsafe {
        let registers = &mut (*interrupted).uc_mcontext.gregs;
        if let Some((number, _)) = failed_wait(registers) {
            rewind(registers, number);
        }
    }
}

/// In the process that was captured, has the wait go on. May leave the handler without returning.
///
/// # Safety
/// `interrupted` must be the context of the handler that is running, which must hold nothing that needs dropping.
pub unsafe fn carry_on(interrupted: *mut libc::ucontext_t, in_handler: InHandler) {
    // SAFETY: the caller's promise.
    unsafe {
        let (registers, vectors) = (&mut (*interrupted).uc_mcontext.gregs, (*interrupted).uc_mcontext.fpregs.cast());
        match (failed_wait(registers), frame::saved_components(vectors)) {
            (Some((_, Wait::Remembered)), Some(components)) => {
                // `sigreturn` would make the kernel forget the deadline, so its work is done by hand. If the program's
                // own signal comes first, the kernel forgets after all, and the wait fails with EINTR as it should.
                rewind(registers, libc::SYS_restart_syscall);
                swap_mask((&raw const (*interrupted).uc_sigmask).cast::<u64>().read());
                drop(in_handler);
                load_and_jump(registers, vectors, components)
            }
            (Some((number, _)), _) => rewind(registers, number),
            (None, _) => {}
        }
    }
}

/// Loads all registers but `rcx` and `r11`, which the system call that it jumps to overwrites anyway.
///
/// # Safety
/// The registers and vectors must be those that this thread had when it was stopped at that call.
#[unsafe(naked)]
unsafe extern "C" fn load_and_jump(registers: &Registers, vectors: *const u8, components: u64) -> ! {
    std::arch::naked_asm!(
        "mov eax, edx; shr rdx, 32; xrstor64 [rsi]",
        "mov r11, rdi",
        "mov r8, [r11 + 8 * {r8}]; mov r9, [r11 + 8 * {r8} + 8]; mov r10, [r11 + 8 * {r10}]",
        "mov r12, [r11 + 8 * {r10} + 16]; mov r13, [r11 + 8 * {r10} + 24]",
        "mov r14, [r11 + 8 * {r10} + 32]; mov r15, [r11 + 8 * {r10} + 40]",
        "mov rdi, [r11 + 8 * {rdi}]; mov rsi, [r11 + 8 * {rsi}]; mov rbp, [r11 + 8 * {rbp}]",
        "mov rbx, [r11 + 8 * {rbx}]; mov rdx, [r11 + 8 * {rdx}]; mov rax, [r11 + 8 * {rax}]",
        "push qword ptr [r11 + 8 * {flags}]; popfq",
        "mov rcx, [r11 + 8 * {rip}]",
        "mov rsp, [r11 + 8 * {rsp}]",
        "jmp rcx",
        r8 = const REG_R8, r10 = const REG_R10, rdi = const REG_RDI, rsi = const REG_RSI, rbp = const REG_RBP,
        rbx = const REG_RBX, rdx = const REG_RDX, rax = const REG_RAX, flags = const REG_EFL, rip = const REG_RIP,
        rsp = const REG_RSP,
    )
}
