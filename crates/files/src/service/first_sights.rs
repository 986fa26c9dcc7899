//! Keeps what children first found at the names that they go on to make or remove, for a second run of theirs.
//!
//! Their rank records sights only before it does something itself, and mostly it only waits. So the supervisor appends these to a
//! file before the change. The file also has an entry for each start, which tells a second run whether it can be trusted.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use rustix::fs::{self, Mode, OFlags};

use super::identity::Identity;
use super::sights::hash;
use crate::wire::supervisor::{LOCAL, Sight};

/// In place of a look, for the entry of a start. What it finds is its [`lasts_for`].
const START: u64 = 0;
const APPENDING: OFlags = OFlags::WRONLY.union(OFlags::APPEND).union(OFlags::CREATE);

/// What has a name, if a link there is not followed.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Nothing,
    Folder,
    Other,
    /// Nothing, until another process made it.
    Awaited,
}

impl Kind {
    pub fn at(path: &Path) -> Kind {
        path.symlink_metadata().map_or(Kind::Nothing, |it| if it.is_dir() { Kind::Folder } else { Kind::Other })
    }
}

/// How children have left a file that they have written.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Left {
    /// They may still be changing it.
    #[default]
    Unknown,
    /// Another process has changed it since.
    Overwritten,
    /// Closed, with this checksum of its size and time. A faithful copy has the same.
    Closed(u64),
}

impl Left {
    pub fn of(file: &Identity) -> Left {
        Left::Closed(hash((file.size, file.modified)) | 2)
    }

    /// In place of a look. Another machine may have another folder of that name.
    fn key(path: &Path) -> u64 {
        hash((path, path.parent().map(super::mounts::folder_identity), "left"))
    }
}

#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub sight: Sight,
    pub kind: Kind,
    /// The start of its episode, and its own time. The child that looked was first started between the two.
    times: [u64; 2],
}

impl Entry {
    const WORDS: usize = 5;

    fn encode(self) -> [[u8; 8]; Self::WORDS] {
        [self.sight[0], self.sight[1], self.kind as u64, self.times[0], self.times[1]].map(u64::to_le_bytes)
    }

    fn decode(words: &[[u8; 8]; Self::WORDS]) -> Option<Entry> {
        let [look, found, kind, began, time] = words.map(u64::from_le_bytes);
        let kind = *[Kind::Nothing, Kind::Folder, Kind::Other, Kind::Awaited].get(kind as usize)?;
        Some(Entry { sight: [look, found], kind, times: [began, time] })
    }
}

/// Times are in nanoseconds of the Unix epoch.
#[derive(Default)]
pub(super) struct FirstSights {
    episode_began: Option<u64>,
    /// The looks since the last start of a child.
    taken: HashSet<u64>,
    /// Those that the file lacks, by each path on which they depend, and whether only as its listing.
    unsaved: BTreeMap<(PathBuf, bool), Vec<Entry>>,
    /// What the file had when the first child ran again, by look.
    past: Option<HashMap<u64, Vec<Entry>>>,
    /// The names that a second run has been told are missing, and has yet to make again.
    pub hidden: HashSet<PathBuf>,
    /// By the mark of each guard, when its child was first started.
    first_starts: HashMap<u64, u64>,
    /// The marks of those whose first looks the file may lack.
    unrecorded: HashSet<u64>,
}

fn now() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
}

/// The folder may lie in the job's directory, so no link is followed.
fn open(file: &Path, flags: OFlags) -> Option<File> {
    let plain = OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let folder = fs::open(file.parent()?, plain | OFlags::PATH | OFlags::DIRECTORY, Mode::empty()).ok()?;
    let file = fs::openat(folder, file.file_name()?, plain | OFlags::NONBLOCK | flags, Mode::RUSR | Mode::WUSR).ok()?;
    let status = fs::fstat(&file).ok()?;
    (fs::FileType::from_raw_mode(status.st_mode).is_file() && status.st_nlink == 1).then(|| file.into())
}

/// The boot whose cache has what is appended to `file`; or 0 on a shared file system, where that is synced.
fn lasts_for(file: &File) -> u64 {
    if fs::fstatfs(file).is_ok_and(|it| LOCAL.contains(&(it.f_type as u32))) { hash(crate::boot_id()) } else { 0 }
}

/// If that fails, the file must vouch for no start.
fn append(mut file: File, entries: impl IntoIterator<Item = Entry>) {
    let words = Vec::from_iter(entries.into_iter().map(Entry::encode));
    let written = file.write_all(words.as_flattened().as_flattened());
    if written.and_then(|()| if lasts_for(&file) == 0 { file.sync_data() } else { Ok(()) }).is_err() {
        file.set_len(0).ok();
    }
}

/// One supervisor's way to add to a file how children have left their outputs.
pub(super) struct LeftNotes {
    file: PathBuf,
    /// A lost rank's supervisor may take the second run for another process, so a later one's notes come first.
    since: u64,
}

impl LeftNotes {
    pub fn new(file: &Path) -> LeftNotes {
        LeftNotes { file: file.into(), since: now() }
    }

    pub fn add(&self, path: &Path, left: Left) {
        let found = match left {
            Left::Unknown => 0,
            Left::Overwritten => 1,
            Left::Closed(checksum) => checksum,
        };
        let entry = Entry { sight: [Left::key(path), found], kind: Kind::Other, times: [self.since, now()] };
        open(&self.file, APPENDING).into_iter().for_each(|file| append(file, [entry]));
    }
}

fn read(file: &Path) -> HashMap<u64, Vec<Entry>> {
    let (mut bytes, mut by_look) = (Vec::new(), HashMap::<_, Vec<_>>::new());
    open(file, OFlags::RDONLY).map(|mut file| file.read_to_end(&mut bytes));
    for entry in bytes.as_chunks().0.as_chunks().0.iter().filter_map(Entry::decode) {
        by_look.entry(entry.sight[0]).or_default().push(entry);
    }
    by_look
}

impl FirstSights {
    pub fn before_start(&mut self) {
        self.episode_began.get_or_insert_with(now);
        self.taken.clear();
    }

    /// Notes that the file will have the looks of the child of this `first_start`.
    pub fn vouch_for(&self, file: &Path, first_start: u64) {
        if let Some(file) = open(file, APPENDING) {
            let entry = Entry { sight: [START, lasts_for(&file)], kind: Kind::Other, times: [first_start; 2] };
            append(file, [entry]);
        }
    }

    /// Whether the child whose guard has this `mark` may have made or removed names, and left no record.
    pub fn is_unrecorded(&self, mark: impl FnOnce() -> Option<u64>) -> bool {
        !self.unrecorded.is_empty() && mark().is_some_and(|it| self.unrecorded.contains(&it))
    }

    pub fn before_second_run(&mut self, file: &Path, mark: u64, first_start: u64) {
        let mut starts = self.past.get_or_insert_with(|| read(file)).get(&START).into_iter().flatten();
        let current = open(file, OFlags::RDONLY).map(|it| lasts_for(&it));
        match starts.any(|it| it.times[0] == first_start && Some(it.sight[1]) == current) {
            true => self.unrecorded.remove(&mark),
            false => self.unrecorded.insert(mark),
        };
        self.first_starts.insert(mark, first_start);
        self.episode_began = self.episode_began.map(|it| it.min(first_start));
    }

    pub fn end_episode(&mut self) {
        *self = FirstSights { past: self.past.take(), ..Default::default() };
    }

    /// Whether this is the first such look.
    pub fn is_first(&mut self, [look, _]: Sight) -> bool {
        self.episode_began.is_some() && self.taken.insert(look)
    }

    /// Takes a first look, which depends on these `paths`.
    pub fn note(&mut self, sight: Sight, kind: Kind, paths: impl IntoIterator<Item = (PathBuf, bool)>) {
        let entry = Entry { sight, kind, times: [self.episode_began.unwrap_or_default(), now()] };
        paths.into_iter().for_each(|path| self.unsaved.entry(path).or_default().push(entry));
    }

    /// What that look found in an earlier run of the child whose guard has this `mark`.
    pub fn take_earlier(&mut self, mark: impl FnOnce() -> Option<u64>, [look, _]: Sight) -> Option<Entry> {
        let entries = self.past.as_mut()?.get_mut(&look)?;
        let start = self.first_starts.get(&mark()?)?;
        let own = entries.iter().filter(|it| (it.times[0]..=it.times[1]).contains(start));
        let earliest = *own.min_by_key(|it| it.times[1])?;
        entries.retain(|it| it.times != earliest.times);
        Some(earliest)
    }

    /// How earlier runs have left `path`, for the first change that this one makes there. The caller's guard has this `mark`.
    pub fn take_left(&mut self, path: &Path, mark: impl FnOnce() -> Option<u64>) -> Option<Left> {
        let last = self.past.as_mut()?.remove(&Left::key(path))?.into_iter().max_by_key(|it| it.times[0])?;
        let start = self.first_starts.get(&mark().filter(|it| !self.unrecorded.contains(it))?)?;
        match last.sight[1] {
            found if found == 0 || last.times[1] < *start => None,
            1 => Some(Left::Overwritten),
            checksum => Some(Left::Closed(checksum)),
        }
    }

    /// For before the name at `path` is made or removed.
    pub fn save(&mut self, file: &Path, path: &Path) {
        let below = self.unsaved.range((path.to_owned(), false)..).map(|it| it.0);
        let below = below.take_while(|it| it.0.starts_with(path)).cloned();
        let keys = Vec::from_iter(below.chain(path.parent().map(|folder| (folder.to_owned(), true))));
        let mut entries = Vec::from_iter(keys.iter().filter_map(|it| self.unsaved.remove(it)).flatten());
        let missing = entries.iter_mut().filter(|it| it.kind == Kind::Nothing && Kind::at(path) != Kind::Nothing);
        missing.for_each(|it| it.kind = Kind::Awaited);
        if let Some(file) = (!entries.is_empty()).then(|| open(file, APPENDING)).flatten() {
            append(file, entries);
        }
    }
}
