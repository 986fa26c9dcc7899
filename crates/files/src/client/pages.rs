//! The parts of one file that a rank has a copy of.

use std::collections::BTreeMap;

pub(super) const PAGE: u64 = 32 << 10;

/// Pages by number. A page is known in full or not at all; what lies past the end of its vector is zero.
#[derive(Default)]
pub(super) struct Pages(BTreeMap<u64, Vec<u8>>);

impl Pages {
    pub fn bytes_held(&self) -> u64 {
        self.0.len() as u64 * PAGE
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn has(&self, offset: u64) -> bool {
        self.0.contains_key(&(offset / PAGE))
    }

    /// Keeps `bytes`, which start at a page and end at one or at the end of the file.
    pub fn fill(&mut self, offset: u64, bytes: &[u8]) {
        assert_eq!(offset % PAGE, 0);
        self.0.extend((offset / PAGE..).zip(bytes.chunks(PAGE as usize).map(<[u8]>::to_vec)));
    }

    /// Copies from `offset` until `into` is full or a page is missing, and says how far it got.
    pub fn read(&self, offset: u64, into: &mut [u8]) -> usize {
        let mut done = 0;
        while done < into.len() {
            let (number, start, length) = piece(offset + done as u64, into.len() - done);
            let Some(page) = self.0.get(&number) else { break };
            let held = page.get(start..).unwrap_or_default();
            let (copied, zeros) = into[done..done + length].split_at_mut(held.len().min(length));
            copied.copy_from_slice(&held[..copied.len()]);
            zeros.fill(0);
            done += length;
        }
        done
    }

    /// Follows a write to a file of `size` bytes. New pages are made only below the offset `keep_below`.
    pub fn write(&mut self, offset: u64, bytes: &[u8], size: u64, keep_below: u64) {
        let mut done = 0;
        while done < bytes.len() {
            let (number, start, length) = piece(offset + done as u64, bytes.len() - done);
            let known_in_full = number * PAGE >= size || length == PAGE as usize;
            if known_in_full && number * PAGE < keep_below {
                self.0.entry(number).or_default();
            }
            if let Some(page) = self.0.get_mut(&number) {
                page.resize(page.len().max(start + length), 0);
                page[start..start + length].copy_from_slice(&bytes[done..done + length]);
            }
            done += length;
        }
    }

    pub fn truncate(&mut self, size: u64) {
        self.0.split_off(&size.div_ceil(PAGE));
        if let Some(page) = self.0.get_mut(&(size / PAGE)) {
            page.truncate((size % PAGE) as usize);
        }
    }
}

/// The page of `offset`, the place in it, and how much of `length` fits there.
fn piece(offset: u64, length: usize) -> (u64, usize, usize) {
    let start = (offset % PAGE) as usize;
    (offset / PAGE, start, length.min(PAGE as usize - start))
}
