//! Records what children have found at the job's names, before anything leaves the rank that may depend on it.
//!
//! A child that runs again must find the same. If a look has no record, nothing that the rank has done depends on it.

use holdfast_files::wire::supervisor::{SIGHTS, Sight};
use holdfast_files::wire::{frame, script};
use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::Ordering::Relaxed;

use super::{HAS_UNENDED, with_children};
use crate::files::is_entered;

const KEYS: Range<u64> = 1 << 59..1 << 60;

/// The keys of the children that may have looked, and what they have found.
type Record = (RangeInclusive<u64>, Vec<Sight>);

#[derive(Default)]
pub(super) struct Sights {
    /// Since the last start.
    recorded: BTreeSet<Sight>,
    /// Those of earlier processes, for children that are yet to start.
    past: Vec<Record>,
}

/// For a rank that is about to send or publish something.
#[inline]
pub(in crate::files) fn record_sights() {
    if HAS_UNENDED.load(Relaxed) && crate::from_program() && !is_entered() {
        record();
    }
}

pub(super) fn record() {
    if holdfast_rank::has_sights() {
        crate::supervisor::take_entries(SIGHTS, record_entries);
    }
}

fn record_entries(entries: Vec<&[u8]>) {
    let numbers = entries.into_iter().filter_map(|it| u128::from_str_radix(str::from_utf8(it).ok()?, 16).ok());
    let mut new = Vec::from_iter(numbers.map(|it| [(it >> 64) as u64, it as u64]));
    let keys = with_children(|children| {
        new.retain(|it| children.sights.recorded.insert(*it));
        Some(*children.unended.first()?..=*children.unended.last()?)
    });
    if let Some(record) = keys.filter(|_| !new.is_empty()).map(|keys| frame(&(keys, new))) {
        let key = KEYS.start + BuildHasherDefault::<DefaultHasher>::new().hash_one(&record) % (KEYS.end - KEYS.start);
        holdfast_rank::keyed_outcome(key, || Some(record));
    }
}

/// What earlier runs of the child that is about to start have found; or if its `key` does not repeat, those of any.
pub(super) fn before_start(key: Option<u64>, is_repeated: bool) -> BTreeSet<Sight> {
    record();
    let earlier = if is_repeated { holdfast_rank::take_records(KEYS) } else { Vec::new() };
    with_children(|children| {
        let Sights { recorded, past } = &mut children.sights;
        recorded.clear();
        past.extend(earlier.iter().map(|it| script::receive::<Record>(&it[..]).expect("we made it")));
        past.retain(|(keys, _)| key.is_none_or(|key| key <= *keys.end()));
        let own = past.iter().filter(|(keys, _)| key.is_none_or(|key| keys.contains(&key)));
        own.flat_map(|(_, sights)| sights).copied().collect()
    })
}
