//! A rank makes an empty file by `mkstemp`, has a child fill it, and reads it. The launcher then takes what the child has written.
//!
//! It takes only what leaves no doubt. In any other case, and after any failure, a reader of the file stops the job.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use holdfast_sandbox::resolved;
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};

use super::{ADVICE, COMPARED, MachinesFile, Version, contents, open_regular, path_of};
use crate::service::FileService;
use crate::service::children::ChildNews;
use crate::service::identity::Identity;
use crate::service::supervised_rank::SupervisedRank;
use crate::service::supervisor::Event;
use crate::service::system_calls::Change;
use crate::wire::{MAPPED, Request};

/// A larger file may well be scratch that no rank reads.
const SIZE_MAX: u64 = 16 << 20;
/// It is small, since a request is sent again and again while the launcher is silent.
const PIECE: u64 = 256 << 10;
/// As `mkstemp` and its kin make a file.
const PRIVATE: u32 = libc::S_IFREG | 0o600;

/// Part of a file that the launcher has asked for.
#[derive(Serialize, Deserialize)]
pub(in crate::service) struct Piece {
    file: MachinesFile,
    offset: u64,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

/// Sends the `file` that the machine has at `place`.
pub(super) fn send(rank: &impl SupervisedRank, file: &MachinesFile, place: &Path) -> Option<()> {
    let (opened, size) = (open_regular(place)?, file.contents?.0);
    for offset in (0..size.max(1)).step_by(PIECE as usize) {
        let mut bytes = Vec::new();
        (&opened).take(PIECE.min(size - offset)).read_to_end(&mut bytes).ok()?;
        let news = ChildNews::Fills(Piece { file: file.clone(), offset, bytes });
        rank.tell_launcher(postcard::to_allocvec(&news).expect("plain data")).then_some(())?;
    }
    Some(())
}

/// In place, for the rank's descriptors. The whole is synced, since the rank's record of the episode follows.
fn write(file: &File, offset: u64, bytes: &[u8], is_last: bool) -> io::Result<()> {
    file.set_len(offset)?;
    file.write_all_at(bytes, offset)?;
    if is_last { file.sync_all() } else { Ok(()) }
}

impl FileService {
    /// Whether the machine's `file` is what the launcher's would be, if the children had written that.
    pub(super) fn may_fill(&self, rank: u32, path: &Path, file: &MachinesFile) -> bool {
        let (Some(change), Some((..=SIZE_MAX, _))) = (file.change, file.contents) else { return false };
        let Ok(ours) = path.symlink_metadata() else { return false };
        let earlier = self.split_files.get(rank, path);
        let newest = earlier.filter(|it| it.is_newest(path));
        let was_alike = || newest.is_some_and(|it| !it.differs && it.contents == contents(path));
        let is_exact = file.base.0 <= COMPARED && !newest.is_some_and(|it| it.differs);
        let has_same_base = || contents(path) == Some(file.base) && (is_exact || was_alike());
        let has_nothing_newer = || ours.len() == 0 || newest.is_some_and(|it| it.filled.is_some()) || was_alike();
        let is_whole = change.is_emptied && has_nothing_newer() || has_same_base();
        let is_latest = !file.may_be_old || earlier.is_none();
        is_whole
            && is_latest
            && !change.is_replaced
            && ours.mode() == PRIVATE
            && self.files.claims.is_only_writer(rank, path)
            && !self.files.mapped_files().into_iter().any(|id| self.files.handles_of(id).any(|it| it.path() == path))
    }

    /// Stops the job at a shared mapping or a hard link of a filled file. Neither would show what children do to it later.
    pub(super) fn check_lasting_use(&mut self, rank: u32, request: &Request) {
        let named = |name| self.files.opened_as(rank, name).map_or_else(|| resolved(path_of(name)), |it| it.path());
        let found = match *request {
            Request::Open { path, flags, .. } if flags & MAPPED != 0 => Some((named(path), "a shared mapping")),
            Request::Unfollowed { handle, .. } => {
                self.files.handles.get(&(rank, handle)).map(|it| (it.path(), "a shared mapping"))
            }
            Request::Link { from, .. } => Some((named(from), "a link")),
            _ => None,
        };
        let Some((path, means)) = found else { return };
        let is_filled = |it: &Version| it.is_taken && it.is_newest(&path);
        if self.split_files.versions.get(&path).is_some_and(|all| all.values().any(is_filled)) {
            let name = self.rank_folders(rank).and_then(|own| own.name_of(&path)).unwrap_or(path);
            let name = name.display();
            self.stop(format!("rank {rank} cannot read by {means} what a child has written to {name}. {ADVICE}"));
        }
    }

    /// Takes back what the launcher has got of a `file` that children have since removed, unless a rank has it open.
    pub(super) fn empty_if_removed(&mut self, rank: u32, path: &Path, file: &MachinesFile) {
        let is_taken = self.split_files.get(rank, path).is_some_and(|it| it.is_taken && it.is_newest(path));
        let is_open = || self.files.handles.values().any(|it| it.path() == path);
        if is_taken && file.contents.is_none() && !file.may_be_old && !is_open() {
            self.open_to_fill(rank, path, true).inspect(|it| _ = write(it, 0, &[], true));
        }
    }

    /// The first piece is logged as a child's change.
    fn open_to_fill(&mut self, rank: u32, path: &Path, is_first: bool) -> Option<File> {
        let (name, flags) = (path.as_os_str().as_bytes(), OFlags::WRONLY | OFlags::NOFOLLOW);
        let opened = File::from(self.files.paths.open(name, flags, Mode::empty()).ok()?.0);
        if is_first && self.files.unlogged.folder.is_some() {
            let change = Change::Open(name.into(), flags | OFlags::TRUNC);
            self.follow_child(rank, &Event::Changes(change, std::sync::mpsc::channel().0));
        }
        Some(opened)
    }

    pub(in crate::service) fn take_piece(&mut self, rank: u32, Piece { file, offset, bytes }: Piece) -> Option<()> {
        let path = self.split_path(rank, &file)?;
        // Another launcher may have asked for it.
        if self.split_files.get(rank, &path).is_none() {
            self.judge_machines_file(rank, &file);
        }
        let version =
            self.split_files.get(rank, &path).filter(|it| it.filled == Some(offset) && it.is_newest(&path))?;
        let end = offset + bytes.len() as u64;
        let is_last = end >= version.contents?.0;
        let opened = self.open_to_fill(rank, &path, offset == 0)?;
        let is_written = write(&opened, offset, &bytes, is_last).is_ok();
        if !is_written {
            // The disk may be full.
            opened.set_len(0).ok();
        }
        let version = self.split_files.versions.get_mut(&path)?.get_mut(&rank)?;
        version.launchers = Identity::at(&path);
        // The launcher's file has nothing that is not from that machine.
        (version.is_anew, version.is_taken) = (true, true);
        (version.filled, version.differs) = ((is_written && !is_last).then_some(end), !(is_written && is_last));
        Some(())
    }
}
