//! Finds a file's handles and the job's owners without going through all open files, of which every rank may have several.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fs::File;
use std::rc::Rc;

use super::{Key, OpenFiles, Opened, Usage};
use crate::wire::{FileId, Handle};

impl OpenFiles {
    pub fn add_handle(&mut self, key: Key, opened: Opened) {
        self.keys.insert((opened.id, key));
        if let Some(old) = self.handles.insert(key, opened).filter(|old| old.id != self.handles[&key].id) {
            self.keys.remove(&(old.id, key));
        }
    }

    /// For a file that the last launcher had open.
    pub fn restore_usage(&mut self, id: FileId, usage: &Usage) {
        if let Entry::Vacant(entry) = self.files.entry(id) {
            entry.insert(Usage { owner: None, ..usage.clone() }).set_owner(usage.owner, &mut self.owners);
            self.offered.extend(usage.offers.front().map(|_| id));
        }
    }

    pub fn file_of(&self, key: Key) -> (Rc<File>, FileId) {
        let opened = &self.handles[&key];
        (opened.file.get(), opened.id)
    }

    pub fn keys_of(&self, id: FileId) -> impl Iterator<Item = Key> {
        self.keys.range((id, (0, Handle(0)))..).take_while(move |(file, _)| *file == id).map(|(_, key)| *key)
    }

    pub fn handles_of(&self, id: FileId) -> impl Iterator<Item = &Opened> {
        self.keys_of(id).map(|key| &self.handles[&key])
    }
}

impl Usage {
    /// Keeps [`OpenFiles::owners`] up to date.
    pub(super) fn set_owner(&mut self, owner: Option<u32>, owners: &mut HashMap<u32, usize>) {
        if let Some(rank) = owner {
            *owners.entry(rank).or_default() += 1;
        }
        if let Some(Entry::Occupied(mut count)) = std::mem::replace(&mut self.owner, owner).map(|it| owners.entry(it)) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}
