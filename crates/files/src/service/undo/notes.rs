//! What is learnt of records when their request or command has ended. A rollback needs that before it has reached them and after it
//! has cut off all later ones, so it is kept beside the log. Without its note, a record counts in full.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::OFlags;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::record::Record;
use crate::service::paths::Place;
use crate::wire::Timestamp;

/// Postcard values, each with its checksum: the offset of a record, and a note that replaces any earlier one.
pub(super) const NOTES: &str = "notes";
/// So many bytes are compared, to tell a file from one that was written anew.
const SAMPLE: u64 = 256;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum Note {
    /// The size at which a command left a file, and the first bytes that it had appended.
    Appended { to: u64, start: Vec<u8> },
    /// The records up to this offset have saved a file that was opened for writing, but not written.
    Unwritten { until: u64 },
    /// It may have been, since.
    Written,
    /// Like `Unwritten`, but it got this time, which its record of attributes takes back.
    Touched { until: u64, modified: Timestamp },
    /// It is about a name that was free before and is free again. No later note replaces this one.
    Cancelled,
}

impl Note {
    /// Of what `path` has `from` there on.
    pub fn of_end(path: &Path, from: u64) -> Option<Note> {
        let file = Place::exactly(path).ok()?.open_plain(OFlags::RDONLY).ok()?;
        let to = file.metadata().ok()?.len();
        let mut start = vec![0; to.checked_sub(from)?.min(SAMPLE) as usize];
        file.read_exact_at(&mut start, from).ok().map(|()| Note::Appended { to, start })
    }
}

/// Whether a file has, `from` there on, the first bytes of the command that has this `note`, or none.
pub(super) fn begins_as_noted(path: &Path, from: u64, note: Option<&Note>) -> bool {
    match (Note::of_end(path, from), note) {
        // A power cut can leave a file its size, with zeros for what was not synced.
        (Some(Note::Appended { start: found, .. }), Some(Note::Appended { start, .. })) => {
            found.iter().zip(start).all(|(found, noted)| found == noted || *found == 0)
        }
        (found, _) => found.is_some(),
    }
}

pub(in crate::service) fn with_checksum(value: &impl Serialize) -> Vec<u8> {
    let body = holdfast_format::to_stored(value);
    postcard::to_allocvec(&(crc32fast::hash(&body), body)).expect("plain data")
}

/// The sound value that `bytes` begin with, and the rest.
pub(super) fn take_checked<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, &[u8])> {
    let ((checksum, body), rest) = postcard::take_from_bytes::<(u32, &[u8])>(bytes).ok()?;
    Some((holdfast_format::from_stored(body).ok().filter(|_| crc32fast::hash(body) == checksum)?, rest))
}

/// Such values, up to the first that is not sound.
pub(in crate::service) fn all_checked<T: DeserializeOwned>(bytes: &[u8]) -> impl Iterator<Item = T> {
    std::iter::successors(take_checked(bytes), |(_, rest)| take_checked(rest)).map(|(value, _)| value)
}

pub(super) fn write(folder: &Path, notes: &[(u64, Note)]) -> io::Result<()> {
    if notes.is_empty() {
        return Ok(());
    }
    let mut file = File::options().append(true).open(folder.join(NOTES))?;
    file.write_all(&Vec::from_iter(notes.iter().flat_map(with_checksum))).and_then(|()| file.sync_data())
}

/// The records of the log in `folder` that are to be undone, each with its offset and its note.
pub(super) fn noted_records(folder: &Path) -> io::Result<Vec<(u64, Record, Option<Note>)>> {
    let (bytes, mut notes) = (fs::read(folder.join(NOTES)).unwrap_or_default(), HashMap::new());
    let mut rest = &bytes[..];
    while let Some((note, later)) = take_checked::<(u64, Note)>(rest) {
        if notes.get(&note.0) != Some(&Note::Cancelled) {
            notes.extend([note]);
        }
        rest = later;
    }
    // What is lost may have said `Written`.
    notes.retain(|_, note| rest.is_empty() || matches!(note, Note::Appended { .. } | Note::Cancelled));
    let (mut skipped_until, mut touched) = (0, None);
    let records = Record::read_all(folder)?.into_iter().filter_map(|(offset, record)| {
        let note = notes.remove(&offset);
        if let Some(Note::Unwritten { until } | Note::Touched { until, .. }) = note {
            (skipped_until, touched) = (until, note.clone().filter(|it| matches!(it, Note::Touched { .. })));
        }
        match record {
            _ if note == Some(Note::Cancelled) => None,
            _ if offset >= skipped_until => Some((offset, record, note)),
            Record::Mounted(_) => Some((offset, record, None)),
            Record::Attributes(..) => Some((offset, record, Some(touched.take()?))),
            _ => None,
        }
    });
    Ok(records.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn appended_bytes_that_a_power_cut_has_zeroed_are_still_the_commands() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().canonicalize().unwrap().join("log");
        fs::write(&path, "old new").unwrap();
        let note = Note::of_end(&path, 4);
        for (now, is_its) in [("old \0\0\0", true), ("old n\0", true), ("old \0\0x", false)] {
            fs::write(&path, now).unwrap();
            assert_eq!(begins_as_noted(&path, 4, note.as_ref()), is_its, "{now:?}");
        }
    }

    #[test]
    fn golden_encodings_hold() {
        holdfast_format::golden::check_encoding::<Record>("undo-record");
        holdfast_format::golden::check_encoding::<Note>("undo-note");
    }
}
