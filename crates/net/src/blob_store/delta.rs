//! Delta encoding: a step is sent as references to pages of a parcel that the puller has, its *base*, and the other
//! pages, compressed if that pays (journal/delta-transfer.md).
//!
//! Pages are found by their hashes, since an image's pages shift whenever one before them becomes zero or is first
//! written. Nothing here is trusted: the puller checks what it has put together against the whole parcel's checksum.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use twox_hash::XxHash3_64;

use super::PullError;
use super::compression::{self, NetworkCost};
use super::direct::Aligned;
use super::parcel::{Parcel, STEP};

pub(super) const PAGE: usize = 4096;
/// A smaller parcel is sent as it is, which saves a round trip.
pub(super) const LENGTH_MIN: u64 = 1 << 20;
/// A step refers only to so many consecutive pages of the base, so that it takes one read of the disk.
const WINDOW: usize = 255;
/// Stands in a step's table for a page that is sent.
const LITERAL: u8 = WINDOW as u8;
/// So many pages decide whether a parcel is encoded, and so many of them must be in the base. Reading that from disk
/// costs nearly as much as a cheap network does.
const SAMPLES: u64 = 32;
const MATCHES_IF_DEAR: usize = 2;
const MATCHES_IF_CHEAP: usize = 12;

/// The hash of each whole page.
pub(super) fn hashes(bytes: &[u8]) -> impl Iterator<Item = u64> {
    bytes.chunks_exact(PAGE).map(XxHash3_64::oneshot)
}

/// One step on the wire.
#[derive(Clone, Default)]
pub(super) struct Delta {
    /// The page of the base at which the window starts.
    pub window: u64,
    /// For each page, its place in the window.
    pub table: Vec<u8>,
    /// The pages that are not there, one after the other. If this is shorter than they are, it is compressed.
    pub literals: Vec<u8>,
}

pub(super) struct Encoder<'a> {
    base: Vec<u64>,
    pages_by_hash: HashMap<u64, usize>,
    network: &'a NetworkCost,
    delta: Delta,
    compressed: Vec<u8>,
}

impl<'a> Encoder<'a> {
    /// None if a sample says that the parcel is best sent as it is. `base` has the hashes of the puller's base.
    pub fn for_parcel(parcel: &Parcel, base: Vec<u64>, network: &'a NetworkCost) -> Option<Self> {
        if base.is_empty() && !network.is_dear() {
            return None;
        }
        let (mut sample, pages) = (Aligned::new(SAMPLES as usize * PAGE), parcel.length / PAGE as u64);
        for (index, page) in (0..).zip(sample.chunks_mut(PAGE)) {
            parcel.read(pages * (2 * index + 1) / (2 * SAMPLES) * PAGE as u64, page).ok()?;
        }
        let matches = hashes(&sample).filter(|hash| base.contains(hash)).count();
        if parcel.is_mapped() && !base.is_empty() {
            network.note_unchanged(2 * matches as u64 >= SAMPLES);
        }
        let is_alike = matches >= if network.is_dear() { MATCHES_IF_DEAR } else { MATCHES_IF_CHEAP };
        (is_alike || compression::pays(&sample, network)).then(|| {
            let pages_by_hash = base.iter().copied().zip(0..).collect();
            Self { base, pages_by_hash, network, delta: Delta::default(), compressed: Vec::new() }
        })
    }

    pub fn encode(&mut self, step: &[u8]) -> &Delta {
        let hashes: Vec<_> = if self.base.is_empty() { Vec::new() } else { hashes(step).collect() };
        let start = self.place_window(&hashes);
        let window = &self.base[start..self.base.len().min(start + WINDOW)];
        let Delta { table, literals, .. } = &mut self.delta;
        table.clear();
        literals.clear();
        for (index, page) in step.chunks(PAGE).enumerate() {
            let place = hashes.get(index).and_then(|hash| window.iter().position(|other| other == hash));
            table.push(place.map_or(LITERAL, |place| place as u8));
            literals.extend_from_slice(if place.is_none() { page } else { &[] });
        }
        if compression::pays(literals, self.network) && compression::compress(literals, &mut self.compressed) {
            std::mem::swap(literals, &mut self.compressed);
        }
        self.delta.window = start as u64;
        &self.delta
    }

    /// Where in the base the window has the most of these pages.
    fn place_window(&self, hashes: &[u64]) -> usize {
        let mut found: Vec<_> = hashes.iter().filter_map(|hash| self.pages_by_hash.get(hash).copied()).collect();
        found.sort_unstable();
        let covered = |(index, start): &(usize, &usize)| found.partition_point(|page| *page < **start + WINDOW) - index;
        found.iter().enumerate().max_by_key(covered).map_or(0, |(_, start)| *start)
    }
}

/// A parcel on this machine, whose pages need not be sent again for another.
pub struct Base {
    pub(super) name: String,
    pub(super) parcel: Parcel,
    pub(super) hashes: Arc<Vec<u64>>,
}

impl fmt::Debug for Base {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.name)
    }
}

#[derive(Default)]
pub(super) struct Decoder {
    pub base: Option<Base>,
    /// To be filled before each [`Self::decode`].
    pub delta: Delta,
    window: Aligned,
    decompressed: Vec<u8>,
}

impl Decoder {
    pub fn decode(&mut self, step: &mut [u8]) -> Result<(), PullError> {
        self.read_window()?;
        let Delta { table, literals, .. } = &self.delta;
        let sent = step.chunks(PAGE).zip(table).filter(|(_, place)| **place == LITERAL);
        let length = sent.map(|(page, _)| page.len()).sum();
        let mut literals = match literals.len() == length {
            true => literals.chunks(PAGE),
            false => compression::decompress(literals, length, &mut self.decompressed)?.chunks(PAGE),
        };
        for (page, &place) in step.chunks_mut(PAGE).zip(table) {
            let source = if place == LITERAL { literals.next() } else { self.window.chunks(PAGE).nth(place.into()) };
            page.copy_from_slice(source.filter(|source| source.len() == page.len()).ok_or(PullError::Corrupt)?);
        }
        Ok(())
    }

    /// Reads as much of the window as the step refers to.
    fn read_window(&mut self) -> Result<(), PullError> {
        let Some(&last) = self.delta.table.iter().filter(|place| **place != LITERAL).max() else { return Ok(()) };
        let has_it = |base: &&Base| self.delta.window.saturating_add(last.into()) < base.hashes.len() as u64;
        let base = self.base.as_ref().filter(has_it).ok_or(PullError::Corrupt)?;
        if self.window.is_empty() {
            self.window = Aligned::new(WINDOW * PAGE);
        }
        let pages = &mut self.window[..(usize::from(last) + 1) * PAGE];
        base.parcel.read(self.delta.window * PAGE as u64, pages).map_err(|_| PullError::Corrupt)
    }
}

const _: () = assert!(STEP / PAGE <= WINDOW, "an unchanged step fits in one window");
