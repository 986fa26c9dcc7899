//! What a launcher has taken from a piped standard input. An automatic restart inherits the half-read pipe, and needs it from its start.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Result, retry_on_intr};

const KEPT_MAX: usize = 64 << 20;
/// A read blocks for longer only if another process has taken its bytes.
const READ_TIME: Duration = Duration::from_secs(5);

struct Taken {
    /// None once they are too many.
    bytes: Option<Vec<u8>>,
    /// So many at their end are from the last launcher, and have not been read here yet.
    unread: usize,
}

static IS_KEPT: AtomicBool = AtomicBool::new(false);
static TAKEN: Mutex<Taken> = Mutex::new(Taken { bytes: Some(Vec::new()), unread: 0 });

fn taken() -> MutexGuard<'static, Taken> {
    TAKEN.lock().expect("a panic aborts")
}

/// Keeps all that is taken from now on.
pub fn keep() {
    IS_KEPT.store(true, Relaxed);
}

/// Has the input begin with the `bytes` that the last launcher has taken.
pub fn inherit(bytes: Vec<u8>) {
    *taken() = Taken { unread: bytes.len(), bytes: Some(bytes) };
}

/// Gives all that has been taken, unless that is not known. This process reads no more.
pub fn hand_over() -> Option<Vec<u8>> {
    let began = Instant::now();
    while began.elapsed() < READ_TIME {
        if let Ok(taken) = TAKEN.try_lock() {
            return std::mem::ManuallyDrop::new(taken).bytes.take();
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    None
}

/// The next inherited bytes, up to a `limit`.
pub(crate) fn read_inherited(limit: usize) -> Vec<u8> {
    let Taken { bytes: Some(bytes), unread } = &mut *taken() else { return Vec::new() };
    let next = bytes[bytes.len() - *unread..][..limit.min(*unread)].to_vec();
    *unread -= next.len();
    next
}

/// Reads standard input, after any inherited bytes.
pub(crate) fn read(into: &mut [u8], is_pipe: bool) -> Result<usize> {
    let (input, inherited) = (io::stdin(), read_inherited(into.len()));
    let read = |into: &mut [u8]| retry_on_intr(|| rustix::io::read(&input, &mut *into));
    if !inherited.is_empty() {
        into[..inherited.len()].copy_from_slice(&inherited);
        return Ok(inherited.len());
    } else if !is_pipe || !IS_KEPT.load(Relaxed) {
        return read(into);
    }
    // No byte may leave the pipe after the handover, which must not wait for the pipe's writer.
    retry_on_intr(|| poll(&mut [PollFd::new(&input, PollFlags::IN)], None))?;
    let mut taken = taken();
    let length = read(into)?;
    taken.bytes.take_if(|bytes| bytes.len() + length > KEPT_MAX);
    taken.bytes.iter_mut().for_each(|bytes| bytes.extend_from_slice(&into[..length]));
    Ok(length)
}
