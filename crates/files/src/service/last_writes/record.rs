//! How far the ranks' requests are carried out, and how that has left the files that they may write. It is not synced.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

use crate::service::identity::Identity;
use crate::service::open_files::Key;
use crate::service::paths::Place;
use crate::service::undo::notes::{all_checked, with_checksum};
use crate::wire::FileId;

/// The file is written anew once it has grown by this, and by its size then.
const SLACK: usize = 1 << 20;

/// An open file as a commit has left it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Left {
    pub path: OsString,
    pub file: Identity,
    pub owner: Option<u32>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Entry {
    /// None once it is closed.
    Handle(Key, Option<FileId>),
    /// None once it is closed, or has no name.
    File(FileId, Option<Left>),
    Served(u32, u64),
}

#[derive(Default)]
pub(super) struct Record {
    path: PathBuf,
    /// With how many more bytes it takes. None if it is to be written anew.
    file: Option<(File, usize)>,
    pub handles: HashMap<Key, FileId>,
    pub files: HashMap<FileId, Left>,
    pub served: HashMap<u32, u64>,
}

impl Record {
    pub fn open(path: &Path) -> Record {
        let (mut record, mut bytes) = (Record { path: path.into(), ..Record::default() }, Vec::new());
        if let Ok(mut file) = Place::of(path).and_then(|it| it.open_plain(OFlags::RDONLY)) {
            file.read_to_end(&mut bytes).ok();
        }
        all_checked::<Vec<Entry>>(&bytes).flatten().for_each(|entry| record.follow(entry));
        record
    }

    fn follow(&mut self, entry: Entry) {
        match entry {
            Entry::Handle(key, Some(id)) => _ = self.handles.insert(key, id),
            Entry::Handle(key, None) => _ = self.handles.remove(&key),
            Entry::File(id, Some(left)) => _ = self.files.insert(id, left),
            Entry::File(id, None) => _ = self.files.remove(&id),
            Entry::Served(rank, offset) => _ = self.served.insert(rank, offset),
        }
    }

    /// A reader finds all of the `entries` or none.
    pub fn add(&mut self, entries: Vec<Entry>) -> io::Result<()> {
        let bytes = with_checksum(&entries);
        entries.into_iter().for_each(|entry| self.follow(entry));
        let Some((mut file, room)) = self.file.take().filter(|it| it.1 >= bytes.len()) else { return self.rewrite() };
        file.write_all(&bytes)?;
        self.file = Some((file, room - bytes.len()));
        Ok(())
    }

    fn rewrite(&mut self) -> io::Result<()> {
        let handles = self.handles.iter().map(|(key, id)| Entry::Handle(*key, Some(*id)));
        let files = self.files.iter().map(|(id, left)| Entry::File(*id, Some(left.clone())));
        let served = self.served.iter().map(|(rank, offset)| Entry::Served(*rank, *offset));
        let bytes = with_checksum(&Vec::from_iter(handles.chain(files).chain(served)));
        let draft = Place::of(&self.path.with_extension("new"))?;
        let mut file = draft.create()?;
        file.write_all(&bytes)?;
        rustix::fs::renameat(&draft.folder, draft.name(), &draft.folder, self.path.file_name().unwrap_or_default())?;
        self.file = Some((file, SLACK + bytes.len()));
        Ok(())
    }
}
