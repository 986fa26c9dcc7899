//! The layout of a process image, and the little else that its writer and the restorer must agree on.
//!
//! An image is a [`Header`], then page-aligned contents, then four tables and the names that they refer to. It holds
//! only what must be in place before the process's own code can run again: memory and descriptors. Everything else
//! (threads, signal handlers, limits) lies in that memory, and the process puts it back by itself.

#![no_std]

pub mod addresses;
mod decode;
mod elf;
mod identity;
pub mod kernel;
mod records;
pub mod retrying;
pub mod stop_signal;
pub mod supervision;

pub use decode::{Image, Malformed};
pub use elf::{build_id, exported_functions};
pub use identity::{SAMPLE_LENGTH, identity, sample_identity};
pub use records::{Backing, Descriptor, Header, MAGIC, Origin, Record, Region, Resume, Run, Source, SourceKind, Span};
