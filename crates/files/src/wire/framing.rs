//! Each request and reply travels as its length and its encoding.

use serde::Serialize;

/// Bytes in a frame's length.
pub const HEADER: usize = 4;

/// Encodes one frame.
pub fn frame(value: &impl Serialize) -> Vec<u8> {
    // Or the few bytes that follow a file's would have the vector doubled and moved.
    let size = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).unwrap_or(0);
    let mut bytes = Vec::with_capacity(HEADER + size);
    bytes.resize(HEADER, 0);
    let mut bytes = postcard::to_extend(value, bytes).expect("a vector has room for any value");
    let length = u32::try_from(bytes.len() - HEADER).expect("frames are under 4 GiB");
    bytes[..HEADER].copy_from_slice(&length.to_le_bytes());
    bytes
}

/// Ties a reply to the request with this `body`. A replay reads stored replies, whatever it has asked.
pub fn digest(body: &[u8]) -> u64 {
    // Unlike XXH3, this one does not ask for the processor's features, which a restore may change.
    twox_hash::XxHash64::oneshot(0, body)
}

/// The body of the frame at the start of `bytes`, if all of it is there.
pub fn first_frame(bytes: &[u8]) -> Option<&[u8]> {
    let (header, rest) = bytes.split_first_chunk::<HEADER>()?;
    rest.get(..u32::from_le_bytes(*header) as usize)
}
