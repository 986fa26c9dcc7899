//! A rank's direct connections. `protocol/src/channel/direct.rs` says why losing any of this costs only time.

use holdfast_protocol::io::frame::Digest;
use holdfast_protocol::types::checksum::segment_end;
use holdfast_protocol::{Lane, Offset};
use holdfast_shm::{Arena, Note, Port, SharedConnection, descriptors};
use rustix::buffer::spare_capacity;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendFlags};
use rustix::time::ClockId;
use std::io::{self, ErrorKind, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::atomic::Ordering::Relaxed;

use crate::link::{LEFT_WORD, UNHURRIED, inherited, seconds};
use crate::merging::Merging;
use crate::runtime::Runtime;
use crate::sealing::{Opener, Sealer, cipher_features};

/// With new determinants, a payload of this size follows its envelope directly. A smaller one goes with it.
const WORTH_SPLITTING: usize = 16 << 10;
/// So many wanted sockets are simply read. One call finds which of any others have bytes.
const READ_UNPOLLED: usize = 1;

struct Socket {
    descriptor: OwnedFd,
    sealer: Sealer,
    opener: Opener,
}

/// The connection to one peer.
pub(crate) struct Connection {
    /// The index of the peer's stream among the sources.
    source: usize,
    shared: SharedConnection,
    /// None once either side has closed it.
    socket: Option<Box<Socket>>,
    /// The machine's count of dependencies before the last bytes that were left to the agent.
    covered: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Direct {
    /// By the `connection` of a stream's end.
    connections: Vec<Connection>,
    /// Which is looked at next, while any stream may be awaited.
    turn: usize,
    /// Whether the last message to a connected peer went directly. Its answer is then likely to.
    pub is_flowing: bool,
    /// How far this rank's determinants had come when it last counted them as a dependency.
    counted: Option<(Offset, u64)>,
    /// What the cipher has relied on so far.
    features: [u32; 3],
    merging: Merging,
}

/// Which parts of a write may go directly.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Route {
    Agent,
    PayloadOnly(usize),
    Whole(usize),
}

fn take_descriptor() -> Option<OwnedFd> {
    let (mut space, mut byte) = ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [0]);
    let (mut control, flags) = (RecvAncillaryBuffer::new(&mut space), RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC);
    rustix::net::recvmsg(inherited(descriptors::SOCKETS), &mut [IoSliceMut::new(&mut byte)], &mut control, flags)
        .ok()?;
    let RecvAncillaryMessage::ScmRights(mut received) = control.drain().next()? else { return None };
    // The program must get the same numbers on a replay, which has no connections.
    rustix::io::fcntl_dupfd_cloexec(received.next()?, descriptors::FIRST_FREE).ok()
}

fn now() -> f64 {
    seconds(ClockId::Monotonic)
}

impl Socket {
    /// True if the socket has taken all that is sealed.
    fn flush(&mut self) -> io::Result<bool> {
        self.sealer.flush(|bytes| match rustix::net::send(&self.descriptor, bytes, SendFlags::NOSIGNAL) {
            Err(Errno::AGAIN | Errno::INTR) => Ok(0),
            sent => Ok(sent?),
        })
    }

    fn receive(&mut self, offset: Offset) -> io::Result<()> {
        let receive = |buffer: &mut Vec<u8>| match rustix::net::recv(
            &self.descriptor,
            spare_capacity(buffer),
            RecvFlags::empty(),
        ) {
            Ok((0, _)) => Err(ErrorKind::UnexpectedEof.into()),
            Err(Errno::AGAIN | Errno::INTR) => Ok(false),
            received => Ok(received.map(|_| true)?),
        };
        self.opener.advance(offset, receive)
    }
}

impl Connection {
    fn close(&mut self, arena: &Arena) {
        self.shared.close(arena);
        self.socket = None;
    }

    /// Adds bytes to the next record. False if the agent must carry them.
    fn add(&mut self, arena: &Arena, offset: Offset, parts: [&[u8]; 2]) -> bool {
        let has_room = self.socket.as_ref().is_some_and(|it| it.sealer.has_room(parts[0].len() + parts[1].len()));
        if !has_room && !self.send(arena) {
            return false;
        }
        let Some(socket) = &mut self.socket else { return false };
        match socket.flush() {
            Ok(true) => socket.sealer.add(offset, parts),
            Ok(false) => return false,
            Err(_) => self.close(arena),
        }
        self.socket.is_some()
    }

    /// Sends what has been added. False if the agent must carry it.
    fn send(&mut self, arena: &Arena) -> bool {
        let Some(socket) = &mut self.socket else { return false };
        let Some(sealed) = socket.sealer.seal().transpose() else { return true };
        match sealed.and_then(|range| Ok(socket.flush()?.then_some(range))) {
            Ok(Some(range)) => self.shared.note_sent(arena, &range),
            Ok(None) => return false,
            Err(_) => self.close(arena),
        }
        self.socket.is_some()
    }

    /// Opens the record at `offset`, if it has been received or, with `reads_socket`, can be.
    fn receive(&mut self, arena: &Arena, offset: Offset, reads_socket: bool) {
        let Some(socket) = &mut self.socket else { return };
        let mut advance =
            || if reads_socket { socket.receive(offset) } else { socket.opener.advance(offset, |_| Ok(false)) };
        if !self.shared.is_open(arena) || advance().is_err() {
            self.close(arena);
        }
    }

    /// Whether it has a socket, and no record is open.
    fn is_silent(&self) -> bool {
        self.socket.as_ref().is_some_and(|socket| socket.opener.record().1.is_empty())
    }

    /// What has been received from `offset` on, without a gap.
    #[inline]
    fn bytes_at(&self, offset: Offset) -> &[u8] {
        let (start, bytes) = self.socket.as_ref().map_or((0, &[][..]), |socket| socket.opener.record());
        offset.checked_sub(start).and_then(|read| bytes.get(read as usize..)).unwrap_or_default()
    }
}

impl Direct {
    pub fn descriptors(&self) -> impl Iterator<Item = RawFd> + '_ {
        self.connections.iter().filter_map(|connection| Some(connection.socket.as_ref()?.descriptor.as_raw_fd()))
    }

    /// The next bytes to each peer go through the agent, and so tell it where this rank's saved checkpoint stands.
    pub fn after_snapshot(&mut self) {
        self.counted = None;
    }

    /// The sockets were the captured process's, and their numbers may be others' now.
    pub fn after_restore(&mut self) {
        self.connections.drain(..).filter_map(|it| it.socket).for_each(|socket| std::mem::forget(socket.descriptor));
        *self = Direct { features: self.features, ..Direct::default() };
    }

    #[inline]
    pub fn bytes_at(&self, connection: Option<usize>, offset: Offset) -> &[u8] {
        connection.map_or(&[], |index| self.connections[index].bytes_at(offset))
    }

    pub fn is_open(&self, connection: Option<usize>) -> bool {
        connection.is_some_and(|index| self.connections[index].socket.is_some())
    }

    /// Sends or holds bytes that the sender log is about to show from `offset`. False if the agent must carry them.
    pub fn send(&mut self, arena: &Arena, index: usize, offset: Offset, parts: [&[u8]; 2]) -> bool {
        let is_nonblocking = UNHURRIED.load(Relaxed) && !parts[0].is_empty();
        if is_nonblocking {
            LEFT_WORD.store(true, Relaxed);
        }
        let mut came_at = None;
        self.merging.come_back(|| *came_at.insert(now()));
        let holds = self.merging.holds(index, parts[0].len() + parts[1].len(), is_nonblocking);
        let connection = &mut self.connections[index];
        let is_taken = connection.add(arena, offset, parts) && (holds || connection.send(arena));
        self.merging.leave(|| came_at.filter(|_| holds).unwrap_or_else(now));
        is_taken
    }

    /// Whether the agent still looks at what is sent on the connection.
    pub fn is_followed(&self, arena: &Arena, index: usize) -> bool {
        self.connections[index].shared.is_open(arena)
    }
}

impl Runtime {
    /// Takes the socket that the agent has passed with this mail.
    pub fn add_connection(&mut self, peer: u32, shared: SharedConnection, sealing: &[u8; 16], opening: &[u8; 16]) {
        let port = Port { peer, lane: Lane::Data };
        let (source, features) = (self.ports.sources.index(port), cipher_features());
        let is_able = features.iter().zip(self.direct.features).all(|(has, needs)| has & needs == needs);
        let socket = take_descriptor().filter(|_| is_able).map(|descriptor| {
            self.direct.features = features;
            Box::new(Socket { descriptor, sealer: Sealer::new(sealing), opener: Opener::new(opening) })
        });
        if socket.is_none() {
            shared.close(&self.link.arena);
        }
        let connection = Connection { source, shared, socket, covered: None };
        if let Some(index) = self.ports.sources.all[source].connection {
            let earlier = std::mem::replace(&mut self.direct.connections[index], connection);
            earlier.shared.heads().into_iter().for_each(|head| self.link.note_unheeded(&Note::Left(head.tape)));
        } else {
            self.ports.sources.all[source].connection = Some(self.direct.connections.len());
            self.direct.connections.push(connection);
        }
    }

    /// Decides how the next write to `port` goes. Every write must ask, since it may pass determinants on.
    #[inline]
    pub fn route(&mut self, port: Port, payload: usize) -> Route {
        let (arena, direct) = (&self.link.arena, &mut self.direct);
        let determinants = (self.journal.offset, self.journal.published);
        if direct.counted.replace(determinants) != Some(determinants) && self.link.ticket.journal.is_some() {
            arena.count_dependency();
        }
        if direct.connections.is_empty() {
            return Route::Agent;
        }
        let connection = self.ports.sources.find(port).and_then(|source| source.connection);
        let Some(index) = connection.filter(|_| direct.is_open(connection)) else { return Route::Agent };
        let count = arena.dependencies();
        direct.is_flowing = direct.connections[index].covered.replace(count) == Some(count);
        match payload {
            _ if direct.is_flowing => Route::Whole(index),
            WORTH_SPLITTING.. => Route::PayloadOnly(index),
            _ => Route::Agent,
        }
    }

    /// Sends all that is held back. Whatever may take long begins with this.
    #[inline]
    pub fn end_bursts(&mut self) {
        if !self.direct.merging.is_idle() {
            self.send_held();
        }
    }

    fn send_held(&mut self) {
        self.direct.merging.come_back(now);
        while let Some(index) = self.direct.merging.end_burst() {
            let connection = &mut self.direct.connections[index];
            if !connection.send(&self.link.arena) {
                self.link.note(&Note::Wrote(self.ports.sources.all[connection.source].port));
            }
        }
    }

    /// Looks at the socket of `source`; and unless that is all that is awaited, at one other.
    #[inline]
    pub fn receive(&mut self, source: Option<usize>) {
        if self.direct.connections.is_empty() {
            return;
        }
        self.end_bursts();
        source
            .and_then(|at| self.ports.sources.all[at].connection)
            .into_iter()
            .for_each(|index| self.receive_on(index));
        if source.is_none() || self.ports.is_watchful() {
            let (count, turn) = (self.direct.connections.len(), self.direct.turn);
            let open = (1..=count).map(|step| (turn + step) % count).find(|at| self.direct.is_open(Some(*at)));
            self.direct.turn = open.inspect(|index| self.receive_on(*index)).unwrap_or(turn);
        }
    }

    /// Looks at the sockets of all `wanted` sources.
    pub fn receive_all(&mut self, wanted: &dyn Fn(Port) -> bool) {
        self.end_bursts();
        let connections = &mut self.direct.connections;
        let (arena, sources, mut silent) = (&self.link.arena, &self.ports.sources.all, Vec::new());
        let mut all = connections.iter_mut().filter(|it| it.socket.is_some() && wanted(sources[it.source].port));
        all.by_ref().take(READ_UNPOLLED).for_each(|it| it.receive(arena, sources[it.source].offset, true));
        for connection in all {
            connection.receive(arena, sources[connection.source].offset, false);
            silent.extend(connection.is_silent().then_some(connection));
        }
        if silent.is_empty() {
            return;
        }
        let sockets = silent.iter().flat_map(|it| &it.socket);
        let mut polled = Vec::from_iter(sockets.map(|it| PollFd::new(&it.descriptor, PollFlags::IN)));
        let has_failed = rustix::event::poll(&mut polled, Some(&Timespec::default())).is_err();
        let stirred = Vec::from_iter(polled.iter().map(|it| has_failed || !it.revents().is_empty()));
        for (connection, _) in silent.into_iter().zip(stirred).filter(|(_, has_stirred)| *has_stirred) {
            connection.receive(arena, sources[connection.source].offset, true);
        }
    }

    /// The `wanted` peers whose sockets had no unread record when they were last looked at.
    pub fn silent_peers(&self, wanted: &dyn Fn(Port) -> bool) -> Vec<u32> {
        let ports =
            self.direct.connections.iter().filter(|it| it.is_silent()).map(|it| self.ports.sources.all[it.source].port);
        ports.filter(|port| wanted(*port)).map(|port| port.peer).collect()
    }

    fn receive_on(&mut self, index: usize) {
        let connection = &mut self.direct.connections[index];
        connection.receive(&self.link.arena, self.ports.sources.all[connection.source].offset, true);
    }

    /// Fills the start of `into` with what has been received directly from `source`, and says how much that is.
    pub fn read_directly(&mut self, source: usize, into: &mut [u8]) -> usize {
        let (arena, end) = (&self.link.arena, &mut self.ports.sources.all[source]);
        let Some(connection) = end.connection.map(|index| &mut self.direct.connections[index]) else { return 0 };
        let bytes = connection.bytes_at(end.offset);
        let count = bytes.len().min(into.len()).min((segment_end(end.offset) - end.offset) as usize);
        // Before the claim, so that the agent has a digest of all that it finds read when it closes the fence.
        if count > 0 && self.link.ticket.journal.is_some() {
            // The agent's crate would remember having found AVX-512, which the rank's next machine may lack.
            let mut crc = crc64fast::Digest::new();
            crc.write(&bytes[..count]);
            let digest = Digest { start: end.offset, length: count as u32, checksum: crc.sum64() };
            connection.shared.note_digest(arena, &digest);
        }
        if count == 0 || !connection.shared.claim(arena, end.offset + count as u64) {
            connection.socket.take_if(|_| count > 0);
            return 0;
        }
        into[..count].copy_from_slice(&connection.bytes_at(end.offset)[..count]);
        end.offset += count as u64;
        if connection.shared.must_report(arena, end.offset) {
            self.link.note(&Note::Consumed(end.port));
        }
        count
    }
}
