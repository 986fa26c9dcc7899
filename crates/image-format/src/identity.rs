//! Whether a file on another machine is the same file. Inodes and times say nothing there.

use rapidhash::v3::rapidhash_v3;

use crate::elf::build_id;

/// How many of a file's first bytes [`sample_identity`] wants.
pub const SAMPLE_LENGTH: usize = 64 << 10;

/// Identifies a mapped file: by its build id if it has one, which costs a page, and otherwise by all its bytes.
pub fn identity(contents: &[u8]) -> u64 {
    rapidhash_v3(build_id(contents).unwrap_or(contents))
}

/// Identifies, with its size, an open input file. It may be far too large to read at every snapshot.
pub fn sample_identity(contents: &[u8]) -> u64 {
    rapidhash_v3(&contents[..contents.len().min(SAMPLE_LENGTH)])
}
