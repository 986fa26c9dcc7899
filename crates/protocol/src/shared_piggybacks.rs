//! The piggybacks of the direct path, in memory that a machine's ranks share with their agent (journal/direct-piggybacks.md).
//!
//! It is a ring of stretches of [`Rumour`]s. A rank appends its new determinants before it writes to any stream, and a
//! piggyback that it has received before it looks at the message. So every prefix is closed under causal dependence, and a
//! direct message need only carry what has been appended since the last on its connection. The agent reads it all later.
//!
//! Writers take a lock, and commit by moving the tail. Nobody waits long for that lock, since its owner may have been stopped
//! or killed: whoever cannot append leaves the message to the agents.

use std::sync::atomic::{AtomicU64, Ordering::*, fence};

use crate::hearsay::{Entry, Rumour};
use crate::ids::*;

/// The first word has the tail, in words since the start; the owner of the lock, or zero; and three flags.
const STATE: usize = 0;
const TAIL: u64 = (1 << 45) - 1;
const OWNER: u64 = 0xffff << 45;
/// Ranks may append their own determinants, unless one has been `MISSED`, and so is in its determinant log alone.
const OPEN: u64 = 1 << 61;
const MISSED: u64 = 1 << 62;
/// The owner of the lock may not commit.
const REVOKED: u64 = 1 << 63;

/// The next words have the [`Terms`], and how far the agent has read.
const ORIGIN: usize = 1;
const STAMP: usize = 2;
const END: usize = 3;
const HELD: usize = 4;
const LIMIT: usize = 5;
const CALL_AT: usize = 6;
const READ: usize = 7;
/// Then comes a hash table of other machines, with the end of what has been appended of each. A job that piggybacks has
/// half as many machines at most.
const TABLE: usize = 8;
const SLOTS: usize = 256;
const RING: usize = TABLE + 2 * SLOTS;

/// A piggyback takes at most this part of the ring, and so does one append.
const PIGGYBACKS_A_RING: u64 = 8;
const AGENT: u32 = 0xffff;
/// How often a rank and the agent try the lock. The agent may have taken the core of its owner.
const TRIES: (u32, u32) = (4096, 64);

/// How the machine's ranks may extend its own [`Rumour`].
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    pub origin: MachineId,
    pub stamp: Stamp,
    pub end: Offset,
    pub held: Offset,
    /// It must not grow beyond `limit`. The rank that takes it beyond `call_at` calls the agent.
    pub limit: Offset,
    pub call_at: Offset,
}

/// What has come of an append.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Appended {
    No,
    Yes,
    /// The agent should read soon.
    CallAgent,
}

/// Part of a [`Rumour`], as it lies in the ring and travels: four words, and the text padded to a word.
#[derive(Clone, Copy)]
struct Stretch<'a> {
    origin: u64,
    stamp: Stamp,
    start: Offset,
    /// How much of the rumour, counted back from this stretch's end, may not be replicated.
    unheld: u32,
    text: &'a [u8],
}

impl<'a> Stretch<'a> {
    const HEADER: usize = 32;

    fn end(&self) -> Offset {
        self.start + self.text.len() as u64
    }

    fn header(&self) -> [u64; 4] {
        [self.origin, self.stamp, self.start, u64::from(self.unheld) << 32 | self.text.len() as u64]
    }

    fn words(&self) -> u64 {
        (Self::HEADER + self.text.len()).div_ceil(8) as u64
    }

    /// Ends early at bytes that are no stretch.
    fn all(mut bytes: &'a [u8]) -> impl Iterator<Item = Stretch<'a>> + Clone {
        std::iter::from_fn(move || {
            let (header, rest) = bytes.split_at_checked(Self::HEADER)?;
            let word = |at: usize| u64::from_le_bytes(header.as_chunks().0[at]);
            let length = word(3) as u32 as usize;
            bytes = rest.get(length.next_multiple_of(8)..)?;
            let unheld = (word(3) >> 32) as u32;
            Some(Stretch { origin: word(0), stamp: word(1), start: word(2), unheld, text: &rest[..length] })
        })
    }
}

/// Writes the stretches of `raw` that do not come from `except`, with those that adjoin made one.
fn merge(raw: &[u8], except: Option<MachineId>, into: &mut Vec<u8>) {
    let mut stretches: Vec<_> = Stretch::all(raw).filter(|it| Some(MachineId(it.origin)) != except).collect();
    stretches.sort_unstable_by_key(|stretch| (stretch.origin, stretch.start));
    for run in stretches.chunk_by(|a, b| (a.origin, a.end()) == (b.origin, b.start)) {
        let at = into.len();
        into.extend_from_slice(&[0; Stretch::HEADER]);
        run.iter().for_each(|stretch| into.extend_from_slice(stretch.text));
        let stamp = run.iter().map(|stretch| stretch.stamp).fold(0, Stamp::max);
        let text = &into[at + Stretch::HEADER..];
        let header = Stretch { stamp, start: run[0].start, text, ..run[run.len() - 1] }.header();
        into[at..at + Stretch::HEADER].copy_from_slice(header.map(u64::to_le_bytes).as_flattened());
        into.resize(into.len().next_multiple_of(8), 0);
    }
}

/// The lock, which is let go when this is dropped.
struct Lock<'a>(&'a AtomicU64);

impl Lock<'_> {
    /// Adds `change` to the state, if the flags in `mask` are as `wanted`.
    fn commit(&self, change: u64, (mask, wanted): (u64, u64)) -> bool {
        self.0.fetch_update(SeqCst, SeqCst, |it| (it & (mask | REVOKED) == wanted).then_some(it + change)).is_ok()
    }
}

impl Drop for Lock<'_> {
    fn drop(&mut self) {
        self.0.fetch_and(!OWNER, SeqCst);
    }
}

/// One job's on one machine.
#[derive(Clone, Copy)]
pub struct SharedPiggybacks<'a>(&'a [AtomicU64]);

impl<'a> SharedPiggybacks<'a> {
    /// How many words it takes, with a ring of so many bytes. That must be a power of two.
    pub const fn words_for(ring_bytes: usize) -> usize {
        RING + ring_bytes / 8
    }

    /// The words begin as zeros.
    #[inline]
    pub fn new(words: &'a [AtomicU64]) -> Self {
        SharedPiggybacks(words)
    }

    fn get(&self, word: usize) -> u64 {
        self.0[word].load(SeqCst)
    }

    fn capacity(&self) -> u64 {
        (self.0.len() - RING) as u64
    }

    fn at(&self, position: u64) -> &AtomicU64 {
        &self.0[RING + (position & (self.capacity() - 1)) as usize]
    }

    /// The position after all that has been appended.
    #[inline]
    pub fn tail(&self) -> u64 {
        self.get(STATE) & TAIL
    }

    pub(crate) fn is_open(&self) -> bool {
        self.get(STATE) & (OPEN | MISSED) == OPEN
    }

    fn lock(&self, owner: u32) -> Option<Lock<'a>> {
        let take =
            |state| (state & OWNER == 0).then_some(state & !REVOKED | u64::from(owner) << OWNER.trailing_zeros());
        let is_taken = (0..if owner == AGENT { TRIES.1 } else { TRIES.0 })
            .any(|_| self.0[STATE].fetch_update(SeqCst, Relaxed, take).inspect_err(|_| std::hint::spin_loop()).is_ok());
        is_taken.then(|| Lock(&self.0[STATE]))
    }

    fn append<'t>(&self, lock: &Lock, stretches: impl Iterator<Item = Stretch<'t>>, flags: (u64, u64)) -> Appended {
        let (tail, read) = (self.tail(), self.get(READ));
        let (mut end, limit) = (tail, (read + self.capacity()).min(tail + self.capacity() / PIGGYBACKS_A_RING));
        for stretch in stretches {
            if end + stretch.words() > limit {
                return Appended::No;
            }
            let (whole, rest) = stretch.text.as_chunks();
            let last = rest.iter().rev().map(|byte| u64::from(*byte)).reduce(|word, byte| word << 8 | byte);
            for word in stretch.header().into_iter().chain(whole.iter().copied().map(u64::from_le_bytes)).chain(last) {
                self.at(end).store(word, Release);
                end += 1;
            }
        }
        match lock.commit(end - tail, flags) {
            false => Appended::No,
            true if (tail..end).contains(&(read + self.capacity() / 2)) => Appended::CallAgent,
            true => Appended::Yes,
        }
    }

    /// Appends what a rank has added to its determinant log since its last call, if it has that at hand. The entry's stamp is
    /// filled in. After [`Appended::No`] the rank must count a dependency. `owner` names the process, and is in 1..65535.
    pub fn append_own(&self, owner: u32, entry: Option<Entry>, scratch: &mut Vec<u8>) -> Appended {
        let appended = entry.filter(|_| self.is_open()).and_then(|entry| {
            let lock = self.lock(owner)?;
            let [origin, stamp, start, limit, call_at, held] =
                [ORIGIN, STAMP, END, LIMIT, CALL_AT, HELD].map(|word| self.get(word));
            scratch.clear();
            Entry { stamp, ..entry }.append_to(scratch);
            let end = Some(start + scratch.len() as u64).filter(|end| *end <= limit)?;
            let stretch = Stretch { origin, stamp, start, unheld: end.saturating_sub(held) as u32, text: scratch };
            let appended = self.append(&lock, [stretch].into_iter(), (OPEN | MISSED, OPEN));
            (appended != Appended::No).then(|| self.0[END].store(end, Relaxed))?;
            Some(if (start..end).contains(&call_at) { Appended::CallAgent } else { appended })
        });
        appended.unwrap_or_else(|| {
            self.0[STATE].fetch_or(MISSED, SeqCst);
            Appended::No
        })
    }

    /// Appends what is new in a piggyback, if its connection `is_open`. Only then may its message be used.
    pub fn append_received(&self, owner: u32, piggyback: &[u8], is_open: impl FnOnce() -> bool) -> Appended {
        self.append_others(owner, Stretch::all(piggyback), is_open)
    }

    /// The same for a piggyback that the agent has received.
    pub(crate) fn append_heard(&self, rumours: &[Rumour]) -> bool {
        let stretches = rumours.iter().map(|rumour| Stretch {
            origin: rumour.origin.0,
            stamp: rumour.stamp,
            start: rumour.start,
            unheld: rumour.end().saturating_sub(rumour.held.max(rumour.kept)) as u32,
            text: &rumour.text,
        });
        self.append_others(AGENT, stretches, || true) != Appended::No
    }

    fn append_others<'t>(
        &self,
        owner: u32,
        stretches: impl Iterator<Item = Stretch<'t>> + Clone,
        is_wanted: impl FnOnce() -> bool,
    ) -> Appended {
        let news = stretches.filter_map(|stretch| {
            let known = self.slot(stretch.origin).map_or(0, |slot| slot[1].load(Acquire));
            let start = stretch.start.max(known);
            let text = stretch.text.get((start - stretch.start) as usize..).filter(|text| !text.is_empty())?;
            Some(Stretch { start, text, ..stretch })
        });
        let Some(lock) = self.lock(owner).filter(|_| is_wanted()) else { return Appended::No };
        let appended = self.append(&lock, news.clone(), (0, 0));
        for stretch in news.filter(|_| appended != Appended::No) {
            // Forgetting costs only some duplicates.
            let slot = self.slot(stretch.origin).unwrap_or_else(|| {
                self.0[TABLE..RING].iter().for_each(|word| word.store(0, Release));
                self.slot(stretch.origin).expect("the table is empty")
            });
            slot[0].store(stretch.origin, Release);
            slot[1].store(stretch.end(), Release);
        }
        appended
    }

    /// The slot of the table that has `origin`, or would have. One whose end is zero is free.
    fn slot(&self, origin: u64) -> Option<&[AtomicU64; 2]> {
        let slots = self.0[TABLE..RING].as_chunks().0;
        let mut probed = (0..SLOTS).map(|step| &slots[(origin as usize).wrapping_add(step) % SLOTS]);
        probed.find(|[of, end]| end.load(Acquire) == 0 || of.load(Acquire) == origin)
    }

    fn copy(&self, positions: std::ops::Range<u64>, into: &mut Vec<u8>) {
        into.resize((positions.end - positions.start) as usize * 8, 0);
        let words = into.as_chunks_mut().0.iter_mut().zip(positions);
        words.for_each(|(word, position)| *word = self.at(position).load(Relaxed).to_le_bytes());
    }

    /// Makes the piggyback for a rank on `peer`, of what lies between two [tails](Self::tail). False if that is too much.
    pub fn piggyback(&self, tails: std::ops::Range<u64>, peer: MachineId, [raw, into]: &mut [Vec<u8>; 2]) -> bool {
        let (start, most) = (tails.start, self.capacity() / PIGGYBACKS_A_RING);
        into.clear();
        if tails.is_empty() || tails.end - start > most {
            return tails.is_empty();
        }
        self.copy(tails, raw);
        fence(Acquire);
        // Writers wait for the agent alone, and may have come round while this process stood still.
        let is_intact = self.tail() + most <= start + self.capacity();
        is_intact.then(|| merge(raw, Some(peer), into)).is_some()
    }

    /// All that has been appended since the last call.
    pub(crate) fn read(&self) -> Vec<Rumour> {
        let (unread, mut raw, mut merged) = (self.get(READ)..self.tail(), Vec::new(), Vec::new());
        if unread.is_empty() {
            return Vec::new();
        }
        self.copy(unread.clone(), &mut raw);
        self.0[READ].store(unread.end, SeqCst);
        merge(&raw, None, &mut merged);
        let rumour = |it: Stretch| Rumour {
            origin: MachineId(it.origin),
            kept: 0,
            held: it.end().saturating_sub(it.unheld.into()),
            start: it.start,
            text: it.text.to_vec(),
            stamp: it.stamp,
        };
        Stretch::all(&merged).map(rumour).collect()
    }

    /// Whether every determinant that a rank has let others depend on has been appended, or preceded [`Self::close`].
    pub(crate) fn has_missed_none(&self) -> bool {
        self.get(STATE) & MISSED == 0
    }

    /// Lets ranks append their own determinants, if none has been missed.
    pub(crate) fn open(&self, terms: Terms) -> bool {
        let Some(lock) = self.lock(AGENT) else { return false };
        [(ORIGIN, terms.origin.0), (STAMP, terms.stamp), (END, terms.end)].into_iter().for_each(|it| self.set(it));
        self.set_limits(terms);
        lock.commit(OPEN, (OPEN | MISSED, 0))
    }

    /// A rank reads `HELD` after `LIMIT`, and so never says that more than the allowance is unreplicated.
    pub(crate) fn set_limits(&self, terms: Terms) {
        [(HELD, terms.held), (LIMIT, terms.limit), (CALL_AT, terms.call_at)].into_iter().for_each(|it| self.set(it));
    }

    fn set(&self, (word, value): (usize, u64)) {
        if self.get(word) != value {
            self.0[word].store(value, SeqCst);
        }
    }

    /// No rank appends its own determinants from now on. The agent must collect their determinant logs next.
    pub(crate) fn close(&self) {
        self.0[STATE].fetch_and(!(OPEN | MISSED), SeqCst);
    }

    /// The fence: nothing is appended from now on that came on a connection which is closed by now.
    pub(crate) fn revoke(&self) {
        self.0[STATE].fetch_or(REVOKED, SeqCst);
    }

    /// That process is dead, and may have had the lock.
    pub fn release(&self, owner: u32) {
        let is_its = |state| state & OWNER == u64::from(owner) << OWNER.trailing_zeros();
        let _ = self.0[STATE].fetch_update(SeqCst, SeqCst, |it| is_its(it).then_some(it & !OWNER | MISSED));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TERMS: Terms = Terms { origin: MachineId(7), stamp: 3, end: 0, held: 0, limit: u64::MAX, call_at: u64::MAX };

    fn memory() -> Vec<AtomicU64> {
        (0..SharedPiggybacks::words_for(1 << 10)).map(|_| AtomicU64::new(0)).collect()
    }

    fn append(shared: SharedPiggybacks, rank: u32, start: Offset) -> bool {
        let entry = Entry { rank: Rank(rank), epoch: Epoch(0), stamp: 0, start, bytes: &[rank as u8; 9], polled: 0 };
        shared.append_own(rank + 1, Some(entry), &mut Vec::new()) != Appended::No
    }

    #[test]
    fn the_agent_reads_exactly_what_ranks_have_appended_while_it_closes_and_opens() {
        let memory = memory();
        let (shared, mut end, mut read) = (SharedPiggybacks::new(&memory), 0, [0; 3]);
        let record = |rank| {
            (0..3_000).for_each(|at| {
                while !append(shared, rank, at) {
                    std::thread::yield_now()
                }
            })
        };
        std::thread::scope(|scope| {
            (0..3).for_each(|rank| _ = scope.spawn(move || record(rank)));
            while read != [3_000; 3] {
                shared.close();
                for rumour in shared.read() {
                    assert_eq!(std::mem::replace(&mut end, rumour.end()), rumour.start);
                    for Entry { rank: Rank(rank), start, bytes, .. } in rumour.entries() {
                        assert_eq!((start, bytes), (read[rank as usize], &[rank as u8; 9][..]));
                        read[rank as usize] += 1;
                    }
                }
                shared.open(Terms { end, ..TERMS });
                std::thread::yield_now();
            }
        });
    }

    #[test]
    fn a_piggyback_is_appended_once_and_not_after_the_fence_or_while_a_dead_rank_has_the_lock() {
        let (memories, mut buffers) = ([memory(), memory()], Default::default());
        let [sender, receiver] = [0, 1].map(|at| SharedPiggybacks::new(&memories[at]));
        assert!(sender.open(TERMS) && append(sender, 0, 0) && append(sender, 1, 0));
        assert!(sender.piggyback(0..sender.tail(), MachineId(8), &mut buffers));
        let receive = |is_open: &dyn Fn() -> bool| receiver.append_received(1, &buffers[1], is_open);
        let is_fenced_just_then = || {
            receiver.revoke();
            true
        };
        assert_eq!([receive(&|| false), receive(&is_fenced_just_then)], [Appended::No; 2]);
        std::mem::forget(receiver.lock(2));
        assert_eq!(receive(&|| true), Appended::No);
        receiver.release(2);
        assert_eq!([receive(&|| true), receive(&|| true)], [Appended::Yes; 2]);
        assert_eq!(receiver.read(), sender.read());
    }
}
