//! Tells whether the last launcher has made, removed, renamed or truncated something, or set its mode or times. Other
//! programs may have used that since.

use std::ffi::OsString;
use std::fs::Metadata;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{UTIME_NOW, UTIME_OMIT};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::ledger::{Effect, Ledger, Progress, Scope, Time, changed, hash};
use super::ticks;
use crate::service::identity::{Identity, born};
use crate::service::other_openers::is_on_local_disk;
use crate::wire::Timestamp;

/// A request that makes `path`, or else removes, renames or changes it; and how things were before.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NameChange {
    pub(super) rank: u32,
    pub(super) path: OsString,
    pub(super) renamed_to: Option<OsString>,
    pub(super) kind: Kind,
    before: Option<(Identity, Time)>,
    /// That of its folder, and when that had last changed.
    pub(super) scope: Scope,
    folder_changed: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Kind {
    /// An exclusive open.
    MakesEmptyFile,
    /// Any other open of a name that is free, or one that truncates an empty file. It is not carried out alone, and a successor repeats it.
    Creates {
        truncates: bool,
    },
    MakesFolder,
    /// With the hash of its text.
    MakesSymlink(u64),
    /// To this file, unless that is given by a handle.
    MakesLink(Option<Identity>),
    Frees,
    /// To this size.
    Truncates(u64),
    SetsMode(u32),
    /// Those of access and of modification.
    SetsTimes([Timestamp; 2]),
}

impl Kind {
    pub(super) fn of_symlink(text: &[u8]) -> Kind {
        Kind::MakesSymlink(XxHash3_64::oneshot(text))
    }

    /// Whether the `file` has the mode or the times that this would set.
    fn is_set_on(self, file: &Metadata) -> bool {
        let is_set = |(wanted, found): (Timestamp, Timestamp)| match wanted.1 {
            UTIME_OMIT => true,
            UTIME_NOW => found >= (file.ctime(), file.ctime_nsec()),
            // A file system may keep only the seconds.
            _ => found == wanted || found == (wanted.0, 0),
        };
        let found = [(file.atime(), file.atime_nsec()), (file.mtime(), file.mtime_nsec())];
        match self {
            Kind::SetsMode(mode) => (file.mode() ^ mode) & 0o7777 == 0,
            Kind::SetsTimes(wanted) => wanted.into_iter().zip(found).all(is_set),
            _ => false,
        }
    }
}

fn folder_of(path: &OsString) -> &Path {
    Path::new(path).parent().unwrap_or(path.as_ref())
}

impl NameChange {
    pub(super) fn new(
        rank: u32,
        kind: Kind,
        path: OsString,
        renamed_to: Option<OsString>,
        ledger: &mut Ledger,
    ) -> Self {
        let time = |found: &Metadata| ticks::to_record(changed(found), ledger.now());
        let before = Path::new(&path).symlink_metadata().ok().map(|it| (Identity::of(&it), time(&it)));
        let folder_changed = folder_of(&path).metadata().map(|it| time(&it)).unwrap_or_default();
        NameChange { rank, renamed_to, kind, before, scope: ledger.scope(folder_of(&path)), folder_changed, path }
    }

    /// Waits until the call would move the `ctime` by which a successor tells that it has not been made.
    pub(super) fn await_tick(&self, ledger: &Ledger) {
        let time = match (self.kind, self.before) {
            (Kind::Frees, _) if self.renamed_to.is_none() => return,
            (Kind::Frees, Some((_, time))) => time.max(self.folder_changed),
            (Kind::Truncates(_) | Kind::SetsMode(_) | Kind::SetsTimes(_), Some((_, time))) => time,
            (_, Some(_)) => return,
            (_, None) => self.folder_changed,
        };
        ledger.outlast(time, folder_of(&self.path));
    }

    /// For a new file whose call comes after the `last` of its group, which has left their folder with this `time`.
    pub(super) fn follow(&mut self, last: &NameChange, time: Time) {
        if folder_of(&self.path) == folder_of(&last.path) {
            self.folder_changed = self.folder_changed.max(time);
        }
    }

    /// Likewise, for the launcher that makes it.
    pub(super) fn look_at_folder_again(&mut self) {
        self.folder_changed = self.folder().map_or(self.folder_changed, |it| changed(&it));
    }

    /// That of its receipt.
    pub(super) fn key(&self) -> u64 {
        hash(0, &(self.rank, &self.path, self.scope.until))
    }

    /// A change of a size, a mode or a time needs no receipt, since its answer is the same if another program has made it first.
    pub(super) fn effect(&self) -> Effect {
        match self.kind {
            Kind::Creates { .. } | Kind::Truncates(_) | Kind::SetsMode(_) | Kind::SetsTimes(_) => Effect::Other,
            _ => Effect::Name(self.key()),
        }
    }

    /// It goes on from "stopped while".
    pub(super) fn describe(&self) -> String {
        let verb = match self.kind {
            Kind::Frees | Kind::Truncates(_) => "removing, renaming or truncating",
            Kind::SetsMode(_) | Kind::SetsTimes(_) => "setting the mode or times of",
            _ => "making",
        };
        format!("rank {} was {verb} {}, which another program may have used since", self.rank, self.path.display())
    }

    fn found(&self) -> Option<Metadata> {
        Path::new(&self.path).symlink_metadata().ok()
    }

    pub(super) fn folder(&self) -> Option<Metadata> {
        folder_of(&self.path).metadata().ok()
    }

    /// In a copy of the folder every file is another.
    fn is_in_copy(&self) -> bool {
        self.folder().is_some_and(|it| !self.scope.is_of(&it))
    }

    /// A name and its folder's time change in one step, so a name that is as it was has left that time alone.
    fn has_folder_changed_after(&self, time: Time) -> bool {
        self.folder().is_none_or(|it| self.scope.last_change(&it) > time)
    }

    /// Whether the name is no longer as it was. None if that cannot be told.
    pub(super) fn has_changed(&self) -> Option<bool> {
        match (self.before, Identity::at(&self.path)) {
            (Some((old, _)), Some(new)) if !self.is_in_copy() => old.is_same(&new).map(|same| !same),
            (old, new) => Some(old.is_some() != new.is_some()),
        }
    }

    /// Whether it is a removal, and its name is gone.
    pub(super) fn has_removed(&self) -> bool {
        self.kind == Kind::Frees && self.renamed_to.is_none() && self.before.is_some() && self.found().is_none()
    }

    /// Whether an open that [`Kind::Creates`] can be repeated.
    pub(super) fn can_create_again(&self) -> bool {
        match (self.scope.progress_at(folder_of(&self.path)), self.found()) {
            (Some(Progress { made: 0, begun: None }), _) => true,
            (_, Some(file)) => file.len() == 0 || self.kind == Kind::Creates { truncates: false },
            (Some(Progress { made: 1.., .. }), None) => false,
            (_, None) => !self.has_folder_changed_after(self.folder_changed),
        }
    }

    /// None if only the user can tell. A request that was bound to fail has had no effect.
    pub(super) fn is_done(&self, has_receipt: bool) -> Option<bool> {
        let (found, progress) = (self.found(), self.scope.progress_at(folder_of(&self.path)));
        match (
            progress.map(|it| if has_receipt { Progress { made: 1, begun: None } } else { it }),
            self.kind,
            self.before,
        ) {
            (Some(Progress { made: 0, begun: None }), ..) => Some(false),
            // What is left to do of an open needs the file.
            (Some(Progress { made: 1.., .. }), Kind::MakesEmptyFile | Kind::Truncates(_), _) => found.map(|_| true),
            (Some(Progress { made: 1.., .. }), ..) => Some(true),
            (_, Kind::MakesFolder | Kind::MakesSymlink(_) | Kind::MakesLink(_) | Kind::MakesEmptyFile, None) => {
                match found {
                    Some(new) => (has_receipt && self.may_have_made(&new)).then_some(true),
                    None => (!self.has_folder_changed_after(self.folder_changed)).then_some(false),
                }
            }
            (_, Kind::Frees, Some((old, time))) => {
                let has_moved = found.is_some_and(|it| self.renamed_to.is_some() && changed(&it) > time);
                let may_be_back = has_moved && !self.is_in_copy() && self.has_folder_changed_after(self.folder_changed);
                let is_own = || has_receipt && self.has_arrived(old);
                self.has_changed().filter(|has_changed| if *has_changed { is_own() } else { !may_be_back })
            }
            // It is repeated if that cuts nothing, or only what it was to cut.
            (_, Kind::Truncates(size), Some((old, time))) => {
                let is_still =
                    |it: &Metadata| old.looks_like(&Identity::of(it)) && (self.is_in_copy() || changed(it) <= time);
                found.filter(|it| it.len() == size || is_still(it)).map(|_| false)
            }
            // It is repeated if that changes nothing, or nothing that another program has set.
            (_, Kind::SetsMode(_) | Kind::SetsTimes(_), Some((old, time))) => {
                let is_still = |it: &Metadata| match self.is_in_copy() {
                    true => old.looks_like(&Identity::of(it)),
                    false => old.inode == it.ino() && changed(it) <= time,
                };
                found.filter(|it| self.kind.is_set_on(it) || is_still(it)).map(|_| false)
            }
            // Another program has changed the name at the last moment if such a request has worked.
            _ => (!has_receipt).then_some(false),
        }
    }

    /// Whether it removes a name that is gone from a computer's own disk, after the loss of that computer or its power. Such a disk
    /// does not have the `records`, and may be another or an emptied one now, so that no call can have left a receipt.
    pub(super) fn is_gone_with_disk(&self, records: &Path) -> bool {
        let folder = folder_of(&self.path);
        let is_own_disk =
            |it: Metadata| is_on_local_disk(folder) && records.metadata().is_ok_and(|own| own.dev() != it.dev());
        self.has_removed() && self.scope.progress_at(folder).is_none() && self.folder().is_none_or(is_own_disk)
    }

    /// False if a renamed file is not at its new name. Another program may then have been first to take it.
    fn has_arrived(&self, old: Identity) -> bool {
        let is_old = |new: Identity| self.is_in_copy() || old.is_same(&new) != Some(false);
        self.renamed_to.as_ref().is_none_or(|to| Identity::at(to).is_some_and(is_old))
    }

    fn may_have_made(&self, new: &Metadata) -> bool {
        let (path, is_in_copy) = (Path::new(&self.path), self.is_in_copy());
        let is_late = !is_in_copy && born(new).is_some_and(|born| !self.scope.is_in_time(born));
        // No request has come after this one, so what it has made is still as it was at first.
        let is_alike = match self.kind {
            Kind::MakesFolder => new.is_dir() && !path.read_dir().is_ok_and(|mut names| names.next().is_some()),
            Kind::MakesSymlink(_) => {
                path.read_link().is_ok_and(|text| Kind::of_symlink(text.as_os_str().as_bytes()) == self.kind)
            }
            Kind::MakesLink(Some(old)) if is_in_copy => old.size == new.len(),
            Kind::MakesLink(Some(old)) => old.is_same(&Identity::of(new)) != Some(false),
            Kind::MakesLink(None) => !new.is_dir(),
            _ => new.is_file() && new.len() == 0,
        };
        !is_late && is_alike
    }
}
