//! Where the job has left the end of each file that a rank appends to. Whatever lies beyond that at the rank's next write, or at
//! a restart, may be another program's (journal/proven-appends.md).

use std::collections::{HashMap, HashSet};
use std::fs::{self, File, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::notes;
use super::own_appends::Slot;
use super::own_pages::{OwnPages, Pages, Restored, readable};
use crate::service::identity::born;
use crate::service::unsynced::sync_file;
use crate::wire::{FileId, Request};

/// Beside a log: for each such file an [`End`], in [`ROOM`] bytes.
pub(super) const ENDS: &str = "ends";
const ROOM: u64 = 64;
/// Beside that, at the same offsets: the watcher's proofs of what commands have appended to those files.
pub(super) const END_PROOFS: &str = "end-proofs";

static BOOT: LazyLock<u32> =
    LazyLock::new(|| crc32fast::hash(&fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default()));

/// An inode and its time of birth, which other computers see alike.
pub(super) type Key = (u64, Option<Duration>);

pub(super) fn key(file: &Metadata) -> Key {
    (file.ino(), born(file))
}

/// Syncs through a descriptor of its own, so that the next commit still hears of an error.
fn sync_own(file: &File) -> io::Result<()> {
    readable(file).map_or(Ok(()), sync_file)
}

/// For the checksums of its pages.
fn seed((inode, born): Key) -> u64 {
    twox_hash::XxHash3_64::oneshot_with_seed(inode, &born.unwrap_or_default().as_nanos().to_le_bytes())
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct End {
    file: Key,
    /// This is not synced, and so is known to be the latest only during the same `boot`. The checksums of pages are.
    size: u64,
    boot: u32,
    has_had_stranger: bool,
    /// No command has opened the file to rewrite it.
    is_exact: bool,
    /// A command has appended to it since it was last written anew.
    is_watched: bool,
    writing: Writing,
}

/// How the job writes a file. Each of these overrides those before it.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
enum Writing {
    Unknown,
    /// It has lent a description that does not append, such as that of `> log`.
    ByPosition,
    Appending,
}

impl Writing {
    fn new(appends: bool) -> Writing {
        if appends { Writing::Appending } else { Writing::ByPosition }
    }
}

/// Those of the log that is in use.
pub(super) struct Ends {
    file: File,
    proofs: PathBuf,
    /// Each with its offset in both.
    followed: HashMap<Key, (u64, End)>,
    /// The files that children may be writing unseen.
    lent: HashSet<Key>,
    /// Those that only commands have, each with its end from before that.
    with_commands: HashMap<FileId, End>,
    pages: Pages,
    /// The next request appends only to stay clear of a child, which shares its position.
    pub is_for_position: bool,
}

impl Ends {
    /// For the log in `folder`.
    pub fn new(folder: &Path, file: File, pages: File) -> Ends {
        let (followed, lent, with_commands) = Default::default();
        let (proofs, pages) = (folder.join(END_PROOFS), Pages::new(pages));
        Ends { file, proofs, followed, lent, with_commands, pages, is_for_position: false }
    }

    /// For before a rank's request on `file`, whose `later` ones may share a sync. The file had its `old_size` when the log began.
    pub fn before(
        &mut self,
        (request, later): (&Request, &[u8]),
        file: &File,
        old_size: Option<u64>,
    ) -> io::Result<()> {
        let found = &file.metadata()?;
        let (seeded, old_size) = ((file, seed(key(found))), old_size.unwrap_or(found.len()));
        let size = match *request {
            Request::Write { handle, offset, bytes } => {
                // Fortran appends to an old file by seeking its end.
                let appends = offset.is_none_or(|at| at == old_size && at > 0 && at == found.len());
                if found.is_file() && appends && !self.pages.follows(seeded.1) {
                    // No crash may bring back a page from before its checksums begin.
                    (found.len() > 0).then(|| sync_own(file)).transpose()?;
                    self.pages.follow(seeded, old_size..found.len())?;
                    self.follow(found);
                }
                if offset.is_none() {
                    self.note_writing(found, Writing::new(!self.is_for_position))?;
                }
                let mut end = found.len();
                let mut place = |(offset, bytes): (Option<u64>, _)| {
                    let at = offset.unwrap_or(end);
                    end = end.max(at.saturating_add(<[u8]>::len(bytes) as u64));
                    ((at, bytes), end)
                };
                let (write, size) = place((offset, bytes));
                self.pages.before_write(seeded, write, Request::writes_in(later, handle).map(|it| place(it).0))?;
                size
            }
            Request::Resize { size, grow_only: true, .. } if size <= found.len() => found.len(),
            Request::Resize { size, .. } => self.pages.before_resize(seeded, size, found.len()).map(|()| size)?,
            Request::Lend { logged_from, .. } => {
                self.with_commands.retain(|_, end| end.file != key(found));
                self.lend(found, old_size);
                self.note_writing(found, logged_from.map_or(Writing::Unknown, |it| Writing::new(it == u64::MAX)))?;
                found.len()
            }
            _ => return Ok(()),
        };
        self.note(found, found.len(), if self.lent.contains(&key(found)) { u64::MAX } else { size }, None)
    }

    fn lend(&mut self, file: &Metadata, old_size: u64) {
        if file.is_file() && [old_size, 0].contains(&file.len()) {
            self.follow(file);
        }
        self.lent.insert(key(file));
    }

    /// For before a command inherits `file`, whose end is unknown from then on. The rank `appends` there, or writes by position.
    pub fn before_loan(&mut self, id: FileId, file: &Metadata, old_size: Option<u64>, appends: bool) -> io::Result<()> {
        let (was_lent, was_followed) = (self.lent.contains(&key(file)), self.followed.contains_key(&key(file)));
        self.lend(file, old_size.unwrap_or(file.len()));
        self.note_writing(file, Writing::new(appends))?;
        let before = self.followed.get(&key(file)).map(|(_, end)| *end);
        if let Some(end) = before.filter(|end| !was_lent && end.is_exact && (was_followed || appends)) {
            self.with_commands.insert(id, End { size: file.len(), ..end });
        }
        self.note(file, file.len(), u64::MAX, None)
    }

    /// Most commands leave what they inherit alone. Whatever another program appends there later must then be told from the job's.
    pub fn after_loans(&mut self, id: FileId, file: &File) -> io::Result<()> {
        let Some(before) = self.with_commands.remove(&id) else { return Ok(()) };
        let size = file.metadata()?.len();
        if let Some((at, end)) = self.followed.get_mut(&before.file).filter(|_| size == before.size) {
            *end = End { size, is_exact: true, ..*end };
            self.lent.remove(&before.file);
            self.file.write_all_at(&notes::with_checksum(&*end), *at)?;
            self.file.sync_data()?;
        }
        Ok(())
    }

    /// The job accounts for what `path` has, or is about to have, up to `size`.
    pub fn set(&mut self, path: &Path, size: u64) -> io::Result<()> {
        let Ok(file) = path.metadata() else { return Ok(()) };
        self.with_commands.retain(|_, end| end.file != key(&file));
        self.pages.forget_page(seed(key(&file)));
        self.note(&file, 0, size, Some(false))
    }

    /// For before a command appends to `path`. Its writes are not seen, so they count as the job's only by a proof in this slot.
    pub fn before_command(&mut self, path: &Path) -> io::Result<Option<Slot>> {
        let Ok(file) = path.metadata() else { return Ok(None) };
        self.follow(&file);
        self.note_writing(&file, Writing::Appending)?;
        self.pages.forget_page(seed(key(&file)));
        self.note(&file, file.len(), file.len(), Some(true))?;
        Ok(Some(Slot::at(&self.proofs, self.followed[&key(&file)].0)))
    }

    fn follow(&mut self, file: &Metadata) {
        let (has_had_stranger, is_watched, at) = (false, false, ROOM * self.followed.len() as u64);
        let (size, is_exact, writing) = (u64::MAX, true, Writing::Unknown);
        let end = End { file: key(file), size, boot: *BOOT, has_had_stranger, is_exact, is_watched, writing };
        self.followed.entry(end.file).or_insert((at, end));
    }

    fn note_writing(&mut self, file: &Metadata, writing: Writing) -> io::Result<()> {
        let Some((at, end)) = self.followed.get_mut(&key(file)).filter(|it| it.1.writing < writing) else {
            return Ok(());
        };
        let next = End { writing, ..*end };
        // The first note of a file's end is yet to come, and has this too.
        if !(end.is_exact && end.size == u64::MAX) {
            self.file.write_all_at(&notes::with_checksum(&next), *at).and_then(|()| self.file.sync_data())?;
        }
        *end = next;
        Ok(())
    }

    fn note(&mut self, file: &Metadata, found: u64, size: u64, is_watched: Option<bool>) -> io::Result<()> {
        let Some((at, end)) = self.followed.get_mut(&key(file)) else { return Ok(()) };
        let slot = end.is_watched.then(|| Slot::at(&self.proofs, *at));
        let is_proven = || slot.as_ref().and_then(Slot::read).is_some_and(|(proven, _)| found <= proven);
        let is_news = found > end.size && !end.has_had_stranger && !is_proven();
        // The proof would cover whatever takes the place of those bytes.
        slot.filter(|_| size < file.len() || is_watched == Some(false)).map(|it| it.clear()).transpose()?;
        let (is_first, is_exact) = (end.is_exact && end.size == u64::MAX, end.is_exact && size < u64::MAX);
        let (has_had_stranger, is_watched) = (end.has_had_stranger || is_news, is_watched.unwrap_or(end.is_watched));
        let next = End { size, has_had_stranger, is_exact, is_watched, ..*end };
        (next != *end).then(|| self.file.write_all_at(&notes::with_checksum(&next), *at)).transpose()?;
        (is_first || End { size, ..*end } != next).then(|| self.file.sync_data()).transpose()?;
        *end = next;
        Ok(())
    }
}

/// Whose the bytes are that a rollback would take out of a file.
pub(super) enum Origin {
    Job,
    /// The job's only as far as this has a proof.
    Watched(Slot),
    /// A command or child has written the file anew, and nothing shows where that has left the end.
    Unmeasured,
    /// Likewise, but nothing of the job's appends there. Its writes would land on another program's appends in any run.
    Overwritable,
    Unproven,
}

/// The ends as a log has left them.
#[derive(Default)]
pub(super) struct OwnSizes(HashMap<Key, (End, Slot)>, OwnPages);

impl OwnSizes {
    pub fn read(folder: &Path) -> OwnSizes {
        let bytes = fs::read(folder.join(ENDS)).unwrap_or_default();
        let ends = bytes.chunks(ROOM as usize).zip(0..).filter_map(|(bytes, index)| {
            let (end, _) = notes::take_checked::<End>(bytes)?;
            Some((end.file, (end, Slot::at(&folder.join(END_PROOFS), ROOM * index))))
        });
        OwnSizes(ends.collect(), OwnPages::read(folder))
    }

    /// Of what `file`, or its copy, has in `range`. It is at `path`.
    pub fn origin(&self, file: Key, (path, restored): (&Path, &[Restored]), range: Range<u64>) -> Origin {
        match self.0.get(&file) {
            None => Origin::Job,
            Some((end, _)) if end.has_had_stranger => Origin::Unproven,
            Some((end, _)) if end.boot == *BOOT && end.is_exact && range.end <= end.size => Origin::Job,
            // Where the end was not known, a checksum may have taken in another's bytes.
            Some((end, _))
                if end.is_exact
                    && self.1.has(seed(file))
                    && self.1.proves((path, restored), seed(file), range.clone()) =>
            {
                Origin::Job
            }
            Some((end, slot)) if end.is_watched && range.end > end.size => Origin::Watched(slot.clone()),
            Some((end, _)) if !end.is_exact && end.writing == Writing::ByPosition => Origin::Overwritable,
            Some((end, _)) if end.is_watched || !end.is_exact => Origin::Unmeasured,
            Some(_) => Origin::Unproven,
        }
    }
}
