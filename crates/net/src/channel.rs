//! A socket that is encrypted or not. It blocks, or reports `WouldBlock`, as the socket does.

use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};

use rustix::buffer::spare_capacity;
use rustix::io::retry_on_intr;
use rustix::net::{SendAncillaryBuffer, SendFlags};
use rustls::Connection;

use crate::handshake::{Author, Greetings, Key};

/// The most ciphertext that waits for the socket, and that one `read` takes from it.
const OUTGOING_MAX: usize = 320 << 10;
const INCOMING_MAX: usize = 256 << 10;

/// What is written to an encrypted channel leaves only with [`Write::flush`].
pub(crate) struct Channel<S> {
    pub stream: S,
    tls: Option<Box<Tls>>,
}

struct Tls {
    session: Connection,
    /// Ciphertext that [`Read::read`] has received, and how much of it the session has taken.
    incoming: Vec<u8>,
    taken: usize,
}

impl<S: AsFd> Channel<S> {
    pub fn plain(stream: S) -> Self {
        Self { stream, tls: None }
    }

    /// Encrypts all that follows, unless the secret is empty. The TLS handshake runs as the channel is used.
    pub fn secure(&mut self, key: &Key, greetings: &Greetings, me: Author) {
        if key.is_secret() {
            let mut session = crate::tls::session(key, greetings, me);
            session.set_buffer_limit(Some(OUTGOING_MAX));
            self.tls = Some(Box::new(Tls { session, incoming: Vec::new(), taken: 0 }));
        }
    }

    pub fn is_encrypted(&self) -> bool {
        self.tls.is_some()
    }

    pub fn is_handshaking(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.session.is_handshaking())
    }

    pub fn needs_flush(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.session.wants_write())
    }

    /// Sends what the session has to say, then gives it more input. False at the end of the stream.
    pub fn advance(&mut self) -> io::Result<bool> {
        self.flush()?;
        let Some(tls) = &mut self.tls else { return Ok(true) };
        if tls.taken == tls.incoming.len() {
            tls.taken = 0;
            tls.incoming.clear();
            tls.incoming.reserve_exact(INCOMING_MAX);
            if retry_on_intr(|| rustix::io::read(&self.stream, spare_capacity(&mut tls.incoming)))? == 0 {
                return Ok(false);
            }
        }
        tls.taken += absorb(&mut tls.session, &tls.incoming[tls.taken..])?;
        Ok(true)
    }

    /// For a caller that reads the socket itself: passes the plaintext in `received` to `consume`.
    pub fn decrypt(&mut self, mut received: &[u8], mut consume: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return consume(received) };
        while !received.is_empty() {
            received = &received[absorb(&mut tls.session, received)?..];
            let mut reader = tls.session.reader();
            while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
                let count = plaintext.len();
                consume(plaintext)?;
                reader.consume(count);
            }
        }
        Ok(())
    }
}

/// Gives the session the start of `ciphertext`, and says how much it took.
fn absorb(session: &mut Connection, mut ciphertext: &[u8]) -> io::Result<usize> {
    let count = session.read_tls(&mut ciphertext)?;
    session.process_new_packets().map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
    // It takes nothing once the peer has closed the session.
    if count == 0 { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(count) }
}

impl<S: AsFd> Read for Channel<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let Some(tls) = &mut self.tls else {
                return Ok(retry_on_intr(|| rustix::io::read(&self.stream, &mut *buffer))?);
            };
            match tls.session.reader().read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return result,
            }
            if !self.advance()? {
                return Ok(0);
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
        match tls.session.writer().write_vectored(pieces)? {
            0 => drain(&mut tls.session, socket).and_then(|()| tls.session.writer().write_vectored(pieces)),
            count => Ok(count),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.tls.as_mut().map_or(Ok(()), |tls| drain(&mut tls.session, &mut Quiet(self.stream.as_fd())))
    }
}

fn drain(session: &mut Connection, socket: &mut Quiet) -> io::Result<()> {
    while session.wants_write() {
        session.write_tls(socket)?;
    }
    Ok(())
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

/// An authenticated connection on which a peer's depot wants a parcel.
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
