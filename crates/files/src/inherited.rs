//! Tells a rank which of its variables it need not send with a command: the launcher's own, and those for its processor.

use std::hash::{DefaultHasher, Hash, Hasher};

/// Holds the [`mark`] of each, with commas between them.
pub const VARIABLE: &str = "HOLDFAST_INHERITED";

/// A rank that has started without one of those does not know its name, and asks to remove this followed by the mark.
pub const BY_MARK: &[u8] = b"=";

/// A variable's value without what Holdfast or Valgrind has added for the loader, unless that is all of it.
/// `libraries` is the folder of Holdfast's.
pub fn users_part(name: &[u8], value: &[u8], libraries: &[u8]) -> Option<Vec<u8>> {
    if !matches!(name, b"LD_LIBRARY_PATH" | b"LD_PRELOAD") {
        return Some(value.into());
    }
    let mut kept = Vec::new();
    for path in value.split(|byte| *byte == b':' || *byte == b' ' && name == b"LD_PRELOAD") {
        match path.strip_prefix(libraries) {
            Some([] | [b'/', ..]) => {}
            // The folder of the staged files comes by its name, and then by its descriptor.
            _ if path.starts_with(b"/proc/self/fd/") => drop(kept.pop()),
            _ if path.rsplit(|byte| *byte == b'/').next().is_some_and(|it| it.starts_with(b"vgpreload_")) => {}
            _ => kept.push(path),
        }
    }
    Some(kept.join(&b':')).filter(|value| !value.is_empty())
}

/// Stands for a variable with this value. All marks have one length, so that a rank's stack is alike on all machines.
pub fn mark(name: &[u8], value: &[u8]) -> String {
    let mut hasher = DefaultHasher::new();
    (name, value).hash(&mut hasher);
    format!("{:016x}", hasher.finish())
}
