//! Where each rank runs, and which machines hold its replicas.

pub(crate) mod balancing;
pub(crate) mod copysets;
pub(crate) mod hosts;
pub(crate) mod machine_index;
mod partition;
pub(crate) mod rank;
mod regrouping;
pub(crate) mod repairs;
pub(crate) mod table;
pub(crate) mod tree_order;
