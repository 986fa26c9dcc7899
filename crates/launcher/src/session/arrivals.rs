//! Hands what has come from the ranks to the printers and the file service, and counts what is published.

use std::time::Instant;

use holdfast_protocol::{Lane, Rank, Stream};

use super::Session;
use crate::lines::Chunk;

impl Session {
    fn publish(&mut self, stream: Stream, length: u64) {
        self.newly_published.insert(stream, self.tapes.publish(stream, length));
    }

    pub(super) fn printed(&mut self, lane: Lane, Chunk { rank, bytes }: Chunk) {
        let stream = Stream::to_launcher(Rank(rank), lane);
        let (start, printer) =
            (self.tapes.published(stream), if lane == Lane::Stdout { &mut self.stdout } else { &mut self.stderr });
        if printer.has_ended {
            return;
        }
        printer.printed(rank, bytes.len(), Instant::now());
        self.publish(stream, bytes.len() as u64);
        if let Some(archive_publisher) = self.archive_publisher.as_mut().filter(|_| lane == Lane::Stdout) {
            archive_publisher.echoes.printed(rank, start, bytes);
        }
    }

    pub(super) fn print(&mut self, stream: Stream, bytes: Vec<u8>) {
        if stream.lane == Lane::Stderr {
            return self.stderr.lines.push(stream.from.0, &bytes);
        }
        let sifted = match &mut self.archive_publisher {
            Some(archive_publisher) => archive_publisher.sift(stream, bytes),
            None => Ok((0, bytes)),
        };
        let (repeated, new) = match sifted {
            Ok(sifted) => sifted,
            Err(error) => return self.give_up(format!("cannot note the lines that are not printed again: {error}")),
        };
        if repeated > 0 {
            self.publish(stream, repeated);
        }
        self.stdout.lines.push(stream.from.0, &new);
    }

    pub(super) fn take_arrivals(&mut self) {
        let arrivals = self.tapes.take_arrivals();
        arrivals.iter().for_each(|(stream, bytes)| *self.arrived.entry(*stream).or_default() += bytes.len() as u64);
        let mut all = std::mem::take(&mut self.shortage.requests).into_iter().chain(arrivals).peekable();
        while let Some((stream, mut bytes)) = all.next() {
            // Those that have waited for room have come in several turns.
            while let Some((_, more)) = all.next_if(|(next, _)| *next == stream && stream.lane == Lane::Files) {
                bytes.extend(more);
            }
            match stream.lane {
                _ if !self.is_on_record() => self.shortage.requests.push((stream, bytes)),
                Lane::Files if self.files.no_room().is_some() || self.writing.is_none() => {
                    self.shortage.requests.push((stream, bytes))
                }
                Lane::Stdout | Lane::Stderr => self.held_output.chunks.push_back((stream, bytes)),
                Lane::Files => {
                    self.files.feed(stream.from.0, &bytes);
                    self.tapes.publish(stream, bytes.len() as u64);
                }
                // An exit is never called published, so its rank keeps it for any later launcher.
                Lane::Exit => self.exits.feed(stream.from, &bytes),
                Lane::Data | Lane::Ack => unreachable!("{stream:?} runs between ranks"),
            }
        }
    }
}
