//! The writes of a running child, which its rank offers before it tells others anything.
//!
//! They are made only if a request could see them. Until then a replay may run that child again, and have it write other bytes.

use super::FileService;
use super::open_files::Offer;
use crate::wire::{self, FileId, Request};

impl FileService {
    /// Whether a command or another rank's child may be reading files, which they do without asking.
    pub(super) fn may_have_unseen_reader(&mut self, rank: u32) -> bool {
        let mut errands =
            self.streams.values().filter_map(|it| postcard::from_bytes(wire::first_frame(&it.errand)?).ok());
        errands.any(|it| !matches!(it, Request::Input { .. } | Request::PreviewInput | Request::Persist { .. }))
            || !self.errands.filters.is_empty()
            || self.errands.has_background() == Some(true)
            || self.lent.has_other_parent(rank)
    }

    /// Makes the writes on offer for the files that `request` concerns. False if the disk has no room.
    pub(super) fn accept_offers(&mut self, request: &Request, concerned: &[FileId]) -> bool {
        for id in concerned.iter().filter(|_| !matches!(request, Request::Offer { .. } | Request::Withdraw { .. })) {
            while let Some(Offer { key: (rank, handle), offset, bytes }) = self.files.files[id].offers.front().cloned()
            {
                // Any such doubt is about a request in that rank's stream, and not about this one.
                let doubt = self.lasting_doubts.remove_entry(&rank);
                let is_made = self.carry_out(rank, &Request::Write { handle, offset, bytes: &bytes }, &[]);
                self.lasting_doubts.extend(doubt);
                if !is_made {
                    return false;
                }
                let usage = self.files.files.get_mut(id).expect("just seen");
                usage.offers.pop_front();
                // The writer's own cache lacks it too.
                usage.changes += 1;
            }
        }
        true
    }
}
