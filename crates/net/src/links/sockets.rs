//! Hands out the caller's tokens, and remembers whose socket each one is.

use std::io::{self, ErrorKind, Read, Write};
use std::ops::Range;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use crate::channel::Channel;

const INTEREST: Interest = Interest::READABLE.add(Interest::WRITABLE);

#[derive(Clone, Copy)]
pub(super) enum Owner {
    Guest(u64),
    Link(u64),
}

/// A registered stream. It must be given back through [`Sockets::release`].
pub(super) struct Socket {
    pub channel: Channel<TcpStream>,
    pub token: Token,
}

impl Socket {
    /// Writes a piece of the handshake, for which a fresh connection always has room.
    pub fn write_whole(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.channel.write(bytes)? == bytes.len() { Ok(()) } else { Err(ErrorKind::WriteZero.into()) }
    }

    /// Reads until `buffer` is full, and never beyond it. `WouldBlock` means that more must arrive first.
    pub fn fill(&mut self, buffer: &mut [u8], filled: &mut usize) -> io::Result<()> {
        while *filled < buffer.len() {
            match self.channel.read(&mut buffer[*filled..])? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                count => *filled += count,
            }
        }
        Ok(())
    }
}

/// A token may be reused while an event for its last socket is pending, so handlers treat events as hints only.
pub(super) struct Sockets {
    pub registry: Registry,
    tokens: Range<usize>,
    owners: Vec<Option<Owner>>,
    free: Vec<usize>,
}

impl Sockets {
    pub fn new(registry: Registry, tokens: Range<usize>) -> Self {
        Self { registry, tokens, owners: Vec::new(), free: Vec::new() }
    }

    pub fn adopt(&mut self, mut stream: TcpStream, owner: Owner) -> io::Result<Socket> {
        let index = self.free.last().copied().unwrap_or(self.owners.len());
        if index >= self.tokens.len() {
            return Err(ErrorKind::QuotaExceeded.into());
        }
        let token = Token(self.tokens.start + index);
        stream.set_nodelay(true)?;
        self.registry.register(&mut stream, token, INTEREST)?;
        if self.free.pop().is_none() {
            self.owners.push(None);
        }
        self.owners[index] = Some(owner);
        Ok(Socket { channel: Channel::plain(stream), token })
    }

    pub fn owner(&self, token: Token) -> Option<Owner> {
        *self.owners.get(token.0.checked_sub(self.tokens.start)?)?
    }

    pub fn transfer(&mut self, socket: &Socket, owner: Owner) {
        self.owners[socket.token.0 - self.tokens.start] = Some(owner);
    }

    /// Has the poll report the socket again if it is still ready. This is how work is put off to the loop's next turn.
    pub fn rearm(&self, socket: &mut Socket) -> io::Result<()> {
        self.registry.reregister(&mut socket.channel.stream, socket.token, INTEREST)
    }

    pub fn release(&mut self, Socket { mut channel, token }: Socket) -> Channel<TcpStream> {
        // Closing is not enough while a forked child holds a copy. A failure leaves only spurious events.
        let _ = self.registry.deregister(&mut channel.stream);
        let index = token.0 - self.tokens.start;
        self.owners[index] = None;
        self.free.push(index);
        channel
    }
}
