//! A rollback may cut bytes off a file of which nothing shows whose they are, since a command or child has written it too. They
//! prove to be the job's when it writes them again. Until then it must not end with 0 (journal/proven-appends.md).

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use super::digests::{Version, version};
use super::{disk, gone, notes, status, sync_folder};
use crate::service::paths::Place;

/// Beside the logs: checked entries of a [`Cut`].
const CUTS: &str = "appends-awaited";
/// Beside that: the paths of the copies whose bytes have come back.
const BACK: &str = "appends-back";
const READ: u64 = 1 << 16;

/// What `path` had `from` there on, and its `copy` has.
#[derive(Serialize, Deserialize)]
pub(super) struct Cut {
    pub path: OsString,
    pub from: u64,
    pub copy: OsString,
}

fn open(path: &Path) -> rustix::io::Result<File> {
    Place::exactly(path)?.open_plain(OFlags::RDONLY)
}

impl Cut {
    /// For before the rollback. The logs lie in `folder`.
    pub fn note(&self, folder: &Path) -> io::Result<()> {
        let open = |name| File::options().append(true).create(true).open(folder.join(name));
        let mut list = open(BACK).and_then(|_| open(CUTS))?;
        list.write_all(&notes::with_checksum(self))?;
        list.sync_data().and_then(|()| sync_folder(folder))
    }

    /// That of the copy without the zeros at its end. A power cut can leave a file its new size, and an earlier version of its bytes.
    fn length(&self) -> rustix::io::Result<u64> {
        let copy = open(self.copy.as_ref())?;
        let mut end = rustix::fs::fstat(&copy)?.st_size as u64;
        while end > 0 {
            let start = end.saturating_sub(READ);
            match disk::read(&copy, start, end - start)?.iter().rposition(|byte| *byte != 0) {
                Some(last) => return Ok(start + last as u64 + 1),
                None => end = start,
            }
        }
        Ok(0)
    }

    /// Whether `file` has so many of the copy's bytes in their place.
    fn is_in(&self, file: &File, length: u64) -> rustix::io::Result<bool> {
        if (rustix::fs::fstat(file)?.st_size as u64) < self.from + length {
            return Ok(false);
        }
        let copy = open(self.copy.as_ref())?;
        for at in (0..length).step_by(READ as usize) {
            let (kept, found) = (disk::read(&copy, at, READ)?, disk::read(file, self.from + at, READ)?);
            // A power cut can leave a file its size, with zeros for what was not synced.
            if kept.iter().zip(found).any(|(kept, found)| *kept != found && *kept != 0) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Several ranks' commands append in another order in each run. This reads all of both files, so it is for the job's end.
    fn has_lines_back(&self) -> io::Result<bool> {
        let lines = |path: &OsString, from| {
            let mut file = open(path.as_ref())?;
            file.seek(SeekFrom::Start(from))?;
            io::Result::Ok(BufReader::new(file).split(b'\n').map(|line| line.map(|it| XxHash3_128::oneshot(&it))))
        };
        let mut missing = HashMap::<u128, i64>::new();
        for line in lines(&self.copy, 0)? {
            *missing.entry(line?).or_default() += 1;
        }
        for line in lines(&self.path, self.from)? {
            missing.entry(line?).and_modify(|count| *count -= 1);
        }
        Ok(missing.values().all(|count| *count <= 0))
    }
}

/// The cuts whose bytes have not come back, each with its [`Cut::length`] and the version of its file that was compared last.
pub(in crate::service) struct Awaited {
    folder: PathBuf,
    cuts: Vec<(Cut, u64, Option<Version>)>,
}

impl Awaited {
    /// The logs lie in `folder`. A user who has deleted a copy has seen to it.
    pub fn read(folder: &Path) -> Awaited {
        let (bytes, back) = (fs::read(folder.join(CUTS)).unwrap_or_default(), gone::read_paths(&folder.join(BACK)));
        let is_awaited = |cut: &Cut| Path::new(&cut.copy).exists() && !back.iter().any(|it| *it == cut.copy);
        // One whose copy cannot be read never comes back.
        let measured = |cut: Cut| (cut.length().unwrap_or(u64::MAX / 2), cut);
        let cuts = notes::all_checked(&bytes)
            .filter(is_awaited)
            .map(measured)
            .map(|(length, cut)| (cut, length, None))
            .collect();
        Awaited { folder: folder.into(), cuts }
    }

    /// For before each change of the job's, which may be to overwrite, rename or remove such a file.
    pub fn compare(&mut self) {
        self.retire(|cut, length, compared| {
            let now = status(cut.path.as_ref()).as_ref().map(version);
            std::mem::replace(compared, now) != now
                && open(cut.path.as_ref()).and_then(|it| cut.is_in(&it, length)) == Ok(true)
        });
    }

    /// For before the file at `path` is written. A power cut may have taken that write, and left a later name. So the bytes count
    /// under any name, if they are the file's very end.
    pub fn compare_before_write(&mut self, path: &Path) {
        let Some(found) = (!self.cuts.is_empty()).then(|| path.metadata().ok()).flatten().filter(|it| it.is_file())
        else {
            return;
        };
        self.retire(|cut, length, _| {
            found.len() == cut.from + length && File::open(path).is_ok_and(|it| cut.is_in(&it, length) == Ok(true))
        });
    }

    fn retire(&mut self, is_back: impl Fn(&Cut, u64, &mut Option<Version>) -> bool) {
        self.cuts.retain_mut(|(cut, length, compared)| {
            !is_back(cut, *length, compared)
                || gone::add_paths(&self.folder.join(BACK), [PathBuf::from(&cut.copy)]).is_err()
        });
    }

    /// For the job's end. Tells the user of one such file.
    pub fn loss(mut self) -> Option<String> {
        self.compare();
        let (Cut { path, copy, .. }, ..) = self.cuts.iter().find(|(cut, ..)| !cut.has_lines_back().unwrap_or(false))?;
        Some(format!(
            "the job has not written all again that the restart took out of {}, so some of that may be another program's. Put \
             any such lines back from {}. All else is complete",
            path.display(),
            copy.display()
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_that_a_power_cut_has_left_stale_count_under_an_earlier_name_but_a_strangers_do_not() {
        for (kept, is_lost) in [("one\ntwo\n\0\0\0", false), ("one\ntwo\ntheirs\n\0", true), ("one\nTWO\n", true)] {
            let folder = tempfile::tempdir().unwrap();
            let [first, last, copy] =
                ["first", "last", "copy"].map(|it| folder.path().canonicalize().unwrap().join(it));
            fs::write(&copy, kept).and_then(|()| fs::write(&first, "old\none\ntwo\n")).unwrap();
            Cut { path: (&last).into(), from: 4, copy: copy.into() }.note(folder.path()).unwrap();
            Awaited::read(folder.path()).compare_before_write(&first);
            fs::write(&last, "old\nsix\nten\nend").unwrap();
            assert_eq!(Awaited::read(folder.path()).loss().is_some(), is_lost, "{kept:?}");
        }
    }
}
