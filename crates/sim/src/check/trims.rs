//! Promise 3 with generations in memory: a log is trimmed only as far as a checkpoint of its receiver on some disk has read.

use holdfast_protocol::cluster::{LogEntry, Protect};
use holdfast_protocol::{JobId, Offset, Rank, Stream};
use rustc_hash::FxHashMap;

use super::{Sight, Verdict};

#[derive(Default)]
pub(super) struct Trims {
    /// Every job keeps generations in memory, and so none releases what has merely been read.
    applies: Option<bool>,
    durable: FxHashMap<(JobId, Stream), Offset>,
}

impl Trims {
    pub fn see(&mut self, sight: &Sight) -> Verdict {
        match *sight {
            Sight::Decreed { log_entry: LogEntry::Submit(spec), .. } => {
                self.applies =
                    Some(self.applies != Some(false) && spec.generations_in_memory && spec.protect == Protect::Log);
            }
            _ if self.applies != Some(true) => {}
            Sight::Durable { job, manifest, .. } => {
                for &(stream, offset) in &manifest.received {
                    let read = self.durable.entry((job, stream)).or_default();
                    *read = offset.max(*read);
                }
            }
            Sight::Trimmed { job, stream, offset }
                if stream.to != Rank::LAUNCHER && self.durable.get(&(job, stream)).copied().unwrap_or(0) < offset =>
            {
                return Err(format!(
                    "job {job}: {stream:?} is trimmed to {offset}, which no checkpoint on a disk has read"
                ));
            }
            _ => {}
        }
        Ok(())
    }
}
