//! Keeps a child's second run from writing a file anew that another process has changed since the first run wrote it.
//!
//! No filter hears of a `close`, so `inotify` tells when the children are done with a file. Its size and time then go among the
//! [`first_sights`](crate::service::first_sights). journal/bugs/v213-second-run-overwrites-later-write.md has the limits.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsStr;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use libc::seccomp_notif;
use rustix::fs::OFlags;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::{Errno, Result};

use super::Server;
use crate::service::first_sights::{Left, LeftNotes};
use crate::service::guards::{LOOK, mark_of, tree_of};
use crate::service::identity::Identity;
use crate::service::silent_writers::written_by;
use crate::service::supervised_rank::SupervisedRank;
use crate::service::system_calls::Change;

const EVENTS: WatchFlags = WatchFlags::OPEN
    .union(WatchFlags::MODIFY)
    .union(WatchFlags::CLOSE_WRITE)
    .union(WatchFlags::ATTRIB)
    .union(WatchFlags::MOVED_TO)
    .union(WatchFlags::EXCL_UNLINK);
/// So often in one [`LOOK`] may events wake the supervisor. The kernel keeps any later ones in their order.
const WAKINGS_MAX: u32 = 256;
/// A user may have few instances, and closing one is slow.
const IDLE_MAX: Duration = Duration::from_secs(1);

/// A file that children have opened for writing.
#[derive(Default)]
struct Output {
    /// How many of those opens the kernel has yet to report, and how many have yet to be closed.
    unreported: u32,
    unclosed: u32,
    /// While it is open: whether there has been any other open, and a write after that.
    has_other_open: bool,
    has_later_write: bool,
    /// It was there before them, so another process may have had it open already.
    is_old: bool,
    /// A child is about to move it here.
    is_arriving: bool,
    /// What is on record.
    left: Left,
    inode: Option<u64>,
}

/// Whether a process of that `tree` has `path` open for writing, as the mode of a descriptor's link shows.
fn has_writer(tree: u64, path: &Path) -> bool {
    let entries = |folder: &Path| folder.read_dir().into_iter().flatten().flatten().map(|it| it.path());
    let is_in_tree = |it: &PathBuf| it.file_name().and_then(|it| tree_of(it.to_str()?.parse().ok()?)) == Some(tree);
    let mut links = entries("/proc".as_ref()).filter(is_in_tree).flat_map(|it| entries(&it.join("fd")));
    let id = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    let own = id(path);
    links
        .any(|link| link.symlink_metadata().is_ok_and(|it| it.mode() & 0o200 != 0) && own.is_some() && id(&link) == own)
}

pub(super) struct LaterWrites {
    notes: LeftNotes,
    /// With the time of its last use.
    inotify: Option<(OwnedFd, Instant)>,
    folders: HashMap<i32, PathBuf>,
    outputs: BTreeMap<PathBuf, Output>,
    /// That of the rank's processes.
    tree: Option<u64>,
    /// How many there have been since that time.
    wakings: Option<(u32, Instant)>,
}

impl LaterWrites {
    pub fn new(sights_file: &Path) -> LaterWrites {
        let (inotify, folders, outputs, tree, wakings) = Default::default();
        LaterWrites { notes: LeftNotes::new(sights_file), inotify, folders, outputs, tree, wakings }
    }

    pub fn is_watching(&self) -> bool {
        self.inotify.is_some()
    }

    /// What the supervisor is to wait for besides calls.
    pub fn events(&self) -> Option<&OwnedFd> {
        let is_resting = self.wakings.is_some_and(|(count, since)| count >= WAKINGS_MAX && since.elapsed() < LOOK);
        self.inotify.as_ref().map(|it| &it.0).filter(|_| !is_resting)
    }

    /// False if the kernel refuses.
    fn watch(&mut self, folder: &Path) -> bool {
        let new = || inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok();
        self.inotify = self.inotify.take().map(|it| it.0).or_else(new).map(|it| (it, Instant::now()));
        let number = self.inotify.as_ref().and_then(|it| inotify::add_watch(&it.0, folder, EVENTS).ok());
        number.map(|number| self.folders.insert(number, folder.into())).is_some()
    }

    /// Takes all events so far.
    pub fn follow(&mut self) {
        let Some((inotify, used)) = &self.inotify else { return };
        let (mut room, mut events) = ([MaybeUninit::uninit(); 4096], Vec::new());
        let (mut reader, began, mut has_any) = (inotify::Reader::new(inotify, &mut room), Instant::now(), false);
        // Others may write in that folder faster than this reads.
        while (!reader.is_buffer_empty() || began.elapsed() < LOOK)
            && let Ok(event) = reader.next()
        {
            let name = event.file_name().map(|it| OsStr::from_bytes(it.to_bytes()));
            let path = self.folders.get(&event.wd()).zip(name).map(|(folder, name)| folder.join(name));
            let is_lost = event.events().contains(ReadFlags::QUEUE_OVERFLOW);
            if is_lost || path.as_ref().is_some_and(|it| self.outputs.contains_key(it)) {
                events.push((path, event.events()));
            }
            has_any = true;
        }
        if self.folders.is_empty() && used.elapsed() > IDLE_MAX {
            self.inotify = None;
        }
        let (count, since) = self.wakings.filter(|it| it.1.elapsed() < LOOK).unwrap_or((0, began));
        self.wakings = Some((count + u32::from(has_any), since));
        for (path, event) in events {
            match path {
                Some(path) => self.take_event(&path, event),
                None => self.forget("/".as_ref()),
            }
        }
    }

    fn take_event(&mut self, path: &Path, event: ReadFlags) {
        let Some(output) = self.outputs.get_mut(path).filter(|it| it.left != Left::Overwritten) else { return };
        let is_open_here = || self.tree.is_some_and(|tree| has_writer(tree, path));
        let is_closed = output.unclosed == 0 && !output.is_arriving;
        let mut left = output.left;
        match event {
            ReadFlags::OPEN if output.unreported > 0 => output.unreported -= 1,
            ReadFlags::OPEN => output.has_other_open = true,
            ReadFlags::MODIFY if !is_closed => output.has_later_write |= output.has_other_open,
            // The close that was counted must have been another process's.
            ReadFlags::MODIFY if is_open_here() => (output.unclosed, left) = (1, Left::Unknown),
            ReadFlags::MODIFY => left = Left::Overwritten,
            ReadFlags::CLOSE_WRITE
                if output.unclosed == 1 && (output.is_old || output.has_other_open) && is_open_here() =>
            {
                left = if output.has_later_write { Left::Overwritten } else { left };
            }
            ReadFlags::CLOSE_WRITE => output.unclosed = output.unclosed.saturating_sub(1),
            ReadFlags::MOVED_TO if output.is_arriving => output.is_arriving = false,
            ReadFlags::MOVED_TO => left = Left::Overwritten,
            _ => {}
        }
        let has_ended = output.unclosed == 0 && !output.is_arriving && (!is_closed || event == ReadFlags::ATTRIB);
        if has_ended && left != Left::Overwritten {
            let found = Identity::at(path).filter(|it| !is_closed || Some(it.inode) == output.inode);
            left = found.map_or(Left::Overwritten, |it| Left::of(&it));
            (output.inode, output.has_other_open, output.has_later_write) = (found.map(|it| it.inode), false, false);
        }
        if std::mem::replace(&mut output.left, left) != left {
            self.notes.add(path, left);
        }
    }

    /// Children are about to move or remove `path`, and all that is below it.
    fn forget(&mut self, path: &Path) {
        let below = self.outputs.range(path.to_owned()..).map(|it| it.0).take_while(|it| it.starts_with(path));
        for path in Vec::from_iter(below.cloned()) {
            if self.outputs.remove(&path).is_some_and(|it| it.left != Left::Unknown) {
                self.notes.add(&path, Left::Unknown);
            }
        }
    }

    /// Gives the output at `path`, which a child is about to change. None if nothing would tell of its end.
    fn begin(&mut self, path: &Path) -> Option<&mut Output> {
        if !path.parent().is_some_and(|folder| self.watch(folder)) {
            self.forget(path);
            return None;
        }
        let output = self.outputs.entry(path.into()).or_default();
        if std::mem::take(&mut output.left) != Left::Unknown {
            self.notes.add(path, Left::Unknown);
            *output = Output::default();
        }
        Some(output)
    }

    pub fn end_episode(&mut self) {
        self.follow();
        for (number, _) in self.folders.drain() {
            self.inotify.iter().for_each(|it| _ = inotify::remove_watch(&it.0, number));
        }
        self.outputs.clear();
    }
}

impl<Rank: SupervisedRank> Server<Rank> {
    /// For a child's `change`, which any guard has allowed, and whose names lead to these `paths`.
    pub(super) fn refuse_to_overwrite(
        &mut self,
        call: &seccomp_notif,
        change: &Change,
        paths: &[PathBuf],
    ) -> Result<()> {
        // Only the last name gets new bytes.
        let left =
            paths.iter().map(|path| self.first_sights.take_left(path, || mark_of(call.pid))).fold(None, |_, it| it);
        let Some((path, left)) = paths.last().zip(left) else { return Ok(()) };
        let writes = matches!(change, Change::Rename(..))
            || written_by(change).is_some_and(|(_, flags)| flags.intersects(OFlags::TRUNC | OFlags::CREATE));
        crate::service::disk::revalidate(path.as_os_str().as_bytes());
        let is_changed = match Identity::at(path) {
            Some(found) => left != Left::of(&found),
            // Its rank may have removed a temporary file, and will do so again.
            None => self.rank.temporary_folders().root_of(path).is_none(),
        };
        if writes && is_changed {
            self.rank.refuse_replay(format!(
                "must run a child process again for a replay, but it would write {} anew, which another process has changed \
                 since. The job is stopped, since its answer could be wrong; a command given to system() runs exactly once",
                path.display()
            ));
            return Err(Errno::STALE);
        }
        self.later_writes.notes.add(path, Left::Unknown);
        Ok(())
    }

    /// For such a change that is about to be made.
    pub(super) fn watch_outputs(&mut self, call: &seccomp_notif, change: &Change, paths: &[PathBuf]) {
        let writes = &mut self.later_writes;
        writes.follow();
        writes.tree = tree_of(call.pid);
        match (change, paths) {
            (Change::Open(_, flags), [path]) if written_by(change).is_some() => {
                let opens = match Identity::at(path) {
                    Some(_) => path.is_file() && !flags.contains(OFlags::CREATE | OFlags::EXCL),
                    None => flags.contains(OFlags::CREATE),
                };
                // What children only update or append to, they may share with others.
                let is_old = !writes.outputs.contains_key(path) && path.exists();
                let is_own = !is_old || flags.contains(OFlags::TRUNC);
                if let Some(output) = (opens && is_own).then(|| writes.begin(path)).flatten() {
                    (output.unreported, output.unclosed) = (output.unreported + 1, output.unclosed + 1);
                    output.is_old |= is_old;
                }
            }
            (Change::Rename(_, _, flags), [from, to]) if from.is_file() && flags & libc::RENAME_EXCHANGE == 0 => {
                let unclosed = writes.outputs.get(from).map_or(0, |it| it.unclosed);
                paths.iter().for_each(|path| writes.forget(path));
                writes.begin(to).into_iter().for_each(|it| (it.unclosed, it.is_arriving) = (unclosed, true));
            }
            (Change::SetMode(_) | Change::Open(..), _) => {}
            (Change::Make(_), [path]) if path.exists() => {}
            (Change::SetStatus(..), [path]) if path.is_dir() => {}
            _ => paths.iter().for_each(|path| writes.forget(path)),
        }
    }
}
