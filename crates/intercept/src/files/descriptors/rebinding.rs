//! Descriptors whose path, or whose file, changes while they are open.

use libc::c_int;
use rustix::fs::OFlags;
use rustix::io::{Errno, Result};
use std::cell::RefCell;
use std::rc::Rc;

use super::{Backing, Description, Operation};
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

    /// Makes each descriptor of a file in `/dev/shm`, or of an early one, the kernel's.
    pub(super) fn hand_to_kernel(&mut self, descriptor: c_int, shared: Rc<RefCell<Description>>) -> Result<()> {
        if shared.borrow().is_early {
            self.follow_renaming(descriptor);
        }
        let position = self.position(&mut shared.borrow_mut())?;
        let file = match &*shared.borrow() {
            Description { backing: Backing::Job { handle, path, .. }, flags, is_new, .. }
                if flags & libc::O_ACCMODE == libc::O_RDWR =>
            {
                let file = if self.places.is_in_memory(path) {
                    self.move_to_machine(*handle, path, *is_new)
                } else {
                    self.give_back(*handle, path, *is_new)
                }?;
                crate::sharing::note_named(std::os::fd::AsRawFd::as_raw_fd(&file), *is_new);
                rustix::io::retry_on_intr(|| {
                    rustix::fs::fcntl_setfl(&file, OFlags::from_bits_retain((flags & libc::O_APPEND) as u32))
                })?;
                file
            }
            _ => return Err(Errno::ACCESS),
        };
        holdfast_rank::marked::seek(&file, rustix::fs::SeekFrom::Start(position))?;
        let duplicates = self.descriptors.iter().filter(|(_, other)| Rc::ptr_eq(other, &shared));
        let duplicates: Vec<c_int> = duplicates.map(|(number, _)| *number).collect();
        drop(shared);
        for number in duplicates {
            crate::files::joining::put_at(&file, number)?;
            self.forget(number as u32..=number as u32);
        }
        Ok(())
    }
}
