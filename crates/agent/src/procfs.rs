//! The lines of `/proc` that the event loop reads many times a second.

use std::fs::File;
use std::io::Read;

/// The file's first 2 KiB, with one read. The standard library would ask for its size, and then read it in up to six pieces.
pub(crate) fn read_start(path: &str) -> Option<String> {
    let mut bytes = [0; 2048];
    let length = File::open(path).ok()?.read(&mut bytes).ok()?;
    Some(String::from_utf8_lossy(&bytes[..length]).into_owned())
}
