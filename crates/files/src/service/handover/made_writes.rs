//! Keeps a successor from repeating a write by position over what another program has written there since.
//!
//! The doubt about such writes has a hash of each page before and after each of them. A successor leaves out those that the
//! ledger shows to be made, repeats the others, and refuses if a page shows that either could be wrong (journal/proof-or-refusal.md).

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::File;
use std::ops::Range;

use rustix::io::Result;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::ledger::{Begun, Call, Effect, Ledger, Scope, Slot, Stage};
use crate::service::disk::{self, link_to};
use crate::wire::FileId;

/// A cache loses writes in such pieces, and a kill tears them so.
const PAGE: u64 = 4096;

/// Writes by position of one rank to one file, with no other rank's between them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Writes {
    rank: u32,
    pub(super) file: FileId,
    pub(super) scope: Scope,
    /// How many the rank has made there before, since the last commit.
    first: u64,
    steps: Vec<Step>,
}

/// One write.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Step {
    range: Range<u64>,
    /// The hashes of each of its pages before and after it.
    pages: Vec<(u64, u64)>,
    /// That of the page in which the file ended at the last commit, if a power cut keeps the write and not the new size.
    cut: Option<u64>,
}

/// A write of an earlier launcher's that this one has not been fed yet.
struct Inherited {
    /// Its place among all such.
    order: u64,
    step: Step,
    scope: Scope,
    is_made: bool,
    begun: Option<Begun>,
}

#[derive(Default)]
pub(in crate::service) struct MadeWrites {
    /// How many each rank has made in each file since the last commit.
    made: HashMap<(u32, FileId), u64>,
    /// The size that each of those files had then.
    sizes: HashMap<FileId, u64>,
    /// By file, the last that this launcher has announced since.
    announced: HashMap<FileId, (Writes, Slot)>,
    inherited: HashMap<(u32, FileId), BTreeMap<u64, Inherited>>,
    count_inherited: u64,
}

fn pages_of(range: &Range<u64>) -> Range<u64> {
    range.start / PAGE..range.end.div_ceil(PAGE)
}

/// The part of `range` that lies in `page`, counted from the start of that range.
fn piece(range: &Range<u64>, page: u64) -> Range<usize> {
    let within = |at: u64| (at.clamp(range.start, range.end) - range.start) as usize;
    within(page * PAGE)..within((page + 1).saturating_mul(PAGE))
}

fn range_of(offset: u64, bytes: &[u8]) -> Range<u64> {
    offset..offset.saturating_add(bytes.len() as u64)
}

/// Zeros at the end do not count, since they may lie beyond the file's size.
fn hash(page: &[u8]) -> u64 {
    const ZEROS: [u8; 64] = [0; 64];
    let blocks_of_zeros = page.rchunks_exact(ZEROS.len()).take_while(|block| *block == ZEROS).count();
    let page = &page[..page.len() - blocks_of_zeros * ZEROS.len()];
    XxHash3_64::oneshot(&page[..page.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1)])
}

/// A handle may be open for writing alone.
fn readable(file: &File) -> Option<File> {
    File::open(link_to(file)).or_else(|_| file.try_clone()).ok()
}

/// The steps of `writes` that are about to be made on `file`, which had its `old_size` at the last commit.
fn plan<'a>(file: &File, old_size: u64, writes: impl Iterator<Item = (u64, &'a [u8])>) -> Vec<Step> {
    let (size, file) = (file.metadata().map_or(0, |it| it.len()), readable(file));
    let read =
        |page: u64| file.as_ref().filter(|_| page * PAGE < size).and_then(|it| disk::read(it, page * PAGE, PAGE).ok());
    let mut contents = HashMap::<u64, Cow<[u8]>>::new();
    Vec::from_iter(writes.map(|(offset, bytes)| {
        let mut step = Step { range: range_of(offset, bytes), pages: Vec::new(), cut: None };
        for number in pages_of(&step.range) {
            let page = contents.entry(number).or_insert_with(|| read(number).unwrap_or_default().into());
            let (before, new) = (hash(page), &bytes[piece(&step.range, number)]);
            if new.len() as u64 == PAGE {
                *page = new.into();
            } else {
                let at = offset.saturating_sub(number * PAGE) as usize;
                page.to_mut().resize(PAGE as usize, 0);
                page.to_mut()[at..at + new.len()].copy_from_slice(new);
            }
            step.pages.push((before, hash(page)));
            if number == old_size / PAGE {
                step.cut = Some(hash(&page[..(old_size % PAGE) as usize]));
            }
        }
        step
    }))
}

/// What the inherited writes may have left of one page.
#[derive(Default)]
struct Versions {
    all: HashSet<u64>,
    last: u64,
    is_made: bool,
}

impl MadeWrites {
    fn index(&self, rank: u32, file: FileId) -> u64 {
        self.made.get(&(rank, file)).copied().unwrap_or(0)
    }

    /// Takes over the next of the doubts that earlier launchers have left about `file`.
    pub fn inherit(&mut self, writes: &Writes, file: &File) {
        let progress = writes.scope.progress_at(&link_to(file));
        let count = progress.map_or(usize::MAX, |it| it.made as usize + usize::from(it.begun.is_some()));
        let all = self.inherited.entry((writes.rank, writes.file)).or_default();
        if count > 0 {
            all.split_off(&writes.first);
        }
        for (step, index) in writes.steps.iter().take(count).zip(0..) {
            let is_made = progress.is_some_and(|it| index < it.made);
            let begun = progress.and_then(|it| it.begun).filter(|_| !is_made);
            let (order, step, scope) = (self.count_inherited, step.clone(), writes.scope);
            all.insert(writes.first + index, Inherited { order, step, scope, is_made, begun });
            self.count_inherited += 1;
        }
    }

    fn inherited_in_order(&self, id: FileId) -> Vec<&Inherited> {
        let mut all =
            Vec::from_iter(self.inherited.iter().filter(|(key, _)| key.1 == id).flat_map(|(_, it)| it.values()));
        all.sort_unstable_by_key(|it| it.order);
        all
    }

    /// Takes the inherited writes to `file` for made if it has all their bytes, and another program may have set its time since.
    /// As new writes they would replace that.
    pub fn respect_set_time(&mut self, (file, id): (&File, FileId)) {
        let (all, Some(_), Ok(found)) = (self.inherited_in_order(id), disk::set_time(file), file.metadata()) else {
            return;
        };
        let is_earlier = |it: &&Inherited| it.scope.precedes_change(&found) && it.step.range.end <= found.len();
        let Some(file) = all.iter().all(is_earlier).then(|| readable(file)).flatten() else { return };
        let last = BTreeMap::from_iter(all.iter().flat_map(|it| pages_of(&it.step.range).zip(&it.step.pages)));
        if last.iter().all(|(number, page)| disk::read(&file, number * PAGE, PAGE).is_ok_and(|it| hash(&it) == page.1))
        {
            let all = self.inherited.iter_mut().filter(|(key, _)| key.1 == id).flat_map(|(_, it)| it.values_mut());
            all.for_each(|it| (it.is_made, it.begun) = (true, None));
        }
    }

    /// Whether it is right to leave out the inherited writes to `file` that are made, and to repeat the others.
    pub fn can_go_on(&self, (file, id): (&File, FileId)) -> bool {
        let all = self.inherited_in_order(id);
        let (Some(last), Ok(found), Some(file)) = (all.last(), file.metadata(), readable(file)) else {
            return all.is_empty();
        };
        let mut pages = BTreeMap::<u64, Versions>::new();
        for Inherited { step, is_made, begun, .. } in &all {
            let end = if let Some(Begun { stage: Stage::TornAt(end), .. }) = *begun { end } else { step.range.end };
            for (number, &(before, after)) in pages_of(&(step.range.start..end)).zip(&step.pages) {
                let versions = pages.entry(number).or_default();
                versions.all.extend([before, after].into_iter().chain(step.cut));
                (versions.last, versions.is_made) = (after, *is_made);
            }
        }
        let hash_of = |number| disk::read(&file, number * PAGE, PAGE).ok().map(|it| hash(&it));
        let is_still = last.begun.is_some_and(|it| it.is_still(&found));
        let is_undisturbed = last.begun.is_none() && last.scope.is_in_time(last.scope.last_change(&found));
        pages.into_iter().all(|(number, versions)| match hash_of(number) {
            Some(now) if now == versions.last => true,
            // A failed sync may have lost the write, or another program may have put the old bytes back.
            now if versions.is_made => now.is_none_or(|now| !versions.all.contains(&now)),
            now => is_still || is_undisturbed && now.is_none_or(|now| versions.all.contains(&now)),
        })
    }

    /// For when this launcher cuts a file, which may undo the last one's later writes; and for when the user insists.
    pub fn repeat_all_of(&mut self, file: FileId) {
        self.inherited.retain(|key, _| key.1 != file);
    }

    fn is_made(&self, rank: u32, file: FileId, range: &Range<u64>) -> bool {
        let earlier = self.inherited.get(&(rank, file)).and_then(|all| all.get(&self.index(rank, file)));
        earlier.is_some_and(|it| it.is_made && it.step.range == *range)
    }

    /// Whether `rank`'s next write must be announced first.
    pub fn needs_doubt(&self, rank: u32, file: FileId, offset: u64, bytes: &[u8]) -> bool {
        let range = range_of(offset, bytes);
        let is_announced = self.announced.get(&file).is_some_and(|(writes, slot)| {
            let step = || writes.steps.get((self.index(rank, file) - writes.first) as usize);
            writes.rank == rank && slot.is_fresh() && step().is_some_and(|step| step.range == range)
        });
        !is_announced && !self.is_made(rank, file, &range)
    }

    /// The doubt about that one and the rank's next `writes`, which share its sync.
    pub fn doubt<'a>(
        &mut self,
        rank: u32,
        (file, id): (&File, FileId),
        scope: Scope,
        writes: impl Iterator<Item = (u64, &'a [u8])>,
    ) -> Writes {
        let old_size = *self.sizes.entry(id).or_insert_with(|| file.metadata().map_or(0, |it| it.len()));
        Writes { rank, file: id, scope, first: self.index(rank, id), steps: plan(file, old_size, writes) }
    }

    /// For when `writes` are on record.
    pub fn note_announced(&mut self, writes: Writes, slot: Slot) {
        self.announced.insert(writes.file, (writes, slot));
    }

    /// None for a write that the last launcher has made.
    pub fn call(&self, rank: u32, id: FileId, offset: u64, bytes: &[u8]) -> Option<Call> {
        let (writes, slot) = self.announced.get(&id).filter(|_| !self.is_made(rank, id, &range_of(offset, bytes)))?;
        Some(Call { slot: *slot, made: self.index(rank, id) - writes.first, length: 1, effect: Effect::Write })
    }

    /// Makes a write of `rank`, unless the last launcher has.
    pub fn make(
        &mut self,
        rank: u32,
        (file, id): (&File, FileId),
        offset: u64,
        bytes: &[u8],
        ledger: &mut Ledger,
    ) -> Result<()> {
        let (range, index) = (range_of(offset, bytes), self.index(rank, id));
        if self.is_made(rank, id, &range) {
            let found =
                readable(file).and_then(|it| disk::read(&it, offset, bytes.len() as u64).ok()).unwrap_or_default();
            let pieces = pages_of(&range).map(|page| piece(&range, page));
            let same = pieces.filter(|it| found.get(it.clone()) == Some(&bytes[it.clone()]));
            disk::write_again(file, same.map(|it| (offset + it.start as u64, &bytes[it])))?;
        } else {
            ledger.write_at(file, offset, bytes)?;
            // It may have undone the rank's later ones.
            self.inherited.remove(&(rank, id));
        }
        if let Some(all) = self.inherited.get_mut(&(rank, id)) {
            all.remove(&index);
        }
        if self.announced.contains_key(&id) || self.inherited.contains_key(&(rank, id)) {
            self.made.insert((rank, id), index + 1);
        }
        Ok(())
    }

    /// Whether a successor would compare pages of this file. No append may change it until the next commit.
    pub fn are_uncommitted(&self, file: FileId) -> bool {
        self.announced.contains_key(&file)
    }

    /// Gives the doubts that outlast a commit, in the files that are still open.
    pub fn commit(&mut self, is_open: impl Fn(FileId) -> bool) -> Vec<Writes> {
        let mut doubts = BTreeMap::new();
        self.inherited.retain(|key, all| is_open(key.1) && !all.is_empty());
        for (&(rank, file), all) in &mut self.inherited {
            let made = self.made.get(&(rank, file)).copied().unwrap_or(0);
            *all = all.split_off(&made).into_iter().map(|(index, it)| (index - made, it)).collect();
            doubts.extend(all.iter().map(|(&first, it)| {
                let scope = it.scope.with_made(it.is_made.then_some(1));
                (it.order, Writes { rank, file, scope, first, steps: vec![it.step.clone()] })
            }));
        }
        (self.made, self.sizes, self.announced) = Default::default();
        doubts.into_values().collect()
    }
}
