//! Fetches the surviving ranks' last stdout and stderr, if the pool has ended an unprotected job at a loss.

use std::time::Duration;

use holdfast_protocol::cluster::{Ending, Protect};
use holdfast_protocol::{JobId, Lane, Offset};
use holdfast_wire::{Error, OutputPiece, Request, Response, request};

use super::Session;

const TIMEOUT: Duration = Duration::from_secs(5);
const ASK_AGAIN: Duration = Duration::from_millis(50);
const MACHINES_AT_ONCE: usize = 32;

/// With false if there may be more.
fn fetch(address: &str, secret: &[u8], job: JobId) -> (Vec<OutputPiece>, bool) {
    let (mut pieces, mut waited) = (Vec::new(), Duration::ZERO);
    loop {
        match request(address, secret, &Request::TakeOutput(job), TIMEOUT) {
            Ok(Response::Output(piece)) => pieces.push(piece),
            Err(Error::Refused(_)) if waited < TIMEOUT => {
                std::thread::sleep(ASK_AGAIN);
                waited += ASK_AGAIN;
            }
            last => return (pieces, last.is_ok()),
        }
    }
}

impl Session {
    pub(super) fn salvage_output(&mut self, ending: &Ending) {
        let is_cut_short = ending.code == 1 && self.launcher.ending() != Some(ending);
        let Some((id, _)) = self.launcher.job().filter(|(_, job)| is_cut_short && job.spec.protect == Protect::None)
        else {
            return;
        };
        self.take_arrivals();
        self.print_held(self.held_output.chunks.len());
        let machines = Vec::from_iter(self.launcher.pool().members.live.values().map(|it| it.spec.clone()));
        for machines in machines.chunks(MACHINES_AT_ONCE) {
            let fetched = std::thread::scope(|scope| {
                let threads =
                    Vec::from_iter(machines.iter().map(|it| scope.spawn(|| fetch(&it.address, &self.secret, id))));
                Vec::from_iter(threads.into_iter().map(|thread| thread.join().expect("a panic aborts")))
            });
            for (machine, (pieces, is_whole)) in machines.iter().zip(fetched) {
                pieces.into_iter().for_each(|piece| self.take_piece(piece));
                (!is_whole).then(|| {
                    self.chronicle.warn(format!("the last output from machine {} may be missing", machine.name))
                });
            }
        }
    }

    fn take_piece(&mut self, (stream, start, bytes): OutputPiece) {
        let arrived = self.arrived.entry(stream).or_default();
        let new = arrived.checked_sub(start).and_then(|known| bytes.get(known as usize..)).unwrap_or_default();
        *arrived += new.len() as Offset;
        let printer = if stream.lane == Lane::Stdout { &mut self.stdout } else { &mut self.stderr };
        printer.lines.push(stream.from.0, new);
    }
}
