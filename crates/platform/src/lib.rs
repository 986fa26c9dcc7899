//! Keeps a job's bits the same on a pool of unlike machines.
//!
//! Libraries pick code by processor when they start, and the results of a job and the validity of its images both
//! depend on the pick. So at launch a job's [`Needs`] are fixed: a kind of processor, a feature [`Level`], and a
//! [`Fingerprint`] of the program. Ranks start in an environment that holds libraries to that level, and a machine that
//! does not meet the needs takes none.

mod environment;
mod fingerprint;
mod memory;
mod needs;
mod processor;
mod unfit;

pub use environment::Environment;
pub use fingerprint::{Fingerprint, Inspector, hash, hash_file, libraries};
pub use memory::memory_limit;
pub use needs::Needs;
pub use processor::{Kind, Level, Model, Processor, Vendor};
pub use unfit::Unfit;
