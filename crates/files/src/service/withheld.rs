//! Stops the job before a reader misses a child's writes of which it may have been told. [`super::loans`] reports those.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::fs::{OFlags, inotify};

use super::{FileService, disk};
use crate::wire::{self, FileId, Request};

#[derive(Default)]
pub(super) struct Withheld {
    /// By open file and rank, whether that still holds such bytes. If not, they may be on their way here.
    lenders: BTreeMap<(FileId, u32), bool>,
    /// No supervisor hears of a command's reads.
    inotify: Option<OwnedFd>,
    watches: BTreeMap<i32, FileId>,
}

impl Withheld {
    fn of(&self, id: FileId) -> impl Iterator<Item = (u32, bool)> {
        self.lenders.range((id, 0)..=(id, u32::MAX)).map(|(key, holds)| (key.1, *holds))
    }

    /// The other ranks whose children have written these files.
    pub fn other_lenders(&self, rank: u32, files: &[FileId]) -> BTreeSet<u32> {
        files.iter().flat_map(|id| self.of(*id)).map(|it| it.0).filter(|it| *it != rank).collect()
    }

    /// The watched files that any process of this computer has read since the last call.
    pub fn take_read(&self) -> Vec<FileId> {
        let Some(inotify) = self.inotify.as_ref().filter(|_| !self.watches.is_empty()) else { return Vec::new() };
        let mut room = [MaybeUninit::uninit(); 1024];
        let mut events = inotify::Reader::new(inotify, &mut room);
        std::iter::from_fn(|| events.next().ok().map(|it| it.wd()))
            .filter_map(|it| self.watches.get(&it).copied())
            .collect()
    }
}

impl FileService {
    pub(super) fn note_withheld(&mut self, rank: u32, files: BTreeMap<FileId, bool>) {
        self.admits_commands_reads();
        let Withheld { lenders, inotify, watches } = &mut self.withheld;
        lenders.iter_mut().filter(|(key, _)| key.1 == rank).for_each(|(_, holds)| *holds = false);
        lenders.extend(files.into_iter().map(|(id, holds)| ((id, rank), holds)));
        lenders.retain(|key, _| self.files.files.contains_key(&key.0));
        let held = BTreeSet::from_iter(lenders.iter().filter(|it| *it.1).map(|(key, _)| key.0));
        let flags = inotify::CreateFlags::CLOEXEC | inotify::CreateFlags::NONBLOCK;
        *inotify = inotify.take().or_else(|| inotify::init(flags).ok());
        let Some(inotify) = inotify.as_ref() else { return };
        watches
            .extract_if(.., |_, id| !held.contains(id))
            .for_each(|(watch, _)| _ = inotify::remove_watch(inotify, watch));
        for id in &held - &BTreeSet::from_iter(watches.values().copied()) {
            let link = self.files.handles_of(id).next().map(|it| format!("/proc/self/fd/{}", it.file.as_raw_fd()));
            let watch = link.and_then(|it| inotify::add_watch(inotify, it, inotify::WatchFlags::CLOSE_NOWRITE).ok());
            watches.extend(watch.map(|it| (it, id)));
        }
    }

    /// Whether a command may be reading files, which it does without asking.
    pub(super) fn has_running_command(&mut self) -> bool {
        let mut errands =
            self.streams.values().filter_map(|it| postcard::from_bytes(wire::first_frame(&it.errand)?).ok());
        errands.any(|it| !matches!(it, Request::Input | Request::Persist { .. }))
            || !self.errands.filters.is_empty()
            || self.errands.has_background() == Some(true)
    }

    /// False if the job is stopped, since a command may have read such a file.
    pub(super) fn admits_commands_reads(&mut self) -> bool {
        let read = self.withheld.take_read();
        read.is_empty()
            || !self.has_running_command()
            || read.into_iter().all(|id| self.admits_reader("a command", None, id))
    }

    /// Likewise for a rank's request about these files. It writes its own children's bytes first.
    pub(super) fn admits_read(&mut self, rank: u32, request: &Request, concerned: &[FileId]) -> bool {
        let reads = match *request {
            _ if self.withheld.lenders.is_empty() => return true,
            Request::Open { flags, .. } => !OFlags::from_bits_retain(flags).intersects(OFlags::WRONLY | OFlags::PATH),
            Request::Read { length: 1.., .. } | Request::Status { .. } => true,
            _ => false,
        };
        self.admits_commands_reads()
            && (!reads || concerned.iter().all(|id| self.admits_reader(&format!("rank {rank}"), Some(rank), *id)))
    }

    pub(super) fn before_childs_read(&mut self, rank: u32, path: &[u8], inode: u64) {
        let id =
            disk::status_at(path, true).ok().filter(|it| it.id.inode == inode).map(|it| self.files.aliases.id(it.id));
        if let Some(id) = id.filter(|id| self.files.files.contains_key(id))
            && self.admits_reader(&format!("a child of rank {rank}"), None, id)
            && !self.files.files[&id].offers.is_empty()
        {
            let lender = self.files.files[&id].offers[0].key.0;
            self.stop_reader(&format!("a child of rank {rank}"), lender, id);
        }
    }

    fn admits_reader(&mut self, reader: &str, own: Option<u32>, id: FileId) -> bool {
        let lender = self.withheld.of(id).find(|&(rank, holds)| holds && Some(rank) != own);
        lender.map(|(rank, _)| self.stop_reader(reader, rank, id)).is_none()
    }

    fn stop_reader(&mut self, reader: &str, lender: u32, id: FileId) {
        let file = self.files.handles_of(id).next().map_or("a file".into(), |it| it.path());
        self.stop(format!(
            "{reader} reads {}, which still lacks what a running child of rank {lender} has written through that rank's \
             descriptor. The job is stopped, since its answer could be wrong; let that child open the file itself",
            file.display()
        ));
    }
}
