//! What a request leads to: a reply to its rank, and perhaps a notice to the user.

use super::{Action, FileService, NOTICES_MAX};
use crate::wire::{self, Reply};

impl FileService {
    pub(super) fn reply(&mut self, rank: u32, reply: &Reply) {
        let bytes = wire::frame(&(reply, self.files.may_mapped_file_have_changed(), self.stream(rank).asked));
        self.actions.push_back(Action::Reply { rank, bytes });
    }

    pub(super) fn notice(&mut self, rank: u32, text: &str) {
        if self.notices.len() < NOTICES_MAX && self.notices.insert(text.to_owned()) {
            self.actions.push_back(Action::Notice(format!("rank {rank} {text}")));
        }
    }
}
