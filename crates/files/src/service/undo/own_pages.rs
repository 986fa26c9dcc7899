//! Proves by their contents that the bytes which ranks have appended are the job's, on any computer and after any crash.
//!
//! Before a rank changes such a file, a checksum of each page as it will then be is on the disk. A crash leaves each page as one of
//! those, perhaps with zeros after it. Any other page may have another program's bytes (journal/proven-appends.md).

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;
use twox_hash::XxHash3_64;

use crate::service::disk;
use crate::service::paths::Place;

/// Beside a log: words of 8 bytes. Each is a file's seed, or the checksum of a page or of an offset.
pub(super) const PAGES: &str = "pages";
const PAGE: u64 = 4096;
const READ: u64 = 1 << 20;

/// A stretch of a file that a later log would put back first, from this file and offset.
pub(super) type Restored = (Range<u64>, PathBuf, u64);

/// None for a page of zeros, which is what a crash or a hole leaves.
fn checksum(seed: u64, index: u64, page: &[u8]) -> Option<u64> {
    let last = page.iter().rposition(|byte| *byte != 0)?;
    Some(XxHash3_64::oneshot_with_seed(seed.wrapping_add(index), &page[..=last]))
}

/// Says that a write of the job's has reached this offset. Zeros at a file's end are in no page's checksum, so they need that.
fn reach(seed: u64, offset: u64) -> u64 {
    XxHash3_64::oneshot_with_seed(!seed, &offset.to_le_bytes())
}

/// Those of the pages that `range` touches, up to its end.
fn checksums(
    (file, restored): (&File, &[Restored]),
    seed: u64,
    range: Range<u64>,
    sums: &mut Vec<u64>,
) -> io::Result<()> {
    for at in (range.start / PAGE * PAGE..range.end).step_by(READ as usize) {
        let end = range.end.min(at + READ);
        let mut bytes = disk::read(file, at, end - at)?;
        bytes.resize((end - at) as usize, 0);
        for (stretch, data, start) in restored.iter().filter(|it| it.0.start < end && at < it.0.end) {
            let (from, to) = (stretch.start.max(at), stretch.end.min(end));
            let (data, part) = (Place::of(data)?.open_plain(OFlags::RDONLY)?, (from - at) as usize..(to - at) as usize);
            data.read_exact_at(&mut bytes[part], start + from - stretch.start)?;
        }
        sums.extend((at / PAGE..).zip(bytes.chunks(PAGE as usize)).filter_map(|(index, it)| checksum(seed, index, it)));
    }
    Ok(())
}

/// Without the permission to read it, its pages get no proof.
fn readable(file: &File) -> Option<File> {
    File::open(format!("/proc/self/fd/{}", file.as_raw_fd())).ok()
}

/// One page, by its index.
#[derive(Clone)]
struct Page(u64, Vec<u8>);

#[derive(Default)]
struct Followed {
    /// The last that was written, which spares reading it.
    page: Option<Page>,
    /// The checksums that the last sync has stored for writes that were yet to come.
    ahead: HashSet<u64>,
}

/// Those of the log that is in use. Files go by their seeds.
pub(super) struct Pages {
    journal: (File, u64),
    files: HashMap<u64, Followed>,
    /// Are stored with the next ones.
    waiting: Vec<u64>,
}

impl Pages {
    pub fn new(journal: File) -> Pages {
        Pages { journal: (journal, 0), files: HashMap::new(), waiting: Vec::new() }
    }

    pub fn follows(&self, seed: u64) -> bool {
        self.files.contains_key(&seed)
    }

    /// Begins with a file whose `own` bytes the job has written otherwise.
    pub fn follow(&mut self, (file, seed): (&File, u64), own: Range<u64>) -> io::Result<()> {
        self.waiting.extend([seed, reach(seed, own.end)]);
        let source = (!own.is_empty()).then(|| readable(file)).flatten();
        source.map(|file| checksums((&file, &[]), seed, own, &mut self.waiting)).transpose()?;
        self.files.insert(seed, Followed::default());
        Ok(())
    }

    /// For when something other than [`Self::before_write`] has been told of may change the file.
    pub fn forget_page(&mut self, seed: u64) {
        self.files.entry(seed).and_modify(|it| it.page = None);
    }

    /// For before `bytes` are written `at` that offset. If that takes a sync, the writes that are likely to come `next` share it.
    pub fn before_write<'a>(
        &mut self,
        (file, seed): (&File, u64),
        (at, bytes): (u64, &[u8]),
        next: impl Iterator<Item = (u64, &'a [u8])>,
    ) -> io::Result<()> {
        let Some(followed) = self.files.get_mut(&seed) else { return Ok(()) };
        let (mut page, mut sums) = (followed.page.take(), Vec::new());
        foresee((file, seed), &mut page, (at, bytes), &mut sums);
        if !sums.iter().all(|sum| followed.ahead.contains(sum)) || !self.waiting.is_empty() {
            let mut later = page.clone();
            next.for_each(|write| foresee((file, seed), &mut later, write, &mut sums));
            self.store(&sums)?;
            self.files.entry(seed).or_default().ahead = sums.into_iter().collect();
        }
        self.files.entry(seed).or_default().page = page;
        Ok(())
    }

    /// For before the file goes from its `old` size to `size`.
    pub fn before_resize(&mut self, (file, seed): (&File, u64), size: u64, old: u64) -> io::Result<()> {
        let Some(source) = self.follows(seed).then(|| readable(file)).flatten() else { return Ok(()) };
        self.forget_page(seed);
        (size < old).then(|| checksums((&source, &[]), seed, size..size, &mut self.waiting)).transpose()?;
        self.store(&[reach(seed, size)])
    }

    fn store(&mut self, sums: &[u64]) -> io::Result<()> {
        let bytes = Vec::from_iter(self.waiting.iter().chain(sums).flat_map(|sum| sum.to_le_bytes()));
        let (journal, length) = &mut self.journal;
        journal.write_all_at(&bytes, *length).and_then(|()| journal.sync_data())?;
        *length += bytes.len() as u64;
        self.waiting.clear();
        Ok(())
    }
}

/// Adds the checksums of the pages as a write will leave them. `known` is the last page that an earlier one has changed.
fn foresee(
    (file, seed): (&File, u64),
    known: &mut Option<Page>,
    (mut at, mut bytes): (u64, &[u8]),
    sums: &mut Vec<u64>,
) {
    while !bytes.is_empty() {
        let (index, piece);
        (index, (piece, bytes)) = (at / PAGE, bytes.split_at(bytes.len().min((PAGE - at % PAGE) as usize)));
        let read = || {
            let source = (piece.len() < PAGE as usize).then(|| readable(file)).flatten();
            Page(index, source.and_then(|it| disk::read(&it, index * PAGE, PAGE).ok()).unwrap_or_default())
        };
        let mut page = io::Cursor::new(
            known.take().filter(|it| it.0 == index && it.1.len() as u64 >= at % PAGE).unwrap_or_else(read).1,
        );
        page.set_position(at % PAGE);
        page.write_all(piece).expect("it is in memory");
        sums.extend(checksum(seed, index, page.get_ref()));
        (*known, at) = (Some(Page(index, page.into_inner())), at + piece.len() as u64);
        // A power cut may end the file with any page, or leave it a write's size with zeros.
        sums.extend((bytes.is_empty() || piece.ends_with(&[0])).then(|| reach(seed, at)));
    }
}

/// As a log has left them, sorted.
#[derive(Default)]
pub(super) struct OwnPages(Vec<u64>);

impl OwnPages {
    pub fn read(folder: &Path) -> OwnPages {
        let bytes = fs::read(folder.join(PAGES)).unwrap_or_default();
        let mut words = Vec::from_iter(bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word)));
        words.sort_unstable();
        OwnPages(words)
    }

    /// Of a seed, whether a rank has appended to that file.
    pub fn has(&self, word: u64) -> bool {
        self.0.binary_search(&word).is_ok()
    }

    /// Whether the job has written all that the file at `path` has in `range`.
    pub fn proves(&self, (path, restored): (&Path, &[Restored]), seed: u64, range: Range<u64>) -> bool {
        let (file, mut sums) = (Place::exactly(path).and_then(|it| it.open_plain(OFlags::RDONLY)), Vec::new());
        let Ok(file) = file else { return false };
        sums.extend(disk::read(&file, range.end - 1, 1).is_ok_and(|byte| byte == [0]).then(|| reach(seed, range.end)));
        checksums((&file, restored), seed, range, &mut sums).is_ok() && sums.iter().all(|it| self.has(*it))
    }
}
