//! Files that move to the machine to be mapped: early ones, and those in `/dev/shm` that serve as shared memory.
//!
//! A file in `/dev/shm` is the job's, so that it follows its rank. But stores to a mapping cannot reach the launcher. So a file that
//! is mapped shared and writable moves to the machine, where `shm_open` and children make theirs. A name that the launcher
//! lacks is sought there, and a rank that has mapped the file only to read gets the machine's too.

use holdfast_files::wire::objects::Act;
use holdfast_files::wire::{Handle, Request, Stores, Target, WriterFact};
use rustix::fs::{MemfdFlags, Mode, OFlags};
use rustix::io::{Errno, Result};
use std::ffi::{CString, OsStr};
use std::fs::File;
use std::os::fd::BorrowedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::names::{Verdict, shown};
use super::places::tidy;
use super::{Files, SHARED_MEMORY_NOTICE, recorded};
use crate::Kind;
use crate::objects::before_file;

const PIECE: usize = 1 << 20;

/// What the launcher has yet to hear of a file that has moved.
pub(super) struct Move {
    to: Stores,
    /// The name that its own file is to lose.
    replaced: Option<Vec<u8>>,
}

fn is_on_machine(path: &[u8]) -> bool {
    recorded(holdfast_rank::marked::lstat(path).is_ok())
}

impl Files {
    /// The machine's file that takes the place of `handle`. With `is_new`, the program made or emptied that as it opened it.
    pub(super) fn move_to_machine(&mut self, handle: Handle, given: &[u8], is_new: bool) -> Result<(File, Move)> {
        self.report(SHARED_MEMORY_NOTICE.into());
        if is_new {
            // The launcher will see none of its stores.
            self.client.request(&Request::Writer(WriterFact::Appends(handle))).ok();
        }
        let path = self.launchers_name(given);
        let (named, status) = (self.client.status_at(&path, true), self.client.status(handle)?);
        let pieces = self.read_pieces(handle, status.size)?;
        let has_name = named.is_ok_and(|named| named.id == status.id);
        // Another rank may have moved it here.
        let is_named_here = has_name || named.is_err() && is_on_machine(&path);
        before_file(&tidy(given), if is_named_here { Act::Write } else { Act::Look }, (!is_new).then_some(&path));
        let (file, is_made) = if is_named_here {
            open_or_make(&path, Mode::from_bits_truncate(status.mode))?
        } else {
            (rustix::fs::memfd_create(c"shared", MemfdFlags::CLOEXEC)?.into(), true)
        };
        // Any other is the launcher's own file, or is in use by a neighbour.
        if is_made || is_new && holdfast_rank::may_be_repeating() {
            holdfast_rank::marked::ftruncate(&file, 0)?;
            pieces.iter().try_for_each(|(offset, piece)| file.write_all_at(piece, *offset)).or(Err(Errno::NOMEM))?;
        }
        let own = rustix::fs::fstat(&file)?;
        if (own.st_size as u64) < status.size {
            holdfast_rank::marked::ftruncate(&file, status.size)?;
        }
        // No rank may go on reading what the file was before.
        let is_replaced =
            has_name && recorded(is_made || (own.st_dev, own.st_ino) != (status.id.device, status.id.inode));
        let to = if has_name && !is_replaced { Stores::InPlace } else { Stores::Elsewhere };
        Ok((file, Move { to, replaced: is_replaced.then_some(path) }))
    }

    /// Leads other ranks to that `file`, which must have its locks by now.
    pub(super) fn announce_move(&mut self, handle: Handle, Move { to, replaced }: Move, file: BorrowedFd) {
        self.client.request(&Request::Stores { target: Target::Open(handle), to }).ok();
        if let Some(path) = replaced {
            self.client.request(&Request::Remove { path: &path, folder: false }).ok();
        }
        self.replace_copies(self.client.id_of(handle), file);
    }

    /// What a mapping of `handle` must show in place of a copy, if a rank has that as shared memory.
    pub(super) fn shared_in_place_of(&mut self, handle: Handle, given: &[u8]) -> Option<File> {
        self.places.is_in_memory(given).then(|| self.client.status(handle));
        let (to, id) = (self.client.stores_to(handle)?, self.client.id_of(handle));
        let path = self.request_bytes(&Request::Path { handle }).unwrap_or_else(|_| self.launchers_name(given));
        let file = holdfast_rank::open(&path[..], OFlags::CLOEXEC | OFlags::NONBLOCK, Mode::empty()).ok();
        let is_it = |own: rustix::fs::Stat| to == Stores::Elsewhere || own.st_ino == id.inode;
        let was_here = recorded(file.as_ref().is_some_and(|file| rustix::fs::fstat(file).is_ok_and(is_it)));
        // The copy of such a one is made anew at each look.
        (was_here || to == Stores::Elsewhere).then_some(())?;
        self.report(SHARED_MEMORY_NOTICE.into());
        before_file(&tidy(given), Act::Read, Some(&path));
        file.filter(|_| was_here).map(File::from).or_else(|| {
            let cause = "which a rank has mapped for writing, but its machine has no such name; share data by MPI";
            holdfast_rank::abort(1, &format!("rank {} maps {}, {cause}", self.rank, shown(given)))
        })
    }

    /// For a segment of `shm_open`, which is a file of the launcher's if that shares the computer.
    pub(crate) fn announce_segment(&mut self, name: &[u8]) {
        let path = tidy(&[b"/dev/shm/", name].concat());
        let target = Target::Path { path: &path, follow: false };
        self.client.request(&Request::Stores { target, to: Stores::InPlace }).ok();
    }

    /// Whatever is on this machine, since a replay must make the same requests. Pieces of zeros are left out.
    fn read_pieces(&mut self, handle: Handle, size: u64) -> Result<Vec<(u64, Vec<u8>)>> {
        let mut pieces = Vec::new();
        for offset in (0..size).step_by(PIECE) {
            let mut piece = vec![0; PIECE.min((size - offset) as usize)];
            self.client.read(handle, offset, &mut piece)?;
            pieces.extend(piece.iter().any(|&byte| byte != 0).then_some((offset, piece)));
        }
        Ok(pieces)
    }

    pub(super) fn copy_in_memory(&mut self, handle: Handle, size: u64) -> Result<File> {
        let file = File::from(rustix::fs::memfd_create(c"shared", MemfdFlags::CLOEXEC)?);
        holdfast_rank::marked::ftruncate(&file, size)?;
        let pieces = self.read_pieces(handle, size)?;
        pieces.iter().try_for_each(|(offset, piece)| file.write_all_at(piece, *offset)).or(Err(Errno::NOMEM))?;
        Ok(file)
    }

    pub(super) fn refuse_mapping(&mut self, path: &[u8]) -> Errno {
        self.report(format!("cannot map {} for writing; use read and write on it", shown(path)));
        Errno::NODEV
    }

    /// The machine's file for one that a provisional process has opened. Stores to it must not be lost in silence: so that is
    /// the launcher's own file, or has no name, or lies in a temporary folder.
    pub(super) fn give_back(&mut self, handle: Handle, given: &[u8], is_new: bool) -> Result<File> {
        let path = self.launchers_name(given);
        // The answer follows all that the rank has written.
        self.client.request(&Request::Settle)?;
        let (named, status) = (self.client.status_at(&path, true), self.client.status(handle)?);
        let here = crate::supervisor::open_seen(&path, OFlags::RDWR | OFlags::CLOEXEC).map(File::from);
        let own = here.as_ref().ok().and_then(|file| rustix::fs::fstat(file).ok());
        let is_same = own.is_some_and(|own| own.st_ino == status.id.inode);
        let is_usable = is_same || own.is_some() && !self.places.is_in_directory(&path);
        let mut is_first = false;
        let mut usable_at_first = || {
            holdfast_rank::outcome(Kind::MachineFile as u8, || {
                is_first = true;
                [is_usable.into()]
            })
        };
        if status.links > 0 && !(named.is_ok_and(|named| named.id == status.id) && usable_at_first() == [1]) {
            return Err(self.refuse_mapping(given));
        }
        self.report(format!(
            "has mapped {} for writing. That file is on the rank's machine and is not protected",
            shown(given)
        ));
        holdfast_rank::refuse_outputs();
        if !is_new && status.links > 0 {
            // The record is durable by this answer, and so before any store. Putting the file back would undo other ranks'.
            self.client.request(&Request::Settle)?;
            let (rank, name) = (self.rank, shown(given));
            return here.ok().filter(|_| is_first && is_same).ok_or_else(|| {
                holdfast_rank::refuse_replay(&format!(
                    "rank {rank} cannot map {name} again for writing, since it is not protected"
                ))
            });
        }
        if status.links == 0 {
            return self.copy_in_memory(handle, status.size);
        }
        let pieces = self.read_pieces(handle, status.size)?;
        let file = match here {
            Ok(file) if is_same && !holdfast_rank::may_be_repeating() => return Ok(file),
            Ok(file) if is_usable => file,
            _ if !self.places.is_in_directory(&path) => open_or_make(&path, Mode::from_bits_truncate(status.mode))?.0,
            _ => holdfast_rank::refuse_replay(&format!(
                "rank {} cannot replay: its machine lacks {}",
                self.rank,
                shown(given)
            )),
        };
        self.rewound.extend(is_same.then_some(path));
        // A replay must not find the stores of an earlier process.
        holdfast_rank::marked::ftruncate(&file, 0)
            .and_then(|()| holdfast_rank::marked::ftruncate(&file, status.size))?;
        pieces.iter().try_for_each(|(offset, piece)| file.write_all_at(piece, *offset)).or(Err(Errno::NOMEM))?;
        Ok(file)
    }

    /// For a file that is about to be opened for writing. The launcher would not make again the writes that a replay has undone.
    pub(super) fn check_not_rewound(&self, path: &[u8]) {
        if self.rewound.contains(path) && holdfast_rank::may_be_repeating() {
            holdfast_rank::refuse_replay(&format!(
                "rank {} cannot replay: it has mapped {} for writing, and then opened it again",
                self.rank,
                shown(path)
            ));
        }
    }

    /// For a call on a name in `/dev/shm` that the launcher does not have.
    pub(super) fn seek_on_machine(&mut self, given: &[u8], argument: usize, act: Act) -> Result<Verdict> {
        let path = CString::new(self.launchers_name(given)).expect("made of C strings");
        let is_here = is_on_machine(path.as_bytes());
        if act != Act::Remove {
            before_file(&tidy(given), if is_here { act } else { Act::Look }, Some(path.as_bytes()));
        }
        if !is_here {
            return Err(Errno::NOENT);
        }
        self.report(SHARED_MEMORY_NOTICE.into());
        Ok(Verdict::KernelAt { argument, path })
    }
}

fn open_or_make(path: &[u8], mode: Mode) -> Result<(File, bool)> {
    let open = |flags| holdfast_rank::open(path, flags | OFlags::RDWR | OFlags::CLOEXEC, mode).map(File::from);
    Path::new(OsStr::from_bytes(path)).parent().map(std::fs::create_dir_all);
    match open(OFlags::CREATE | OFlags::EXCL) {
        Err(Errno::EXIST) => Ok((open(OFlags::empty())?, false)),
        made => Ok((made?, true)),
    }
}
