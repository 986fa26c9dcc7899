//! Which files in `/dev/shm` ranks have as shared memory. Their stores reach no copy or cache that another rank has.

use rustix::io::{Errno, Result};

use super::{Key, OpenFiles};
use crate::service::mappings::Mapped;
use crate::service::other_openers::has_no_other_writer;
use crate::wire::{Answer, FileId, Stores, Target};

/// Beyond so many notes, those of files that are not open are dropped.
const NOTES_MAX: usize = 4096;
/// They are kept among the claims, where no path begins so.
const PREFIX: &str = "stores ";
const BOTH: [Stores; 2] = [Stores::Elsewhere, Stores::InPlace];

fn key(id: FileId, to: Stores) -> Vec<u8> {
    format!("{PREFIX}{} {} {}", to as u8, id.device, id.inode).into_bytes()
}

impl OpenFiles {
    /// Carries out [`crate::wire::Request::Stores`].
    pub(super) fn note_stores(&mut self, rank: u32, target: Target, to: Stores) -> Result<Answer> {
        let id = match target {
            Target::Open(handle) => self.handles.get(&(rank, handle)).ok_or(Errno::BADF)?.id,
            Target::Path { path, .. } => self.found_at(path).ok_or(Errno::NOENT)?.id,
        };
        let is_note = |name: &[u8]| name.starts_with(PREFIX.as_bytes());
        if self.claims.by_name.keys().filter(|name| is_note(name)).count() >= NOTES_MAX {
            let open =
                std::collections::HashSet::<_>::from_iter(self.files.keys().flat_map(|id| BOTH.map(|to| key(*id, to))));
            let dropped = self.claims.by_name.extract_if(|name, _| is_note(name) && !open.contains(name));
            self.unrecorded.claims.extend(dropped.map(|(name, _)| name).filter(|_| self.records.is_some()));
        }
        self.claims.by_name.entry(key(id, to)).or_default();
        self.unrecorded.claims.extend(self.records.is_some().then(|| key(id, to)));
        if let Some(usage) = self.files.get_mut(&id) {
            usage.changes += 1;
            usage.is_mapped().then(|| self.mappings.state = Mapped::Changed);
        }
        self.unfollowed.note_stores(rank, id);
        Ok(Answer::Done)
    }

    /// A mapping keeps its file open for writing. Once none does, the note goes, since the launcher's own handles may bar later leases.
    pub(super) fn stores_to(&mut self, handle: Key) -> Option<Stores> {
        let opened = self.handles.get(&handle).filter(|_| !self.claims.by_name.is_empty())?;
        let to = BOTH.into_iter().find(|to| self.claims.by_name.contains_key(&key(opened.id, *to)))?;
        if to == Stores::InPlace && has_no_other_writer(&opened.file.get()) {
            self.claims.by_name.remove(&key(opened.id, to));
            self.unrecorded.claims.extend(self.records.is_some().then(|| key(opened.id, to)));
            return None;
        }
        Some(to)
    }
}
