//! Keeps a job whose memory on this machine has been overwritten from doing harm, until it has ended.

use crate::context::Context;
use crate::frame::Frame;
use crate::host::{Host, JobHost};
use crate::ids::*;
use crate::node::Node;
use crate::pool::{Decree, JobDecree};
use crate::share::Share;

/// Has `share` act, if its job is running and its memory can be believed. If that turns out not to be so, nothing that it
/// has said leaves the machine.
pub(super) fn act_unless_corrupt(
    node: &mut Node,
    id: JobId,
    share: &mut Share,
    now: Millis,
    host: &mut dyn Host,
    act: impl FnOnce(&mut Share, &mut Context, &mut dyn JobHost),
) {
    let Some(mut context) = Context::new(node, id, now) else { return };
    let host = host.job(id, &context.job.spec);
    if !host.is_corrupt() {
        act(share, &mut context, host);
    }
    if host.is_corrupt() {
        *share = Share::with_keep(std::mem::take(&mut share.keep));
        node.outbox.frames.retain(|(_, frame)| !matches!(frame, Frame::Job(of, _) if *of == id));
        let is_its =
            |it: &Decree| matches!(it, Decree::Job(of, what) if *of == id && !matches!(what, JobDecree::End(_)));
        node.outbox.proposals.retain(|decree| !is_its(decree));
    }
}
