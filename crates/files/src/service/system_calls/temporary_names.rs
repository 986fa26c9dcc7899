//! A list of the temporary names that commands make, rename and remove. Their supervisors keep it, since a command may outlive
//! its launcher. So the next launcher knows which files must be there.
//!
//! The list is not synced. A command that ends with its computer is in doubt anyway, and other work is synced as it ends.

use std::collections::{BTreeSet, HashSet};
use std::ffi::{CStr, OsStr, OsString};
use std::fs::File;
use std::io::Write;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Duration, Instant, UNIX_EPOCH};

use holdfast_sandbox::TemporaryFolders;
use libc::seccomp_notif;
use rustix::fs::{self, Access, AtFlags, FallocateFlags, FileType, Mode, OFlags, ResolveFlags};
use serde::{Deserialize, Serialize};

use super::{Call, Change, Name, call_of, read_memory};
use crate::service::claims::{Claims, Start};
use crate::service::disk;
use crate::service::open_files::OpenFiles;
use crate::service::paths::Place;
use crate::service::rank_folders::RankFolders;
use crate::service::second_writers::Effect;
use crate::service::waiter::Record;

/// Among the job's records: one [`Note`] after another.
const LIST: &str = "temporary-names";
/// The claim that says how far that has been read, which is so committed with all that has followed from it. No path is like it.
pub(in crate::service) const PROGRESS: &[u8] = b"list of temporary names";
const PATH_MAX: usize = libc::PATH_MAX as usize;
const LINKS_MAX: u32 = 8;
/// The room of notes that no launcher needs is given back in pieces of this size.
const PIECE: u64 = 1 << 20;
/// A call that a command's supervisor has let go has taken effect by then, if it ever does.
const CALL_TIME: Duration = Duration::from_secs(3);

/// Tells this launcher from the job's others.
static LAUNCHER: LazyLock<Duration> = LazyLock::new(|| UNIX_EPOCH.elapsed().unwrap_or_default());

/// It comes before its call, which may yet fail. A rename has both names, unless one is not temporary.
#[derive(Serialize, Deserialize)]
struct Note<'a> {
    rank: u32,
    /// The launcher that has judged the call already.
    judge: Option<Duration>,
    freed: Option<&'a [u8]>,
    made: Option<&'a [u8]>,
    is_rename: bool,
}

/// A supervisor's side. Nothing here allocates, once it is open.
pub(in crate::service) struct NameWriter {
    list: File,
    rank: u32,
    launcher: Duration,
    folders: TemporaryFolders,
}

/// A path as the caller sees it, without links; and whether something has that name.
struct Found<'a>(&'a [u8], Option<FileType>);

/// The path that `text` leads to, from the folder at `start`. None if the call will fail for its folder.
fn locate<'a>(
    (root, start): (BorrowedFd, BorrowedFd),
    text: &[u8],
    links_left: u32,
    room: &'a mut [u8; PATH_MAX],
) -> Option<Found<'a>> {
    let text = &text[..=text.iter().rposition(|byte| *byte != b'/')?];
    let (parent, name) = text.split_at(text.iter().rposition(|byte| *byte == b'/').map_or(0, |last| last + 1));
    let (mut buffers, flags) = ([[0; PATH_MAX]; 2], OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC);
    let [first, second] = &mut buffers;
    let (start, resolve) =
        if parent.starts_with(b"/") { (root, ResolveFlags::IN_ROOT) } else { (start, ResolveFlags::empty()) };
    let parent = terminated(first, &[parent, b"."])?;
    // A link of `/proc` is not followed within a root, and would be the supervisor's own.
    let folder = fs::openat2(start, parent, flags, Mode::empty(), resolve).ok()?;
    let last = terminated(first, &[name])?;
    let kind = fs::statat(&folder, last, AtFlags::SYMLINK_NOFOLLOW).ok().map(|it| FileType::from_raw_mode(it.st_mode));
    if kind == Some(FileType::Symlink) && links_left > 0 {
        let length = fs::readlinkat_raw(&folder, last, &mut second[..]).ok()?;
        return locate((root, folder.as_fd()), &second[..length], links_left - 1, room);
    }
    if kind.is_none() {
        fs::accessat(&folder, c".", Access::WRITE_OK, AtFlags::empty()).ok()?;
    }
    let link = formatted(first, format_args!("/proc/self/fd/{}", folder.as_raw_fd()))?;
    let length = fs::readlinkat_raw(fs::CWD, link, &mut second[..]).ok()?;
    Some(Found(terminated(room, &[&second[..length], b"/", name])?.to_bytes(), kind))
}

fn terminated<'a>(room: &'a mut [u8], parts: &[&[u8]]) -> Option<&'a CStr> {
    let mut rest = &mut room[..];
    parts.iter().chain([&&[0][..]]).try_for_each(|part| rest.write_all(part)).ok()?;
    CStr::from_bytes_until_nul(room).ok()
}

fn formatted<'a>(room: &'a mut [u8], text: std::fmt::Arguments) -> Option<&'a CStr> {
    write!(&mut room[..], "{text}\0").ok()?;
    CStr::from_bytes_until_nul(room).ok()
}

/// One of the folders of the caller's that `/proc` has links to.
fn open_folder(call: &seccomp_notif, link: std::fmt::Arguments) -> Option<OwnedFd> {
    let mut room = [0; 48];
    let path = formatted(&mut room, format_args!("/proc/{}/{link}", call.pid))?;
    fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()
}

/// Whether an open with these `flags` makes or writes a file, where it has `found` this. Fortran opens its inputs for update.
fn is_making(flags: OFlags, found: Option<FileType>) -> bool {
    match found {
        None => flags.contains(OFlags::CREATE),
        Some(kind) => {
            let writes = flags.intersects(OFlags::WRONLY | OFlags::TRUNC | OFlags::APPEND);
            kind.is_file() && writes && !flags.intersects(OFlags::EXCL | OFlags::PATH)
        }
    }
}

impl NameWriter {
    /// For the command of `rank` that has this `record`.
    pub fn open(record: &Record, rank: u32, folders: &TemporaryFolders) -> Option<NameWriter> {
        let place = Place::of(&record.0.ancestors().nth(2)?.join(LIST)).ok()?;
        let list = place.open_plain(OFlags::RDWR | OFlags::CREATE | OFlags::APPEND).ok()?;
        Some(NameWriter { list, rank, launcher: *LAUNCHER, folders: folders.clone() })
    }

    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.list.as_fd()
    }

    /// None unless this `name` of the call's is a temporary one.
    fn find<'a>(
        &self,
        call: &seccomp_notif,
        name: Name,
        follows: bool,
        room: &'a mut [u8; PATH_MAX],
    ) -> Option<Found<'a>> {
        let (descriptor, at) = match name {
            Name::Path(at) => (libc::AT_FDCWD, at),
            Name::At(at) => (call.data.args[at] as i32, at + 1),
            Name::Descriptor(_) => return None,
        };
        let mut text = [0; PATH_MAX];
        read_memory(call, at, &mut text);
        let (text, root) =
            (CStr::from_bytes_until_nul(&text).ok()?.to_bytes(), open_folder(call, format_args!("root"))?);
        let start = match descriptor {
            _ if text.starts_with(b"/") => None,
            libc::AT_FDCWD => Some(open_folder(call, format_args!("cwd"))?),
            _ => Some(open_folder(call, format_args!("fd/{descriptor}"))?),
        };
        let folders = (root.as_fd(), start.as_ref().unwrap_or(&root).as_fd());
        let found = locate(folders, text, if follows { LINKS_MAX } else { 0 }, room)?;
        self.folders.root_of(OsStr::from_bytes(found.0).as_ref()).map(|_| found)
    }

    /// Adds what `call` is about to do, if anything. It `is_judged` if the command's own launcher has heard of it.
    pub fn note(&self, call: &seccomp_notif, is_judged: bool) -> Option<()> {
        let ([mut first, mut second], mut flags) = ([[0; PATH_MAX]; 2], [0; 8]);
        let open = |name, flags: u64, room| {
            let found = self.find(call, name, true, room);
            found.filter(|it| is_making(OFlags::from_bits_retain(flags as u32), it.1))
        };
        let kind = call_of(call)?;
        let (freed, made) = match kind {
            Call::Open(name, at) => (None, open(name, call.data.args[at], &mut second)),
            Call::OpenHow => {
                read_memory(call, 2, &mut flags);
                (None, open(Name::At(0), u64::from_ne_bytes(flags), &mut second))
            }
            #[cfg(target_arch = "x86_64")]
            Call::Create => (None, open(Name::Path(0), (libc::O_WRONLY | libc::O_CREAT) as u64, &mut second)),
            Call::Remove(name) => (self.find(call, name, false, &mut first), None),
            Call::Rename(from, to, _) => {
                (self.find(call, from, false, &mut first), self.find(call, to, false, &mut second))
            }
            Call::Make(_) | Call::Truncate(..) | Call::SetMode(_) => return None,
        };
        // A name that is not there may be a lost file's, which stays lost.
        if freed.as_ref().map_or(made.is_none(), |it| it.1.is_none()) {
            return None;
        }
        let note = Note {
            rank: self.rank,
            judge: is_judged.then_some(self.launcher),
            freed: freed.map(|it| it.0),
            made: made.map(|it| it.0),
            is_rename: matches!(kind, Call::Rename(..)),
        };
        rustix::io::write(&self.list, postcard::to_slice(&note, &mut [0; 2 * PATH_MAX + 64]).ok()?).ok().map(drop)
    }
}

/// A launcher's side.
#[derive(Default)]
pub(in crate::service) struct NameReader {
    folders: TemporaryFolders,
    list: Option<File>,
    /// How far it had been read at the last two commits, and how much has been given back.
    committed: [u64; 2],
    released: u64,
}

impl NameReader {
    pub fn new(folders: &TemporaryFolders) -> NameReader {
        NameReader { folders: folders.clone(), ..NameReader::default() }
    }

    /// The launcher's path for a name of a command of `rank`.
    fn place(&self, rank: u32, name: &[u8]) -> PathBuf {
        let mut change = Change::Make(name.into());
        RankFolders::of(&self.folders, rank).inspect(|own| own.translate_change(&mut change));
        OsString::from_vec(change.names()[0].0.into()).into()
    }

    fn effects(&self, Note { rank, freed, made, is_rename, .. }: &Note) -> Vec<(PathBuf, Effect)> {
        let [freed, made] = [freed, made].map(|name| name.map(|it| self.place(*rank, it)));
        let leaves = if *is_rename { Effect::MoveAway(made.clone().map(Into::into)) } else { Effect::Remove };
        let writes = made.map(|name| (name, Effect::Write(Start::Anywhere)));
        writes.into_iter().chain(freed.map(|name| (name, leaves))).collect()
    }
}

impl OpenFiles {
    fn names_read(&self) -> u64 {
        self.claims.noted(PROGRESS).and_then(|it| it.try_into().ok()).map_or(0, u64::from_le_bytes)
    }

    /// Brings the claims up to date with the list. True if it had a call that this launcher has not heard of.
    pub(in crate::service) fn follow_temporary_names(&mut self) -> bool {
        let Some(records) = &self.records else { return false };
        let (start, list) = (self.names_read(), &mut self.claims.reader.list);
        if list.is_none() {
            *list = Place::of(&records.join(LIST)).and_then(|it| it.open_plain(OFlags::RDWR)).ok();
        }
        let read = |list: &File| disk::read(list, start, list.metadata().ok()?.len().checked_sub(start)?).ok();
        let Some(bytes) = list.as_ref().and_then(read).filter(|it| !it.is_empty()) else { return false };
        let (mut rest, mut has_news) = (&bytes[..], false);
        while let Ok((note, after)) = postcard::take_from_bytes::<Note>(rest) {
            if note.judge != Some(*LAUNCHER) {
                has_news = true;
                for (name, effect) in self.claims.reader.effects(&note) {
                    // It is too late to hold the call up. Another writer of that name has a claim on it.
                    self.judge_in_turn(note.rank, &name, effect).ok();
                }
            }
            rest = after;
        }
        self.claims.note(PROGRESS, &(start + (bytes.len() - rest.len()) as u64).to_le_bytes());
        self.unrecorded.claims.insert(PROGRESS.into());
        has_news
    }

    /// Fails, unless the user insists, if a temporary file is gone. Those that are `open` have checks of their own.
    pub(in crate::service) fn miss_temporary_files(&mut self, open: &HashSet<&Path>) -> Result<Option<String>, String> {
        let began = Instant::now();
        let is_gone = |claims: &Claims, name: &Vec<u8>| {
            let is_there = |path: &Path| open.contains(path) || path.symlink_metadata().is_ok();
            claims.by_name.get(name).is_some_and(|it| it.is_lost(name, is_there))
        };
        let mut may_be_amid_call = self.follow_temporary_names();
        let mut lost = BTreeSet::from_iter(self.claims.by_name.keys().filter(|it| is_gone(&self.claims, it)).cloned());
        while !lost.is_empty() {
            // A command that still runs may have removed one since, or may be about to make one.
            may_be_amid_call |= self.follow_temporary_names();
            lost.retain(|name| is_gone(&self.claims, name));
            if !may_be_amid_call || began.elapsed() > CALL_TIME {
                break;
            }
            std::thread::sleep(CALL_TIME / 300);
        }
        let Some(first) = lost.first().map(|it| String::from_utf8_lossy(it)) else { return Ok(None) };
        let more = if lost.len() > 1 { format!(", like {} more", lost.len() - 1) } else { String::new() };
        let doubt = format!("the job's temporary file {first} is gone{more}");
        for name in &lost {
            self.claims.release(name);
            self.claims.by_name.remove(name);
        }
        self.unrecorded.claims.extend(lost);
        self.go_on_despite(doubt, "put it back").map(Some)
    }

    /// For each commit, when the one before it is on record.
    pub(in crate::service) fn release_temporary_names(&mut self) {
        let (now, reader) = (self.names_read(), &mut self.claims.reader);
        let spent = reader.committed[0] / PIECE * PIECE;
        reader.committed = [reader.committed[1], now];
        if let Some(list) = reader.list.as_ref().filter(|_| spent > reader.released) {
            fs::fallocate(list, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, spent).ok();
            reader.released = spent;
        }
    }
}
