//! Keeps a job whose memory on this machine has been overwritten from doing harm, until it has ended.

use crate::cluster::{JobLogEntry, LogEntry};
use crate::io::frame::Frame;
use crate::io::host::{Host, JobHost};
use crate::membership::context::Context;
use crate::membership::node::Node;
use crate::shard::JobShard;
use crate::types::ids::*;

/// Has `share` act, if its job is running and its memory can be believed. If that turns out not to be so, nothing that it
/// has said leaves the machine.
pub(super) fn act_unless_corrupt(
    node: &mut Node,
    id: JobId,
    share: &mut JobShard,
    now: Millis,
    host: &mut dyn Host,
    act: impl FnOnce(&mut JobShard, &mut Context, &mut dyn JobHost),
) {
    let Some(mut context) = Context::new(node, id, now) else { return };
    let host = host.job(id, &context.job.spec);
    if !host.is_corrupt() {
        act(share, &mut context, host);
    }
    if host.is_corrupt() {
        *share = JobShard::with_keep(std::mem::take(&mut share.keep));
        node.outbox.frames.retain(|(_, frame)| !matches!(frame, Frame::Job(of, _) if *of == id));
        let is_its =
            |it: &LogEntry| matches!(it, LogEntry::Job(of, what) if *of == id && !matches!(what, JobLogEntry::End(_)));
        node.outbox.proposals.retain(|log_entry| !is_its(log_entry));
    }
}
