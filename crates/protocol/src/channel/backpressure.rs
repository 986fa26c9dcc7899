//! Carries [`Backpressure`] from one rank's machine to another's. Agents keep none of it.

use super::End;
use crate::io::frame::StreamFrame;
use crate::membership::context::Context;
use crate::types::backpressure::Backpressure;
use crate::types::ids::Stream;

pub(crate) fn send(context: &mut Context, stream: Stream, word: Backpressure) {
    End::new(context, stream.from, stream.to).send_forward(context, stream, StreamFrame::Backpressure(word));
}
