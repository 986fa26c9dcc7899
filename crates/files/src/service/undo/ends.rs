//! Where the job has left the end of each file that a rank appends to. Whatever lies beyond that at the rank's next write, or at
//! a restart, may be another program's (journal/proven-appends.md).

use std::collections::{HashMap, HashSet};
use std::fs::{self, File, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

use super::own_appends::Slot;
use super::own_pages::{OwnPages, Pages, Restored};
use super::{FindName, notes};
use crate::service::nameless::Name;
use crate::service::paths::Place;
use crate::wire::Request;

/// Beside a log: for each such file an [`End`], in [`ROOM`] bytes.
pub(super) const ENDS: &str = "ends";
const ROOM: u64 = 64;
/// Beside that, at the same offsets: the watcher's proofs for the files that have been lent.
const LENT: &str = "lent";

/// In place of the size that a file was found to have, if any of its bytes may be another's.
const STRANGER: u64 = u64::MAX;
/// In place of a boot, for a size that has been synced.
const ANY_BOOT: u32 = 0;
static BOOT: LazyLock<u32> =
    LazyLock::new(|| crc32fast::hash(&fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default()));

/// An inode and its time of birth, which other computers see alike.
type Key = (u64, Option<Duration>);

fn key(file: &Metadata) -> Key {
    (file.ino(), file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()))
}

/// For the checksums of its pages.
fn seed(file: &Metadata) -> u64 {
    let (inode, born) = key(file);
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
    /// The size from which on a command or child may be appending unseen, so that only the watcher can prove the rest.
    #[serde(deserialize_with = "holdfast_format::since_4")]
    unseen_from: Option<u64>,
    /// The checksum of its path by then, by which it is found in a copy of the job's directory.
    #[serde(deserialize_with = "holdfast_format::since_4")]
    name: Option<u32>,
}

fn name_of(path: &Path) -> u32 {
    crc32fast::hash(path.as_os_str().as_encoded_bytes())
}

/// Those of the log that is in use.
pub(super) struct Ends {
    file: File,
    /// Each with its offset in that.
    followed: HashMap<Key, (u64, End)>,
    /// Where ranks have left the ends of the files that they have only written by position so far.
    others: HashMap<Key, u64>,
    /// Those of them that have been closed since their last change.
    closed: HashSet<Key>,
    /// The files that children may be writing unseen.
    lent: HashSet<Key>,
    /// The checksums of the names that the job has opened to write them anew.
    anew: HashSet<u32>,
    pages: Pages,
}

impl Ends {
    pub fn new(file: File, pages: File) -> Ends {
        let (followed, others, closed, lent, anew) = Default::default();
        Ends { file, followed, others, closed, lent, anew, pages: Pages::new(pages) }
    }

    pub fn note_anew(&mut self, path: &Path) {
        self.anew.insert(name_of(path));
    }

    /// For before a rank changes, lends or closes `file`, which had its `old_size` when the log began, if it has been changed since.
    pub fn before(
        &mut self,
        (request, later): (&Request, &[u8]),
        (file, name): (&File, FindName),
        old_size: Option<u64>,
    ) -> io::Result<()> {
        let found = &file.metadata()?;
        let (seeded, old_size) = ((file, seed(found)), old_size.unwrap_or(found.len()));
        let size = match *request {
            Request::Write { handle, offset, bytes } => {
                // Fortran appends to a file by seeking its end.
                let is_first = self.closed.remove(&key(found)) || old_size == found.len();
                let appends = offset.is_none_or(|at| is_first && at > 0 && at == found.len());
                if found.is_file() && appends && !self.pages.follows(seeded.1) {
                    let path = if let Name::At(path) = name()? { path } else { Default::default() };
                    self.pages.follow(seeded, &path, old_size..found.len())?;
                    self.follow(found);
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
            Request::Lend { .. } => {
                (found.is_file() && [old_size, 0].contains(&found.len())).then(|| self.follow(found));
                self.lent.insert(key(found));
                if let Name::At(path) = name()?
                    && !self.anew.contains(&name_of(&path))
                {
                    return self.before_unseen(found, &path);
                }
                found.len()
            }
            _ => {
                self.closed.extend(self.others.contains_key(&key(found)).then(|| key(found)));
                return Ok(());
            }
        };
        self.note(found, found.len(), if self.lent.contains(&key(found)) { u64::MAX } else { size })
    }

    /// For the proofs of a file that is lent.
    pub fn slot(&self, folder: &Path, file: &Metadata) -> Option<Slot> {
        let (at, _) = self.followed.get(&key(file))?;
        Place::of(&folder.join(LENT)).ok()?.open_plain(OFlags::WRONLY | OFlags::CREATE).ok()?;
        Some(Slot::at(folder.join(LENT), *at))
    }

    /// The job accounts for what `path` has, or is about to have, up to `size`.
    pub fn set(&mut self, path: &Path, size: u64) -> io::Result<()> {
        let Ok(file) = path.metadata() else { return Ok(()) };
        self.pages.forget_page(seed(&file));
        self.note_with(&file, 0, size, |end| end.unseen_from = None)
    }

    /// For before a command gives `path` this `size`. What it has gained unseen until then still needs its proof.
    pub fn before_truncation(&mut self, path: &Path, size: u64) -> io::Result<()> {
        let Some(file) = path.metadata().ok().filter(|_| size > 0) else { return self.set(path, u64::MAX) };
        self.note(&file, file.len().min(size), u64::MAX)
    }

    /// For before a command appends to `path`. Its writes are not seen, so none of them counts as the job's.
    pub fn before_command(&mut self, path: &Path) -> io::Result<()> {
        let Ok(file) = path.metadata() else { return Ok(()) };
        self.follow(&file);
        // Beyond a reboot, only this mark counts.
        self.note(&file, file.len(), file.len()).and_then(|()| self.note(&file, STRANGER, file.len()))
    }

    /// For before a command opens `path` to write anywhere. Gives the slot for its proofs, unless unseen writes have begun
    /// already: a watch that began now would vouch for bytes that it has not seen come.
    pub fn before_update(&mut self, folder: &Path, path: &Path) -> io::Result<Option<Slot>> {
        let Ok(file) = path.metadata() else { return Ok(None) };
        self.follow(&file);
        let slot = self.slot(folder, &file).filter(|_| self.followed[&key(&file)].1.unseen_from.is_none());
        if let Some((slot, proof)) = slot.as_ref().and_then(|slot| Some((slot, slot.read()?))) {
            (proof == Default::default()).then(|| self.note(&file, STRANGER, u64::MAX)).transpose()?;
            slot.clear()?;
        }
        self.before_unseen(&file, path).map(|()| slot)
    }

    fn before_unseen(&mut self, file: &Metadata, path: &Path) -> io::Result<()> {
        self.note_with(file, file.len(), u64::MAX, |end| {
            end.unseen_from.get_or_insert(file.len());
            end.name.get_or_insert(name_of(path));
        })
    }

    /// What those files have gained is that command's if the watcher has proven so. Whatever they gain from now on is not.
    pub fn after_command<'a>(&mut self, folder: &Path, updated: impl Iterator<Item = &'a PathBuf>) -> io::Result<()> {
        let found = updated.filter_map(|path| Some((path, path.metadata().ok()?)));
        let files = Vec::from_iter(found.filter(|(_, file)| file.is_file() && !self.lent.contains(&key(file))));
        for (path, file) in &files {
            self.follow(file);
            self.others.remove(&key(file));
            let (at, end) = self.followed.get_mut(&key(file)).expect("just followed");
            let proven = || Slot::at(folder.join(LENT), *at).read().map_or(0, |(size, _)| size);
            end.has_had_stranger |= end.unseen_from.is_some_and(|from| file.len() > from && file.len() > proven());
            *end = End { size: file.len(), boot: ANY_BOOT, is_exact: false, unseen_from: None, ..*end };
            end.name.get_or_insert(name_of(path));
            self.file.write_all_at(&notes::with_checksum(end), *at)?;
        }
        if files.is_empty() { Ok(()) } else { self.file.sync_data() }
    }

    fn follow(&mut self, file: &Metadata) {
        let end = End {
            file: key(file),
            size: u64::MAX,
            boot: *BOOT,
            has_had_stranger: false,
            is_exact: true,
            unseen_from: None,
            name: None,
        };
        let at = ROOM * self.followed.len() as u64;
        self.followed.entry(end.file).or_insert((at, end));
    }

    fn note(&mut self, file: &Metadata, found: u64, size: u64) -> io::Result<()> {
        self.note_with(file, found, size, |_| ())
    }

    fn note_with(&mut self, file: &Metadata, found: u64, size: u64, change: impl Fn(&mut End)) -> io::Result<()> {
        (size == u64::MAX).then(|| self.pages.forget_page(seed(file)));
        let Some((at, end)) = self.followed.get_mut(&key(file)) else {
            self.others.insert(key(file), size);
            return Ok(());
        };
        let own = self.others.get(&end.file).copied().unwrap_or(end.size);
        let is_news = (found > own || found == STRANGER) && !end.has_had_stranger;
        let (is_first, is_exact) =
            (end.is_exact && end.size == u64::MAX || end.boot == ANY_BOOT, end.is_exact && size < u64::MAX);
        let mut next = End { size, boot: *BOOT, has_had_stranger: end.has_had_stranger || is_news, is_exact, ..*end };
        change(&mut next);
        let is_first = is_first || end.unseen_from.is_none() && next.unseen_from.is_some();
        (next != *end).then(|| self.file.write_all_at(&notes::with_checksum(&next), *at)).transpose()?;
        (is_first || is_news).then(|| self.file.sync_data()).transpose()?;
        *end = next;
        self.others.remove(&next.file);
        Ok(())
    }
}

/// The sizes up to which those files are the job's, as a log has left them, where that is known.
#[derive(Default)]
pub(super) struct OwnSizes {
    ends: HashMap<Key, (End, Slot)>,
    /// The last of them that has had each name.
    names: HashMap<u32, Key>,
    pages: Option<OwnPages>,
}

/// Whose the bytes are that a rollback would take out of a file.
pub(super) enum Origin {
    Job,
    /// The job's, as a watcher has proven. That may fail by chance, so they are kept.
    Proven,
    /// The job's only as far as this has a proof.
    Watched(Slot),
    Unknown,
}

impl OwnSizes {
    pub fn read(folder: &Path) -> OwnSizes {
        let mut all = OwnSizes { pages: OwnPages::read(folder), ..OwnSizes::default() };
        for (bytes, index) in fs::read(folder.join(ENDS)).unwrap_or_default().chunks(ROOM as usize).zip(0..) {
            if let Some((end, _)) = notes::take_checked::<End>(bytes) {
                all.names.extend(end.name.map(|name| (name, end.file)));
                all.ends.insert(end.file, (end, Slot::at(folder.join(LENT), ROOM * index)));
            }
        }
        all
    }

    /// Of what the file at `path` has in `range`. A copy of the job's directory has other inodes, so there it is known by the
    /// `name` that it had.
    pub fn origin(&self, (path, restored): (&Path, &[Restored]), range: Range<u64>, name: Option<&Path>) -> Origin {
        let Ok(file) = path.metadata() else { return Origin::Job };
        let names = || name.into_iter().flat_map(|name| [name, path]);
        let by_name = || names().find_map(|name| self.ends.get(self.names.get(&name_of(name))?));
        let known = self.ends.get(&key(&file)).or_else(by_name);
        let is_longer = known.map_or(Some(false), |(end, slot)| {
            let is_latest = [*BOOT, ANY_BOOT].contains(&end.boot) && end.size < u64::MAX;
            let has_had_stranger = end.has_had_stranger || slot.read() == Some(Default::default());
            (is_latest || has_had_stranger).then_some(has_had_stranger || range.end > end.size)
        });
        let appended = self.pages.as_ref().and_then(|pages| {
            let by_name = || names().find_map(|name| pages.seed_at(name));
            Some((pages, Some(seed(&file)).filter(|it| pages.has(*it)).or_else(by_name)?))
        });
        let is_own = match (appended, is_longer) {
            (_, Some(true)) => false,
            (Some((pages, seed)), _) => pages.proves((path, restored), seed, range.clone()),
            (None, Some(false)) => true,
            // The job has written it anew, and nothing of the job's has appended.
            (None, None) => range.start == 0 && known.and_then(|it| it.0.unseen_from).is_none_or(|it| it >= range.end),
        };
        match known {
            Some((end, _)) if is_own && appended.is_none() && !end.is_exact && range.start > 0 => Origin::Proven,
            _ if is_own => Origin::Job,
            Some((end, slot)) if !end.is_exact && !end.has_had_stranger => Origin::Watched(slot.clone()),
            _ => Origin::Unknown,
        }
    }
}
