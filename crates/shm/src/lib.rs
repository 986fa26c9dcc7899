//! Shared memory between the ranks of one job on one machine, and their agent.
//!
//! A rank may be killed at any instruction, so nothing here depends on getting a lock: the worst that a death leaves is a few lost blocks.

mod arena;
mod checksums;
mod connection;
mod copying;
mod credit;
mod damage;
mod demands;
mod doorbell;
mod free_lists;
mod fresh_pages;
mod installed;
pub mod instructions;
mod interruptions;
mod mail;
mod outcomes;
mod piggyback_ring;
mod process_slot;
mod spill;
mod stash;
mod supply;
mod tape;
pub mod tree;
mod writer_side;

pub use arena::{Arena, BLOCK, Pressure, SEGMENT_BLOCKS, Spinning};
pub use connection::SharedConnection;
pub use demands::Demands;
pub use doorbell::{Attention, Doorbell};
pub use installed::{Comparison, FileVersion, SAMPLED_BYTES, file_version};
pub use interruptions::Interruptions;
pub use mail::{ExecState, Mail, Note, Port, ReplayStop, Ticket, descriptors};
pub use outcomes::{OutcomeHeader, collect_outcomes};
pub use piggyback_ring::{PiggybackRing, RingPosition};
pub use process_slot::{ProcessSlot, ProcessSlotId};
pub use spill::{Extent, READ_STEP, SEGMENT, Segment, begin_loading, load};
pub use stash::Stash;
pub use tape::{Cursor, TapeId};
