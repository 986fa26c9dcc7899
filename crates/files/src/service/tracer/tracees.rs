//! The tracer's loop over the stops of its threads.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use holdfast_image_format::retrying::{self, Wait};
use libc::c_int;
use rustix::io::Result;
use rustix::thread::{CpuSet, sched_setaffinity};

use super::calls::{self, Call};
use super::program::has_library;
use super::retries::Retries;
use super::thread::Thread;
use super::ticks::Ticks;

/// The signal by which a stop at a call is told.
const AT_CALL: c_int = libc::SIGTRAP | 0x80;
/// How often the tracer looks where its tracee runs.
const CORE_LOOKS: Duration = Duration::from_millis(10);

#[derive(Default)]
struct Tracee {
    /// It still has the program that it had when it was seized, which needs no tracer.
    is_before_exec: bool,
    retries: Retries,
    ticks: Ticks,
}

/// What becomes of a thread that has stopped.
enum Next {
    /// With this signal, or 0.
    Resume(c_int),
    StayStopped,
    Detach,
}

/// Returns when no tracee is left. The `first` is about to execute a program.
pub(super) fn serve(first: Thread) {
    let mut all = HashMap::from([(first, Tracee { is_before_exec: true, ..Tracee::default() })]);
    let mut looked = Instant::now();
    while let Some((thread, status)) = next_stop(&mut all) {
        if !libc::WIFSTOPPED(status) {
            all.remove(&thread);
            continue;
        }
        let (event, signal) = (status >> 16, libc::WSTOPSIG(status));
        if event == libc::PTRACE_EVENT_EXEC {
            all.remove(&thread.former_self().unwrap_or(thread));
            all.remove(&thread);
        }
        if looked.elapsed() >= CORE_LOOKS {
            move_to_core_of(thread);
            looked = Instant::now();
        }
        // A request fails only if the thread has been killed, and then its end is told next.
        _ = match all.entry(thread).or_default().handle_stop(thread, event, signal) {
            Ok(Next::Resume(signal)) => thread.resume(signal),
            Ok(Next::StayStopped) => thread.listen(),
            Ok(Next::Detach) => thread.detach().map(|()| drop(all.remove(&thread))),
            Err(_) => thread.resume(0),
        };
    }
}

/// The two take turns, and to wake another core at each would cost more than the call.
fn move_to_core_of(thread: Thread) {
    if let Some(core) = thread.core().filter(|it| *it < CpuSet::MAX_CPU) {
        let mut cores = CpuSet::new();
        cores.set(core);
        sched_setaffinity(None, &cores).ok();
    }
}

/// Gives the status of `waitpid`. Meanwhile it interrupts the threads whose signals have been put off for long enough.
fn next_stop(all: &mut HashMap<Thread, Tracee>) -> Option<(Thread, c_int)> {
    loop {
        let now = Instant::now();
        for (thread, tracee) in all.iter_mut() {
            if tracee.ticks.deadline.take_if(|it| *it <= now).is_some() {
                thread.interrupt().ok();
            }
        }
        let (deadline, mut status) = (all.values().filter_map(|it| it.ticks.deadline).min(), 0);
        // SAFETY: the kernel writes one status.
        match unsafe { libc::waitpid(-1, &raw mut status, libc::__WALL | deadline.map_or(0, |_| libc::WNOHANG)) } {
            ..0 => return None,
            0 => await_news(deadline? - now),
            id => return Some((Thread(id), status)),
        }
    }
}

fn await_news(limit: Duration) {
    let limit = libc::timespec { tv_sec: limit.as_secs() as i64, tv_nsec: limit.subsec_nanos().into() };
    // SAFETY: a set of zeros is empty, and the kernel only reads the two.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigaddset(&raw mut signals, libc::SIGCHLD);
        libc::sigtimedwait(&raw const signals, std::ptr::null_mut(), &raw const limit);
    }
}

/// Whether the thread is leaving an `execve` that has failed.
fn has_failed_exec(thread: Thread) -> Result<bool> {
    let registers = thread.registers()?;
    let result = registers.rax as i64;
    Ok(calls::is_exec(registers.orig_rax as i64) && result < 0 && !calls::is_interruption(result))
}

impl Tracee {
    fn handle_stop(&mut self, thread: Thread, event: c_int, signal: c_int) -> Result<Next> {
        match (event, signal) {
            (0, AT_CALL) => return self.handle_call(thread),
            (0, _) if self.retries.is_on_detour() => return Ok(Next::Resume(signal)),
            (0, _) => {
                self.retries.before_signal(thread, signal)?;
                self.ticks.before_signal(thread, signal)?;
                return Ok(Next::Resume(signal));
            }
            (libc::PTRACE_EVENT_EXEC, _) if has_library(thread) => return Ok(Next::Detach),
            (libc::PTRACE_EVENT_STOP, libc::SIGTRAP) if self.is_before_exec && has_failed_exec(thread)? => {
                return Ok(Next::Detach);
            }
            (libc::PTRACE_EVENT_STOP, _) if !self.retries.is_on_detour() => self.ticks.release(thread)?,
            _ => {}
        }
        Ok(if event == libc::PTRACE_EVENT_STOP && signal != libc::SIGTRAP {
            Next::StayStopped
        } else {
            Next::Resume(0)
        })
    }

    fn handle_call(&mut self, thread: Thread) -> Result<Next> {
        let info = thread.call_info()?;
        if info.op == libc::PTRACE_SYSCALL_INFO_ENTRY {
            // SAFETY: `op` says which part of the union is filled.
            let entry = unsafe { info.u.entry };
            let call = Call::new(info.arch, entry.nr, entry.args);
            self.retries.before_call(call, info.stack_pointer);
            // A signal that is due would keep a call from ever reaching its supervisor.
            let is_supervised =
                !matches!(retrying::wait_of(call.number(), entry.args.map(|it| it as usize)), Wait::Other);
            if !self.retries.is_on_detour() && (!is_supervised || calls::is_exec(call.number())) {
                self.ticks.release(thread)?;
            }
            return Ok(Next::Resume(0));
        }
        if self.is_before_exec && has_failed_exec(thread)? {
            return Ok(Next::Detach);
        }
        if self.retries.call().is_some_and(|it| it.number() == libc::SYS_rt_sigreturn) {
            self.ticks.after_handler();
            return Ok(Next::Resume(0));
        }
        // SAFETY: the only other stop at a call is at its exit.
        self.retries.after_call(thread, unsafe { info.u.exit.sval })?;
        // The deadline may have passed amid the call.
        if self.ticks.deadline.is_none() && !self.retries.is_on_detour() {
            self.ticks.release(thread)?;
        }
        Ok(Next::Resume(0))
    }
}
