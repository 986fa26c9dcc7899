//! What a rank and the launcher say to each other about files: frames of a 32-bit length and a postcard value.

pub mod command_input;
pub mod command_setup;
mod effects;
mod framing;
pub mod objects;
pub mod script;
pub mod supervisor;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

pub use framing::{HEADER, digest, first_frame, frame};

/// A rank's own number for something that it has open. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Handle(pub u64);

/// How a path begins that stands for a handle.
pub const OPEN_FILES: &str = "/proc/self/fd/";
/// Where a link among the job's files leads to one of these, the rank opens its own.
pub const DEVICES: [&str; 6] = ["/dev/stdin", "/dev/stdout", "/dev/stderr", "/dev/zero", "/dev/random", "/dev/urandom"];

/// Among the flags of [`Request::Open`]: the rank has the file mapped. Linux has no flag there. The path may then be
/// [`OPEN_FILES`] and the number of a handle.
pub const MAPPED: u32 = 1 << 30;
/// The flags with which a rank keeps its working directory open.
pub const AS_ENTERED: rustix::fs::OFlags = rustix::fs::OFlags::PATH.union(rustix::fs::OFlags::DIRECTORY);

/// A file's identity at the launcher, whatever its names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    /// `st_dev`.
    pub device: u64,
    /// `st_ino`.
    pub inode: u64,
}

/// Seconds and nanoseconds, as in `struct timespec`.
pub type Timestamp = (i64, i64);

/// The fields of `struct stat`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "stat(2) describes them")]
pub struct Status {
    pub id: FileId,
    pub mode: u32,
    pub links: u64,
    pub user: u32,
    pub group: u32,
    pub size: u64,
    pub blocks: u64,
    pub accessed: Timestamp,
    pub modified: Timestamp,
    pub changed: Timestamp,
}

impl Status {
    /// Whether this is a folder.
    pub fn is_folder(&self) -> bool {
        rustix::fs::FileType::from_raw_mode(self.mode).is_dir()
    }
}

/// Something a rank asks of the launcher. Paths are absolute; flags and modes are Linux's.
#[derive(Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "named as in the system calls")]
pub enum Request<'a> {
    /// Answered by a [`View`] with up to `prefetch` bytes from the start.
    Open {
        handle: Handle,
        path: &'a [u8],
        flags: u32,
        mode: u32,
        prefetch: u32,
    },
    /// Answered by a [`View`]. With `if_changed`, its bytes are left out unless the rank's cache is out of date.
    Read {
        handle: Handle,
        offset: u64,
        length: u32,
        if_changed: bool,
    },
    /// One-way. With no offset, it appends.
    Write {
        handle: Handle,
        offset: Option<u64>,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// A write that is made only before another request that could see it.
    Offer {
        handle: Handle,
        offset: Option<u64>,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// Takes back the offers that still stand, which are the last. Answered by [`Answer::Withdrawn`], with their number.
    Withdraw {
        handle: Handle,
    },
    /// One-way. With `grow_only`, a longer file is left alone.
    Resize {
        handle: Handle,
        size: u64,
        grow_only: bool,
    },
    /// Takes, changes or releases a lock. Fails with `EAGAIN` if another is in the way, or with `EDEADLK` if the rank
    /// `waits`, by asking again, and would do so for ever.
    Lock {
        handle: Handle,
        lock: Lock,
        waits: bool,
    },
    /// Answered by [`Answer::Lock`], with one that is in the way.
    TestLock {
        handle: Handle,
        lock: Lock,
    },
    /// Releases the locks that closing the handle does.
    Unlock {
        handle: Handle,
    },
    /// One-way.
    Close {
        handle: Handle,
    },
    /// `fsync`.
    Persist {
        handle: Handle,
    },
    /// Answered by [`Answer::Entries`].
    List {
        handle: Handle,
    },
    /// Answered by [`Answer::Status`].
    Status {
        path: &'a [u8],
        follow: bool,
    },
    Access {
        path: &'a [u8],
        mode: u32,
    },
    /// Answered by the link's text.
    ReadLink {
        path: &'a [u8],
    },
    /// Answered by the folder's path without links or dots.
    ResolveFolder {
        path: &'a [u8],
    },
    /// Answered by [`Answer::Space`].
    Space {
        path: &'a [u8],
    },
    MakeFolder {
        path: &'a [u8],
        mode: u32,
    },
    Remove {
        path: &'a [u8],
        folder: bool,
    },
    Rename {
        from: &'a [u8],
        to: &'a [u8],
        flags: u32,
    },
    /// `from` may be [`OPEN_FILES`] and the number of a handle.
    Link {
        from: &'a [u8],
        to: &'a [u8],
        flags: u32,
    },
    Symlink {
        text: &'a [u8],
        path: &'a [u8],
    },
    SetMode {
        target: Target<'a>,
        mode: u32,
    },
    SetTimes {
        target: Target<'a>,
        accessed: Timestamp,
        modified: Timestamp,
    },
    /// The next bytes of the launcher's standard input; none at its end.
    Input {
        /// So many has the program asked for.
        wanted: u32,
    },
    /// Leaves the last `unread` of those in their pipe, for the rank's script. Fails with `ESPIPE` if they have been taken.
    LeaveInput {
        unread: u32,
    },
    /// Fails with `EAGAIN` if [`Request::Input`] would wait.
    PollInput,
    /// `system(3)`, answered by [`Answer::Ran`].
    Run {
        command: &'a [u8],
        folder: &'a [u8],
        variables: Variables,
        input: command_input::CommandInput,
        setup: command_setup::CommandSetup,
    },
    /// `popen(3)` for writing. The number is the rank's own, and is never reused.
    OpenFilter {
        filter: u64,
        command: &'a [u8],
        folder: &'a [u8],
        variables: Variables,
        setup: command_setup::CommandSetup,
    },
    /// Answered once the command's pipe has taken the bytes. Fails with `ESRCH` if an earlier launcher has started it.
    Feed {
        filter: u64,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// `pclose(3)`, answered by [`Answer::Ran`]. Fails likewise.
    CloseFilter {
        filter: u64,
    },
    /// Answered by [`Answer::Script`].
    Script(script::Cue),
    /// One-way: something that the user must be told. Repeats from other ranks are dropped.
    Report {
        text: &'a str,
    },
    /// `sync` and `syncfs`, for all that the job has written.
    Sync,
    /// Answered once all that ranks have written before it is in the files.
    Settle,
    /// Likewise, for a child, which may change any file that is mapped.
    BeforeChild,
    /// Claims a process's name in `/proc`. Fails with `EEXIST` if another rank or job has it.
    Claim {
        name: &'a [u8],
    },
    /// Gives up all claims to a name that is gone.
    Unclaim {
        name: &'a [u8],
    },
    /// Answered by the path that an open file has now.
    Path {
        handle: Handle,
    },
    /// Answered by the launcher's `umask`, in octal digits.
    Mask,
    /// Answered by the path that this job uses for a name in `/dev/shm`. With a `creation`, it takes the name from other jobs.
    Locate {
        name: &'a [u8],
        creation: Option<Creation>,
    },
    /// The rank has a shared mapping of this file that it does not refresh, so the job must stop if the file changes. It was
    /// `copied` at this size and time of modification; or else it takes the rank's own writes.
    Unfollowed {
        handle: Handle,
        copied: Option<(u64, Timestamp)>,
    },
    /// One such mapping is gone.
    Unmapped {
        id: FileId,
    },
    /// The rank may store to this file in `/dev/shm` through a mapping: to the launcher's own, or to one that has taken its place.
    Stores {
        #[serde(borrow)]
        target: Target<'a>,
        to: Stores,
    },
    /// One-way: what the launcher must know to judge a second writer of a temporary file.
    Writer(WriterFact<'a>),
    /// A child may get this file to write. Answered by a [`supervisor::LentFile`]. An undo log saves it from `logged_from` on.
    Lend {
        handle: Handle,
        logged_from: Option<u64>,
    },
    /// One-way: an append to a file that children write too.
    /// It goes to the `position` instead, if it has one and another rank may have moved the end.
    SharedAppend {
        handle: Handle,
        position: Option<u64>,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// One-way: the next request, which the rank waits for, comes after all that other ranks have written.
    AfterOthers,
    /// Answered by all that [`Request::Input`] has yet to give, which stays. Fails if that is too much, or its end has not come.
    PreviewInput,
    /// Answered by the [`supervisor::Reach`] of a mapped file, for a rank that has children.
    Reach {
        handle: Handle,
    },
    /// Before `inotify_add_watch`; or without `events`, once the rank has no watch left. Fails if none can be judged.
    Watch {
        path: &'a [u8],
        /// The id of the rank's kernel, if that finds the launcher's file under this name.
        boot: Option<&'a [u8]>,
        events: u32,
    },
    /// For a file whose position a command's processes may share, and of which the rank has `last` seen this. Answered by
    /// [`Answer::Position`], with that before the turn. Fails with `ERANGE` if it is not known whether an earlier launcher has taken the turn.
    Turn {
        handle: Handle,
        /// No other turn of the rank's has it.
        serial: u64,
        last: command_setup::Position,
        turn: command_setup::Turn,
    },
}

/// What only the rank knows of its writes.
#[derive(Debug, Serialize, Deserialize)]
pub enum WriterFact<'a> {
    /// The program has been told this host name; or, if it is empty, that no other rank shares its machine.
    Node(&'a [u8]),
    /// It has learnt this file's size, and goes on there; or it has made the file, and maps it for writing.
    Appends(Handle),
    /// It has opened this file by `MPI_File_open`, and so shares it.
    Shares(Handle),
}

/// How a rank makes a name. Only stored records of format 3 have `WriteAt`, `Append` and `Folder`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Creation {
    /// Whatever file is there is lost.
    Replace,
    /// It is removed, to make way.
    Removal,
    /// It is changed in some other way.
    Add,
    /// It is first written at this offset.
    WriteAt(u64),
    /// It is appended to.
    Append,
    /// None may be there.
    New,
    /// `mkdir`.
    Folder,
}

/// How a command's environment differs from the launcher's: names, each with its value or with none.
pub type Variables = Vec<(Vec<u8>, Option<Vec<u8>>)>;

/// An advisory lock on the bytes from `start` to before `end`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub struct Lock {
    pub family: LockFamily,
    pub mode: LockMode,
    pub start: u64,
    pub end: u64,
}

/// The call that takes a lock. It decides who owns that, and which others can be in its way.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum LockFamily {
    /// `flock`: the handle's, and apart from the other two.
    Flock,
    /// `F_SETLK`: the rank's.
    Process,
    /// `F_OFD_SETLK`: the handle's.
    Description,
}

/// What a lock leaves to others.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub enum LockMode {
    Unlocked,
    Shared,
    Exclusive,
}

/// A file by name or by handle.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub enum Target<'a> {
    Path { path: &'a [u8], follow: bool },
    Open(Handle),
}

impl Request<'_> {
    /// That of the open file that it is about.
    pub fn handle(&self) -> Option<Handle> {
        match *self {
            Request::Read { handle, .. }
            | Request::Write { handle, .. }
            | Request::Offer { handle, .. }
            | Request::Lend { handle, .. }
            | Request::Turn { handle, .. }
            | Request::SharedAppend { handle, .. }
            | Request::Withdraw { handle }
            | Request::Resize { handle, .. }
            | Request::Lock { handle, .. }
            | Request::TestLock { handle, .. }
            | Request::Unlock { handle }
            | Request::Close { handle }
            | Request::Persist { handle }
            | Request::List { handle, .. }
            | Request::SetMode { target: Target::Open(handle), .. }
            | Request::SetTimes { target: Target::Open(handle), .. } => Some(handle),
            _ => None,
        }
    }
}

/// An answer or an `errno`. In its frame follow whether a [`MAPPED`] file may have changed, and the request's [`digest`].
pub type Reply = Result<Answer, i32>;

/// What a request that succeeded gives.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each request says which answers it")]
pub enum Answer {
    Done,
    View(View),
    Status(Status),
    Bytes(ByteBuf),
    Entries(Vec<Entry>),
    Space(Space),
    Lock(Option<Lock>),
    Withdrawn(usize),
    Ran {
        wait_status: i32,
        stdout: ByteBuf,
        stderr: ByteBuf,
        taken: command_input::Taken,
        /// For each of the setup's files, unless the command has not had it.
        positions: Vec<Option<command_setup::Position>>,
    },
    Position(command_setup::Position),
    Script(script::Progress),
}

/// An open file as it is now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct View {
    /// Its attributes.
    pub status: Status,
    /// Another rank has changed it since this rank's last view.
    pub changed: bool,
    /// Its times do not show that no other process has.
    pub is_doubtful: bool,
    /// This rank is not its owner, and must settle its writes before it sends a message.
    pub shared: bool,
    /// Another rank has it open for writing.
    pub has_other_writer: bool,
    /// A rank has it as shared memory.
    pub stores: Option<Stores>,
    /// Where the last append through this handle ended.
    pub appended_to: u64,
    /// What was asked for, cut short only by the end of the file.
    pub bytes: ByteBuf,
}

/// Where the stores go that a rank makes through its mapping of a file in `/dev/shm`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stores {
    /// To the launcher's file, whose times do not show them.
    InPlace,
    /// To another, on the rank's machine.
    Elsewhere,
}

/// One name in a folder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// Its name.
    pub name: ByteBuf,
    /// `d_ino`.
    pub inode: u64,
    /// `d_type`.
    pub kind: u8,
}

impl From<rustix::fs::DirEntry> for Entry {
    fn from(entry: rustix::fs::DirEntry) -> Entry {
        let kind = match entry.file_type() {
            rustix::fs::FileType::Unknown => 0,
            known => (known.as_raw_mode() >> 12) as u8,
        };
        Entry { name: entry.file_name().to_bytes().to_vec().into(), inode: entry.ino(), kind }
    }
}

/// The room on a file system, in the terms of `struct statfs`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "statfs(2) describes them")]
pub struct Space {
    pub block_size: u64,
    pub blocks: u64,
    pub blocks_free: u64,
    pub blocks_available: u64,
    pub files: u64,
    pub files_free: u64,
}
