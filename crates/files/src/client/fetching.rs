//! Fetches a file's bytes into the cache, or for a large read, straight into the program's buffer (journal/bulk-files.md).

use std::io::Read;

use rustix::io::Result;

use super::pages::PAGE;
use super::{Client, Link};
use crate::wire::{Handle, Request, View};

/// What comes with an open, and the least that a read fetches. Each fetch that follows the last is four times larger.
pub(super) const FETCH_MIN: u64 = 128 << 10;
const FETCH_MAX: u64 = 8 << 20;
/// A read of this size is not cached. It would push much else out, and is seldom repeated.
const LARGE: usize = 1 << 20;
/// More than a view takes without its bytes.
const HEAD: usize = 512;

impl<L: Link> Client<L> {
    /// Gets a view with the pages from `offset` on. Says how much it has put `into` that buffer and not the cache; none at the file's end.
    pub(super) fn fetch(
        &mut self,
        handle: Handle,
        offset: u64,
        into: &mut [u8],
        unless_held: bool,
    ) -> Result<Option<usize>> {
        let cached = self.cached(handle);
        let if_changed = unless_held && cached.pages.has(offset);
        let start = offset - offset % PAGE;
        let (last_end, last_length) = cached.last_fetch;
        let ahead = if start == last_end { last_length * 4 } else { FETCH_MIN };
        let length = (offset - start + into.len() as u64).next_multiple_of(PAGE).max(ahead).min(FETCH_MAX);
        if !if_changed {
            cached.last_fetch = (start + length, length);
            self.limit_caches();
        }
        let request = Request::Read { handle, offset: start, length: length as u32, if_changed };
        let (length, lead) = (self.ask(&request).expect("a read is answered"), (offset - start) as usize);
        let (view, filled) = match length.min(into.len()) {
            LARGE.. => self.receive_into(lead, into),
            _ => (self.receive(length)?.take_view(), 0),
        };
        let has_come = filled > 0 || view.bytes.len() > lead;
        self.accept(handle, if filled > 0 { offset + filled as u64 } else { start }, view);
        Ok(has_come.then_some(filled))
    }

    /// For a reply that is too long to be anything but a view. Passes over its first `lead` bytes, and fills `into` up to the
    /// end of a page. Gives the view with the rest, and how many those were.
    fn receive_into(&mut self, lead: usize, into: &mut [u8]) -> (View, usize) {
        let mut head = [0; HEAD];
        self.link.receive(&mut head);
        let ((_is_ok, _is_view, view), mut first) = postcard::take_from_bytes::<(u32, u32, View<usize>)>(&head)
            .expect("the launcher's replies are well formed");
        let View { status, changed, shared, has_other_writer, appended_to, bytes: count } = view;
        let filled = count.min(lead + into.len()) / PAGE as usize * PAGE as usize - lead;
        let (mut rest, mut is_marked) = (vec![0; count - lead - filled], [0]);
        for part in [&mut vec![0; lead][..], &mut into[..filled], &mut rest, &mut is_marked] {
            let known = first.read(part).expect("it is in memory");
            self.link.receive(&mut part[known..]);
        }
        (is_marked == [1]).then(|| self.link.mark_messages());
        (View { status, changed, shared, has_other_writer, appended_to, bytes: rest.into() }, filled)
    }
}
