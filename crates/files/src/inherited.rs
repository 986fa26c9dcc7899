//! Tells a rank which of its variables it need not send with a command: the launcher's own, and those for its processor.

use std::hash::{DefaultHasher, Hash, Hasher};

/// Holds the [`mark`] of each, with commas between them.
pub const VARIABLE: &str = "HOLDFAST_INHERITED";

/// Stands for a variable with this value. All marks have one length, so that a rank's stack is alike on all machines.
pub fn mark(name: &[u8], value: &[u8]) -> String {
    let mut hasher = DefaultHasher::new();
    (name, value).hash(&mut hasher);
    format!("{:016x}", hasher.finish())
}
