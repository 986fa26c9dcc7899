//! A deterministic simulator that drives the real protocol through a fake clock, network, cluster log, disks and ranks.
//!
//! A seed gives a [`Scenario`]: machines, jobs and faults. [`run`] plays it, and the checkers in `check` watch. The same
//! seed and commit give the same run.

#![expect(missing_docs, reason = "most fields are named for their types, and only the others have comments")]

mod campaign;
mod check;
mod disk;
mod host;
mod large_ranks;
mod planted;
mod program;
mod random;
mod scenario;
mod world;

pub use campaign::{Campaign, run, run_seeds};
pub use check::{DIVERGED, Promise, Violation};
pub use planted::Bug;
pub use program::Program;
pub use scenario::*;
pub use world::{Outcome, Usage};
