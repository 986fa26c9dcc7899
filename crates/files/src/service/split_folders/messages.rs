//! What a supervisor and the launcher say to each other about a temporary name, and the copies that they pass.

use std::io::Read;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use rustix::fs::{self, AtFlags, Mode, OFlags, Timespec, Timestamps};
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};

use crate::service::identity::Identity;
use crate::service::paths::{Place, errno};
use crate::wire::Timestamp;

/// A copy travels in one frame, and holds up the launcher meanwhile.
const COPY_MAX: u64 = 16 << 20;

/// What a child or its supervisor does with a name.
#[derive(PartialEq, Serialize, Deserialize)]
pub(in crate::service) enum Use {
    /// It asks for the status.
    Look,
    Read,
    /// It may write the file, and keeps any bytes that are there.
    Extend,
    Replace,
    /// Of a folder, a link or a pipe.
    Make,
    Remove,
    /// It gives the file or folder this name.
    Move(Vec<u8>),
    /// The children have ended, and have left this.
    Deliver(Copy),
    /// The supervisor asks whether the job has removed what it has a copy of.
    Tidy,
}

#[derive(Serialize, Deserialize)]
pub(in crate::service) struct ChildUse {
    /// As the child gives it.
    pub name: Vec<u8>,
    pub how: Use,
    /// What the machine has there.
    pub found: Option<Identity>,
    /// Whether it has the folder above.
    pub has_folder: bool,
    /// The children have changed that name. A launcher that has taken over may not have heard so.
    pub is_changed: bool,
    /// The [`folder_identity`](crate::service::mounts::folder_identity) of the machine's temporary folder.
    pub folder: String,
}

/// The launcher's. The machine acts on its fields in their order.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::service) struct Reply {
    /// The modes of the folders that must be there above the name, from the innermost on.
    pub folders: Vec<u32>,
    /// The names in that folder that must be looked at first.
    pub entries: Vec<Vec<u8>>,
    /// What is to take the place of the machine's.
    pub copy: Option<Copy>,
    /// If the machine then has what the launcher has: a checksum of that one's identity.
    pub original: Option<u64>,
    /// When the launcher's file last changed, or else its nearest folder, in nanoseconds of the Unix epoch.
    pub changed_at: u64,
    /// Whether the launcher takes what children leave there.
    pub is_wanted: bool,
}

/// What has a name.
#[derive(PartialEq, Serialize, Deserialize)]
pub(in crate::service) enum Copy {
    Nothing,
    Folder {
        mode: u32,
    },
    File {
        mode: u32,
        modified: Timestamp,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
}

impl Copy {
    /// None for a link, a pipe or a large file, and if a link is on the way.
    pub fn of(path: &Path) -> Option<Copy> {
        let Some(status) = Place::look_at(path).ok()? else {
            return path.symlink_metadata().is_err().then_some(Copy::Nothing);
        };
        let (kind, mode) = (fs::FileType::from_raw_mode(status.st_mode), status.st_mode & 0o777);
        if !kind.is_file() {
            return kind.is_dir().then_some(Copy::Folder { mode });
        }
        let file = Place::exactly(path).and_then(|it| it.open_plain(OFlags::RDONLY)).ok()?;
        let (found, mut bytes) = (file.metadata().ok().filter(|it| it.len() <= COPY_MAX)?, Vec::new());
        file.take(found.len()).read_to_end(&mut bytes).ok()?;
        Some(Copy::File { mode, modified: (found.mtime(), found.mtime_nsec()), bytes })
    }

    /// Gives the file, if this is one. A file that is there keeps its inode, since others may have it open. It is not emptied
    /// first, since another rank's supervisor may have just written the same bytes.
    pub fn put(&self, path: &Path) -> Result<Option<std::fs::File>> {
        let place = Place::exactly(path)?;
        match self {
            Copy::Nothing => {
                let flags = if path.is_dir() { AtFlags::REMOVEDIR } else { AtFlags::empty() };
                let removed = fs::unlinkat(&place.folder, place.name(), flags);
                removed.or_else(|error| if error == Errno::NOENT { Ok(()) } else { Err(error) }).map(|()| None)
            }
            Copy::Folder { mode } => match fs::mkdirat(&place.folder, place.name(), Mode::from_raw_mode(*mode)) {
                Err(Errno::EXIST) if path.is_dir() => Ok(None),
                made => made.map(|()| None),
            },
            Copy::File { mode, modified: (tv_sec, tv_nsec), bytes } => {
                // Another user may have laid a file there, or a second name of one of ours.
                let is_own =
                    |it: &std::fs::Metadata| it.uid() == rustix::process::geteuid().as_raw() && it.nlink() == 1;
                let found = place.open_plain(OFlags::WRONLY | OFlags::CREATE).ok();
                let file =
                    found.filter(|it| it.metadata().is_ok_and(|it| is_own(&it))).map_or_else(|| place.create(), Ok)?;
                file.write_all_at(bytes, 0).and_then(|()| file.set_len(bytes.len() as u64)).map_err(errno)?;
                fs::fchmod(&file, Mode::from_raw_mode(mode & 0o777))?;
                let time = Timespec { tv_sec: *tv_sec, tv_nsec: *tv_nsec };
                fs::futimens(&file, &Timestamps { last_access: time, last_modification: time }).map(|()| Some(file))
            }
        }
    }
}
