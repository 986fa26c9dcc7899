//! Open files that have no name, such as Fortran's scratch files and those of `tmpfile`. They would end with the launcher's
//! process, so each gets a name among its records: a link where the kernel allows one, and otherwise a copy, which the
//! ranks use from then on. Such a file is nearly always still empty. While another process may have it open it is not copied, but
//! *pinned*: the keeper has a descriptor of it.

use std::collections::HashMap;
use std::fs::{File, Metadata};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant};

use holdfast_sandbox::Access;
use rustix::fs::{self, AtFlags, CWD, Mode, OFlags};
use rustix::io::{Errno, Result};

use super::copying::{Naming, copy_to};
use super::open_files::{OpenFiles, Opened};
use super::paths::{Place, Use, errno, is_the_launchers};
use super::unsynced::sync_path;
use crate::wire::{AS_ENTERED, Answer, FileId, Handle, OPEN_FILES, Request, Status};

const PREFIX: &str = "removed-";
/// The search for a file's other name, or a folder's new one, looks at no more names than this.
const SEARCHED_MAX: usize = 1 << 18;

/// A copy among the records that is not in use yet.
type Copy = Option<File>;

/// A scratch file is removed within this time of its making.
const AT_ONCE: Duration = Duration::from_secs(1);

/// By rank, the file that its last requests have made under a new name, as for a scratch file. No other process knows of that.
#[derive(Default)]
pub(super) struct JustMade(HashMap<u32, (Handle, Instant)>);

impl JustMade {
    pub fn note(&mut self, rank: u32, request: &Request) {
        match *request {
            Request::Open { handle, flags, .. }
                if OFlags::from_bits_retain(flags).contains(OFlags::CREATE | OFlags::EXCL) =>
            {
                self.0.insert(rank, (handle, Instant::now()));
            }
            // A program may look at the file, and set its mode, before it removes that.
            Request::Remove { .. }
            | Request::Status { .. }
            | Request::SetMode { .. }
            | Request::Read { length: 0, .. } => {}
            Request::AfterOthers
            | Request::Writer(_)
            | Request::Locate { .. }
            | Request::Claim { .. }
            | Request::Mask => {}
            _ => _ = self.0.remove(&rank),
        }
    }
}

/// Where the job has an open file.
pub(super) enum Name {
    At(PathBuf),
    /// It has been removed, or never had one.
    None,
    /// It has lost the one under which it was opened, and has another.
    Unknown,
}

pub(super) const UNKNOWN_NAME: &str = "an open file has lost the name under which it was opened, and has another";

impl OpenFiles {
    pub fn kept_path(&self, id: FileId) -> Option<PathBuf> {
        Some(self.records.as_ref()?.join(format!("{PREFIX}{:x}-{:x}", id.device, id.inode)))
    }

    /// Where the job has an open file. Its name among the records does not count.
    pub fn name_of(&self, opened: &Opened) -> io::Result<Name> {
        let own = opened.file.metadata()?;
        let leads_here =
            |path: &PathBuf| path.symlink_metadata().is_ok_and(|it| (it.dev(), it.ino()) == (own.dev(), own.ino()));
        let kept = self.kept_path(opened.id).filter(leads_here);
        let is_kept = |path: &PathBuf| kept.as_ref().is_some_and(|kept| kept.file_name() == path.file_name());
        let mut names = [opened.path()].into_iter().chain(opened.linked_to.clone());
        Ok(match names.find(|path| leads_here(path) && !is_kept(path)) {
            Some(path) => Name::At(path),
            None if own.is_file() && own.nlink() > u64::from(kept.is_some()) => Name::Unknown,
            None => Name::None,
        })
    }

    fn has_own_name(&self, opened: &Opened) -> bool {
        matches!(self.name_of(opened), Ok(Name::At(path)) if path == opened.path())
    }

    /// What ranks are told of a file. The launcher's own names for it do not count: programs take a count of 0 to
    /// mean that their lock file has been removed.
    pub fn as_job_sees(&self, real: Status, opened: Option<&Opened>) -> Status {
        let status = self.aliases.status(real);
        let is_removed = || real.links == 1 && opened.is_some_and(|it| matches!(self.name_of(it), Ok(Name::Unknown)));
        let log = self.undo_log.as_ref().filter(|_| !real.is_folder() && (real.links > 1 || is_removed()));
        let own = u64::from(self.kept.contains(&status.id)) + log.map_or(0, |log| log.links_to(real.id));
        Status { links: real.links.saturating_sub(own), ..status }
    }

    pub(super) fn opened_as(&self, rank: u32, path: &[u8]) -> Option<&Opened> {
        let handle = String::from_utf8_lossy(path.strip_prefix(OPEN_FILES.as_bytes())?).parse().ok()?;
        self.handles.get(&(rank, Handle(handle)))
    }

    /// The file, whether the job may change it, and its name. A mapped one may be named by a handle through which the rank reads it.
    pub fn open_at(
        &mut self,
        rank: u32,
        path: &[u8],
        flags: OFlags,
        mode: Mode,
        is_mapped: bool,
    ) -> Result<(OwnedFd, bool, String)> {
        let Some(opened) = self.opened_as(rank, path).filter(|_| is_mapped) else {
            let opened = self.paths.open(path, flags, mode);
            // A rank may enter a folder that it may not read, such as one above the job's.
            self.paths.refusal.take_if(|_| flags.contains(AS_ENTERED));
            return opened.map(|(file, changeable)| (file, changeable, String::from_utf8_lossy(path).into()));
        };
        let is_read = !fs::fcntl_getfl(opened.file.get())?.intersects(OFlags::WRONLY | OFlags::PATH);
        (is_read && !flags.intersects(OFlags::WRONLY | OFlags::RDWR) && is_regular(&opened.file.get()))
            .then_some(())
            .ok_or(Errno::ACCESS)?;
        let link = opened.file.link();
        Ok((fs::open(link, OFlags::CLOEXEC, Mode::empty())?, opened.changeable, opened.name.clone()))
    }

    /// Gives a name to an open file, such as one of `O_TMPFILE`.
    pub fn link_open(&mut self, rank: u32, from: &[u8], to: &[u8]) -> Result<Answer> {
        let opened = self.opened_as(rank, from).ok_or(Errno::NOENT)?;
        // The new name would be writable.
        let file = opened.changeable.then(|| opened.file.link()).ok_or(Errno::ACCESS)?;
        let (id, place) = (opened.id, self.paths.admit(to, false, Use::Replace)?);
        match self.paths.change(|| fs::linkat(CWD, &file, &place.folder, place.name(), AtFlags::SYMLINK_FOLLOW)) {
            Err(Errno::XDEV) => self.link_across(id, &place)?,
            linked => linked?,
        }
        self.note_link(to);
        self.doubt_path(id);
        Ok(Answer::Done)
    }

    /// A copy of a nameless file lies with the records or an undo log, which may be on another file system than its original.
    /// So the ranks move to a copy at `place`.
    fn link_across(&mut self, id: FileId, place: &Place) -> Result<()> {
        let is_copy = |it: &Opened| it.real_id != id && matches!(self.name_of(it), Ok(Name::None));
        if !self.handles_of(id).all(is_copy) || self.is_found_elsewhere(id) == Some(true) {
            return Err(Errno::XDEV);
        }
        let file = &self.handles_of(id).next().ok_or(Errno::NOENT)?.file.get();
        let copy = copy_to(file, Mode::from_raw_mode(fs::fstat(file)?.st_mode), place, Naming::New)?;
        self.replace_file(id, &copy)
    }

    /// For a link of an open file that the last launcher has made. If that was [`Self::link_across`], the ranks follow.
    pub fn finish_link(&mut self, rank: u32, from: &[u8], to: &[u8]) -> Result<Answer> {
        if let Some(id) = self.opened_as(rank, from).map(|it| it.id)
            && self.found_at(to).is_some_and(|it| it.id != id)
        {
            let (linked, _) = self.paths.open(to, OFlags::PATH | OFlags::NOFOLLOW, Mode::empty())?;
            self.replace_file(id, &linked.into())?;
        }
        Ok(Answer::Done)
    }

    /// The job has given a file the further name `path`, and may now remove the one under which it has it open.
    pub fn note_link(&mut self, path: &[u8]) {
        let (id, path) = (self.found_at(path).map(|it| it.id), self.paths.writable(path, false));
        self.handles.values_mut().filter(|it| Some(it.id) == id).for_each(|opened| opened.linked_to.clone_from(&path));
    }

    /// Looks for another name of each file that is open for writing and has lost its own, wherever the job may write.
    /// So it does for one whose mode or times are about to be `changed`.
    pub fn find_lost_names(&mut self, changed: Option<FileId>) {
        let changing = self.handles.values().filter(|it| it.writable || Some(it.id) == changed);
        let lost = changing.filter(|it| matches!(self.name_of(it), Ok(Name::Unknown)));
        let lost: HashMap<_, _> = lost.map(|opened| (opened.real_id, opened.path())).collect();
        for (id, old) in lost {
            if self.part_from_logs(self.aliases.id(id)).is_some() {
                continue;
            }
            let path = self.search(id, &old);
            self.handles.values_mut().filter(|it| it.real_id == id).for_each(|it| it.linked_to.clone_from(&path));
        }
    }

    /// Whether a copy would part the ranks from no other process. Where no lease can prove that, the file must be just made.
    fn may_copy(&mut self, id: FileId) -> bool {
        self.is_found_elsewhere(id).map_or_else(|| self.is_just_made(id), |is_found| !is_found)
    }

    fn is_just_made(&self, id: FileId) -> bool {
        self.just_made.0.iter().any(|(rank, (handle, at))| {
            let key = (*rank, *handle);
            at.elapsed() < AT_ONCE && self.handles.get(&key).is_some_and(|it| it.id == id) && self.size(key) == Some(0)
        })
    }

    /// If an open file has no names and no descriptors but the launcher's, leaves it to the undo logs, and gives the ranks a copy.
    fn part_from_logs(&mut self, id: FileId) -> Option<()> {
        let (log, opened) = (self.undo_log.as_ref()?, self.handles_of(id).max_by_key(|it| it.writable)?);
        let (own, kept) = (opened.file.metadata().ok()?, self.kept_path(id));
        let is_ours = || own.nlink() == log.links_to(opened.real_id) + u64::from(self.kept.contains(&id));
        (matches!(self.name_of(opened), Ok(Name::Unknown)) && is_ours()).then_some(())?;
        let place = Place::of(&kept.clone().unwrap_or_else(|| log.folder().join(PREFIX))).ok()?;
        self.may_copy(id).then_some(())?;
        let file = &self.handles_of(id).max_by_key(|it| it.writable)?.file.get();
        let naming = if kept.is_some() { Naming::Replacing } else { Naming::None };
        let copy = copy_to(file, Mode::from_raw_mode(own.mode()), &place, naming).ok()?;
        // The copy has taken its name among the records, which must stay.
        self.kept.remove(&id);
        let replaced = self.replace_file(id, &copy);
        self.kept.extend(kept.map(|_| id));
        replaced.and_then(|()| self.sync_records()).ok()
    }

    /// Goes through the folders around its `old` name first.
    fn search(&self, id: FileId, old: &Path) -> Option<PathBuf> {
        let mut roots = Vec::from_iter(self.paths.policy.writable().map(Path::to_owned));
        // Its file system may be mounted within a writable folder.
        let is_searched = |folder: &&Path| self.writable_on(id.device, folder).is_some();
        let top = old.ancestors().filter(is_searched).last().map(Path::to_owned);
        roots.extend(top.filter(|top| !self.paths.policy.writable().any(|root| root == top)));
        roots.sort_by_key(|root| old.starts_with(root).then(|| root.as_os_str().len()));
        self.walk(roots, id.device).find(|(_, found)| found.ino() == id.inode).map(|(path, _)| path)
    }

    fn writable_on(&self, device: u64, path: &Path) -> Option<Metadata> {
        let found = path.symlink_metadata().ok().filter(|it| it.dev() == device);
        found.filter(|_| self.paths.policy.access(path) == Access::Write && !is_the_launchers(path))
    }

    /// What the job may write on one device, in and below the `unseen` folders. The last of those comes first.
    pub fn walk(&self, mut unseen: Vec<PathBuf>, device: u64) -> impl Iterator<Item = (PathBuf, Metadata)> {
        let look = move || {
            let path = unseen.pop()?;
            let found = self.writable_on(device, &path);
            if found.as_ref().is_some_and(Metadata::is_dir) {
                unseen.extend(path.read_dir().into_iter().flatten().flatten().map(|entry| entry.path()));
            }
            Some(found.map(|found| (path, found)))
        };
        std::iter::from_fn(look).take(SEARCHED_MAX).flatten()
    }

    /// Keeps the open file at `path`, if there is one, and only then calls `act`, which may take that name from it.
    pub fn keep_through(&mut self, path: &[u8], act: impl FnOnce(&mut Self) -> Result<Answer>) -> Result<Answer> {
        let named = |files: &Self| files.found_at(path).map(|it| it.id);
        let Some(id) = named(self).filter(|id| self.files.contains_key(id)) else { return act(self) };
        let was_kept = self.kept.contains(&id);
        // Another process that has it open would count a link.
        let needs_no_link = self.leave_to_other_name(id, 1) || self.is_open_elsewhere(id) == Some(true) && self.pin(id);
        let copy = if needs_no_link { None } else { self.link_or_copy(id, |files| files.may_copy(id))? };
        let outcome = act(self);
        self.doubt_path(id);
        match copy {
            Some(_) if named(self) == Some(id) => _ = self.kept_path(id).map(std::fs::remove_file),
            // Other programs would count the link.
            None if !was_kept && self.handles_of(id).all(|it| self.has_own_name(it)) => {
                self.kept_path(id).filter(|_| self.kept.remove(&id)).map(std::fs::remove_file);
            }
            copy => self.use_copy(id, copy)?,
        }
        if self.handles_of(id).any(|it| it.writable) {
            self.part_from_logs(id);
        }
        outcome
    }

    /// For a file that no other process has open. Fails only for want of room.
    pub fn keep_if_nameless(&mut self, id: FileId) -> Result<()> {
        if self.handles_of(id).take(1).any(|opened| is_nameless(&opened.file.get())) {
            let copy = self.link_or_copy(id, |_| true)?;
            self.use_copy(id, copy)?;
        }
        Ok(())
    }

    /// Whether it needs no link, which other processes would count, since it has a name besides so many that are `leaving`.
    /// The next launcher gets it from the keeper, or else seeks its inode and time of birth.
    pub(super) fn leave_to_other_name(&mut self, id: FileId, leaving: u64) -> bool {
        let stays_named = |opened: &Opened| {
            let logs = self.undo_log.as_ref().map_or(0, |log| log.links_to(opened.real_id));
            opened.file.metadata().is_ok_and(|it| it.nlink() > leaving + logs)
        };
        self.handles_of(id).take(1).any(stays_named) && self.pin(id)
    }

    /// The last launcher may have kept files for requests that it never committed.
    pub fn remove_unused_kept(&self) {
        let used: std::collections::HashSet<_> = self.kept.iter().filter_map(|id| self.kept_path(*id)).collect();
        for entry in self.records.iter().flat_map(std::fs::read_dir).flatten().flatten() {
            if entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes()) && !used.contains(&entry.path()) {
                std::fs::remove_file(entry.path()).ok();
            }
        }
    }

    /// The file and its place among the records, if it may be kept and is not yet.
    pub(super) fn to_keep(&self, id: FileId) -> Option<(Rc<File>, PathBuf)> {
        let opened =
            self.handles_of(id).find(|it| it.changeable && !self.kept.contains(&id) && is_regular(&it.file.get()));
        opened.map(|it| it.file.get()).zip(self.kept_path(id))
    }

    /// Whether it has got a link among the records, which are not synced yet.
    pub(super) fn link(&mut self, id: FileId) -> bool {
        let Some((file, path)) = self.to_keep(id) else { return false };
        let from = format!("/proc/self/fd/{}", file.as_raw_fd());
        let is_linked = fs::linkat(CWD, from, CWD, &path, AtFlags::SYMLINK_FOLLOW).is_ok();
        if is_linked {
            self.kept.insert(id);
            self.doubt_path(id);
        }
        is_linked
    }

    fn link_or_copy(&mut self, id: FileId, may_copy: impl FnOnce(&mut Self) -> bool) -> Result<Copy> {
        if self.link(id) {
            return self.sync_records().map(|()| None);
        }
        if self.to_keep(id).is_some() && !may_copy(self) {
            self.pin(id);
            return Ok(None);
        }
        let Some((file, path)) = self.to_keep(id) else { return Ok(None) };
        let copy = || {
            // A copy would part it from its other names.
            let status = fs::fstat(&file)?;
            (status.st_nlink <= 1).then_some(()).ok_or(Errno::XDEV)?;
            let copy = copy_to(&file, Mode::from_raw_mode(status.st_mode), &Place::of(&path)?, Naming::Replacing)?;
            self.sync_records().map(|()| Some(copy))
        };
        match copy() {
            Err(error) if !matches!(error, Errno::NOSPC | Errno::DQUOT) => {
                self.warn_of_unkept(error);
                Ok(None)
            }
            copied => copied,
        }
    }

    /// The new name must be durable before the old one goes, which may be on another file system.
    pub(super) fn sync_records(&self) -> Result<()> {
        self.records.iter().filter(|_| self.syncs).try_for_each(|folder| sync_path(folder)).map_err(errno)
    }

    fn use_copy(&mut self, id: FileId, copy: Copy) -> Result<()> {
        if let Some(copy) = copy {
            self.replace_file(id, &copy)?;
            self.kept.insert(id);
        }
        Ok(())
    }

    pub fn warn_of_unkept(&mut self, error: Errno) {
        self.notice = Some(format!(
            "has removed an open file that cannot be kept in the job's directory ({error}); no other launcher can attach \
             until that file is closed"
        ));
    }
}

pub(super) fn is_regular(file: &File) -> bool {
    file.metadata().is_ok_and(|it| it.is_file())
}

pub(super) fn is_nameless(file: &File) -> bool {
    file.metadata().is_ok_and(|it| it.nlink() == 0)
}
