//! Where each rank runs, and which machines hold its replicas.

pub(crate) mod balancing;
pub(crate) mod copysets;
pub(crate) mod hosts;
pub(crate) mod machine_index;
pub(crate) mod rank;
mod repacking;
pub(crate) mod repairs;
pub(crate) mod table;
pub(crate) mod tree_order;
