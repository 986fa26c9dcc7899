//! Drives the programs in `dist/` from outside, through their command lines and events alone.
//!
//! Every machine is a set of Linux namespaces on a bridge that is itself in a namespace. Nothing has
//! a name or an address on the real host, so any number of pools run side by side, and all of it
//! ends with the process that made it, however that ends. Without root it uses a user namespace.
//!
//! This is a harness: whatever goes wrong is a panic that says what was expected.

pub mod cores;
pub mod event;
pub mod host;
pub mod job;
pub mod network;
pub mod object_store;
pub mod pool;
pub mod process;
pub mod programs;
pub mod promises;
pub mod site;
pub mod wait;
