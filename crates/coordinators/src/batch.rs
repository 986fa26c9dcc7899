//! Several entries as one value: each is a little-endian 32-bit length and then its bytes.

/// A batch stops growing here, well below the 1.5 MiB that a site's etcd accepts by default.
const BATCH_BYTES: usize = 512 << 10;

/// The largest entry.
pub(crate) const ENTRY_BYTES_MAX: usize = 16 << 20;

/// Packs as many of the first entries as fit, and at least one. Returns the batch and how many it holds.
pub(crate) fn pack<'a>(entries: impl IntoIterator<Item = &'a Vec<u8>>) -> (Vec<u8>, usize) {
    let (mut batch, mut count) = (Vec::new(), 0);
    for entry in entries {
        if count > 0 && batch.len() + entry.len() > BATCH_BYTES {
            break;
        }
        batch.extend_from_slice(&(entry.len() as u32).to_le_bytes());
        batch.extend_from_slice(entry);
        count += 1;
    }
    (batch, count)
}

/// The entries of a batch, or `None` if it is malformed.
pub(crate) fn unpack(mut batch: &[u8]) -> Option<Vec<&[u8]>> {
    let mut entries = Vec::new();
    while !batch.is_empty() {
        let (length, rest) = batch.split_first_chunk()?;
        let (entry, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        entries.push(entry);
        batch = rest;
    }
    Some(entries)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_bounded_but_takes_one_entry_of_any_size() {
        let entries = [vec![1; BATCH_BYTES + 1], vec![], vec![2; 3], vec![3; BATCH_BYTES]];
        assert_eq!(pack(&entries).1, 1);
        let (batch, count) = pack(&entries[1..]);
        assert_eq!(count, 2);
        assert_eq!(unpack(&batch), Some(vec![&[][..], &[2; 3][..]]));
    }

    #[test]
    fn a_truncated_batch_is_refused() {
        let (batch, _) = pack(&[vec![7; 9]]);
        assert!((1..batch.len()).all(|length| unpack(&batch[..length]).is_none()));
    }
}
