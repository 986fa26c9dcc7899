//! The rounds that go down a tree of a job's machines and back, and what they decide.

pub(crate) mod batches;
pub(crate) mod cost;
pub(crate) mod generation;
pub(crate) mod piggyback_collection;
pub(crate) mod saves;
pub(crate) mod schedule;
pub(crate) mod stuck_replay;
pub(crate) mod tree;
