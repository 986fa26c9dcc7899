//! The open files that have lost their name and have none among the records. The keeper has a descriptor of each.

use std::collections::HashSet;
use std::fs::File;
use std::os::fd::AsFd;

use rustix::fs::OFlags;

use super::Locking;
use crate::service::nameless::is_regular;
use crate::service::open_files::OpenFiles;
use crate::service::other_openers::open_anew;
use crate::wire::FileId;

pub(super) struct Pin {
    /// Of `O_PATH`, which bars no lease.
    file: File,
    /// The last commit has no need of it.
    is_spent: bool,
}

impl Pin {
    pub fn new(file: File) -> Pin {
        Pin { file, is_spent: false }
    }
}

impl Locking {
    pub fn pins_files(&self) -> bool {
        !self.pins.is_empty()
    }

    /// Those of this inode number.
    pub fn pinned(&self, inode: u64) -> impl Iterator<Item = &File> {
        self.pins.iter().filter(move |(id, _)| id.inode == inode).map(|(_, pin)| &pin.file)
    }
}

impl OpenFiles {
    /// False if there is no keeper, or the file needs none.
    pub fn pin(&mut self, id: FileId) -> bool {
        let opened = self.handles_of(id).find(|it| !self.kept.contains(&id) && is_regular(&it.file.get()));
        let Some((real_id, file)) = opened.map(|it| (it.real_id, it.file.get())) else { return false };
        if !self.locking.pins.contains_key(&real_id) {
            let Ok(file) = open_anew(&file, OFlags::PATH) else { return false };
            self.share_with_keeper(&file);
            self.locking.pins.insert(real_id, Pin::new(file));
        }
        self.locking.keeper.is_some()
    }

    /// For each commit. The next launcher opens a closed file again unless its closing is on record.
    pub fn unpin_unneeded(&mut self) {
        if !self.locking.pins_files() {
            return;
        }
        let unkept = self.handles.values().filter(|it| !self.kept.contains(&it.id));
        let (needed, Locking { pins, keeper, .. }) =
            (HashSet::<_>::from_iter(unkept.map(|it| it.real_id)), &mut self.locking);
        let is_over =
            |id: &FileId, pin: &mut Pin| std::mem::replace(&mut pin.is_spent, !needed.contains(id)) && pin.is_spent;
        for (_, pin) in pins.extract_if(is_over) {
            keeper.take_if(|keeper| keeper.forget(pin.file.as_fd()).is_err());
        }
    }
}
