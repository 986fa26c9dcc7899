//! Whether a file on another machine is the same file. Inodes and times say nothing there.

use rapidhash::v3::rapidhash_v3;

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

fn number(bytes: &[u8], offset: usize, width: usize) -> Option<usize> {
    let field = bytes.get(offset..)?.get(..width)?;
    Some(field.iter().rev().fold(0, |value, &byte| value << 8 | usize::from(byte)))
}

fn build_id(file: &[u8]) -> Option<&[u8]> {
    const PROGRAM_HEADER_SIZE: usize = 56;
    const PT_NOTE: usize = 4;
    if !file.starts_with(b"\x7fELF\x02\x01") {
        return None;
    }
    let headers = file.get(number(file, 32, 8)?..)?.chunks_exact(PROGRAM_HEADER_SIZE).take(number(file, 56, 2)?);
    headers
        .filter(|header| number(header, 0, 4) == Some(PT_NOTE))
        .find_map(|header| build_id_note(file.get(number(header, 8, 8)?..)?.get(..number(header, 32, 8)?)?))
}

fn build_id_note(mut notes: &[u8]) -> Option<&[u8]> {
    const NT_GNU_BUILD_ID: usize = 3;
    loop {
        let (name_length, length, kind) = (number(notes, 0, 4)?, number(notes, 4, 4)?, number(notes, 8, 4)?);
        let (name, rest) = notes.get(12..)?.split_at_checked(name_length.next_multiple_of(4))?;
        if kind == NT_GNU_BUILD_ID && name == b"GNU\0" {
            return rest.get(..length);
        }
        notes = rest.get(length.next_multiple_of(4)..)?;
    }
}
