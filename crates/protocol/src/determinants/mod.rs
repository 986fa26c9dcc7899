//! What must be recoverable before a message or output may leave, and how it becomes so.

pub(crate) mod causal_log;
pub(crate) mod gate;
pub(crate) mod group_commit;
pub(crate) mod piggyback_cost;
pub(crate) mod write_numbers;
