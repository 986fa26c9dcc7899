//! Identifiers and the plain data that every other module passes around.

pub mod checksum;
pub mod determinant_log;
pub mod envelope;
pub mod idle_time;
pub(crate) mod ids;
pub mod manifest;
pub mod piggyback;
pub mod rope;
pub mod traffic;
pub(crate) mod units;
pub mod whereabouts;
