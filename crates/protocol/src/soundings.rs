//! How a launcher makes sure that it has all that a rank has written to the file service so far.
//!
//! A write to a file is one-way, so a message that follows it can lead to another rank's read getting here first.
//! Before such a read, the launcher asks the writer's machine where its stream ends, and waits for that much.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::frame::JobFrame;
use crate::ids::*;
use crate::streams::Streams;

/// A machine says nothing while the rank replays, and is asked again.
const RETRY: Millis = 50;

struct Sounding {
    serial: u64,
    ask_at: Millis,
    end: Option<(Epoch, Offset)>,
}

#[derive(Default)]
pub(crate) struct Soundings {
    open: BTreeMap<Rank, Sounding>,
    serial: u64,
}

impl Soundings {
    pub fn begin(&mut self, rank: Rank) {
        self.serial += 1;
        self.open.insert(rank, Sounding { serial: self.serial, ask_at: 0, end: None });
    }

    pub fn ask(&mut self, context: &mut Context) {
        for (&rank, sounding) in &mut self.open {
            let Some((epoch, machine)) = context.job.locate(rank) else { continue };
            // The next process may choose afresh where nobody saw, and never write as much.
            sounding.end.take_if(|(answered_by, _)| *answered_by != epoch);
            if sounding.end.is_none() && sounding.ask_at <= context.now {
                sounding.ask_at = context.now + RETRY;
                context.send(machine, JobFrame::Sound { rank, epoch, serial: sounding.serial });
            }
        }
    }

    pub fn handle_end(&mut self, rank: Rank, epoch: Epoch, serial: u64, end: Offset) {
        if let Some(sounding) = self.open.get_mut(&rank).filter(|sounding| sounding.serial == serial) {
            sounding.end.get_or_insert((epoch, end));
        }
    }

    pub fn next_complete(&mut self, streams: &Streams) -> Option<Rank> {
        let is_complete = |rank: &Rank, sounding: &mut Sounding| {
            sounding.end.is_some_and(|(_, end)| streams.delivered(Stream::file_requests(*rank)) >= end)
        };
        self.open.extract_if(.., is_complete).next().map(|(rank, _)| rank)
    }
}
