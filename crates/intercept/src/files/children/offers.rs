//! A running child's writes, as far as the launcher has been offered them for any other rank that asks.
//!
//! The rank withdraws its offers before it passes such bytes on itself. Those that were accepted then count as written.

use holdfast_files::wire::{Answer, FileId, Handle, Request};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use super::backlog::News;
use crate::files::Files;
use crate::files::descriptors::{Description, Operation};

/// A child's key, a file, and which of its outputs to that file is meant. Timing may decide their indices.
pub(super) type Name = (u64, FileId, usize);

pub(in crate::files) type Offers = BTreeMap<Handle, Offered>;

/// Those through one handle, in order.
pub(in crate::files) struct Offered {
    description: Rc<RefCell<Description>>,
    pieces: Vec<(Name, Vec<u8>)>,
}

fn length(pieces: &[(Name, Vec<u8>)]) -> u64 {
    pieces.iter().map(|(_, bytes)| bytes.len() as u64).sum()
}

impl Files {
    /// None if these bytes must be written at once instead.
    pub(super) fn offer(&mut self, name: Name, description: Rc<RefCell<Description>>, bytes: Vec<u8>) -> Option<()> {
        let (handle, appends) = (description.borrow().handle()?, description.borrow().flags & libc::O_APPEND != 0);
        let before = self
            .offers
            .get(&handle)
            .map_or(Some(0), |it| Rc::ptr_eq(&it.description, &description).then(|| length(&it.pieces)))?;
        let tell = Operation::Seek { offset: 0, from: libc::SEEK_CUR };
        let offset = if appends {
            None
        } else {
            Some(self.operate_on(&mut description.borrow_mut(), tell).ok()? as u64 + before)
        };
        self.client.request(&Request::Offer { handle, offset, bytes: &bytes }).ok()?;
        self.offers.entry(handle).or_insert(Offered { description, pieces: Vec::new() }).pieces.push((name, bytes));
        Some(())
    }

    /// What is on offer of this output.
    pub(super) fn offered(&self, name: Name) -> impl Iterator<Item = &[u8]> {
        self.offers.values().flat_map(|it| &it.pieces).filter(move |it| it.0 == name).map(|(_, bytes)| &bytes[..])
    }

    /// Ends all offers for this file, and gives those that the launcher has written. It adds the others to `withdrawn`.
    pub(super) fn withdraw(&mut self, file: FileId, withdrawn: &mut News) -> News {
        let mut written = Vec::new();
        for (handle, Offered { description, mut pieces }) in
            Vec::from_iter(self.offers.extract_if(.., |_, it| it.pieces[0].0.1 == file))
        {
            let Ok(Answer::Withdrawn(count)) = self.client.request(&Request::Withdraw { handle }) else {
                unreachable!("the handle is open")
            };
            for (name, bytes) in pieces.split_off(pieces.len() - count) {
                match withdrawn.iter_mut().find(|it| it.0 == name) {
                    Some((_, earlier)) => earlier.extend(bytes),
                    None => withdrawn.push((name, bytes)),
                }
            }
            let Description { position, flags, .. } = &mut *description.borrow_mut();
            if !pieces.is_empty() {
                *position = position.filter(|_| *flags & libc::O_APPEND == 0).map(|start| start + length(&pieces));
            }
            written.append(&mut pieces);
        }
        written
    }
}
