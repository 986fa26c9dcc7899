//! File requests and their replies since the archived generation.
//!
//! Ranks that go back to it make those requests again. They must get the same replies, and nothing may be done twice.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use holdfast_files::Touch;
use holdfast_protocol::{Offset, Rank, Stream};
use holdfast_wire::encode;
use serde::{Deserialize, Serialize};

/// It is kept in files of about this size, so that old ones can be deleted whole.
const SEGMENT: usize = 16 << 20;

#[derive(Serialize, Deserialize)]
enum Entry<'a> {
    Passage(Stream, Offset, &'a [u8]),
    /// With how far the rank's requests had come.
    Touch(Touch, Offset),
}

pub(crate) struct Transcript {
    folder: PathBuf,
    /// With its size.
    segment: Option<(File, usize)>,
}

/// The transcript that goes with a diary.
pub(crate) fn beside(diary: &Path) -> PathBuf {
    diary.with_file_name("transcript")
}

fn segments(folder: &Path) -> BTreeMap<u64, PathBuf> {
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    files.filter_map(|file| Some((file.file_name().to_str()?.parse().ok()?, file.path()))).collect()
}

/// An entry that was cut short never took effect.
fn entries(mut bytes: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    std::iter::from_fn(move || {
        let (entry, rest) = postcard::take_from_bytes(bytes).ok()?;
        bytes = rest;
        Some(entry)
    })
}

impl Transcript {
    pub fn new(folder: PathBuf) -> Transcript {
        Transcript { folder, segment: None }
    }

    /// Comes before the diary's commit. After a failure there is no transcript at all, since a stale one would mislead.
    pub fn note(&mut self, stream: Stream, start: Offset, bytes: &[u8]) -> io::Result<()> {
        self.enter(&Entry::Passage(stream, start, bytes))
    }

    /// Likewise, for a request that ends no later than `end`.
    pub fn note_touch(&mut self, touch: Touch, end: Offset) -> io::Result<()> {
        self.enter(&Entry::Touch(touch, end))
    }

    fn enter(&mut self, entry: &Entry) -> io::Result<()> {
        self.append(&encode(entry)).inspect_err(|_| _ = fs::remove_dir_all(&self.folder))
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (mut file, size) = match self.segment.take().filter(|(_, size)| *size < SEGMENT) {
            Some(segment) => segment,
            None => {
                fs::create_dir_all(&self.folder)?;
                let number = segments(&self.folder).keys().last().map_or(0, |last| last + 1);
                (File::create(self.folder.join(number.to_string()))?, 0)
            }
        };
        file.write_all(bytes)?;
        self.segment = Some((file, size + bytes.len()));
        Ok(())
    }
}

/// Deletes the segments before the first that holds something from `resumes` on, but not the one that is being written.
pub(crate) fn prune(folder: &Path, resumes: &BTreeMap<Stream, Offset>) {
    let is_past = |entry: Entry| match entry {
        Entry::Passage(stream, start, bytes) => Some(&(start + bytes.len() as u64)) <= resumes.get(&stream),
        Entry::Touch(touch, end) => Some(&end) <= resumes.get(&Stream::file_requests(Rank(touch.rank))),
    };
    let mut segments = segments(folder);
    segments.pop_last();
    for path in segments.values().take_while(|path| fs::read(path).is_ok_and(|bytes| entries(&bytes).all(is_past))) {
        let _ = fs::remove_file(path);
    }
}

/// These stretches of streams, each as far as the transcript has it. `touched` is told of every touch, in order.
pub(crate) fn read(
    folder: &Path,
    wanted: &BTreeMap<Stream, Range<Offset>>,
    mut touched: impl FnMut(Touch, Offset),
) -> io::Result<BTreeMap<Stream, Vec<u8>>> {
    let mut found = BTreeMap::<_, Vec<u8>>::new();
    for path in segments(folder).values() {
        for entry in entries(&fs::read(path)?) {
            match entry {
                Entry::Passage(stream, start, bytes) if wanted.contains_key(&stream) => {
                    overlay(found.entry(stream).or_default(), &wanted[&stream], start, bytes);
                }
                Entry::Passage(..) => {}
                Entry::Touch(touch, end) => touched(touch, end),
            }
        }
    }
    Ok(found)
}

/// Adds a passage to what has been `found` of `range`. A later launcher's replaces what an earlier one never committed.
pub(crate) fn overlay(found: &mut Vec<u8>, range: &Range<Offset>, start: Offset, bytes: &[u8]) {
    let (from, to) = (start.max(range.start), range.end.min(start + bytes.len() as u64));
    if from < to && from <= range.start + found.len() as u64 {
        found.truncate((from - range.start) as usize);
        found.extend(&bytes[(from - start) as usize..(to - start) as usize]);
    }
}

#[cfg(test)]
mod tests {
    use holdfast_protocol::Lane;

    use super::*;

    #[test]
    fn what_an_archived_generation_needs_survives_pruning_and_a_change_of_launcher() {
        let folder = tempfile::tempdir().unwrap();
        let stream = Stream { from: Rank::LAUNCHER, to: Rank(0), lane: Lane::Files };
        for (start, text) in [(0, "old"), (3, "needed, stale"), (11, "fresh"), (16, "!")] {
            Transcript::new(folder.path().into()).note(stream, start, text.as_bytes()).unwrap();
        }
        prune(folder.path(), &[(stream, 4)].into());
        assert_eq!(segments(folder.path()).len(), 3);
        assert_eq!(read(folder.path(), &[(stream, 4..16)].into(), |_, _| {}).unwrap()[&stream], b"eeded, fresh");
        assert_eq!(read(folder.path(), &[(stream, 0..16)].into(), |_, _| {}).unwrap()[&stream], b"");
    }
}
