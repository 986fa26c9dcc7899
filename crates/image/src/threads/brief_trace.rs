//! Sending the stop signal so that it says for certain which call it has interrupted.
//!
//! A look before the signal may be stale by the time it arrives. But a traced thread stops as it takes the signal, and then shows
//! its call. No thread may trace another of its process, so a helper does that, which shares their memory for this moment.

use std::mem::zeroed;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use holdfast_image_format::kernel::Errno;
use holdfast_image_format::stop_signal::{self, Request, STOP_SIGNAL, Sighting};
use holdfast_image_format::syscall;

use super::PATIENCE;
use super::attendance::ATTENDANCE;
use crate::attributes::Action;

/// The helper counts waits of this length, and not the time, since the process may be paused meanwhile.
const WAIT: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq)]
pub enum Outcome {
    /// Each thread that could be traced has taken its signal.
    Taken,
    /// One has not, in all of the [`PATIENCE`].
    Overdue,
    /// Tracing is refused, or there can be no helper.
    Refused,
}

struct Task {
    process: i32,
    outcome: Outcome,
}

/// Signals as many as it can of the threads that have yet to be. The caller must block all signals.
pub fn signal_threads() -> Outcome {
    let mut task = Task { process: rustix::process::getpid().as_raw_pid(), outcome: Outcome::Refused };
    run_helper(&mut task);
    if task.outcome == Outcome::Refused {
        // Yama wants a process's consent to be traced by its own child. That replaces any that the program has given.
        // SAFETY: the call takes no pointer.
        if unsafe { syscall!(libc::SYS_prctl, libc::PR_SET_PTRACER, task.process) }.is_ok() {
            run_helper(&mut task);
        }
    }
    task.outcome
}

/// Returns when it has ended. It has no exit signal, so the program's `wait` never sees it.
fn run_helper(task: &mut Task) {
    let helper: i64;
    // SAFETY: as after a `vfork`, this thread stands still while the helper uses the stack below, and that never comes back here.
    unsafe {
        std::arch::asm!(
            "syscall",
            "test rax, rax",
            "jnz 2f",
            "mov rdi, r9",
            "call {help}",
            "2:",
            help = sym help,
            inlateout("rax") libc::SYS_clone => helper,
            in("rdi") (libc::CLONE_VM | libc::CLONE_VFORK | libc::CLONE_UNTRACED) as u64, in("rsi") 0u64,
            in("r9") std::ptr::from_mut(task),
            clobber_abi("C"),
        );
        if helper > 0 {
            let _ = syscall!(libc::SYS_wait4, helper, 0, libc::__WALL, 0);
        }
    }
}

/// The helper's life. Its end lets go of any thread that it still traces.
extern "C" fn help(task: &mut Task) -> ! {
    // SAFETY: the helper has actions of its own. The program's might keep it from hearing of stops.
    unsafe { Action { handler: libc::SIG_DFL, flags: 0, restorer: 0, mask: 0 }.set(libc::SIGCHLD) };
    // A seccomp filter may punish `ptrace` with death, which would dump the rank's memory. This limit bars a dump to a pipe too.
    let no_dump = libc::rlimit { rlim_cur: 1, rlim_max: 1 };
    // SAFETY: the kernel reads one limit, which is the helper's alone.
    let _ = unsafe { syscall!(libc::SYS_prlimit64, 0, libc::RLIMIT_CORE, &raw const no_dump, 0) };
    for (entry, index, round) in ATTENDANCE.unsignalled() {
        // SAFETY: the request takes no pointer.
        if unsafe { syscall!(libc::SYS_ptrace, libc::PTRACE_SEIZE, entry.tid(), 0, 0) }.is_ok() {
            task.outcome = Outcome::Taken;
            if stop_signal::send(task.process, entry.tid(), Sighting::NONE, index, round).is_ok() {
                entry.is_signalled.store(true, SeqCst);
            }
        }
    }
    if !serve_stops() {
        task.outcome = Outcome::Overdue;
    }
    loop {
        // SAFETY: this ends only the helper.
        let _ = unsafe { syscall!(libc::SYS_exit, 0) };
    }
}

/// False if it has run out of patience.
fn serve_stops() -> bool {
    let (mut waits_left, mut status) = (PATIENCE.div_duration_f64(WAIT) as u32, 0);
    let (news, limit) = (1u64 << (libc::SIGCHLD - 1), [0, WAIT.as_nanos() as i64]);
    while waits_left > 0 {
        // SAFETY: the first call writes one status, and the second reads one set and one time.
        unsafe {
            match syscall!(libc::SYS_wait4, -1_i64, &raw mut status, libc::__WALL | libc::WNOHANG, 0) {
                Ok(0) => {
                    let waited = syscall!(libc::SYS_rt_sigtimedwait, &raw const news, 0, &raw const limit, 8);
                    waits_left -= u32::from(waited == Err(Errno(libc::EAGAIN)));
                }
                Ok(tid) if libc::WIFSTOPPED(status) => serve_stop(tid, status),
                Ok(_) => {}
                Err(_) => return true,
            }
        }
    }
    false
}

fn serve_stop(tid: u64, status: i32) {
    let (signal, is_paused) = (libc::WSTOPSIG(status), status >> 16 == libc::PTRACE_EVENT_STOP);
    let (request, passed_on) = match () {
        // It takes its signal after `SIGCONT`, upon which it stops here once more.
        _ if is_paused && signal != libc::SIGTRAP => (libc::PTRACE_LISTEN, 0),
        _ if is_paused => (libc::PTRACE_CONT, 0),
        _ if signal == STOP_SIGNAL && name_call(tid) => (libc::PTRACE_DETACH, signal),
        _ => (libc::PTRACE_CONT, signal),
    };
    // SAFETY: none of these requests takes a pointer.
    let _ = unsafe { syscall!(libc::SYS_ptrace, request, tid, 0, passed_on) };
}

/// Writes into the signal that this thread is about to take what it was doing. False if that is not a snapshot's.
fn name_call(tid: u64) -> bool {
    let mut request = Request::default();
    // SAFETY: the structure consists of integers, and each request reads or writes one whole value.
    unsafe {
        let mut it: libc::user_regs_struct = zeroed();
        let _ = syscall!(libc::SYS_ptrace, libc::PTRACE_GETSIGINFO, tid, 0, &raw mut request);
        let _ = syscall!(libc::SYS_ptrace, libc::PTRACE_GETREGS, tid, 0, &raw mut it);
        let words = [it.rdi, it.rsi, it.rdx, it.r10, it.r8, it.r9, it.rsp, it.rip].map(|word| word as i64);
        request.seen = Sighting::new(it.orig_rax as i32, words);
        request.code == libc::SI_QUEUE
            && syscall!(libc::SYS_ptrace, libc::PTRACE_SETSIGINFO, tid, 0, &raw const request).is_ok()
            && !matches!(request.entry, stop_signal::AFTER_PAUSE | stop_signal::OVERDUE)
    }
}
