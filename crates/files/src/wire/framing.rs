//! Each request and reply travels as its length and its encoding.

use serde::Serialize;

/// Bytes in a frame's length.
pub const HEADER: usize = 4;

/// Encodes one frame.
pub fn frame(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_extend(value, vec![0; HEADER]).expect("a vector has room for any value");
    let length = u32::try_from(bytes.len() - HEADER).expect("frames are under 4 GiB");
    bytes[..HEADER].copy_from_slice(&length.to_le_bytes());
    bytes
}

/// The body of the frame at the start of `bytes`, if all of it is there.
pub fn first_frame(bytes: &[u8]) -> Option<&[u8]> {
    let (header, rest) = bytes.split_first_chunk::<HEADER>()?;
    rest.get(..u32::from_le_bytes(*header) as usize)
}
