//! Sending what has passed the gate, as far as the links have room. Streams that find none take turns.

use std::collections::VecDeque;
use std::ops::Range;

use super::Streams;
use super::outbound::Outbound;
use crate::io::host::Tapes;
use crate::marks::mark;
use crate::membership::context::Context;
use crate::types::ids::*;

impl Streams {
    pub fn clear(&mut self, context: &mut Context, tapes: &mut dyn Tapes, stream: Stream, end: Offset) {
        let out = self.outbound.get_mut(&stream).expect("what waits is dropped with its rank");
        out.cleared = out.cleared.max(end);
        self.pump(context, tapes, stream);
    }

    /// Lets `sequel` pass the gate if what came before it has, since it depends on nothing else. Otherwise a rank that
    /// goes from file to file would wait for the disks at each, whenever a neighbour on its machine reads a clock.
    pub fn clear_sequel(
        &mut self,
        context: &mut Context,
        tapes: &mut dyn Tapes,
        stream: Stream,
        sequel: Range<Offset>,
    ) -> bool {
        let is_sending = |out: &Outbound| out.open && out.flow.as_ref().is_some_and(|flow| flow.check.is_done());
        let may_pass = self.outbound.get(&stream).is_some_and(|out| is_sending(out) && sequel.contains(&out.cleared));
        if may_pass {
            mark("a file request follows another past the gate");
            self.clear(context, tapes, stream, sequel.end);
        }
        may_pass
    }

    pub(super) fn pump(&mut self, context: &mut Context, tapes: &mut dyn Tapes, stream: Stream) {
        // A launcher has no outcomes to stamp. It is told what the output has relied on.
        let stamps = if stream.to == Rank::LAUNCHER { (self.relied_on, 0) } else { (self.stamp, self.depends) };
        let out = self.outbound.get_mut(&stream).expect("the caller has seen it");
        if out.awaited_link.is_some() && out.awaited_link == out.end.machine() {
            return;
        }
        match out.pump(context, tapes, stream, stamps) {
            Ok(None) => {}
            Ok(Some(machine)) => {
                out.awaited_link = Some(machine);
                self.awaiting_links.entry(machine).or_default().push_back(stream);
            }
            Err(failure) => self.fail(stream.from, failure),
        }
    }

    /// Lets the streams go on for which links have had no room.
    pub(super) fn refill_links(&mut self, context: &mut Context, tapes: &mut dyn Tapes) {
        for machine in Vec::from_iter(self.awaiting_links.keys().copied()) {
            while self.awaiting_links.get(&machine).is_some_and(|streams| !streams.is_empty())
                && context.room_in_link(machine) > 0
                && let Some(stream) = self.awaiting_links.get_mut(&machine).and_then(VecDeque::pop_front)
            {
                let out = self.outbound.get_mut(&stream);
                if out.and_then(|out| out.awaited_link.take_if(|awaited| *awaited == machine)).is_some() {
                    self.pump(context, tapes, stream);
                }
            }
        }
        self.awaiting_links.retain(|_, streams| !streams.is_empty());
    }
}
