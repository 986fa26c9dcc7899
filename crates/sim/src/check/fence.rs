//! Promise 4: once a rank is replaced, nothing from its old process is accepted.
//!
//! A node must refuse it as soon as it knows all that the replacement's machine knew when it started it.

use bytes::Bytes;
use holdfast_protocol::io::frame::{JobFrame, Reply};
use holdfast_protocol::{Epoch, JobId, Rank, Stream, View};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

use super::{Sight, SiteId, Verdict};

#[derive(Default)]
pub(super) struct Fence {
    starts: FxHashMap<(JobId, Rank), Vec<(Epoch, View)>>,
    /// By address, which the bytes keep for as long as they are here.
    arrived: FxHashMap<(SiteId, *const u8), (JobId, Stream, Epoch, Bytes)>,
    /// What has reached replicas' caches, and whether it was unfenced then. If so it may be delivered later, or again.
    cached: BTreeMap<*const u8, (Bytes, Verdict)>,
}

impl Fence {
    pub fn see(&mut self, sight: &Sight) -> Verdict {
        match *sight {
            Sight::Started { job, rank, epoch, views: (_, view), .. } => {
                let starts = self.starts.entry((job, rank)).or_default();
                if starts.iter().any(|(earlier, _)| *earlier == epoch) {
                    return Err(format!("job {job} rank {rank} has two processes under epoch {epoch}"));
                }
                starts.push((epoch, view));
            }
            Sight::Arrived { job, site, stream, epoch, bytes } => {
                self.arrived.insert((site, bytes.as_ptr()), (job, stream, epoch, bytes.clone()));
            }
            Sight::Cached { sender, receiver, site, view, bytes } => {
                let accepts = |process| self.accepts(site, view, process, "messages into its cache");
                let verdict = accepts(sender).and(accepts(receiver));
                self.cached.insert(bytes.as_ptr(), (bytes.clone(), verdict));
            }
            Sight::Delivered { site, view, bytes } => {
                if let Some(verdict) = self.verdict_on_cached(bytes) {
                    return verdict.clone();
                }
                // The start of a frame is left out if the receiver has read that directly.
                let holds =
                    |(at, _): &_, frame: &mut (_, _, _, Bytes)| *at == site && frame.3.as_ptr_range().contains(&bytes);
                let frame =
                    self.arrived.remove(&(site, bytes)).or_else(|| Some(self.arrived.extract_if(holds).next()?.1));
                let (job, stream, epoch, _) = frame.ok_or("bytes came from nowhere")?;
                return self.accepts(site, view, (job, stream.from, epoch), "messages or output");
            }
            Sight::ReadDirectly { job, site, view, stream, epoch } => {
                return self.accepts(site, view, (job, stream.from, epoch), "direct messages");
            }
            Sight::Said { job, site, view, frame: &JobFrame::ToHost { rank, epoch, ref frame } } => {
                if matches!(frame, Reply::Sealed { done: true, .. }) {
                    return self.accepts(site, view, (job, rank, epoch), "a checkpoint");
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn verdict_on_cached(&self, address: *const u8) -> Option<&Verdict> {
        let (_, (bytes, verdict)) = self.cached.range(..=address).next_back()?;
        bytes.as_ptr_range().contains(&address).then_some(verdict)
    }

    fn accepts(&self, site: SiteId, view: View, (job, rank, epoch): (JobId, Rank, Epoch), what: &str) -> Verdict {
        match self
            .starts
            .get(&(job, rank))
            .into_iter()
            .flatten()
            .find(|(later, known)| *later > epoch && *known <= view)
        {
            Some((later, _)) => {
                Err(format!("site {site} takes {what} from epoch {epoch} of rank {rank}, replaced by {later}"))
            }
            None => Ok(()),
        }
    }
}
