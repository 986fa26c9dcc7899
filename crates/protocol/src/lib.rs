//! Holdfast's protocol, as state machines without sockets, disks or clocks.
//!
//! An agent drives a [`Machine`], and a launcher a [`Launcher`], through the traits in [`io::host`]. The simulator drives
//! the same code. ARCHITECTURE.md follows a message, a checkpoint and a recovery through the modules.

#![expect(missing_docs, reason = "most fields are named for their types, and only the others have comments")]

pub(crate) mod channel;
pub mod cluster;
pub(crate) mod determinants;
pub mod io;
pub mod launcher;
pub(crate) mod local_rank;
pub mod machine;
pub mod marks;
pub mod membership;
pub(crate) mod replica;
pub(crate) mod round;
pub(crate) mod shard;
pub mod types;

pub use cluster::history::{ClusterHistory, HistoryRelation};
pub use cluster::log_snapshot::{LOG_ENTRIES_KEPT, LogSnapshot};
pub use cluster::provenance::{Provenance, Reliance};
pub use launcher::{Errand, Launcher};
pub use machine::{Machine, Standing};
pub use membership::node::adrift_after;
pub use types::ids::*;
