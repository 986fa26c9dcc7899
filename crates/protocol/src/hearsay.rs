//! Outcomes that are not known to be on their holders' disks, as other machines have them.
//!
//! Each machine writes the outcomes that it lets travel one after another, and a *rumour* is a stretch of that text. Those
//! who pass it on never look inside. Only the holders of a lost machine read it.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

use crate::ids::*;

/// What one rank added to its journal at one collection.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry<'a> {
    pub rank: Rank,
    pub epoch: Epoch,
    pub stamp: Stamp,
    /// Where the bytes go in the journal.
    pub start: Offset,
    #[serde(with = "serde_bytes", borrow)]
    pub bytes: &'a [u8],
    /// As [`Mark::polled`](crate::journal::Mark::polled).
    pub polled: u64,
}

impl Entry<'_> {
    pub(crate) fn append_to(&self, text: &mut Vec<u8>) {
        *text = postcard::to_extend(self, std::mem::take(text)).expect("a vector has room");
    }
}

/// A stretch of one machine's entries. It begins and ends at cuts that are consistent across the machine's ranks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rumour {
    pub origin: MachineId,
    /// The entries before this are no longer passed on. Those from here to `start` have been told before.
    pub kept: Offset,
    /// The entries before this are at the holders, if only in memory.
    pub held: Offset,
    /// Where `text` begins, in all that the origin has let travel.
    pub start: Offset,
    /// Encoded [`Entry`]s.
    #[serde(with = "serde_bytes")]
    pub text: Vec<u8>,
    /// No entry has a later stamp.
    pub stamp: Stamp,
}

impl Rumour {
    /// The offset after its last byte.
    pub fn end(&self) -> Offset {
        self.start + self.text.len() as u64
    }

    /// Reads the text, which must consist of whole entries.
    pub fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        let mut rest = Some(&self.text[..]);
        std::iter::from_fn(move || {
            let (entry, after) = postcard::take_from_bytes(rest.filter(|rest| !rest.is_empty())?).expect("it is whole");
            rest = Some(after);
            Some(entry)
        })
    }

    /// Some of the entries, for the holders.
    pub(crate) fn only(&self, mut keeps: impl FnMut(&Entry) -> bool) -> Rumour {
        let mut rumour = Rumour { origin: self.origin, ..Rumour::default() };
        self.entries().filter(|entry| keeps(entry)).for_each(|entry| entry.append_to(&mut rumour.text));
        rumour
    }

    /// The part from `offset` on.
    pub(crate) fn after(&self, offset: Offset) -> Rumour {
        let start = offset.max(self.start);
        Rumour { start, text: self.text[(start - self.start) as usize..].to_vec(), ..*self }
    }

    /// At most so many bytes of what there is of `range`, which may end within an entry.
    pub(crate) fn piece(&self, range: Range<Offset>, most: u64) -> Rumour {
        let start = range.start.max(self.start);
        let end = range.end.min(start + most).max(start);
        let text = self.text[(start - self.start) as usize..(end - self.start) as usize].to_vec();
        Rumour { origin: self.origin, start, text, ..Rumour::default() }
    }

    /// The part that an inquest needs, if any.
    pub(crate) fn unheld(&self) -> Option<Rumour> {
        (self.held < self.end()).then(|| Rumour { kept: self.held.max(self.kept), ..self.after(self.held) })
    }

    pub(crate) fn forget_before(&mut self, kept: Offset) {
        if kept > self.start {
            self.text.drain(..((kept - self.start) as usize).min(self.text.len()));
            (self.kept, self.start) = (kept, kept);
        }
    }
}

/// All that somebody has heard, and has not forgotten: one rumour for each origin.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Hearsay(BTreeMap<MachineId, Rumour>);

impl Hearsay {
    pub fn hear(&mut self, rumour: &Rumour) {
        self.hear_until(rumour, rumour.end());
    }

    pub fn hear_until(&mut self, rumour: &Rumour, end: Offset) {
        if end <= rumour.start && !self.0.contains_key(&rumour.origin) {
            return;
        }
        let known =
            self.0.entry(rumour.origin).or_insert_with(|| Rumour { origin: rumour.origin, ..Rumour::default() });
        // What was told before and is not here has been forgotten, and so is held.
        known.forget_before(if rumour.start > known.end() { rumour.start } else { rumour.kept });
        let news = (known.end() - rumour.start) as usize..end.saturating_sub(rumour.start) as usize;
        known.text.extend_from_slice(rumour.text.get(news).unwrap_or_default());
        (known.stamp, known.held) = (known.stamp.max(rumour.stamp), known.held.max(rumour.held));
        if known.text.is_empty() {
            self.0.remove(&rumour.origin);
        }
    }

    pub fn end_of(&self, origin: MachineId) -> Offset {
        self.0.get(&origin).map_or(0, Rumour::end)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn rumours(&self) -> impl Iterator<Item = &Rumour> {
        self.0.values()
    }

    pub fn take(&mut self, origin: MachineId) -> Option<Rumour> {
        self.0.remove(&origin)
    }

    /// Every outcome that is stamped below `settled` is at its holders.
    pub fn settle(&mut self, settled: Stamp) {
        self.0.values_mut().filter(|it| it.stamp < settled).for_each(|it| it.held = it.held.max(it.end()));
    }

    /// Returns a stamp that all which is thereby forgotten lies below.
    pub fn retain(&mut self, keeps: impl Fn(&Rumour) -> bool) -> Stamp {
        self.0.extract_if(.., |_, rumour| !keeps(rumour)).map(|(_, rumour)| rumour.stamp + 1).max().unwrap_or(0)
    }
}
