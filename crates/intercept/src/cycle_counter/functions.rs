//! Where functions begin and end, by the tables that unwind them. Stripped code has those too.

use std::ops::Range;

use crate::loaded::Object;

/// The version of `.eh_frame_hdr`, and the encodings that every linker gives its three fields.
const HEADER: [u8; 4] = [1, 0x1b, 0x03, 0x3b];

pub(super) fn around(object: &Object, address: usize) -> Option<Range<usize>> {
    let index = object.unwind_index.clone()?;
    let (entries, _) = object.bytes(index.clone())?.strip_prefix(&HEADER)?.get(8..)?.as_chunks::<8>();
    let number = |bytes: &[u8], at: usize| i32::from_le_bytes(bytes.as_chunks().0[at]) as isize;
    let field = |entry: &[u8; 8], at| index.start.wrapping_add_signed(number(entry, at));
    let entry = entries[..entries.partition_point(|entry| field(entry, 0) <= address)].last()?;
    let (start, description) = (field(entry, 0), field(entry, 1));
    // After its own length and a link come the function's start and length, of four bytes each but in the large code model.
    let fields = object.bytes(description + 8..description + 20)?;
    let is_wide = matches!(number(fields, 1), 0 | -1);
    let function = start..start.checked_add_signed(number(fields, if is_wide { 2 } else { 1 }))?;
    function.contains(&address).then_some(function)
}
