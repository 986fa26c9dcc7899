//! The frames of a data folder's history and records, which are the same in every format.

/// The length and the checksum that precede each body.
pub(crate) const HEADER: u64 = 12;

/// The bodies of the writes up to the first that is torn or damaged.
pub(crate) fn sound_writes(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, rest) = bytes.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let (body, rest) = rest.split_at_checked(u64::from_le_bytes(*length) as usize)?;
        bytes = rest;
        // Zeros, as a power cut leaves them, would pass for an empty write.
        (!body.is_empty() && crc32fast::hash(body) == u32::from_le_bytes(*checksum)).then_some(body)
    })
}
