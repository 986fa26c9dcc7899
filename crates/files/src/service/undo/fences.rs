//! The files that a rank's child may still have open when the job is restarted, as on a machine that was paused.
//!
//! Nothing can take a descriptor away from a process elsewhere. So a rollback first puts a copy in the file's place.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::ends::{Key, key};
use super::notes;

/// Beside a log: pairs of a rank's children and an [`Entry`].
pub(super) const WRITERS: &str = "writers";

#[derive(Serialize, Deserialize)]
enum Entry {
    /// They may write this file.
    File(Key),
    /// They run on this machine, which has this boot id.
    Place(u64, Vec<u8>),
    /// Those on the last such machine have ended.
    End,
}

/// Those of the log that is in use.
pub(in crate::service) struct Writers {
    list: File,
    files: HashMap<u64, HashSet<Key>>,
    machines: HashMap<u64, u64>,
}

impl Writers {
    pub(super) fn new(list: File) -> Writers {
        Writers { list, files: HashMap::new(), machines: HashMap::new() }
    }

    /// For before the `children` get a descriptor of `file`.
    pub(super) fn add(&mut self, children: u64, file: &Metadata) -> io::Result<()> {
        if !self.files.get(&children).is_some_and(|it| it.contains(&key(file))) {
            self.write(children, Entry::File(key(file))).and_then(|()| self.list.sync_data())?;
            self.files.entry(children).or_default().insert(key(file));
        }
        Ok(())
    }

    /// Likewise, with the `machine` on which they run.
    pub fn note_place(&mut self, children: u64, machine: u64, boot: &[u8]) -> io::Result<()> {
        if self.machines.get(&children) != Some(&machine) {
            self.write(children, Entry::Place(machine, boot.into())).and_then(|()| self.list.sync_data())?;
            if self.machines.insert(children, machine).is_some() {
                self.files.insert(children, HashSet::new());
            }
        }
        Ok(())
    }

    /// That is not synced, since its loss costs at most a copy.
    pub(super) fn end(&mut self, children: u64) {
        if self.files.remove(&children).is_some() {
            self.write(children, Entry::End).ok();
        }
    }

    fn write(&mut self, children: u64, entry: Entry) -> io::Result<()> {
        self.list.write_all(&notes::with_checksum(&(children, entry)))
    }
}

/// The files of the children whose ends the log in `folder` has not seen, each with whether they all ran on this kernel.
/// Only then does a lease show them: on the server of an NFS 3 export, it shows no client's writer.
pub(super) fn unended(folder: &Path) -> HashMap<Key, bool> {
    /// The machine of a rank's last children with whether that is here, and their files.
    type Children = (Option<(u64, bool)>, Vec<Key>);
    let (mut last, mut earlier, here) = (HashMap::<u64, Children>::new(), Vec::new(), crate::boot_id());
    for (children, entry) in notes::all_checked(&fs::read(folder.join(WRITERS)).unwrap_or_default()) {
        let (place, files) = last.entry(children).or_default();
        match entry {
            Entry::File(file) => files.push(file),
            Entry::Place(machine, boot) => {
                // The end of the children on the next machine says nothing of these.
                if place.is_some_and(|it| it.0 != machine) {
                    earlier.push((*place, std::mem::take(files)));
                }
                *place = Some((machine, boot == here));
            }
            Entry::End => files.clear(),
        }
    }
    let mut all = HashMap::new();
    for (place, files) in earlier.into_iter().chain(last.into_values()) {
        let is_here = place.is_some_and(|it| it.1);
        files.into_iter().for_each(|file| *all.entry(file).or_insert(true) &= is_here);
    }
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_counts_only_for_children_of_this_boot_and_an_end_only_for_their_machine() {
        let folder = tempfile::tempdir().unwrap();
        let [afar, ended, here] =
            ["afar", "ended", "here"].map(|it| File::create(folder.path().join(it)).unwrap().metadata().unwrap());
        let mut writers = Writers::new(File::create(folder.path().join(WRITERS)).unwrap());
        writers.note_place(7, 1, b"another boot").and_then(|()| writers.add(7, &afar)).unwrap();
        writers.note_place(7, 2, &crate::boot_id()).and_then(|()| writers.add(7, &ended)).unwrap();
        writers.end(7);
        writers.add(7, &here).unwrap();
        assert_eq!(unended(folder.path()), HashMap::from([(key(&afar), false), (key(&here), true)]));
    }
}
