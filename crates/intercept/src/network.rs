//! Keeps a replay from speaking to a network peer for a second time.
//!
//! Only sending counts. What a rank merely receives is an unrecorded input, and a replay that depends on it is found to differ.

use holdfast_files::wire::supervisor::SPEAKS;
use libc::{c_int, sockaddr, socklen_t};
use rustix::io::Errno;
use rustix::net::{SocketAddrAny, getpeername, getsockname};
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::Relaxed};

use crate::{from_program, unrecorded};

/// A socket of the rank's own with a higher descriptor counts as another process's.
const SEARCHED: c_int = 1024;

static HAS_HAD_SOCKET: AtomicBool = AtomicBool::new(false);
/// This process is no rank, and has been found not to be a child that runs again.
static IS_FREE: AtomicBool = AtomicBool::new(false);
/// The descriptor that was last found to be the other end, which spares the next search.
static LAST_OWN: AtomicI32 = AtomicI32::new(0);

pub(crate) fn note_socket() {
    HAS_HAD_SOCKET.store(true, Relaxed);
}

fn must_judge(socket: c_int) -> bool {
    let is_unjudged = || if holdfast_rank::under_agent() { !unrecorded::is_covered() } else { !IS_FREE.load(Relaxed) };
    HAS_HAD_SOCKET.load(Relaxed) && socket >= 0 && is_unjudged()
}

fn borrowed(socket: c_int) -> BorrowedFd<'static> {
    // SAFETY: it is only asked about.
    unsafe { BorrowedFd::borrow_raw(socket) }
}

fn peer_of(socket: c_int) -> Option<SocketAddr> {
    getpeername(borrowed(socket)).ok()??.try_into().ok()
}

/// # Safety
/// `address` must be null, or have this `length`.
unsafe fn decode(address: *const sockaddr, length: socklen_t) -> Option<SocketAddr> {
    let is_valid = !address.is_null()
        && (size_of::<libc::sockaddr_in>()..=size_of::<libc::sockaddr_storage>()).contains(&(length as usize));
    // SAFETY: the caller says so.
    is_valid.then(|| unsafe { SocketAddrAny::read(address.cast(), length) })?.try_into().ok()
}

/// A replay makes both ends anew if they are the rank's.
fn is_own(peer: SocketAddr) -> bool {
    let is_there = |own: SocketAddr| {
        own.port() == peer.port() && (own.ip() == peer.ip() || peer.ip().to_canonical().is_loopback())
    };
    let has_it = |socket: &c_int| getsockname(borrowed(*socket)).is_ok_and(|it| it.try_into().is_ok_and(is_there));
    [LAST_OWN.load(Relaxed)].into_iter().chain(0..SEARCHED).find(has_it).map(|it| LAST_OWN.store(it, Relaxed)).is_some()
}

fn before_speaking(peer: Option<SocketAddr>) {
    if peer.is_none_or(is_own) {
        return;
    }
    if from_program() {
        unrecorded::before(
            "speaks through a network socket, and no peer may hear that twice",
            "use MPI, files or system()",
        );
    } else if crate::supervisor::request(SPEAKS, 0) == Err(Errno::CONNABORTED) {
        // SAFETY: it has no preconditions.
        unsafe { libc::_exit(1) }
    } else {
        IS_FREE.store(true, Relaxed);
    }
}

/// For any call that may send to the peer of this descriptor.
#[inline]
pub(crate) fn before_send(socket: c_int) {
    if must_judge(socket) {
        before_speaking(peer_of(socket));
    }
}

/// # Safety
/// `address` must be null, or have this `length`.
pub(crate) unsafe fn before_send_to(socket: c_int, address: *const sockaddr, length: socklen_t) {
    if must_judge(socket) {
        // SAFETY: the caller says so.
        before_speaking(unsafe { decode(address, length) });
    }
}
