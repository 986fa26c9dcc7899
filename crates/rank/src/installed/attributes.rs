//! Machines that are not cloned from one image differ in the times, owners and inode numbers of like files. A rank goes on
//! seeing those that it saw first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::fs::FileType;
use serde::{Deserialize, Serialize};

use crate::marked;

/// Whether any file has other attributes here than the rank is shown.
pub(super) static ANY_DIFFER: AtomicBool = AtomicBool::new(false);

/// A device, and an inode number.
type Id = (u64, u64);
/// A path, and whether a link there is followed.
pub(super) type Name = (Vec<u8>, bool);

/// What `stat` tells of a file.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Attributes {
    /// Its device and inode number.
    pub id: Id,
    /// With its kind.
    pub mode: u32,
    /// Its user and group.
    pub owner: (u32, u32),
    /// How many names it has.
    pub links: u64,
    /// In bytes, and in blocks.
    pub size: (u64, u64),
    /// When its contents last changed, in seconds and nanoseconds.
    pub modified: (i64, i64),
    /// When anything of it did.
    pub changed: (i64, i64),
}

impl Attributes {
    /// Those that this machine has.
    pub fn here((path, follow): &Name) -> Option<Attributes> {
        let it = if *follow { marked::stat(&path[..]) } else { marked::lstat(&path[..]) }.ok()?;
        Some(Attributes {
            id: (it.st_dev, it.st_ino),
            mode: it.st_mode,
            owner: (it.st_uid, it.st_gid),
            links: it.st_nlink,
            size: (it.st_size as u64, it.st_blocks as u64),
            modified: (it.st_mtime, it.st_mtime_nsec as i64),
            changed: (it.st_ctime, it.st_ctime_nsec as i64),
        })
    }

    /// The bytes that the rank has read are compared elsewhere.
    fn is_like(&self, other: &Attributes) -> bool {
        let kind = FileType::from_raw_mode(self.mode);
        kind == FileType::from_raw_mode(other.mode) && (kind.is_dir() || self.size.0 == other.size.0)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Shown {
    by_name: BTreeMap<Name, Attributes>,
    /// The files that differ, as they were when the rank came here and as they are shown. A descriptor has no name, so they go by id.
    differing: BTreeMap<Id, (Attributes, Attributes)>,
    /// The ids that the rank has brought here, and that are not those files' own.
    taken: BTreeSet<Id>,
}

impl Shown {
    pub const NONE: Shown = Shown { by_name: BTreeMap::new(), differing: BTreeMap::new(), taken: BTreeSet::new() };

    pub fn of(&self, mut here: Attributes) -> Attributes {
        match self.differing.get(&here.id) {
            Some((found, shown)) if *found == here => *shown,
            Some((_, shown)) => Attributes { id: shown.id, ..here },
            None => {
                // Or two files would pass for one.
                while self.taken.contains(&here.id) {
                    here.id.1 = here.id.1.wrapping_add(1 << 48);
                }
                here
            }
        }
    }

    /// Returns what the name shows, if that is new.
    pub fn look(&mut self, name: &Name) -> Option<Attributes> {
        let shown = self.of(Attributes::here(name)?);
        (self.remember(name.clone(), shown) != Some(shown)).then_some(shown)
    }

    pub fn remember(&mut self, name: Name, shown: Attributes) -> Option<Attributes> {
        self.by_name.insert(name, shown)
    }

    /// A change on this machine must still show on the next.
    pub fn before_snapshot(&mut self) {
        Vec::from_iter(self.by_name.keys().cloned()).iter().for_each(|name| _ = self.look(name));
    }

    /// For a new process, which may be on another machine.
    pub fn arrive(&mut self) {
        (self.differing, self.taken) = Default::default();
        for (name, shown) in &self.by_name {
            let here = Attributes::here(name);
            self.taken.extend(here.is_none_or(|it| it.id != shown.id).then_some(shown.id));
            self.differing.extend(here.filter(|it| it != shown && it.is_like(shown)).map(|it| (it.id, (it, *shown))));
        }
        self.announce();
    }

    pub fn announce(&self) {
        ANY_DIFFER.store(!self.differing.is_empty() || !self.taken.is_empty(), Relaxed);
    }
}
