//! A job's files live with its launcher, and only the launcher touches them.
//!
//! Each rank has a [`client::Client`], which turns file calls into a deterministic stream of [`wire::Request`]s.
//! The launcher's [`FileService`] is fed each byte of that stream exactly once, whatever happens to the rank, so
//! every change is made exactly once; its replies are logged, so every read replays as it first happened.
//!
//! Writes are one-way, which could let a message overtake them: A writes, passes a barrier, and B reads too early.
//! Two rules prevent that. A rank that had a file to itself when it last heard from the launcher is its *owner*, and
//! the service flushes the owner's stream before anybody else's request on that file. Every other writer knows that
//! it shares the file, and *settles* its writes with a round trip before it next sends a message.
#![deny(unsafe_code)]

mod boot;
pub mod client;
pub mod inherited;
pub mod preview;
pub mod removed_folder;
mod service;
pub mod taken_input;
pub mod wire;

pub use boot::boot_id;
pub use holdfast_sandbox::{Access, Policy};
pub use service::{
    Action, COMMANDS_FOLDER, ChildOutputs, CommandHooks, Commit, Copies, Delivery, Doubt, DryRun, Fence, FileService,
    FileSystems, FirstExec, KEEPER_ARGUMENT, LARGE_WRITE, LAST_WRITES_FILE, LastWrites, MOUNTS_FILE, Plan,
    RELAY_ARGUMENT, REPORTER_ARGUMENT, RankSupervisor, SupervisedRank, TRACER_ARGUMENT, UNDO_PREFIX, UndoLog,
    WATCHER_ARGUMENT, begin_writeback, end_recorded_commands, is_on_local_disk, keep_locks, may_pass, relay_calls,
    release_kept_locks, report_position, sync_file, sync_path, trace_calls, undo_folder, watch_appends,
};
