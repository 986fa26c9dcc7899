//! A puller's connections, which carry one parcel after another and are read in few, large pieces.
//!
//! A network card joins small packets, and the kernel acknowledges them together. Nothing does that for the giant packets of a tunnel,
//! where an acknowledgement costs both ends nearly as much as one of those. The kernel sends none while unread bytes narrow its
//! window, so such a connection gets a fixed buffer, which is left to fill (journal/bulk-transfer.md).

use std::io::{self, Read};
use std::net::TcpStream;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use crate::channel::Channel;
use crate::handshake::Kind;
use crate::tcp_info::TcpInfo;

/// What tells a tunnel from a card, and from loopback or a path that needs a larger buffer.
const GIANT_PACKET: usize = 16 << 10;
const ROUND_TRIPS: Range<Duration> = Duration::from_micros(200)..Duration::from_millis(60);
const BUFFER: usize = 2 << 20;
/// A pause is as long as so many bytes take to come. A polite sender has only 256 KiB on the way.
const BATCH: u64 = 1 << 20;
const POLITE_BATCH: u64 = 160 << 10;
/// The kernel acknowledges after 40 ms in any case.
const PAUSES: Range<Duration> = Duration::from_micros(500)..Duration::from_millis(30);
/// Well within the time for which a server waits for the next order.
const IDLE_MAX: Duration = Duration::from_secs(2);

/// What a connection was made for. Both ends set up their sockets by whether its transfers are quick.
#[derive(PartialEq)]
pub(super) struct Terms {
    pub address: String,
    pub kind: Kind,
    pub is_quick: bool,
}

pub(super) struct Connection {
    pub channel: Channel<TcpStream>,
    terms: Terms,
    /// The time between two reads of the socket, if its buffer is left to fill.
    pause: Option<Duration>,
    read_at: Instant,
    /// The kernel wakes a read only for so many bytes.
    low_water_mark: usize,
}

fn set_option(socket: &TcpStream, level: libc::c_int, name: libc::c_int, value: usize) -> bool {
    let value = value as libc::c_int;
    // SAFETY: the kernel only reads the value.
    unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), 4) == 0 }
}

/// False if the system allows no buffer of that size. A smaller one could never grow again.
fn fix_buffer(socket: &TcpStream) -> bool {
    let allowed = || std::fs::read_to_string("/proc/sys/net/core/rmem_max").ok()?.trim().parse::<usize>().ok();
    // The kernel doubles what it is given.
    let set = |name| set_option(socket, libc::SOL_SOCKET, name, BUFFER / 2);
    (set(libc::SO_RCVBUFFORCE) || allowed() >= Some(BUFFER / 2) && set(libc::SO_RCVBUF))
        && set_option(socket, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, BUFFER)
}

impl Connection {
    pub fn new(mut channel: Channel<TcpStream>, terms: Terms) -> Self {
        let info = TcpInfo::of(&channel.stream);
        let is_tunnel = info.largest_segment() >= GIANT_PACKET && ROUND_TRIPS.contains(&info.round_trip());
        let pause = (is_tunnel && channel.is_encrypted() && fix_buffer(&channel.stream)).then(|| {
            channel.set_read_ahead(BUFFER);
            PAUSES.end.min(4 * info.round_trip())
        });
        Self { channel, terms, pause, read_at: Instant::now(), low_water_mark: 1 }
    }

    /// Spares wake-ups for fewer `bytes`, which are sure to come. Below that mark the kernel acknowledges every other packet.
    pub fn expect(&mut self, bytes: usize) {
        if self.pause.is_none() && std::mem::replace(&mut self.low_water_mark, bytes) != bytes {
            set_option(&self.channel.stream, libc::SOL_SOCKET, libc::SO_RCVLOWAT, bytes);
        }
    }

    /// The server will send about `coming` bytes before it waits for an answer.
    pub fn read(&mut self, buffer: &mut [u8], coming: u64) -> io::Result<usize> {
        let batch = if self.terms.is_quick { BATCH } else { POLITE_BATCH };
        if let Some(pause) = self.pause.as_mut().filter(|_| coming >= batch && self.channel.must_receive()) {
            std::thread::sleep(pause.saturating_sub(self.read_at.elapsed()));
            let is_long = rustix::io::ioctl_fionread(&self.channel.stream)? >= batch;
            *pause = if is_long { *pause * 3 / 4 } else { *pause * 9 / 8 }.clamp(PAUSES.start, PAUSES.end);
            self.read_at = Instant::now();
        }
        self.channel.read(buffer)
    }
}

/// Connections between two parcels. A new one costs about twenty packets, four round trips and a slow start.
#[derive(Default)]
pub(super) struct Idle(Vec<(Instant, Connection)>);

impl Idle {
    pub fn put(&mut self, connection: Connection) {
        self.0.push((Instant::now(), connection));
    }

    pub fn take(&mut self, terms: &Terms) -> Option<Connection> {
        self.0.retain(|(since, _)| since.elapsed() < IDLE_MAX);
        self.0.iter().rposition(|(_, connection)| connection.terms == *terms).map(|at| self.0.remove(at).1)
    }
}
