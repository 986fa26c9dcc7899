//! How MPI messages are framed on a stream.

/// What precedes each message's payload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Envelope {
    /// Keeps apart the messages of different communicators, and of their collectives.
    pub context: u64,
    pub tag: i32,
    /// Not zero if the sender waits for an acknowledgement.
    pub token: u32,
    /// Of the payload, in bytes.
    pub length: u64,
    /// A file that some rank has mapped may have been changed before this was sent.
    pub is_marked: bool,
}

/// The bit of the sequence number's word that holds [`Envelope::is_marked`].
const MARK: u64 = 1 << 63;

impl Envelope {
    /// The encoded size, which includes the message's sequence number on its stream.
    pub const SIZE: usize = 32;

    /// Encodes this as message number `sequence` of its stream.
    #[inline]
    pub fn encode(&self, sequence: u64) -> [u8; Self::SIZE] {
        let mut bytes = [0; Self::SIZE];
        bytes[0..8].copy_from_slice(&(sequence | if self.is_marked { MARK } else { 0 }).to_le_bytes());
        bytes[8..16].copy_from_slice(&self.length.to_le_bytes());
        bytes[16..24].copy_from_slice(&self.context.to_le_bytes());
        bytes[24..28].copy_from_slice(&self.tag.to_le_bytes());
        bytes[28..32].copy_from_slice(&self.token.to_le_bytes());
        bytes
    }

    /// The sequence number and the envelope.
    #[inline]
    pub fn decode(bytes: &[u8; Self::SIZE]) -> (u64, Envelope) {
        let word = |at: usize| u32::from_le_bytes([bytes[at], bytes[at + 1], bytes[at + 2], bytes[at + 3]]);
        let long = |at: usize| u64::from(word(at)) | u64::from(word(at + 4)) << 32;
        let (sequence, is_marked) = (long(0) & !MARK, long(0) & MARK != 0);
        (sequence, Envelope { context: long(16), tag: word(24) as i32, token: word(28), length: long(8), is_marked })
    }
}
