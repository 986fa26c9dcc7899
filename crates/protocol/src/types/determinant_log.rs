//! A rank's recorded outcomes since its last saved checkpoint. The bytes are the rank's own business.

use serde::{Deserialize, Serialize};

use crate::types::ids::*;
use crate::types::piggyback::Entry;
use crate::types::rope::Rope;

/// How far a journal had come by some stamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub stamp: Stamp,
    pub end: Offset,
    /// Choices before this one that have no record came out as usual. This is what spares empty polls a record each.
    pub polled: u64,
    /// A replay up to here depends only on outcomes, of any rank, that are stamped below this.
    pub depends: Stamp,
}

impl Mark {
    /// The next one, if the journal grows to this `end` and `polled`.
    pub(crate) fn after(self, stamp: Stamp, end: Offset, polled: u64) -> Mark {
        let (stamp, end, polled) = (stamp.max(self.stamp), end.max(self.end), polled.max(self.polled));
        if (end, polled) == (self.end, self.polled) { self } else { Mark { stamp, end, polled, depends: stamp + 1 } }
    }

    /// The outcomes up to here are stamped below this.
    pub fn outcomes_below(&self) -> Stamp {
        if self.stamp > 0 { self.stamp + 1 } else { 0 }
    }
}

/// A window of one rank's outcomes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Journal {
    start: Offset,
    bytes: Rope,
    /// In rising order, one for each stamp at which the journal grew.
    marks: Vec<Mark>,
}

/// What one copy of a journal lacks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Piece {
    /// Replaces the copy.
    Whole(Journal),
    /// Continues it.
    More(Journal),
}

impl Journal {
    /// The offset of the first byte that is kept.
    pub fn start(&self) -> Offset {
        self.start
    }

    /// The offset after the last byte.
    pub fn end(&self) -> Offset {
        self.start + self.bytes.len() as u64
    }

    /// How far it has come.
    pub fn tip(&self) -> Mark {
        self.marks.last().copied().unwrap_or(Mark { end: self.start, ..Mark::default() })
    }

    /// All of its outcomes are stamped below this.
    pub fn outcomes_below(&self) -> Stamp {
        self.tip().outcomes_below()
    }

    /// Whether a rank can replay from `offset`.
    pub fn covers(&self, offset: Offset) -> bool {
        (self.start..=self.end()).contains(&offset)
    }

    /// The outcomes from an offset that it [`covers`](Journal::covers).
    pub fn bytes_from(&self, offset: Offset) -> Vec<u8> {
        self.bytes.slices((offset - self.start) as usize).collect::<Vec<_>>().concat()
    }

    /// The same without a copy.
    pub fn rope_from(&self, offset: Offset) -> Rope {
        self.bytes.suffix((offset - self.start) as usize)
    }

    /// For a transport that carries them apart from the rest, and puts them back.
    pub fn bytes_mut(&mut self) -> &mut Rope {
        &mut self.bytes
    }

    fn suffix(&self, start: Offset, marks: Vec<Mark>) -> Journal {
        Journal { start, bytes: self.bytes.suffix((start - self.start) as usize), marks }
    }

    /// Adds what the rank has recorded. True if that is anything.
    pub fn record(&mut self, stamp: Stamp, bytes: &[u8], polled: u64) -> bool {
        let before = self.tip();
        if bytes.is_empty() && polled <= before.polled {
            return false;
        }
        self.bytes.extend(bytes);
        self.mark(before.after(stamp, self.end(), polled));
        true
    }

    /// Adds that the choices before a snapshot came out as usual. Only that checkpoint rests on this, so it adds nothing
    /// to what the rank `depends` on. True if it is news.
    pub fn record_snapshot(&mut self, stamp: Stamp, polled: u64, depends: Stamp) -> bool {
        let depends = depends.max(self.tip().depends);
        let is_news = self.record(stamp, &[], polled);
        self.marks.last_mut().filter(|_| is_news).map(|mark| mark.depends = depends).is_some()
    }

    /// Adds an entry that was heard of, unless it is here already. True if it was not.
    pub(crate) fn recall(&mut self, entry: Entry) -> bool {
        let Some(known) = self.end().checked_sub(entry.start) else {
            // As after any gap, the journal will not be offered with its checkpoint.
            *self = Journal { start: entry.start, ..Journal::default() };
            return self.recall(entry);
        };
        self.record(entry.stamp, entry.bytes.get(known as usize..).unwrap_or_default(), entry.polled)
    }

    fn mark(&mut self, mark: Mark) {
        self.marks.truncate(self.marks.partition_point(|earlier| earlier.stamp < mark.stamp));
        self.marks.push(mark);
    }

    /// About how many bytes it takes to send.
    pub fn size(&self) -> usize {
        self.bytes.len() + size_of_val(&self.marks[..])
    }

    /// The outcomes that are stamped `stamp` or later, and the mark before them.
    pub fn since(&self, stamp: Stamp) -> Journal {
        let earlier = self.marks.partition_point(|mark| mark.stamp < stamp);
        let start = self.marks[..earlier].last().map_or(self.start, |mark| mark.end.max(self.start));
        let marks = self.marks[earlier.saturating_sub(1)..].to_vec();
        self.suffix(start, marks)
    }

    /// What a copy lacks that has come as far as `tip`, or has nothing.
    pub fn piece_after(&self, tip: Option<Mark>) -> Option<Piece> {
        let Some(tip) = tip.filter(|tip| self.covers(tip.end)) else { return Some(Piece::Whole(self.clone())) };
        let known = self.marks.partition_point(|mark| mark.end <= tip.end && mark.polled <= tip.polled);
        let marks = self.marks.get(known..).filter(|marks| !marks.is_empty())?.to_vec();
        Some(Piece::More(self.suffix(tip.end, marks)))
    }

    /// Takes in what [`Journal::piece_after`] gave for this copy.
    pub fn extend(&mut self, piece: Piece) {
        match piece {
            Piece::More(more) if self.covers(more.start) => {
                self.bytes.truncate((more.start - self.start) as usize);
                more.bytes.slices(0).for_each(|slice| self.bytes.extend(slice));
                more.marks.into_iter().for_each(|mark| self.mark(mark));
            }
            // After a gap the journal no longer covers its checkpoint, and will not be offered with it.
            Piece::Whole(journal) | Piece::More(journal) => *self = journal,
        }
    }

    /// Forgets all that came after `tip`.
    pub fn cut_to(&mut self, tip: Mark) {
        if self.covers(tip.end) {
            self.bytes.truncate((tip.end - self.start) as usize);
            self.mark(tip);
        } else {
            *self = Journal { start: tip.end, bytes: Rope::default(), marks: vec![tip] };
        }
    }

    /// Forgets all that is stamped `stamp` or later.
    pub fn cut_below(&mut self, stamp: Stamp) {
        self.marks.retain(|mark| mark.stamp < stamp);
        self.bytes.truncate(self.tip().end.saturating_sub(self.start) as usize);
    }

    /// Forgets what came before a checkpoint at `offset`, whose outcomes up to `stamp` are durable.
    pub fn trim(&mut self, offset: Offset, stamp: Stamp) {
        if self.covers(offset) {
            self.bytes = self.bytes.suffix((offset - self.start) as usize);
            self.start = offset;
            self.marks.drain(..self.marks.partition_point(|mark| mark.stamp <= stamp).saturating_sub(1));
        }
    }
}
