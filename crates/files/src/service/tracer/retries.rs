//! What the tracer does as a thread leaves a call: it repeats one that has met a signal, a full disk or a lease, and reports to the
//! supervisor what no filter picks. Only the thread can reach its supervisor, so it is made to call that.

use std::os::fd::AsRawFd;
use std::time::Duration;

use holdfast_image_format::retrying::{self, NO_ROOM, PAUSE_FOR_LEASE, PAUSE_FOR_ROOM};
use holdfast_image_format::stop_signal::Forgotten;
use holdfast_image_format::supervision::{F_GETSIG, may_store_to_loan};
use libc::c_int;
use rustix::fs::{Mode, OFlags};
use rustix::io::Result;

use super::calls::{Call, RESTART_BY_FLAG, RESTART_UNLESS_HANDLED, is_interruption};
use super::thread::{Registers, Thread};

/// A handler that never returns leaves one of those behind.
const PUT_OFF_MAX: usize = 16;

/// A call as the program has made it. If it is a write, so many bytes are `done`.
#[derive(Clone, Copy)]
struct Attempt {
    call: Call,
    done: u64,
    /// Tells it from the same call in a signal's handler.
    stack: u64,
}

/// A call that a thread makes for its tracer.
#[derive(Clone, Copy)]
enum Errand {
    AskForRoom(Option<c_int>),
    /// Then it makes the program's call again.
    Pause(Duration),
    AskIfLent(c_int),
    /// These two use a descriptor by position for no bytes, so that the supervisor judges it.
    ReportRead(c_int),
    ReportStores(c_int),
}

/// The thread takes no signal meanwhile, and then gets these back.
struct Detour {
    errand: Errand,
    registers: Registers,
    mask: u64,
    result: i64,
}

#[derive(Default)]
pub(super) struct Retries {
    /// The one that the thread is in, or has last left.
    current: Option<Attempt>,
    detour: Option<Detour>,
    /// The writes of which the thread is about to make the rest. A handler may run first.
    put_off: Vec<Attempt>,
}

/// Holds if that cannot be learnt, since a wait loses nothing.
fn is_on_disk(thread: Thread, descriptor: c_int) -> bool {
    let file = rustix::fs::open(thread.file(&format!("fd/{descriptor}")), OFlags::PATH, Mode::empty());
    file.ok().is_none_or(|it| retrying::is_on_disk(it.as_raw_fd()))
}

impl Errand {
    /// The one that a `call` with this `result` needs.
    fn after(thread: Thread, call: &Call, result: i64) -> Option<Errand> {
        const SHARING: c_int = libc::MAP_SHARED | libc::MAP_ANONYMOUS;
        let (number, is_shared) = (call.number(), call.arguments[3] as c_int & SHARING == libc::MAP_SHARED);
        match (number, c_int::try_from(-result).unwrap_or(0)) {
            (_, libc::ENOSPC | libc::EDQUOT) if retrying::may_lack_room(number) => {
                let file = retrying::written(number).map(|at| call.descriptor(at));
                file.is_none_or(|it| is_on_disk(thread, it)).then_some(Errand::AskForRoom(file))
            }
            (libc::SYS_read | libc::SYS_readv | libc::SYS_splice | libc::SYS_copy_file_range, libc::EBADF) => {
                Some(Errand::ReportRead(call.descriptor(0)))
            }
            (libc::SYS_open | libc::SYS_openat, libc::EAGAIN) => {
                let (folder, name) = retrying::impatient_open(number, call.arguments.map(|it| it as usize))?;
                let is_file = thread.path_to(folder, &thread.name_at(name as u64)?).is_file();
                is_file.then_some(Errand::Pause(PAUSE_FOR_LEASE))
            }
            (libc::SYS_sendfile, libc::EBADF) => Some(Errand::ReportRead(call.descriptor(1))),
            (libc::SYS_mmap, libc::EACCES) => Some(Errand::ReportRead(call.descriptor(4))),
            (libc::SYS_mmap, _) if is_shared && !(-4095..0).contains(&result) => {
                Some(Errand::AskIfLent(call.descriptor(4)))
            }
            _ => None,
        }
    }

    fn call(self, beside: &Call) -> Call {
        match self {
            Errand::AskForRoom(file) => beside.other(libc::SYS_mkdirat, [file.unwrap_or(-1) as u64, 0, NO_ROOM]),
            Errand::Pause(length) => beside.other(libc::SYS_poll, [0, 0, length.as_millis() as u64]),
            Errand::AskIfLent(file) => beside.other(libc::SYS_fcntl, [file as u64, F_GETSIG as u64, 0]),
            Errand::ReportRead(file) => beside.other(libc::SYS_pread64, [file as u64, 0, 0]),
            Errand::ReportStores(file) => beside.other(libc::SYS_pwrite64, [file as u64, 0, 0]),
        }
    }
}

impl Retries {
    pub fn is_on_detour(&self) -> bool {
        self.detour.is_some()
    }

    /// The program's call that the thread is in, or has last left.
    pub fn call(&self) -> Option<Call> {
        self.current.map(|it| it.call)
    }

    pub fn before_call(&mut self, call: Call, stack: u64) {
        if self.detour.is_none() {
            let resumed = self.put_off.iter().rposition(|it| it.stack == stack && it.call.after(it.done) == call);
            self.current = Some(resumed.map_or(Attempt { call, done: 0, stack }, |at| self.put_off.remove(at)));
        }
    }

    pub fn after_call(&mut self, thread: Thread, result: i64) -> Result<()> {
        let Some(attempt @ Attempt { call, done, .. }) = self.current else { return Ok(()) };
        if self.detour.is_some() {
            return self.after_errand(thread, attempt, result);
        }
        if result == RESTART_BY_FLAG && call.has_waited_for_supervisor(thread) {
            return self.repeat(thread, attempt, thread.registers()?);
        }
        // A disk that fills up first takes a part, which few programs expect.
        if call.after(done).is_cut_at(result) && is_on_disk(thread, call.descriptor(0)) {
            return self.repeat(thread, Attempt { done: done + result as u64, ..attempt }, thread.registers()?);
        }
        if let Some(errand) = Errand::after(thread, &call, result) {
            let (registers, mask) = (thread.registers()?, thread.mask()?);
            thread.set_mask(u64::MAX)?;
            self.detour = Some(Detour { errand, registers, mask, result });
            return errand.call(&call).make(thread, registers);
        }
        if done > 0 { finish(thread, attempt, thread.registers()?, result) } else { Ok(()) }
    }

    fn after_errand(&mut self, thread: Thread, attempt: Attempt, answer: i64) -> Result<()> {
        // That was `SIGSTOP`, after which the kernel makes the call again.
        let Some(mut detour) = self.detour.take_if(|_| !is_interruption(answer)) else { return Ok(()) };
        detour.errand = match detour.errand {
            Errand::AskForRoom(_) if answer == 1 => Errand::Pause(PAUSE_FOR_ROOM),
            Errand::AskIfLent(file) if may_store_to_loan(answer, attempt.call.arguments[2] as c_int) => {
                Errand::ReportStores(file)
            }
            last => {
                thread.set_mask(detour.mask)?;
                return match last {
                    Errand::Pause(_) => self.repeat(thread, attempt, detour.registers),
                    _ => finish(thread, attempt, detour.registers, detour.result),
                };
            }
        };
        let detour = self.detour.insert(detour);
        detour.errand.call(&attempt.call).make(thread, detour.registers)
    }

    /// The handlers of any signals that are due run first.
    fn repeat(&mut self, thread: Thread, attempt: Attempt, registers: Registers) -> Result<()> {
        if attempt.done > 0 {
            self.put_off.drain(..self.put_off.len().saturating_sub(PUT_OFF_MAX));
            self.put_off.push(attempt);
        }
        attempt.call.after(attempt.done).make(thread, registers)
    }

    /// A signal that a program ignores, such as `SIGCHLD`, wakes its threads only because they are traced. So the call goes on.
    pub fn before_signal(&mut self, thread: Thread, signal: c_int) -> Result<()> {
        let (Some(attempt @ Attempt { call, .. }), mut registers) = (self.current, thread.registers()?) else {
            return Ok(());
        };
        let result = registers.rax as i64;
        if registers.orig_rax != call.own_number {
            return Ok(());
        }
        if result == -i64::from(libc::EINTR) && Forgotten::of(call.number()).is_some() && !thread.has_handler(signal) {
            registers.rax = RESTART_UNLESS_HANDLED as u64;
            return thread.set_registers(&registers);
        }
        if call.is_cut_at(result) && !thread.has_handler(signal) {
            return self.repeat(thread, Attempt { done: result as u64, ..attempt }, registers);
        }
        Ok(())
    }
}

/// Returns from the program's call, whose last attempt had this `result`.
fn finish(thread: Thread, Attempt { call, done, .. }: Attempt, mut registers: Registers, result: i64) -> Result<()> {
    call.load(&mut registers);
    registers.rax = if done > 0 { done + result.max(0) as u64 } else { result as u64 };
    thread.set_registers(&registers)
}
