//! Scratch files whose names are unique only on a machine, such as `/tmp/scratch.<rank on the node>`.
//!
//! All ranks use the launcher's temporary folders, but one that has been told that it is alone on its machine may take
//! those for its own. So it claims a name that it makes before it has read or written anything under it. If another
//! rank has made the name in the same way, it gets a file of its own under another name. Folders stay common.
//!
//! In `/dev/shm` jobs are kept apart likewise. There the launcher knows the other name, since all ranks must use it.
//!
//! Any other second writer is the launcher's to judge, from the facts that it is told here. With `--tmp` it grants no claim.

use holdfast_files::wire::{Creation, Entry, Handle, Request, WriterFact};
use holdfast_rank::ToldAlone;
use libc::c_int;
use rustix::io::{Errno, Result};
use std::collections::BTreeMap;

use super::Files;
use super::names::{NameOperation, shown};
use super::places::tidy;

pub(super) type Scratch = BTreeMap<Vec<u8>, Use>;

/// What a name in a temporary folder is to this rank.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Use {
    /// Opened, but neither read nor written: Fortran opens its inputs and its scratch files alike. If the opening would have
    /// made the file, this has the mode for that and the size that was found.
    Opened(Option<(u32, u64)>),
    Shared,
    Claimed,
    Private {
        is_read: bool,
    },
}

const ADVICE: &str = "it has been told that it is alone on its machine. Pass `--tmp shared` if one file is meant, or \
    `--tmp rank` for a file each (mpiexec takes HOLDFAST_TMP)";

/// What the launcher has been told, or may have to be.
#[derive(Default)]
pub(super) struct Facts {
    node: Option<&'static [u8]>,
    /// The size that the program has first learnt of each temporary file since it last wrote it.
    sizes: BTreeMap<Vec<u8>, u64>,
}

/// How `operation` makes its name, if it does.
fn creation_by(operation: &NameOperation) -> Option<Creation> {
    match *operation {
        NameOperation::Open { flags, .. } if flags & libc::O_CREAT == 0 => None,
        NameOperation::Open { flags, .. } if flags & libc::O_EXCL != 0 => Some(Creation::New),
        NameOperation::Open { flags, .. } if flags & libc::O_TRUNC != 0 => Some(Creation::Replace),
        NameOperation::Open { flags, .. } => (flags & libc::O_ACCMODE != libc::O_RDONLY).then_some(Creation::Add),
        NameOperation::Remove { folder: false } => Some(Creation::Removal),
        NameOperation::Rename { flags: 0, .. } => Some(Creation::Replace),
        NameOperation::Link { .. } | NameOperation::Symlink(_) => Some(Creation::New),
        NameOperation::MakeFolder(_) => Some(Creation::Folder),
        _ => None,
    }
}

impl Files {
    /// Carries out a call on a name among the job's files.
    pub(super) fn at_launcher(&mut self, given: &[u8], operation: NameOperation) -> Result<usize> {
        let name = tidy(given);
        // A link may lead to a temporary folder. But scheduling decides what the program knows when another thread comes here.
        if operation.changes_something() && (!holdfast_rank::has_started_threads() || self.places.is_temporary(&name)) {
            self.tell_node();
        }
        let source = match operation {
            NameOperation::Rename { from, .. } => Some(tidy(&self.job_path(from)?)),
            _ => None,
        };
        source.iter().for_each(|source| self.before_change(source, Creation::Add));
        let creation = creation_by(&operation).filter(|_| self.scratch.get(&name) != Some(&Use::Shared));
        let is_claimed = creation.is_some_and(|creation| {
            let is_wanted = match operation {
                // Its first write will tell more.
                NameOperation::Open { .. } if creation == Creation::Add => false,
                NameOperation::Rename { .. } => {
                    source.as_ref().is_some_and(|source| self.is_own(source)) || self.may_be_own(&name, Creation::New)
                }
                _ => self.may_be_own(&name, creation),
            };
            is_wanted && self.places.is_temporary(&name) && !self.is_own(&name) && self.claim(&name, creation)
        });
        let removes_folder = matches!(operation, NameOperation::Remove { folder: true });
        let removes_file = matches!(operation, NameOperation::Remove { folder: false });
        // The launcher knows a claim by its tidy name.
        let path = if removes_folder && self.is_own(&name) { &name } else { given };
        let path = self.locate(path, creation.filter(|creation| *creation != Creation::Folder));
        let result = match self.masked(given, &path, operation) {
            Err(Errno::EXIST) if is_claimed && creation == Some(Creation::Folder) => Ok(0),
            result => result,
        };
        if let Some(source) = source.as_ref().filter(|_| result.is_ok()) {
            self.note_renamed(source, &name);
            self.note_used(source);
        }
        match result {
            Ok(_) if removes_folder => _ = self.scratch.remove(&name),
            Ok(_) | Err(Errno::NOENT) if removes_file => self.note_gone(&name),
            Ok(_) => source.iter().filter(|source| **source != name).for_each(|source| self.note_gone(source)),
            Err(_) if is_claimed => self.note_gone(&name),
            Err(_) => {}
        }
        result
    }

    /// Tells the launcher what the program has learnt of its node, if that is new.
    pub(super) fn tell_node(&mut self) {
        let node = holdfast_rank::told_alone().map(|_| &b""[..]).or_else(crate::identity::told_host_name);
        if let Some(node) = node.filter(|_| node != self.facts.node) {
            self.facts.node = Some(node);
            self.client.request(&Request::Writer(WriterFact::Node(node))).ok();
        }
    }

    /// For a call from which the program can learn the `size` of a file.
    pub(super) fn note_size(&mut self, path: &[u8], size: impl FnOnce(&mut Files) -> Result<u64>) {
        let name = tidy(path);
        if self.places.is_temporary(&name)
            && !self.facts.sizes.contains_key(&name)
            && let Ok(size @ 1..) = size(self)
        {
            self.facts.sizes.insert(name, size);
        }
    }

    /// Fortran appends by writing at the size that it has found, which the launcher would take for the start of a part.
    pub(super) fn note_write(&mut self, name: &[u8], handle: Handle, creation: Creation) {
        if self.facts.sizes.remove(name).is_some_and(|size| creation == Creation::WriteAt(size)) {
            self.client.request(&Request::Writer(WriterFact::Appends(handle))).ok();
        }
    }

    /// Whether the program may expect no other rank to make `name` so. Many open one file to write their parts of it, or make
    /// one as a lock; but then nothing in its name depends on the rank.
    fn may_be_own(&self, name: &[u8], creation: Creation) -> bool {
        let discards = matches!(creation, Creation::Replace | Creation::Removal);
        let is_made = |folder: &[u8]| matches!(self.scratch.get(folder), Some(Use::Claimed | Use::Shared));
        match holdfast_rank::told_alone() {
            Some(ToldAlone::ByCommunicator) => discards || self.places.has_local_rank(name, is_made),
            Some(ToldAlone::ByName) => discards && self.places.has_local_rank(name, is_made),
            None => false,
        }
    }

    fn is_own(&self, name: &[u8]) -> bool {
        matches!(self.scratch.get(name), Some(Use::Claimed | Use::Private { .. }))
    }

    /// False if the name proves to be shared.
    fn claim(&mut self, name: &[u8], creation: Creation) -> bool {
        let found = match self.client.request(&Request::Claim { name, creation }) {
            Ok(_) => Use::Claimed,
            Err(Errno::EXIST) if creation != Creation::Folder => Use::Private { is_read: false },
            Err(_) => Use::Shared,
        };
        let before = self.scratch.insert(name.into(), found);
        if matches!(found, Use::Private { .. }) && !matches!(creation, Creation::Replace | Creation::Removal) {
            if matches!(creation, Creation::Append | Creation::New) {
                let doubt = self.doubts.entry(name.into()).or_insert(creation);
                *doubt = if creation == Creation::Append { creation } else { *doubt };
            }
            // An earlier job may have left one.
            let path = self.locate(name, Some(Creation::Removal));
            self.client.request(&Request::Remove { path: &path, folder: false }).ok();
        }
        if let Some(Use::Opened(Some((mode, _)))) = before.filter(|_| found != Use::Shared) {
            self.reopen(name, mode);
        }
        found != Use::Shared
    }

    /// For a file that is about to be changed. Ranks that write their parts of one file begin at different offsets.
    pub(super) fn before_change(&mut self, name: &[u8], creation: Creation) {
        self.scratch.contains_key(name).then(|| self.tell_node());
        let Some(&Use::Opened(made)) = self.scratch.get(name) else { return };
        // A rank that goes on at the end of what it has found has used that.
        let starts_afresh = made.is_some_and(|(_, size)| size == 0 || creation != Creation::WriteAt(size));
        if !(starts_afresh && self.may_be_own(name, creation) && self.claim(name, creation)) {
            self.scratch.insert(name.into(), Use::Shared);
        }
    }

    fn ranks_name(&self, path: &[u8]) -> Vec<u8> {
        let name = tidy(path);
        match self.scratch.get(&name) {
            Some(Use::Private { .. }) => [name, format!(".rank-{}", self.rank).into_bytes()].concat(),
            _ => path.to_vec(),
        }
    }

    /// The launcher's name for what the program calls `path`.
    pub(super) fn launchers_name(&mut self, path: &[u8]) -> Vec<u8> {
        self.locate(path, None)
    }

    /// Likewise, for a call that may make it.
    pub(super) fn locate(&mut self, path: &[u8], creation: Option<Creation>) -> Vec<u8> {
        let own = self.ranks_name(path);
        let name = tidy(&own);
        let located =
            self.places.is_in_memory(&name).then(|| self.request_bytes(&Request::Locate { name: &name, creation }));
        let Some(alias) = located.and_then(Result::ok).filter(|located| *located != name) else { return own };
        self.report(format!("uses {} in place of {}, which another job has made", shown(&alias), shown(&name)));
        self.taken.insert(tidy(path));
        alias
    }

    pub(super) fn note_opened(&mut self, path: &[u8], handle: Handle, flags: c_int, mode: u32) {
        let name = tidy(path);
        let before = self.scratch.get(&name).copied();
        if flags & libc::O_ACCMODE != libc::O_RDONLY && self.places.is_temporary(&name) {
            if flags & holdfast_rank::OPENED_TOGETHER != 0 {
                self.client.request(&Request::Writer(WriterFact::Shares(handle))).ok();
            }
            if self.facts.sizes.remove(&name).is_some() {
                self.note_size(path, |files| files.client.status(handle).map(|it| it.size));
            }
        }
        if !self.places.is_temporary(&name) || !matches!(before, None | Some(Use::Opened(_))) {
            return;
        }
        let now = match creation_by(&NameOperation::Open { flags, mode }) {
            None => before.unwrap_or(Use::Opened(None)),
            Some(Creation::Add) => Use::Opened(self.client.status(handle).ok().map(|it| (mode & 0o7777, it.size))),
            Some(_) => Use::Shared,
        };
        self.scratch.insert(name, now);
    }

    /// What is read back or renamed was no lock.
    fn note_used(&mut self, name: &[u8]) {
        if self.doubts.get(name) == Some(&Creation::New) {
            self.doubts.remove(name);
        }
    }

    pub(super) fn note_read(&mut self, path: &[u8]) {
        if !self.doubts.is_empty() {
            self.note_used(&tidy(path));
        }
        match (!self.scratch.is_empty()).then(|| self.scratch.get_mut(&tidy(path))).flatten() {
            Some(Use::Private { is_read }) => *is_read = true,
            Some(opened @ Use::Opened(_)) => *opened = Use::Shared,
            _ => {}
        }
    }

    fn note_gone(&mut self, name: &[u8]) {
        let own = self.ranks_name(name);
        self.facts.sizes.remove(name);
        if self.scratch.remove(name) == Some(Use::Claimed) || self.places.is_in_memory(name) {
            self.client.request(&Request::Unclaim { name: &own }).ok();
        }
    }

    /// A folder's listing with this rank's own files under their names, and without the other ranks' of those names.
    pub(super) fn as_rank_sees(&self, folder: &[u8], mut entries: Vec<Entry>) -> Vec<Entry> {
        let use_of = |name: &str| self.scratch.get(&tidy(&[folder, b"/", name.as_bytes()].concat()));
        let is_private = |name: &str| matches!(use_of(name), Some(Use::Private { .. }));
        entries.retain_mut(|entry| {
            let name = shown(&entry.name).into_owned();
            match name.rsplit_once(".rank-").and_then(|(stem, rank)| Some((stem, rank.parse::<u32>().ok()?))) {
                Some((stem, rank)) if rank == self.rank && is_private(stem) => entry.name.truncate(stem.len()),
                Some((stem, _)) if is_private(stem) || use_of(stem) == Some(&Use::Claimed) => return false,
                _ => return !is_private(&name),
            }
            true
        });
        entries
    }

    /// Why `command` must not run, if it would find another rank's or job's file in place of this one's.
    pub(super) fn scratch_in_command(&self, command: &[u8]) -> Option<String> {
        let is_named = |path: &str| shown(command).contains(path.rsplit('/').next().unwrap_or(path));
        let named = |path| Some(shown(path)).filter(|path| is_named(path));
        if let Some(path) = self.taken.iter().find_map(|path| named(path)) {
            let advice = "pass `--tmp rank` to keep the jobs apart (mpiexec takes HOLDFAST_TMP)";
            return Some(format!(
                "rank {} runs a command on {path}, which another job has made too; {advice}",
                self.rank
            ));
        }
        let mut private = self.scratch.iter().filter(|(_, it)| matches!(it, Use::Private { .. }));
        let path = private.find_map(|(path, _)| named(path))?;
        Some(format!("rank {} runs a command on {path}, which another rank has made too, and {ADVICE}", self.rank))
    }

    /// Removes the rank's own files. False if it has never read one of them, which was then meant for somebody else,
    /// or if one may as well have been a common log or a lock.
    pub(super) fn finish_scratch(&mut self) -> bool {
        let mut is_sound = self.doubts.is_empty();
        for (path, creation) in std::mem::take(&mut self.doubts) {
            let (path, kind) = (shown(&path), if creation == Creation::Append { "log" } else { "lock" });
            self.report(format!(
                "had a file of its own for {path}, which another rank has made too; if that is a common {kind}, the results \
                 are wrong. The 0 in its name may be its rank on the node, since {ADVICE}"
            ));
        }
        for (path, it) in self.scratch.clone() {
            let Use::Private { is_read } = it else { continue };
            let own = self.launchers_name(&path);
            if is_read {
                self.client.request(&Request::Remove { path: &own, folder: false }).ok();
            } else if self.client.status_at(&own, false).is_ok_and(|status| status.size > 0) {
                let (own, path) = (shown(&own), shown(&path));
                self.report(format!("wrote {own} in place of {path}, which another rank has made too, since {ADVICE}"));
                is_sound = false;
            }
        }
        is_sound
    }
}
