//! Ranks know an open file by its device and inode. Those differ when another computer opens it, or when it has been
//! restored from a copy, so such a file keeps the identity that the ranks were told first.

use std::collections::{HashMap, HashSet};

use crate::wire::{FileId, Status};

#[derive(Default)]
pub(super) struct Aliases {
    known_as: HashMap<FileId, FileId>,
    taken: HashSet<FileId>,
}

impl Aliases {
    pub fn insert(&mut self, real: FileId, known_as: FileId) {
        self.known_as.insert(real, known_as);
        self.taken.insert(known_as);
    }

    /// That inode's number may be used for another file.
    pub fn remove(&mut self, real: FileId) {
        self.known_as.remove(&real);
    }

    /// The file is gone, and no rank has it open.
    pub fn forget(&mut self, real: FileId) {
        self.known_as.remove(&real).inspect(|known_as| _ = self.taken.remove(known_as));
    }

    /// What ranks are told of a file. No two files get the same.
    pub fn id(&self, real: FileId) -> FileId {
        let on_other_device = |id: &FileId| Some(FileId { device: id.device.wrapping_add(1 << 48), ..*id });
        let unused = || std::iter::successors(Some(real), on_other_device).find(|id| !self.taken.contains(id));
        self.known_as.get(&real).copied().or_else(unused).expect("the search has no end")
    }

    pub fn status(&self, real: Status) -> Status {
        Status { id: self.id(real.id), ..real }
    }
}
