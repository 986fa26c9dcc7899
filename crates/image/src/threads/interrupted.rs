//! Hiding the stop signal from a thread that was asleep.
//!
//! `SA_RESTART` covers reads and untimed waits, but sleeps and polls fail with `EINTR` whatever the handler asks. They
//! are resumed here, so that a checkpoint neither cuts a sleep short nor, by starting it afresh, keeps it from ending.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use holdfast_image_format::stop_signal::{Forgotten, Sighting};
use holdfast_image_format::syscall;
use libc::{REG_EFL, REG_R8, REG_R10, REG_RAX, REG_RBP, REG_RBX, REG_RCX, REG_RDI, REG_RDX, REG_RIP, REG_RSI, REG_RSP};

use super::calls::{self, Registers, SYSCALL};
use super::frame;
use super::mask::swap_mask;
use super::time_limit::{self, Limit};
use super::transfers::{Indivisible, Transfer, may_be_cut};

const UNKNOWN_WAIT: &str = "has a thread that waits by the program's own system call instruction, and a checkpoint or a handover has cut \
    that wait short. It cannot be resumed, since `ptrace` is refused here or a debugger has taken it. The job is stopped, since its \
    answer could be wrong; wait through libc, or allow `ptrace`";
const INDIVISIBLE: &str = "has a thread that peeks at a socket, or transfers a batch or control data, by a raw system \
    call, and a checkpoint or pause has ended that call after a part. The job is stopped, since its answer could be wrong; use \
    libc's function for that call";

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
    Limited(Limit),
}

/// A call that the signal has made fail.
#[derive(Clone, Copy)]
pub struct Failed {
    number: i64,
    /// By [`time_limit`].
    was_resumed: bool,
}

/// What the signal has done to the call that its thread was in.
#[derive(Clone, Copy)]
pub enum Cut {
    Failed(Failed),
    Partial(Transfer),
    /// It cannot go on, for this reason, which follows the rank's name.
    Spoilt(&'static str),
}

impl Cut {
    /// The handler must end in [`begin_again`], [`carry_on`] or [`finish`].
    ///
    /// # Safety
    /// `interrupted` must be the context of the handler that is running.
    pub unsafe fn find(interrupted: *mut libc::ucontext_t, seen: Sighting) -> Option<Cut> {
        // SAFETY: the caller's promise.
        let registers = unsafe { &mut (*interrupted).uc_mcontext.gregs };
        let [result, after_call, next] = [REG_RAX, REG_RCX, REG_RIP].map(|name| registers[name as usize]);
        time_limit::stop_clock();
        // The instruction leaves its return address in rcx.
        if after_call != next || seen.is_outside_calls(calls::words(registers)) {
            return None;
        }
        if result != -i64::from(libc::EINTR) {
            // SAFETY: the thread has just left a call.
            return unsafe { Cut::of_transfer(registers, seen) };
        }
        if let Some(number) = time_limit::take_back(registers) {
            return Some(Cut::Failed(Failed { number, was_resumed: true }));
        }
        // SAFETY: likewise.
        match unsafe { calls::number(seen, registers) } {
            Some(number) => Some(Cut::Failed(Failed { number, was_resumed: false })),
            // SAFETY: the caller's promise.
            None if unsafe { is_handler_due(interrupted) } => None,
            None => calls::is_programs_code(next).then_some(Cut::Spoilt(UNKNOWN_WAIT)),
        }
    }

    /// # Safety
    /// The registers must be those with which the calling thread has just left a call.
    unsafe fn of_transfer(registers: &mut Registers, seen: Sighting) -> Option<Cut> {
        // One that has been resumed after an earlier signal is in a stub of ours.
        let resumed = if registers[REG_RAX as usize] > 0 { time_limit::take_back(registers) } else { None };
        let Some(number) = resumed.or_else(|| seen.number_if_same(calls::words(registers))) else {
            let is_in_doubt = calls::is_programs_code(registers[REG_RIP as usize]) && may_be_cut(registers);
            return is_in_doubt.then_some(Cut::Spoilt(UNKNOWN_WAIT));
        };
        let (place, is_write) = (
            registers[REG_RIP as usize],
            matches!(number, libc::SYS_write | libc::SYS_writev | libc::SYS_pwritev2 | libc::SYS_sendfile),
        );
        // `holdfast_intercept` finishes those of libc's wrappers, and the writes that it makes itself.
        if !calls::is_programs_code(place) && (is_write || !calls::is_own_code(place)) {
            return None;
        }
        // SAFETY: the caller's promise.
        Some(
            unsafe { Transfer::find(number, registers) }?
                .map_or_else(|Indivisible| Cut::Spoilt(INDIVISIBLE), Cut::Partial),
        )
    }

    pub fn failed(cut: Option<Cut>) -> Option<Failed> {
        if let Some(Cut::Failed(failed)) = cut { Some(failed) } else { None }
    }
}

impl Failed {
    /// Whether the kernel has resumed it after a `SIGSTOP`, before it was ever seen. It can go on, but not begin again.
    pub fn is_nameless(self) -> bool {
        self.number == libc::SYS_restart_syscall
    }

    fn wait(self, registers: &Registers) -> Option<Wait> {
        let register = |name: i32| registers[name as usize];
        Some(match self.number {
            libc::SYS_clock_nanosleep if register(REG_RSI) as i32 & libc::TIMER_ABSTIME != 0 => Wait::Repeatable,
            libc::SYS_clock_nanosleep | libc::SYS_nanosleep | libc::SYS_poll | libc::SYS_futex => Wait::Remembered,
            libc::SYS_restart_syscall => Wait::Remembered,
            libc::SYS_select | libc::SYS_pselect6 | libc::SYS_ppoll => Wait::Repeatable,
            libc::SYS_pause | libc::SYS_rt_sigsuspend => Wait::Repeatable,
            libc::SYS_msgrcv | libc::SYS_msgsnd => Wait::Repeatable,
            number => match Forgotten::of(number)? {
                Forgotten::Milliseconds if register(REG_R10) as i32 >= 0 => Wait::Limited(Limit::Milliseconds),
                Forgotten::At(name) if register(name) != 0 => Wait::Limited(Limit::At(name)),
                Forgotten::OfSocket(option) => Wait::Limited(Limit::of_socket(register(REG_RDI), option)?),
                _ => Wait::Repeatable,
            },
        })
    }
}

/// Whether one of the program's handlers may run as this one returns, and so would have ended the wait anyway.
///
/// # Safety
/// `interrupted` must be the context of the handler that is running.
pub unsafe fn is_handler_due(interrupted: *mut libc::ucontext_t) -> bool {
    let mut pending = 0_u64;
    // SAFETY: the caller's promise, and the kernel writes one set.
    let blocked = unsafe {
        let _ = syscall!(libc::SYS_rt_sigpending, &raw mut pending, 8);
        (&raw const (*interrupted).uc_sigmask).cast::<u64>().read()
    };
    let mut due = (1..32).chain(34..=64).filter(|signal| (pending & !blocked) >> (signal - 1) & 1 != 0);
    due.any(|signal| crate::attributes::Action::get(signal).handler > libc::SIG_IGN)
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
pub unsafe fn begin_again(interrupted: *mut libc::ucontext_t, failed: Option<Failed>) {
    time_limit::start_clock();
    let Some(failed @ Failed { number, was_resumed }) = failed else { return };
    // SAFETY: the caller's promise.
    unsafe {
        let registers = &mut (*interrupted).uc_mcontext.gregs;
        match failed.wait(registers) {
            Some(Wait::Limited(limit)) if time_limit::resume(registers, number, limit, was_resumed) => {}
            Some(_) => rewind(registers, number),
            None => {}
        }
    }
}

/// Makes the rest of a `transfer`, and gives the program's call the count in all.
///
/// # Safety
/// `interrupted` must be the context of the handler that is running.
pub unsafe fn finish(interrupted: *mut libc::ucontext_t, transfer: Transfer) {
    time_limit::start_clock();
    // SAFETY: the caller's promise.
    unsafe {
        let mask = (&raw const (*interrupted).uc_sigmask).cast::<u64>().read();
        (*interrupted).uc_mcontext.gregs[REG_RAX as usize] = transfer.finish(mask) as i64;
    }
}

/// In the process that was captured, has the wait go on. May leave the handler without returning.
///
/// # Safety
/// `interrupted` must be the context of the handler that is running, which must hold nothing that needs dropping.
pub unsafe fn carry_on(interrupted: *mut libc::ucontext_t, failed: Option<Failed>, in_handler: InHandler) {
    // SAFETY: the caller's promise.
    unsafe {
        let (registers, vectors) = (&mut (*interrupted).uc_mcontext.gregs, (*interrupted).uc_mcontext.fpregs.cast());
        match (failed.and_then(|it| it.wait(registers)), frame::saved_components(vectors)) {
            (Some(Wait::Remembered), Some(components)) => {
                // `sigreturn` would make the kernel forget the deadline, so its work is done by hand. If the program's
                // own signal comes first, the kernel forgets after all, and the wait fails with EINTR as it should.
                rewind(registers, libc::SYS_restart_syscall);
                swap_mask((&raw const (*interrupted).uc_sigmask).cast::<u64>().read());
                drop(in_handler);
                load_and_jump(registers, vectors, components)
            }
            _ => begin_again(interrupted, failed),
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
