//! What passes between a [`crate::RankSupervisor`] and the library in its rank's processes.
//!
//! A request is an operation of `seccomp` that the kernel does not have, so it fails with `EINVAL` where there is no supervisor.

use rustix::fs::{FileType, Mode, Stat};

/// From a child that runs again, once it has set its [`GUARD_MARK`]. It gets a socket, which it passes to its guard. That is
/// sent a `seccomp_notif` for each call, and answers with one byte.
pub const JOIN: u32 = u32::from_be_bytes(*b"join");
/// From a restored rank. The next argument is the time of its snapshot, in nanoseconds of the Unix epoch.
pub const RESTORED: u32 = JOIN + 1;
/// From a rank that is about to start a child.
pub const START: u32 = JOIN + 2;
/// From a rank that has no descendant left, before anything records that.
pub const END: u32 = JOIN + 3;
/// From a rank that has had children, and is about to exit.
pub const EXIT: u32 = JOIN + 4;
/// From a restored rank. The next argument is a descriptor of the kernel's, by which it can read one of the job's files.
pub const INPUT: u32 = JOIN + 5;
/// From a rank that may be about to show what it has read without libc.
pub const VERIFY: u32 = JOIN + 6;
/// Before [`RESTORED`], from a rank that has only ever been moved, and so repeats nothing.
pub const MOVED: u32 = JOIN + 7;

/// From a rank that is about to start the first child of an episode.
pub const BEGIN: u32 = JOIN + 16;
/// From one whose episode has ended without a transcript. It gets a file with the checksums of what its children have written.
pub const CHECKSUMS: u32 = BEGIN + 1;
/// From one that runs those children again, with each word of that file in turn.
pub const EXPECT: u32 = BEGIN + 2;
/// From a rank that asks what its children, and its calls without libc, have looked at. The next argument is the address of two
/// lists, each of [`READS_BYTES`]: the last answer, which is then forgotten, and room for the next, whose length is the result.
pub const READS: u32 = JOIN + 32;
/// An entry is one of the next three, a path and a zero.
pub const READS_BYTES: usize = 16 << 10;
/// It was opened or executed.
pub const OPENED: u8 = b'o';
/// Its status was asked for.
pub const SOUGHT: u8 = b's';
/// It was read as a link.
pub const READ_LINK: u8 = b'l';
/// From a rank whose next child gets a pipe in place of a file, with the address of that pipe's [`LoanWord`]s.
pub const LEND: u32 = BEGIN + 3;
/// From one that has raised a [`LoanWord::Shown`].
pub const SHOWN: u32 = BEGIN + 4;

/// What a rank keeps of such a pipe for its supervisor to read, in this order.
#[derive(Clone, Copy)]
pub enum LoanWord {
    /// The process that empties it.
    Monitor,
    /// Its descriptor there.
    Pipe,
    /// Of the file's id.
    Device,
    /// Likewise.
    Inode,
    /// How many bytes have been read from it.
    Gathered,
    /// With those that are being read.
    Announced,
    /// How many the rank has written or offered.
    Shown,
}
/// How many there are.
pub const LOAN_WORDS: usize = LoanWord::Shown as usize + 1;

/// A limit that the kernel ignores, and that all of a child's descendants inherit. Its hard value names their guard.
pub const GUARD_MARK: libc::__rlimit_resource_t = libc::RLIMIT_LOCKS;
/// The bits of it that do. The others name the rank's process tree.
pub const GUARD_MARK_BITS: u64 = (1 << 22) - 1;

/// The call goes on.
pub const ALLOW: u8 = 0;
/// It opens a new file without a name instead.
pub const DISCARD: u8 = 1;
/// Likewise, with `O_CLOEXEC`.
pub const DISCARD_UNTIL_EXEC: u8 = 2;
/// What is written in place of a file is kept in memory.
pub const DISCARDED_MAX: u64 = 1 << 30;

/// The mode of a pipe that a child has in place of its rank's file.
pub const PIPE_FOR_FILE: Mode = Mode::RUSR.union(Mode::WUSR).union(Mode::XGRP);
/// Its mode once a call has failed on it that would work on the file.
pub const PIPE_HAS_REFUSED: Mode = PIPE_FOR_FILE.union(Mode::XUSR);

/// Whether this is a pipe with that mode.
pub fn is_pipe_with(status: &Stat, mode: Mode) -> bool {
    FileType::from_raw_mode(status.st_mode).is_fifo() && Mode::from_raw_mode(status.st_mode) == mode
}

/// Whether the call needs a file where it may have a pipe. Programs ask for the position to tell the two apart.
pub fn needs_file(number: i64, [_, offset, origin, ..]: [u64; 6]) -> bool {
    match number {
        libc::SYS_lseek => offset != 0 || origin as i32 == libc::SEEK_SET,
        _ => number == libc::SYS_ftruncate || holdfast_image_format::supervision::POSITIONED.contains(&number),
    }
}

/// Installed software and its settings, which every machine of a pool has alike.
pub const INSTALLED: [&str; 16] = [
    "/usr",
    "/lib",
    "/lib32",
    "/lib64",
    "/libx32",
    "/bin",
    "/sbin",
    "/etc",
    "/opt",
    "/nix",
    "/snap",
    "/gnu",
    "/boot",
    "/var/lib",
    "/var/cache",
    "/var/db",
];
/// What each machine has of its own.
pub const MACHINE: [&str; 5] = ["/proc", "/sys", "/dev", "/run", "/var/run"];

/// Whether the path is in Python's cache, which any process may fill anew.
pub fn is_bytecode(path: &[u8]) -> bool {
    path.split(|&byte| byte == b'/').any(|part| part == b"__pycache__")
}

/// Whether the path is one that glibc's semaphores or Python's process pools map. Those are their machine's.
pub fn is_shared_memory(path: &[u8]) -> bool {
    let name = path.strip_prefix(b"/dev/shm/").unwrap_or_default();
    ["sem.", "pym-", "joblib_memmapping_folder"].iter().any(|start| name.starts_with(start.as_bytes()))
}
