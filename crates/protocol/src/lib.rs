//! Holdfast's protocol, as state machines without sockets, disks or clocks.

pub mod envelope;
mod ids;

pub use ids::*;
