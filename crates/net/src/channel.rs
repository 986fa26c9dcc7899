//! A socket that is encrypted or not. It blocks, or reports `WouldBlock`, as the socket does.

use std::cell::Cell;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::mem::{self, MaybeUninit};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};

use rustix::buffer::spare_capacity;
use rustix::io::retry_on_intr;
use rustix::net::{SendAncillaryBuffer, SendFlags};

use crate::handshake::{Author, Greetings, Key};
use crate::records::{self, HEADER_LEN, OVERHEAD, PLAINTEXT_MAX, Records};
use crate::tls::Handshake;

/// The most that one `write` seals, and about the most that one `read` takes from the socket. It stays in the cache.
const BATCH: usize = 256 << 10;
pub(crate) const READ_AHEAD: usize = BATCH + BATCH / PLAINTEXT_MAX * OVERHEAD + 128;

thread_local! {
    /// A buffer to seal into. A channel keeps it only while the socket is full, so a thousand links need but a few.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// What is written to an encrypted channel leaves only with [`Write::flush`].
pub(crate) struct Channel<S> {
    pub stream: S,
    tls: Option<Box<Tls>>,
}

/// Takes the plaintext of [`Channel::decrypt`].
pub(crate) trait Recipient {
    /// Where the next bytes belong, as far as that is known. A record that fits is decrypted straight there.
    fn room(&mut self) -> &mut [MaybeUninit<u8>];

    /// # Safety
    /// The first `count` bytes of the room must have been initialised.
    unsafe fn fill(&mut self, count: usize);

    fn take(&mut self, plaintext: &[u8]) -> io::Result<()>;
}

struct Tls {
    session: Session,
    /// What has been received. Records before `opened` are done with, but for the `plaintext` that is yet to be read.
    incoming: Vec<u8>,
    opened: usize,
    plaintext: Range<usize>,
    /// The most that `incoming` holds.
    read_ahead: usize,
    /// Records for the socket, and how much of them it has taken.
    outgoing: Vec<u8>,
    sent: usize,
}

enum Session {
    Shaking(Box<Handshake>),
    Open(Box<Records>),
    Broken,
}

impl Session {
    /// Takes a whole record. Its plaintext goes to `room` if it fits there, and else stays in it.
    fn absorb(&mut self, record: &mut [u8], room: &mut [u8], outgoing: &mut Vec<u8>) -> io::Result<Opened> {
        let invalid = |error| io::Error::new(ErrorKind::InvalidData, error);
        let mut opened = Opened::InRoom(0);
        *self = match mem::replace(self, Self::Broken) {
            Self::Shaking(mut handshake) => match handshake.absorb(record, outgoing).map_err(invalid)? {
                true => Self::Open(Box::new(handshake.finish().map_err(invalid)?)),
                false => Self::Shaking(handshake),
            },
            Self::Open(mut records) => {
                opened = match records.open_into(record, room)? {
                    Some(length) => Opened::InRoom(length),
                    None => Opened::InRecord(HEADER_LEN..HEADER_LEN + records.open(record)?),
                };
                Self::Open(records)
            }
            Self::Broken => return Err(ErrorKind::InvalidData.into()),
        };
        Ok(opened)
    }
}

/// The first `length` bytes of `room`, or none if it is shorter. The cipher takes only initialised bytes to write to.
/// Zeroing brings them into the cache, where it would have had to fetch them.
fn zeroed(room: &mut [MaybeUninit<u8>], length: usize) -> &mut [u8] {
    let room = room.get_mut(..length).unwrap_or_default();
    room.fill(MaybeUninit::new(0));
    // SAFETY: every byte has just been written.
    unsafe { std::slice::from_raw_parts_mut(room.as_mut_ptr().cast(), room.len()) }
}

/// Where a record's plaintext is.
enum Opened {
    InRoom(usize),
    InRecord(Range<usize>),
}

impl Tls {
    fn drain(&mut self, socket: &mut Quiet) -> io::Result<()> {
        while self.sent < self.outgoing.len() {
            self.sent += socket.write(&self.outgoing[self.sent..])?;
        }
        if self.sent > 0 {
            self.sent = 0;
            self.outgoing.clear();
            SPARE.set(mem::take(&mut self.outgoing));
        }
        Ok(())
    }

    /// Seals the start of `pieces`, and says how much.
    fn seal(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        let records = match &mut self.session {
            Session::Open(records) => records,
            _ => return Err(ErrorKind::NotConnected.into()),
        };
        if self.outgoing.capacity() == 0 {
            self.outgoing = SPARE.take();
        }
        let total = pieces.iter().map(|piece| piece.len()).sum::<usize>().min(BATCH);
        self.outgoing.reserve(total + total.div_ceil(PLAINTEXT_MAX) * OVERHEAD);
        let mut pieces = pieces.iter().map(|piece| &**piece);
        let (mut piece, mut gathered) = (pieces.next().unwrap_or_default(), Vec::new());
        for start in (0..total).step_by(PLAINTEXT_MAX) {
            let length = PLAINTEXT_MAX.min(total - start);
            if let Some(data) = piece.split_off(..length) {
                records.seal(data, &mut self.outgoing);
                continue;
            }
            gathered.clear();
            gathered.reserve(length);
            while gathered.len() < length {
                if piece.is_empty() {
                    piece = pieces.next().expect("they were counted");
                }
                let part = piece.split_off(..piece.len().min(length - gathered.len()));
                gathered.extend_from_slice(part.expect("it is that long"));
            }
            records.seal(&gathered, &mut self.outgoing);
        }
        Ok(total)
    }
}

impl<S: AsFd> Channel<S> {
    pub fn plain(stream: S) -> Self {
        Self { stream, tls: None }
    }

    /// Encrypts all that follows, unless the secret is empty. The TLS handshake runs as the channel is read, and nothing
    /// can be written until it is over.
    pub fn secure(&mut self, key: &Key, greetings: &Greetings, me: Author) {
        if key.is_secret() {
            let mut outgoing = Vec::new();
            let session = Session::Shaking(Box::new(Handshake::begin(key, greetings, me, &mut outgoing)));
            let (incoming, read_ahead) = (Vec::new(), READ_AHEAD);
            let tls = Tls { session, incoming, opened: 0, plaintext: 0..0, read_ahead, outgoing, sent: 0 };
            self.tls = Some(Box::new(tls));
        }
    }

    pub fn is_encrypted(&self) -> bool {
        self.tls.is_some()
    }

    pub fn is_handshaking(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| matches!(tls.session, Session::Shaking(_)))
    }

    pub fn set_read_ahead(&mut self, bytes: usize) {
        self.tls.iter_mut().for_each(|tls| tls.read_ahead = bytes.max(tls.read_ahead));
    }

    /// Whether the next read goes to the socket.
    pub fn must_receive(&self) -> bool {
        self.tls.as_ref().is_none_or(|tls| {
            let rest = &tls.incoming[tls.opened..];
            tls.plaintext.is_empty() && records::needed(rest).is_ok_and(|needed| needed > rest.len())
        })
    }

    pub fn needs_flush(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| !tls.outgoing.is_empty())
    }

    /// Opens the next record, or else sends what is waiting and receives more. Says how much plaintext went to `room`;
    /// `None` at the end of the stream.
    pub fn advance(&mut self, room: &mut [u8]) -> io::Result<Option<usize>> {
        let Some(tls) = self.tls.as_mut().filter(|tls| tls.plaintext.is_empty()) else { return Ok(Some(0)) };
        let rest = &mut tls.incoming[tls.opened..];
        if let Some(record) = rest.get_mut(..records::needed(rest)?) {
            let start = tls.opened;
            tls.opened += record.len();
            match tls.session.absorb(record, room, &mut tls.outgoing)? {
                Opened::InRoom(length) => return Ok(Some(length)),
                Opened::InRecord(range) => tls.plaintext = start + range.start..start + range.end,
            }
            return Ok(Some(0));
        }
        tls.drain(&mut Quiet(self.stream.as_fd()))?;
        tls.incoming.drain(..mem::take(&mut tls.opened));
        tls.plaintext = 0..0;
        tls.incoming.reserve_exact(tls.read_ahead - tls.incoming.len());
        let count = retry_on_intr(|| rustix::io::read(&self.stream, spare_capacity(&mut tls.incoming)))?;
        Ok((count > 0).then_some(0))
    }

    /// For a caller that reads the socket itself, and never uses [`Read`]: gives the plaintext in `received` to `recipient`.
    pub fn decrypt(&mut self, mut received: &mut [u8], recipient: &mut impl Recipient) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return recipient.take(received) };
        let Tls { session, incoming: partial, outgoing, .. } = &mut **tls;
        let mut open = |record: &mut [u8]| {
            let room = zeroed(recipient.room(), record.len().saturating_sub(records::OVERHEAD - 1));
            match session.absorb(record, room, outgoing)? {
                // SAFETY: it has written that much.
                Opened::InRoom(count @ 1..) => unsafe { recipient.fill(count) },
                Opened::InRecord(range) if !range.is_empty() => recipient.take(&record[range])?,
                _ => {}
            }
            io::Result::Ok(())
        };
        while !received.is_empty() {
            if partial.is_empty()
                && let Some(record) = received.split_off_mut(..records::needed(received)?)
            {
                open(record)?;
                continue;
            }
            let count = received.len().min(records::needed(partial)? - partial.len());
            partial.extend_from_slice(received.split_off_mut(..count).expect("it is that long"));
            if partial.len() == records::needed(partial)? {
                open(partial)?;
                partial.clear();
            }
        }
        Ok(())
    }
}

impl<S: AsFd> Read for Channel<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let Some(tls) = &mut self.tls else {
                return Ok(retry_on_intr(|| rustix::io::read(&self.stream, &mut *buffer))?);
            };
            if !tls.plaintext.is_empty() {
                let count = (&tls.incoming[tls.plaintext.clone()]).read(buffer)?;
                tls.plaintext.start += count;
                return Ok(count);
            }
            match self.advance(buffer)? {
                Some(0) => {}
                count => return Ok(count.unwrap_or(0)),
            }
        }
    }
}

impl<S: AsFd> Write for Channel<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        let socket = &mut Quiet(self.stream.as_fd());
        let Some(tls) = &mut self.tls else { return socket.write_vectored(pieces) };
        if tls.outgoing.len() >= BATCH {
            tls.drain(socket)?;
        }
        tls.seal(pieces)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.tls.as_mut().map_or(Ok(()), |tls| tls.drain(&mut Quiet(self.stream.as_fd())))
    }
}

/// Writes without raising `SIGPIPE`.
struct Quiet<'a>(BorrowedFd<'a>);

impl Write for Quiet<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        let no_control = &mut SendAncillaryBuffer::default();
        Ok(retry_on_intr(|| rustix::net::sendmsg(self.0, pieces, no_control, SendFlags::NOSIGNAL))?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// An authenticated connection on which a peer's blob store wants a parcel.
pub struct BulkStream(pub(crate) Channel<std::net::TcpStream>);

impl BulkStream {
    pub(crate) fn new(Channel { stream, tls }: Channel<mio::net::TcpStream>) -> Self {
        Self(Channel { stream: stream.into(), tls })
    }
}

impl std::fmt::Debug for BulkStream {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.stream.fmt(formatter)
    }
}
