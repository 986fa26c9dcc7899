//! Promise 6: a machine that returns with an old or empty disk catches up before it answers.

use holdfast_protocol::io::frame::{JobFrame, Reply};
use rustc_hash::FxHashSet;

use super::saved::Saved;
use super::{Sight, SiteId, Verdict};

#[derive(Default)]
pub(super) struct Returned {
    reverted: FxHashSet<SiteId>,
}

impl Returned {
    pub fn see(&mut self, sight: &Sight, saved: &Saved) -> Verdict {
        match *sight {
            Sight::Reverted(site) => _ = self.reverted.insert(site),
            Sight::Said {
                job,
                site,
                frame: &JobFrame::ToHost { rank, epoch, frame: Reply::StoredReplica(Some(ref stored_replica)) },
                ..
            } if self.reverted.contains(&site) => {
                let (offered, floor) = (saved.progress_of(job, rank, &stored_replica.0), saved.floor(job, rank, epoch));
                if offered < floor {
                    return Err(format!("site {site} offers rank {rank} at {offered}, but it was saved at {floor}"));
                }
            }
            _ => {}
        }
        Ok(())
    }
}
