//! Holdfast's protocol, as state machines without sockets, disks or clocks.
//!
//! An agent drives a [`Machine`], and a launcher a [`Launcher`], through the traits in [`host`]. The simulator drives
//! the same code. ARCHITECTURE.md follows a message, a checkpoint and a recovery through the modules.

#![expect(missing_docs, reason = "most fields are named for their types, and only the others have comments")]

pub mod archive;
pub mod checksum;
pub mod envelope;
pub mod event;
pub mod frame;
pub mod hearsay;
pub mod host;
pub mod journal;
pub mod manifest;
pub mod marks;
mod piggyback_cost;
pub mod pool;
pub mod resumption;
pub mod seating;
pub mod slack;
pub mod survey;

mod annals;
mod canvass;
mod child_requests;
mod context;
mod cost;
mod detector;
mod door;
mod gate;
mod grapevine;
mod group_commit;
mod herald;
mod ids;
mod keep;
mod launcher;
mod lineage;
mod machine;
mod news;
mod node;
mod provenance;
mod quota;
mod roll_call;
pub mod rope;
mod schedule;
mod share;
mod soundings;
mod standstill;
mod streams;
mod tenant;
mod unjoined;
mod write_numbers;

pub use annals::{Annals, DECREES_KEPT};
pub use ids::*;
pub use launcher::{Errand, Launcher};
pub use lineage::{Kinship, Lineage};
pub use machine::{Machine, Standing};
pub use node::adrift_after;
pub use provenance::{Provenance, Reliance};
