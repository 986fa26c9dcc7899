//! Which stored parcels can give pages to a new one.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use super::delta::PAGE;
use super::protocol::can_be_base;

/// The hashes of the pages of each parcel that this process has stored. They take a 512th of its size.
#[derive(Default)]
pub(super) struct Bases(BTreeMap<String, Arc<Vec<u64>>>);

impl Bases {
    pub fn insert(&mut self, name: &str, hashes: Vec<u64>) {
        if !hashes.is_empty() {
            self.0.insert(name.to_owned(), Arc::new(hashes));
        }
    }

    pub fn remove(&mut self, name: &str) {
        self.0.remove(name);
    }

    /// Of those of about this length, the one whose name begins most like `name`. If a rank has no earlier image here,
    /// that is another rank's, which may have the same constants.
    pub fn most_like(&self, name: &str, length: u64) -> Option<(String, Arc<Vec<u64>>)> {
        let pages = length / PAGE as u64;
        let likeness = |(other, hashes): &(&String, &Arc<Vec<u64>>)| {
            let alike = name.bytes().zip(other.bytes()).take_while(|(ours, its)| ours == its).count();
            (alike, Reverse(pages.abs_diff(hashes.len() as u64)))
        };
        let candidates = self.0.iter().filter(|(_, hashes)| can_be_base(hashes.len() as u64, length));
        candidates.max_by_key(likeness).map(|(name, hashes)| (name.clone(), hashes.clone()))
    }
}
