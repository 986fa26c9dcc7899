//! What passes between a [`crate::RankSupervisor`] and the library in its rank's processes.
//!
//! A request is an operation of `seccomp` that the kernel does not have, so it fails with `EINVAL` where there is no supervisor.

use holdfast_image_format::supervision;
use rustix::fs::{AtFlags, FileType, Mode, Stat, StatxFlags};
use serde::{Deserialize, Serialize};

/// From a child that runs again, once it has set its [`GUARD_MARK`]. It gets a socket, which it passes to its guard. That is
/// sent a [`Question`] for each call, and answers with one byte. The next argument is the time of the child's first start.
pub const JOIN: u32 = u32::from_be_bytes(*b"join");
/// From a restored rank. The next argument is the time of its snapshot, in nanoseconds of the Unix epoch.
pub const RESTORED: u32 = JOIN + 1;
/// From a rank that is about to start a child, with a [`Progress`]. The result is 1 if the supervisor needs [`TEMPORARY_NAME`].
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
/// From a rank, with the descriptor of a file that its children get to write.
pub const LEND: u32 = BEGIN + 3;
/// From a rank, with a descriptor from which to read a [`Difference`]. It fails or never returns if the job must stop.
pub const DIFFERS: u32 = BEGIN + 4;
/// From a rank, with the inode of a file that its machine can read but not write, so that its children get a pipe for that.
pub const WITHHOLD: u32 = BEGIN + 5;
/// From a rank that has got bytes by such a pipe. The result is 1 if any child of this episode has looked at the file.
pub const WAS_SOUGHT: u32 = BEGIN + 6;
/// From a rank that is about to lend a file again, with a descriptor from which to read its name. The first run may still have
/// that open, so a copy takes its place if that is safe.
pub const LEND_AGAIN: u32 = BEGIN + 7;
/// From a rank that may be about to pass on a message to its children. It returns once the files have all that ranks have written.
pub const SETTLE: u32 = BEGIN + 10;
/// From a rank that is about to start a child for the first time, with the time by which [`JOIN`] will name that.
pub const NEW_CHILD: u32 = BEGIN + 13;
/// As [`READS`], for what its children have found among the job's files. An entry is a [`Sight`] in hexadecimal, and a zero.
pub const SIGHTS: u32 = READS + 1;
/// From a rank, with a descriptor from which to read an [`super::objects::ObjectUse`]. It never returns if the job must stop.
pub const OBJECT: u32 = READS + 2;
/// From a rank, with a descriptor from which to read a [`Mapping`]. It never returns if the job must stop.
pub const MAPPING: u32 = READS + 3;
/// From a rank that has children, with the address of a temporary name that it is about to use. A command's is empty.
pub const TEMPORARY_NAME: u32 = READS + 4;
/// From a child that is about to speak to a network peer. It fails with `ECONNABORTED` if the child runs again, and the job stops.
pub const SPEAKS: u32 = JOIN + 48;

/// The mode with which a child opens a folder for Python's `import`. The kernel ignores it.
pub const FOR_IMPORT: usize = u64::from_be_bytes(*b"imported") as usize;

/// How far an earlier process of the rank has got since it started the same child.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Progress {
    /// It has used no file, if it got there at all.
    #[default]
    None,
    /// It has used files while it had children.
    WentOn,
    /// It has recorded their end, or may have.
    Ended,
}

impl From<u64> for Progress {
    fn from(value: u64) -> Progress {
        [Progress::None, Progress::WentOn].into_iter().find(|it| *it as u64 == value).unwrap_or(Progress::Ended)
    }
}

/// The hashes of a look at a name, and of what that finds.
pub type Sight = [u64; 2];

/// A call that a guard is to judge.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Question {
    /// As the kernel has told it.
    pub call: libc::seccomp_notif,
    /// Zeros unless it looks at one of the job's names.
    pub sight: Sight,
    /// If a first run's look may lack a record: when that name last changed, in nanoseconds of the Unix epoch. Otherwise zero.
    pub changed_at: u64,
    /// One if an earlier run has found something else there, and has then changed that itself; or may have set this mode.
    pub differs: u64,
}

impl From<libc::seccomp_notif> for Question {
    fn from(call: libc::seccomp_notif) -> Question {
        Question { call, sight: [0; 2], changed_at: 0, differs: 0 }
    }
}

/// The launcher's file that a rank is about to lend.
#[derive(Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub struct LentFile {
    pub inode: u64,
    pub size: u64,
    pub mode: u32,
    pub boot: Vec<u8>,
    pub has_other_writer: bool,
    pub has_other_rank: bool,
    pub supervises_commands: bool,
}

/// Who else can write a file that a rank has mapped.
#[derive(Serialize, Deserialize)]
pub struct Reach {
    /// By this the rank knows the file on its own machine.
    pub file: LentFile,
    /// It has no name, and the kernel says that no other process has it open.
    pub is_private: bool,
}

/// A rank's shared mapping of a job's file, which may not show its children's writes at once.
#[derive(Serialize, Deserialize)]
pub struct Mapping {
    /// The inode of the copy.
    pub copy: u64,
    /// Those that the file may have on this machine.
    pub inodes: [u64; 2],
    /// If it shows the real file, the rank's descriptor of that.
    pub shown: Option<i32>,
    /// What is mapped there is not the program's.
    pub runtime: std::ops::Range<usize>,
}

impl LentFile {
    /// Whether this is the very file. Computers that are made from one image have the same inodes on their own disks.
    pub fn is(&self, file: impl std::os::fd::AsFd) -> bool {
        let is_shared = || rustix::fs::fstatfs(&file).is_ok_and(|it| !LOCAL.contains(&(it.f_type as u32)));
        rustix::fs::fstat(&file).is_ok_and(|it| it.st_ino == self.inode) && (self.is_local() || is_shared())
    }

    /// Whether the launcher runs on this computer.
    pub fn is_local(&self) -> bool {
        self.boot == crate::boot_id()
    }
}

/// Asks the file's server, since another file may have taken the name that it goes by.
pub fn has_inode_now(file: impl std::os::fd::AsFd, inode: u64) -> bool {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
    rustix::fs::statx(file, c"", flags, StatxFlags::BASIC_STATS).is_ok_and(|it| it.stx_ino == inode)
}

/// The file systems that no other kernel has: ext4, XFS, Btrfs, F2FS, ZFS, bcachefs, tmpfs and overlayfs.
pub(crate) const LOCAL: [u32; 8] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0xf2f5_2010, 0x2fc1_2fc1, 0xca45_1a4e, 0x0102_1994, 0x794c_7630];

/// A child's second run leaves a lent file otherwise than readers would have found it meanwhile.
#[derive(Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub struct Difference {
    pub id: super::FileId,
    pub handle: super::Handle,
    pub is_last_act: bool,
    pub problem: String,
}

/// Commands of `fcntl`.
pub const F_SETSIG: i32 = 10;
/// Likewise.
pub const F_GETSIG: i32 = supervision::F_GETSIG;

/// What a lent file has for its signal, which all its descriptors share and nothing sends. It is cleared once children may seek.
#[derive(Clone, Copy, PartialEq)]
pub enum LoanMark {
    /// It is in append mode for a command's sake, which would misplace their writes at any other position.
    BesideCommand = 60,
    /// They have only written at its position.
    Sequential,
    /// One waits to do more.
    Asked,
    /// They run again, and only their writes at the position can be compared.
    Repeated = supervision::REPEATED_LOAN as isize,
}

impl LoanMark {
    /// From the result of [`F_GETSIG`].
    pub fn of(signal: i32) -> Option<LoanMark> {
        [Self::BesideCommand, Self::Sequential, Self::Asked, Self::Repeated].into_iter().find(|it| *it as i32 == signal)
    }
}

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
/// The name of the memory file that such a child gets in place of the real one.
pub const DISCARDED: &std::ffi::CStr = c"discarded";

/// The mode of a pipe that a child has in place of its rank's file.
pub const PIPE_FOR_FILE: Mode = Mode::from_raw_mode(supervision::PIPE_FOR_FILE);
/// Its mode once a call has failed on it that would work on the file.
pub const PIPE_HAS_REFUSED: Mode = PIPE_FOR_FILE.union(Mode::XUSR);

/// That of a rank's stderr, which tells it from its stdout under any descriptor.
pub const PIPE_FOR_STDERR: Mode = Mode::RUSR.union(Mode::WUSR).union(Mode::XOTH);

/// That of its stdout, which tells it from a pipe to another process.
pub const PIPE_FOR_STDOUT: Mode = PIPE_FOR_STDERR.union(Mode::XGRP);

/// Whether this is a pipe with that mode.
pub fn is_pipe_with(status: &Stat, mode: Mode) -> bool {
    FileType::from_raw_mode(status.st_mode).is_fifo() && Mode::from_raw_mode(status.st_mode) == mode
}

/// Whether the call needs a file where it may have a pipe. Programs ask for the position to tell the two apart.
pub fn needs_file(number: i64, [_, offset, origin, ..]: [u64; 6]) -> bool {
    match number {
        libc::SYS_lseek => offset != 0 || origin as i32 == libc::SEEK_SET,
        _ => number == libc::SYS_ftruncate || supervision::POSITIONED.contains(&number),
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
