//! Descriptors whose path, or whose file, changes while they are open.

use libc::c_int;
use rustix::fs::OFlags;
use rustix::io::{Errno, Result};
use std::cell::RefCell;
use std::os::fd::AsRawFd;
use std::rc::Rc;

use super::{Backing, Description, Operation, borrowed};
use crate::files::Files;
use crate::files::places::tidy;

impl Files {
    pub(in crate::files) fn set_path(&mut self, descriptor: c_int, new: Vec<u8>) {
        if let Backing::Job { path, .. } = &mut self.descriptors[&descriptor].borrow_mut().backing {
            *path = new;
        }
    }

    pub(super) fn note_operation(
        &mut self,
        descriptor: c_int,
        operation: &Operation,
        description: &RefCell<Description>,
    ) {
        let Description { flags, position, .. } = *description.borrow();
        let Some((handle, path)) = self
            .handle_of(descriptor)
            .filter(|_| flags & libc::O_ACCMODE != libc::O_RDONLY)
            .and_then(|it| Some((it, self.path_of(descriptor)?)))
        else {
            return;
        };
        let offset = match *operation {
            Operation::Write { at, .. } if flags & libc::O_APPEND == 0 => at.map(|at| at as u64).or(position),
            Operation::Write { .. } | Operation::Resize { .. } => None,
            Operation::Status(_) | Operation::Read { .. } | Operation::Seek { from: libc::SEEK_END, .. } => {
                return self.note_size(&path, |files| files.client.status(handle).map(|it| it.size));
            }
            _ => return,
        };
        self.before_change(&tidy(&path), handle, offset);
    }

    /// Whether it is of a file in `/dev/shm`, or of an early one.
    pub(in crate::files) fn may_move(&self, descriptor: c_int) -> bool {
        self.descriptors.get(&descriptor).is_some_and(|it| match &*it.borrow() {
            Description { backing: Backing::Job { path, .. }, is_early, .. } => {
                *is_early || self.places.is_in_memory(path)
            }
            _ => false,
        })
    }

    /// Makes such a descriptor and its duplicates the kernel's.
    pub(super) fn hand_to_kernel(&mut self, descriptor: c_int, shared: Rc<RefCell<Description>>) -> Result<()> {
        if shared.borrow().is_early {
            self.follow_renaming(descriptor);
        }
        let position = self.position(&mut shared.borrow_mut())?;
        let (handle, path, flags, is_new) = match &*shared.borrow() {
            Description { backing: Backing::Job { handle, path, .. }, flags, is_new, .. }
                if flags & libc::O_ACCMODE == libc::O_RDWR =>
            {
                (*handle, path.clone(), *flags, *is_new)
            }
            _ => return Err(Errno::ACCESS),
        };
        let (file, unannounced) = match self.places.is_in_memory(&path) {
            true => self.move_to_machine(handle, &path, is_new).map(|(file, it)| (file, Some(it)))?,
            false => (self.give_back(handle, &path, is_new)?, None),
        };
        crate::sharing::note_named(file.as_raw_fd(), is_new);
        rustix::io::retry_on_intr(|| {
            rustix::fs::fcntl_setfl(&file, OFlags::from_bits_retain((flags & libc::O_APPEND) as u32))
        })?;
        holdfast_rank::marked::seek(&file, rustix::fs::SeekFrom::Start(position))?;
        let duplicates = self.descriptors.iter().filter(|(_, other)| Rc::ptr_eq(other, &shared));
        let duplicates: Vec<c_int> = duplicates.map(|(number, _)| *number).collect();
        duplicates.iter().try_for_each(|number| crate::files::joining::put_at(&file, *number))?;
        // Closing it later would release the record locks.
        drop((file, shared));
        let file = borrowed(descriptor)?;
        let moved = self.move_locks(handle, &path, file);
        if let Some(unannounced) = unannounced {
            self.announce_move(handle, unannounced, file);
        }
        for number in duplicates {
            moved.iter().flatten().for_each(|it| self.moved_locks.add(number, *it));
            self.forget(number as u32..=number as u32);
        }
        moved.map(drop)
    }
}
