//! The record layer of TLS 1.3 (RFC 8446, section 5), for after the handshake.
//!
//! rustls allocates for every record and copies it twice at each end, which costs more than the cipher does. So it hands
//! over its keys, as it would to a kernel, and records are sealed on their way into the socket's buffer and opened
//! on their way out of it. The cipher is AWS-LC's, which can work from one buffer into another, and uses AVX-512.

use std::io::{self, ErrorKind};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::kernel::KernelConnection;
use rustls::{ConnectionTrafficSecrets, ExtractedSecrets};

pub(crate) const HEADER_LEN: usize = 5;
pub(crate) const PLAINTEXT_MAX: usize = 16 << 10;
const CIPHERTEXT_MAX: usize = PLAINTEXT_MAX + 256;
const TAG_LEN: usize = 16;
/// What a record adds to its plaintext: a header, the content type and a tag.
pub(crate) const OVERHEAD: usize = HEADER_LEN + 1 + TAG_LEN;
/// AES-GCM is safe for 2^24.5 records under one key (section 5.5).
const RECORDS_A_KEY: u64 = 1 << 23;

const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;
/// With its last byte set, it asks the other end to update too.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];

/// The number of the next record, and the key for it.
type Secrets = (u64, ConnectionTrafficSecrets);

/// What is left of either end's session: it derives each direction's next key.
trait Schedule: Send + Sync {
    fn next_sealing(&mut self) -> Result<Secrets, rustls::Error>;
    fn next_opening(&mut self) -> Result<Secrets, rustls::Error>;
}

impl<End: Send + Sync> Schedule for KernelConnection<End> {
    fn next_sealing(&mut self) -> Result<Secrets, rustls::Error> {
        self.update_tx_secret()
    }

    fn next_opening(&mut self) -> Result<Secrets, rustls::Error> {
        self.update_rx_secret()
    }
}

struct Direction {
    key: LessSafeKey,
    iv: [u8; 12],
    sequence: u64,
}

impl Direction {
    fn new((sequence, secrets): Secrets) -> Self {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            unreachable!("there is one cipher suite")
        };
        let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key.as_ref()).expect("the key is the suite's"));
        Self { key, iv: iv.as_ref().try_into().expect("so is the IV"), sequence }
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        nonce[4..].iter_mut().zip(self.sequence.to_be_bytes()).for_each(|(byte, count)| *byte ^= count);
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce)
    }

    fn seal(&mut self, kind: u8, plaintext: &[u8], outgoing: &mut Vec<u8>) {
        assert!(plaintext.len() <= PLAINTEXT_MAX);
        let [high, low] = ((plaintext.len() + 1 + TAG_LEN) as u16).to_be_bytes();
        let (header, nonce) = ([DATA, 3, 3, high, low], self.next_nonce());
        outgoing.extend_from_slice(&header);
        let sealed = self.key.seal_out_of_place_append(nonce, Aad::from(header), plaintext, &[kind], outgoing);
        sealed.expect("a record is short");
    }
}

/// Both directions of one connection.
pub(crate) struct Records {
    schedule: Box<dyn Schedule>,
    sealing: Direction,
    opening: Direction,
    /// The sealing key is replaced before the record with this number.
    update_at: u64,
}

impl Records {
    pub fn new<End: Send + Sync + 'static>((secrets, schedule): (ExtractedSecrets, KernelConnection<End>)) -> Self {
        let (sealing, opening) = (Direction::new(secrets.tx), Direction::new(secrets.rx));
        Self { schedule: Box::new(schedule), sealing, opening, update_at: RECORDS_A_KEY }
    }

    /// Appends a record of `data`, which is at most [`PLAINTEXT_MAX`] bytes.
    pub fn seal(&mut self, data: &[u8], outgoing: &mut Vec<u8>) {
        if self.sealing.sequence >= self.update_at {
            self.sealing.seal(HANDSHAKE, &KEY_UPDATE, outgoing);
            self.sealing = Direction::new(self.schedule.next_sealing().expect("TLS 1.3 has key updates"));
            self.update_at = RECORDS_A_KEY;
        }
        self.sealing.seal(DATA, data, outgoing);
    }

    /// Decrypts a whole record where it lies, and returns the length of the data that now follows its header.
    pub fn open(&mut self, record: &mut [u8]) -> io::Result<usize> {
        let (header, body) = record.split_at_mut(HEADER_LEN);
        let nonce = self.opening.next_nonce();
        self.unpad(self.opening.key.open_in_place(nonce, Aad::from(header), body).or(Err(ErrorKind::InvalidData))?)
    }

    /// Decrypts a whole record to the start of `room`, and returns the length of its data; or `None`, with nothing done,
    /// if it does not fit. The rest of `room` may be overwritten.
    pub fn open_into(&mut self, record: &[u8], room: &mut [u8]) -> io::Result<Option<usize>> {
        let (header, body) = record.split_at(HEADER_LEN);
        let (ciphertext, tag) = body.split_last_chunk::<TAG_LEN>().ok_or(ErrorKind::InvalidData)?;
        let Some(padded) = room.get_mut(..ciphertext.len()) else { return Ok(None) };
        let nonce = self.opening.next_nonce();
        let opened = self.opening.key.open_separate_gather(nonce, Aad::from(header), ciphertext, tag, padded);
        opened.or(Err(ErrorKind::InvalidData))?;
        self.unpad(padded).map(Some)
    }

    /// The length of the data in a decrypted record. A key update has none.
    fn unpad(&mut self, padded: &[u8]) -> io::Result<usize> {
        let length = padded.iter().rposition(|byte| *byte != 0).ok_or(ErrorKind::InvalidData)?;
        match (padded[length], &padded[..length]) {
            (DATA, _) => Ok(length),
            (HANDSHAKE, [start @ .., asked @ (0 | 1)]) if *start == KEY_UPDATE[..4] => {
                self.opening = Direction::new(self.schedule.next_opening().expect("TLS 1.3 has key updates"));
                if *asked == 1 {
                    self.update_at = 0;
                }
                Ok(0)
            }
            _ => Err(ErrorKind::InvalidData.into()),
        }
    }
}

/// How many bytes the record that starts with `start` is known to need: a header, and then all that it announces.
pub(crate) fn needed(start: &[u8]) -> io::Result<usize> {
    match *start {
        [20..=DATA, 3, _, high, low, ..] => match usize::from(u16::from_be_bytes([high, low])) {
            length @ ..=CIPHERTEXT_MAX => Ok(HEADER_LEN + length),
            _ => Err(ErrorKind::InvalidData.into()),
        },
        [_, _, _, _, _, ..] => Err(ErrorKind::InvalidData.into()),
        _ => Ok(HEADER_LEN),
    }
}
