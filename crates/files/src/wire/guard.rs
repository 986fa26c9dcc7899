//! What passes between a [`crate::RankSupervisor`] and the guard of a child that runs again.
//!
//! The child sets its [`MARK`], and asks by [`JOIN`] for a socket, which it passes to the guard. That gets a `seccomp_notif`
//! for each call, and answers with one byte.

/// A limit that the kernel ignores, and that all of a child's descendants inherit. Its hard value names their guard.
pub const MARK: libc::__rlimit_resource_t = libc::RLIMIT_LOCKS;
/// An operation of `seccomp` that the kernel does not have.
pub const JOIN: u32 = u32::from_be_bytes(*b"join");

/// The call goes on.
pub const ALLOW: u8 = 0;
/// It opens a new file without a name instead.
pub const DISCARD: u8 = 1;
/// Likewise, with `O_CLOEXEC`.
pub const DISCARD_UNTIL_EXEC: u8 = 2;
