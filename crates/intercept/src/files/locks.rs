//! `flock`, and the record locks of `fcntl`. The launcher keeps them, and takes its kernel's for them.

use holdfast_files::wire::{Answer, Handle, Lock, LockFamily, LockMode, Request};
use libc::{c_int, c_long};
use rustix::io::{Errno, Result};
use std::time::Duration;

use super::decode::Call;
use super::descriptors::Operation;
use super::{Entered, Files, borrowed, enter, is_ours, order};
use crate::interruptions::Interruptions;
use crate::kernel::{self, Arguments};

const LOCK_COMMANDS: [c_int; 6] =
    [libc::F_GETLK, libc::F_SETLK, libc::F_SETLKW, libc::F_OFD_GETLK, libc::F_OFD_SETLK, libc::F_OFD_SETLKW];
/// The pause before asking again doubles from the first of these to the second.
const PAUSE_MIN: Duration = Duration::from_micros(500);
const PAUSE_MAX: Duration = Duration::from_millis(100);

pub(super) enum LockCall<'a> {
    /// `flock`'s operation.
    Whole(c_int),
    /// `fcntl`'s command and argument.
    Range(c_int, &'a mut libc::flock),
}

impl LockCall<'_> {
    /// # Safety
    /// The arguments must be valid for the call, and the result must not outlive it.
    pub unsafe fn decode(number: c_long, [_, command, range, ..]: Arguments) -> Option<Self> {
        match (number, command as c_int) {
            (libc::SYS_flock, operation) => Some(LockCall::Whole(operation)),
            (libc::SYS_fcntl, command) if LOCK_COMMANDS.contains(&command) => {
                // SAFETY: the caller says so.
                Some(LockCall::Range(command, unsafe { &mut *(range as *mut libc::flock) }))
            }
            _ => None,
        }
    }

    pub fn is_test(&self) -> bool {
        matches!(self, LockCall::Range(libc::F_GETLK | libc::F_OFD_GETLK, _))
    }
}

/// A wait leaves the files to other threads, one of which may hold the lock. The replies decide how long it is, so it replays.
pub(super) fn carry_out(mut files: Entered, descriptor: c_int, call: LockCall) -> Result<usize> {
    let Some(handle) = files.locking_handle(descriptor) else { return Ok(0) };
    let (lock, waits) = files.lock_of(descriptor, &call)?;
    if let (true, LockCall::Range(_, range)) = (call.is_test(), call) {
        let answer = files.client.request(&Request::TestLock { handle, lock })?;
        let Answer::Lock(found) = answer else { unreachable!("it answers a test") };
        return Ok(put_lock(found, range));
    }
    let interruptions = waits.then(Interruptions::hold_back);
    let result = files.set_lock(descriptor, lock, waits);
    drop(files);
    let (Err(Errno::AGAIN), Some(interruptions)) = (result, interruptions) else { return result.map(|()| 0) };
    let mut pause = PAUSE_MIN;
    loop {
        if interruptions.sleep(pause) {
            // The launcher takes any other request for the end of the wait.
            enter().map(|mut files| files.client.request(&Request::Settle));
            return Err(Errno::INTR);
        }
        pause = PAUSE_MAX.min(2 * pause);
        let entered = order::enter_for(&Call::Lock(descriptor, LockCall::Whole(0)));
        let mut files = entered.filter(|files| files.locking_handle(descriptor) == Some(handle)).ok_or(Errno::BADF)?;
        match files.set_lock(descriptor, lock, true) {
            Err(Errno::AGAIN) => {}
            result => return result.map(|()| 0),
        }
    }
}

fn mode_of(value: c_int, names: [c_int; 3]) -> Result<LockMode> {
    let index = names.iter().position(|name| *name == value).ok_or(Errno::INVAL)?;
    Ok([LockMode::Unlocked, LockMode::Shared, LockMode::Exclusive][index])
}

/// As for a holder on another computer, there is no process id.
fn put_lock(found: Option<Lock>, into: &mut libc::flock) -> usize {
    into.l_type = libc::F_UNLCK as _;
    if let Some(Lock { family, mode, start, end }) = found {
        into.l_type = if mode == LockMode::Shared { libc::F_RDLCK } else { libc::F_WRLCK } as _;
        (into.l_whence, into.l_start) = (libc::SEEK_SET as _, start as i64);
        into.l_len = if end == u64::MAX { 0 } else { (end - start) as i64 };
        into.l_pid = if family == LockFamily::Process { 0 } else { -1 };
    }
    0
}

/// Makes a change at this machine's kernel that the launcher has made.
pub(super) fn await_at_kernel(descriptor: c_int, lock: Lock) -> Result<()> {
    let mut range = libc::flock { l_type: 0, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    put_lock(Some(lock), &mut range);
    let (whole, kind) = match lock.mode {
        LockMode::Unlocked => (libc::LOCK_UN, libc::F_UNLCK),
        LockMode::Shared => (libc::LOCK_SH, libc::F_RDLCK),
        LockMode::Exclusive => (libc::LOCK_EX, libc::F_WRLCK),
    };
    (range.l_type, range.l_pid) = (kind as _, 0);
    let (number, command) = match lock.family {
        LockFamily::Flock => (libc::SYS_flock, whole),
        LockFamily::Process => (libc::SYS_fcntl, libc::F_SETLKW),
        LockFamily::Description => (libc::SYS_fcntl, libc::F_OFD_SETLKW),
    };
    // SAFETY: the kernel only reads the range.
    unsafe { kernel::call(number, [descriptor as _, command as _, &raw const range as _, 0, 0, 0]) }.map(drop)
}

impl Files {
    fn locking_handle(&self, descriptor: c_int) -> Option<Handle> {
        self.handle_of(descriptor).or_else(|| self.moved_locks.handle_of(descriptor))
    }

    /// Asks the launcher for a lock, and notes it for the descriptor's mappings.
    pub(super) fn set_lock(&mut self, descriptor: c_int, lock: Lock, waits: bool) -> Result<()> {
        let handle = self.locking_handle(descriptor).ok_or(Errno::BADF)?;
        let result = self.client.lock(handle, lock, waits);
        let lock = match result {
            Ok(()) => lock,
            // Linux gives up the old one first.
            Err(Errno::AGAIN) if lock.family == LockFamily::Flock => Lock { mode: LockMode::Unlocked, ..lock },
            Err(error) => return Err(error),
        };
        if lock.family != LockFamily::Process && lock.mode != LockMode::Unlocked {
            self.holds.note_locked(handle);
        }
        if !is_ours(descriptor) || self.may_move(descriptor) {
            self.moved_locks.note_change(self.client.id_of(handle), handle, lock);
        }
        result
    }

    /// For a descriptor whose handle stays open.
    pub(super) fn close_duplicate(&mut self, handle: Handle) {
        self.moved_locks.note_close(self.client.id_of(handle), None);
        self.client.close_duplicate(handle);
    }

    /// With whether the call waits for it.
    pub(super) fn lock_of(&mut self, descriptor: c_int, call: &LockCall) -> Result<(Lock, bool)> {
        Ok(match *call {
            LockCall::Whole(operation) => {
                let mode = mode_of(operation & !libc::LOCK_NB, [libc::LOCK_UN, libc::LOCK_SH, libc::LOCK_EX])?;
                (Lock { family: LockFamily::Flock, mode, start: 0, end: u64::MAX }, operation & libc::LOCK_NB == 0)
            }
            LockCall::Range(command, ref range) => {
                (self.record_lock(descriptor, command, range)?, matches!(command, libc::F_SETLKW | libc::F_OFD_SETLKW))
            }
        })
    }

    fn record_lock(&mut self, descriptor: c_int, command: c_int, range: &libc::flock) -> Result<Lock> {
        let is_of_process = matches!(command, libc::F_GETLK | libc::F_SETLK | libc::F_SETLKW);
        let family = if is_of_process { LockFamily::Process } else { LockFamily::Description };
        let mode = mode_of(range.l_type.into(), [libc::F_UNLCK, libc::F_RDLCK, libc::F_WRLCK])?;
        let base = match range.l_whence.into() {
            libc::SEEK_SET => 0,
            libc::SEEK_CUR if !is_ours(descriptor) => {
                holdfast_rank::marked::seek(borrowed(descriptor)?, rustix::fs::SeekFrom::Current(0))?
            }
            libc::SEEK_END if !is_ours(descriptor) => rustix::fs::fstat(borrowed(descriptor)?)?.st_size as u64,
            libc::SEEK_CUR => self.operate(descriptor, Operation::Seek { offset: 0, from: libc::SEEK_CUR })? as u64,
            libc::SEEK_END => self.client.status(self.handle_of(descriptor).ok_or(Errno::BADF)?)?.size,
            _ => return Err(Errno::INVAL),
        };
        let from = base.checked_add_signed(range.l_start).ok_or(Errno::INVAL)?;
        let to = if range.l_len == 0 { u64::MAX } else { from.checked_add_signed(range.l_len).ok_or(Errno::INVAL)? };
        Ok(Lock { family, mode, start: from.min(to), end: from.max(to) })
    }
}
