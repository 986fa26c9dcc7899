//! What may be replayed after a failure, and from where.

pub(crate) mod collected_piggybacks;
pub(crate) mod crashes;
pub(crate) mod determinant_recovery;
pub(crate) mod disk_recovery;
pub(crate) mod global_rollback;
pub(crate) mod stability;
pub(crate) mod unsynced_tails;
pub(crate) mod verification;
