//! The C interface. Each call is one Rust function, from which [`call`] or [`collective`] generates the exported
//! symbols; the calls that are not supported are one list.
//!
//! [`call`]: holdfast_mpi_bindings::call
//! [`collective`]: holdfast_mpi_bindings::collective

#![expect(clippy::too_many_arguments, reason = "the standard fixes the parameters")]

mod arguments;
mod attributes;
mod communicators;
mod completion;
mod datatypes;
mod environment;
mod errors;
mod file_access;
mod files;
mod groups;
mod info;
mod movement;
mod newer;
mod one_sided;
mod packing;
mod partitioned;
mod point_to_point;
mod reductions;
mod sessions;
mod tools;
mod topologies;
mod unsupported;
mod windows;

use environment::require_running;
use errors::raise;
