//! What has been written to files since they were last synced.
//!
//! A file system may find that it is full only when it writes its cache back. The kernel then drops those pages, and
//! reports that once, so a second `fsync` would succeed without them. They must be written again first.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use super::open_files::{Key, OpenFiles};
use crate::wire::FileId;

/// Unless the launcher syncs at each commit, no more is kept. A file that outgrows this has its failure passed on.
const KEPT_MAX: usize = 16 << 20;

/// All that one file has been given since it was empty or synced, by offset and in order.
#[derive(Default)]
struct Writes {
    pieces: Vec<(u64, Vec<u8>)>,
    /// A descriptor that the job has closed since.
    closed: Option<File>,
}

#[derive(Default)]
pub(super) struct Unsynced {
    files: HashMap<FileId, Writes>,
    bytes: usize,
    /// For each `fsync` under way, how many changes its file had had when it began.
    began: HashMap<Key, u64>,
}

impl Unsynced {
    /// The file has nothing that could be lost.
    pub fn begin(&mut self, id: FileId) {
        self.forget(id);
        self.files.insert(id, Writes::default());
    }

    /// The file has, or may get, bytes that are not kept here.
    pub fn forget(&mut self, id: FileId) {
        let pieces = self.files.remove(&id).into_iter().flat_map(|writes| writes.pieces);
        self.bytes -= pieces.map(|(_, bytes)| bytes.len()).sum::<usize>();
    }

    /// A rank writes to the file directly. Under `syncs`, such writes are durable at once.
    pub fn bypass(&mut self, id: FileId, syncs: bool) {
        if !syncs {
            self.forget(id);
        }
    }

    pub fn clear(&mut self) {
        self.files.clear();
        self.bytes = 0;
    }

    /// These bytes have been written at `offset`, or else appended. `syncs` if the next commit will sync them.
    pub fn add(&mut self, (id, file): (FileId, &File), offset: Option<u64>, bytes: &[u8], syncs: bool) {
        if !syncs && (!self.files.contains_key(&id) || self.bytes + bytes.len() > KEPT_MAX) {
            return self.forget(id);
        }
        if let Some(offset) = offset.or_else(|| file.metadata().ok()?.len().checked_sub(bytes.len() as u64)) {
            self.files.entry(id).or_default().pieces.push((offset, bytes.to_vec()));
            self.bytes += bytes.len();
        }
    }

    pub fn truncate(&mut self, id: FileId, size: u64) {
        for (offset, bytes) in self.files.get_mut(&id).into_iter().flat_map(|writes| &mut writes.pieces) {
            let length = bytes.len().min(size.saturating_sub(*offset) as usize);
            self.bytes -= bytes.len() - length;
            bytes.truncate(length);
        }
    }

    /// Takes a writable descriptor that the job has closed.
    pub fn keep_open(&mut self, id: FileId, file: File) {
        self.files.entry(id).and_modify(|writes| writes.closed = Some(file));
    }
}

impl OpenFiles {
    /// For an `fsync` on another thread.
    pub(super) fn begin_sync(&mut self, key: Key) -> io::Result<File> {
        let opened = self.handles.get(&key).ok_or(rustix::io::Errno::BADF)?;
        self.unsynced.began.insert(key, self.files[&opened.id].changes);
        opened.file.try_clone()
    }

    /// Says how that has ended. True if it has failed, and may be tried again.
    pub(super) fn end_sync(&mut self, key: Key, has_failed: bool) -> bool {
        let (began, Some(opened)) = (self.unsynced.began.remove(&key), self.handles.get(&key)) else { return false };
        if !has_failed && !self.syncs && opened.writable && began == Some(self.files[&opened.id].changes) {
            self.unsynced.begin(opened.id);
        }
        has_failed && (self.syncs || self.unsynced.files.contains_key(&opened.id))
    }

    pub(super) fn sync_again(&mut self, key: Key) -> io::Result<()> {
        let file = self.begin_sync(key)?;
        self.write_again(self.handles[&key].id)?;
        file.sync_all()
    }

    pub(super) fn write_all_again(&self) -> io::Result<()> {
        self.unsynced.files.keys().try_for_each(|id| self.write_again(*id))
    }

    fn write_again(&self, id: FileId) -> io::Result<()> {
        let Some(Writes { pieces, closed }) = self.unsynced.files.get(&id) else { return Ok(()) };
        let open = self.handles_of(id).find(|opened| opened.writable).map(|opened| &opened.file);
        let Some(file) = open.or(closed.as_ref()) else { return Ok(()) };
        // The job may have set it since.
        let modified = file.metadata()?.modified()?;
        let written = pieces.iter().try_for_each(|(offset, bytes)| file.write_all_at(bytes, *offset));
        file.set_modified(modified).ok();
        written
    }
}
