//! Prints one lane of all ranks, on a thread of its own.

use std::io;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use holdfast_files::may_pass;
use holdfast_protocol::Lane;
use rustix::io::Errno;

use crate::lines::{Chunk, Lines};
use crate::mailbox::{Mail, Remote};

const BLOCKED_AFTER: Duration = Duration::from_secs(1);

/// How often a full disk is tried.
pub(crate) const RETRY_EVERY: Duration = Duration::from_millis(250);

/// Is given the error of a write. If that may pass, it pauses the job, waits a little and says to try again.
pub type Retry<'a> = &'a mut dyn FnMut(io::Error) -> io::Result<()>;

/// Whether a write may work once somebody has freed some space.
pub(crate) fn lacks_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// What to tell the user after the error that pauses a job.
pub(crate) fn advice(lacks_room: bool) -> &'static str {
    if lacks_room { "free some space on that disk" } else { "put that right, and the job goes on" }
}

/// Where the job's stdout or stderr goes.
pub trait Sink: Send {
    /// Takes as long as it needs. Afterwards the ranks are free to forget these bytes. An error stops the launcher,
    /// so a write that fails is first put to `retry`.
    fn publish(&mut self, chunks: &[Chunk], retry: Retry) -> io::Result<()>;

    /// Whether it retries only writes to files, and no other launcher could print the rest. Any error that may pass
    /// then pauses the job.
    fn waits_for_storage(&self) -> bool {
        false
    }

    /// Makes all that it has taken durable, as the session ends.
    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) struct Printer {
    pub lines: Lines,
    /// Bounded by the streams' windows, which open only as chunks are printed.
    queue: Sender<Vec<Chunk>>,
    thread: Option<JoinHandle<()>>,
    patience: Sender<()>,
    /// Why the lines that were last handed over cannot be written for now.
    pub no_room: Option<String>,
    /// The job is over, and what is printed no longer counts towards the ranks' streams.
    pub has_ended: bool,
    /// How many chunks the thread has yet to print, and since when it has printed none.
    handed_over: (usize, Instant),
}

impl Printer {
    pub fn start(lane: Lane, mut sink: Box<dyn Sink>, session: Remote) -> Printer {
        let (queue, batches) = channel::<Vec<Chunk>>();
        // Nothing is sent: it is dropped when the session is over.
        let (patience, impatient) = channel::<()>();
        let thread = std::thread::spawn(move || {
            let waits_for_storage = sink.waits_for_storage();
            while let Ok(mut chunks) = batches.recv() {
                chunks.extend(batches.try_iter().flatten());
                let mut retry = |error: io::Error| {
                    let may_pass =
                        lacks_room(&error) || waits_for_storage && Errno::from_io_error(&error).is_none_or(may_pass);
                    if may_pass {
                        session.post(Mail::NoRoom(lane, format!("{error}; {}", advice(lacks_room(&error)))));
                    }
                    let waits = may_pass && impatient.recv_timeout(RETRY_EVERY) == Err(RecvTimeoutError::Timeout);
                    if waits { Ok(()) } else { Err(error) }
                };
                if let Err(error) = sink.publish(&chunks, &mut retry) {
                    return session.post(Mail::CannotPrint(error));
                }
                session.post(Mail::Printed(lane, chunks));
            }
            if let Err(error) = sink.sync() {
                session.post(Mail::CannotPrint(error));
            }
        });
        Printer {
            lines: Lines::default(),
            queue,
            thread: Some(thread),
            patience,
            no_room: None,
            has_ended: false,
            handed_over: (0, Instant::now()),
        }
    }

    pub fn printed(&mut self, rank: u32, length: usize, now: Instant) {
        self.lines.printed(rank, length);
        self.handed_over = (self.handed_over.0.saturating_sub(1), now);
        self.no_room = None;
    }

    /// Whether a write has lasted so long that nobody seems to be reading.
    pub fn is_blocked(&self) -> bool {
        self.handed_over.0 > 0 && self.no_room.is_none() && self.handed_over.1.elapsed() >= BLOCKED_AFTER
    }

    /// Hands over the lines that are ready.
    pub fn flush(&mut self, now: Instant) {
        let chunks = self.lines.take(now);
        if !chunks.is_empty() {
            let (count, since) = self.handed_over;
            self.handed_over = (count + chunks.len(), if count == 0 { now } else { since });
            // If the thread has stopped, it has said why.
            self.queue.send(chunks).ok();
        }
    }

    /// Lets the ranks' unfinished lines go, and after them `late`, which is no part of their streams.
    pub fn end_with(&mut self, late: &[u8]) {
        self.lines.finish_all();
        if !late.is_empty() {
            self.has_ended = true;
            self.lines.push(0, late);
            self.lines.finish_all();
        }
    }

    /// Waits until all that was handed over is printed.
    pub fn finish(&mut self) {
        self.flush(Instant::now());
        (self.queue, self.patience) = (channel().0, channel().0);
        self.thread.take().into_iter().for_each(|thread| thread.join().expect("a panic aborts"));
    }
}
