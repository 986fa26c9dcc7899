//! Ranks' children, which ask the launcher before they change a file, and which their rank waits for.

use holdfast_protocol::{JobId, Rank};

use super::{SiteId, World};
use crate::check::Promise;

impl World<'_> {
    /// Has the launcher answer them.
    pub(super) fn serve_children(&mut self, site: SiteId, job: JobId) {
        let now = self.clock(site);
        while let Some(request) = self.console(site).launcher.next_child_request() {
            let (rank, console) = (request.rank, self.console(site));
            let is_current =
                console.launcher.job().and_then(|(_, job)| job.locate(rank)).map(|it| it.0) == Some(request.epoch);
            console.launcher.set_reply_to_child(&request, request.rank.0.to_le_bytes().into());
            console.launcher.answer_child(&request, now);
            if !console.children.insert((rank, request.epoch, request.bytes.clone())) || !is_current {
                self.violate(
                    Promise::Output,
                    format!("a child of rank {rank} is heard twice, or after its rank's loss"),
                );
            }
            self.note_heard(job, rank, &request);
            self.mark(site, "a child's change is logged");
        }
    }

    fn note_heard(&mut self, job: JobId, rank: Rank, request: &holdfast_protocol::io::frame::ChildRequest) {
        let wings = self.sites.iter_mut().filter_map(|site| site.node.as_mut()?.body.wings.get_mut(&job));
        for process in wings.filter_map(|wing| wing.processes.get_mut(&rank)).filter(|it| it.epoch == request.epoch) {
            process.child.iter_mut().for_each(|(bytes, is_heard)| *is_heard |= *bytes == request.bytes);
        }
    }
}
