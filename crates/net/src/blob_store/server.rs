//! The sending end of a transfer.

use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};

use super::compression::{self, Meter, NetworkCost};
use super::delta::{self, Encoder};
use super::direct::Aligned;
use super::pace::RightOfWay;
use super::parcel::{Checksum, Parcel, STEP};
use super::protocol::{self, Answer, Order, QUEUED_EVERY};
use super::{PullError, pace};
use crate::channel::Channel;
use crate::records::PLAINTEXT_MAX;
use crate::worker::{self, lock};

/// Transfers that are not urgent and are served at once.
const SERVING_MAX: usize = 4;
/// How long a puller may take nothing. It is longer than the puller's own patience, as it covers the puller's disk.
pub(super) const PATIENCE: Duration = Duration::from_secs(10);

/// Whoever wants a stored parcel is short of a copy, and must not queue behind transfers that give way.
#[derive(Default)]
pub(super) struct Turnstiles {
    published: Turnstile,
    stored: Turnstile,
}

/// Lets a few transfers run at a time, in order of arrival.
#[derive(Default)]
struct Turnstile {
    /// The last ticket given out, and those present. The first `SERVING_MAX` run.
    line: Mutex<(u64, VecDeque<u64>)>,
    moved: Condvar,
}

struct Ticket<'a>(&'a Turnstile, u64);

impl Turnstile {
    /// Waits for a turn, and keeps telling the puller so.
    fn enter(&self, stream: &mut impl Write) -> io::Result<Ticket<'_>> {
        let ticket = {
            let (last, present) = &mut *lock(&self.line);
            *last += 1;
            present.push_back(*last);
            Ticket(self, *last)
        };
        loop {
            let behind =
                |(_, present): &mut (u64, VecDeque<u64>)| !present.iter().take(SERVING_MAX).any(|t| *t == ticket.1);
            let waited = self.moved.wait_timeout_while(lock(&self.line), QUEUED_EVERY, behind);
            if !waited.map(|(_, wait)| wait.timed_out()).expect("a worker thread panicked") {
                return Ok(ticket);
            }
            Answer::Queued.write(stream)?;
        }
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        lock(&self.0.line).1.retain(|ticket| *ticket != self.1);
        self.0.moved.notify_all();
    }
}

/// Serves one order. A failure needs no report: the puller sees it too.
pub(super) fn serve(
    stream: &mut Channel<TcpStream>,
    turnstiles: &Turnstiles,
    right_of_way: &RightOfWay,
    network: &NetworkCost,
    find: impl FnOnce(&str) -> Result<Arc<Parcel>, PullError>,
) -> io::Result<()> {
    stream.stream.set_nonblocking(false)?;
    stream.stream.set_read_timeout(Some(PATIENCE))?;
    stream.stream.set_write_timeout(Some(PATIENCE))?;
    let order = Order::read(&mut *stream)?;
    let arrived = Instant::now();
    let parcel = match find(&order.name) {
        Ok(parcel) => parcel,
        Err(PullError::Missing) => return Answer::Missing.write(stream),
        Err(PullError::Corrupt) => return Answer::Corrupt.write(stream),
        Err(PullError::Unreadable) => return Answer::Unreadable.write(stream),
        Err(other) => return Err(io::Error::other(other)),
    };
    let age = || order.age + arrived.elapsed();
    let turnstile = if parcel.is_stored() { &turnstiles.stored } else { &turnstiles.published };
    let _turn = if order.urgent { None } else { Some(turnstile.enter(stream)?) };
    let quick = order.urgent || order.hasty;
    if !quick {
        pace::limit_queueing(&stream.stream);
    }
    Answer::Length(parcel.length).write(stream)?;

    let encoder = match parcel.length >= delta::LENGTH_MIN {
        true => Encoder::for_parcel(&parcel, protocol::read_hashes(&mut *stream, parcel.length)?, network),
        false => None,
    };
    let (checksum, meter) = (Checksum::new(&order.name), Meter::new(network));
    let mut transfer = Transfer { parcel: &parcel, offset: 0, buffer: None, checksum, encoder, meter };
    worker::repeat(pace::polite_until(quick, parcel.is_stored(), age(), parcel.length), || {
        if transfer.offset == parcel.length || parcel.is_withdrawn() {
            return Ok(false);
        }
        if pace::can_wait(order.urgent, age(), parcel.length) && !parcel.is_stored() && right_of_way.wait() {
            return Answer::Queued.write(stream).map(|()| true);
        }
        transfer.send_step(stream).map(|()| transfer.offset < parcel.length)
    })?;
    if transfer.offset == parcel.length {
        stream.read_exact(&mut [0])?;
    }
    parcel.vouch(&transfer.checksum).map_or(Answer::Missing, Answer::Checksum).write(stream)
}

struct Transfer<'a> {
    parcel: &'a Parcel,
    offset: u64,
    /// For bytes that do not lie in our memory in one piece.
    buffer: Option<Aligned>,
    checksum: Checksum,
    encoder: Option<Encoder<'a>>,
    meter: Meter<'a>,
}

impl Transfer<'_> {
    fn send_step(&mut self, stream: &mut Channel<TcpStream>) -> io::Result<()> {
        let (parcel, offset) = (self.parcel, self.offset);
        let length = (parcel.length - offset).min(STEP as u64) as usize;
        let direct = parcel.file().filter(|_| !stream.is_encrypted() && self.encoder.is_none());
        // Once another transfer has finished the sum, ours is not needed and will not be used.
        let hashing = !parcel.has_checksum();
        let mut hash = |bytes| self.checksum.add(if hashing { bytes } else { &[] });
        let bytes = match parcel.in_place(offset, length) {
            Some(bytes) => bytes,
            None if hashing || direct.is_none() => {
                let buffer = self.buffer.get_or_insert_with(|| Aligned::new(length));
                parcel.read(offset, &mut buffer[..length]).inspect_err(|error| {
                    let may_pass = error.raw_os_error() == Some(libc::EIO);
                    drop(if may_pass { Answer::Unreadable } else { Answer::Corrupt }.write(stream));
                })?;
                &buffer[..length]
            }
            None => &[],
        };
        let delta = self.encoder.as_mut().map(|encoder| encoder.encode(bytes));
        let began = compression::processor_time();
        if let Some(delta) = delta {
            protocol::write_delta(stream, delta)?;
        } else if let Some(file) = direct {
            Answer::Step.write(stream)?;
            send_file(&stream.stream, file, offset, length)?;
        } else {
            Answer::Step.write(stream)?;
            // A record at a time, so that the hash finds it in the nearest cache.
            for piece in bytes.chunks(if stream.is_encrypted() { PLAINTEXT_MAX } else { STEP }) {
                prefetch_after(piece);
                stream.write_all(piece)?;
                hash(piece);
            }
            stream.flush()?;
        }
        self.meter.sent(&stream.stream, delta.map_or(length, |delta| delta.literals.len()), began);
        if delta.is_some() || direct.is_some() {
            hash(bytes);
        }
        self.offset += length as u64;
        Ok(())
    }
}

/// Starts on each page of the next record, since the processor's own prefetching stops at the end of a page.
fn prefetch_after(piece: &[u8]) {
    for line in (0..256).step_by(64) {
        for page in (0..PLAINTEXT_MAX).step_by(4096) {
            // SAFETY: a prefetch neither faults nor changes anything, whatever the address.
            unsafe { _mm_prefetch::<_MM_HINT_T1>(piece.as_ptr_range().end.wrapping_add(page + line).cast()) };
        }
    }
}

/// Sends a part of a file without copying it.
fn send_file(stream: &TcpStream, file: &File, mut offset: u64, length: usize) -> io::Result<()> {
    let end = offset + length as u64;
    while offset < end {
        let left = (end - offset) as usize;
        if rustix::io::retry_on_intr(|| rustix::fs::sendfile(stream, file, Some(&mut offset), left))? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}
