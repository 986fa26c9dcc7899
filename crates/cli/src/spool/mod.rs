//! A job's stdout or stderr on the launcher's disk, and how much of it the user has been shown.
//!
//! Output counts as published once it is here. So a job goes on when its terminal has gone, and a later launcher knows
//! both what to ask the ranks for and what to print.

mod cursor;
mod length;
mod shelter;
pub mod unshown;

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex};

use holdfast_files::{sync_file, sync_path};
use holdfast_launcher::fence::Guard;
use holdfast_launcher::{Chunk, Retry, Sink, frames, records};

use self::cursor::{Cursor, doubt};
use self::length::Length;
use self::unshown::earlier_of;
use crate::console::{Outlet, say};
use crate::job_folder::Syncing;

/// Old output is shown in portions of about this size, since each takes some syncs.
const PORTION: usize = 1 << 20;

/// If stdout and stderr are one file, this keeps either from writing between the other's record of its size and its write.
static ONE_FILE: LazyLock<Option<Mutex<()>>> =
    LazyLock::new(|| (Outlet::Stdout.file() == Outlet::Stderr.file()).then(Mutex::default));

/// Reads the chunks of a spool. Each is a rank and a length of 32 bits, and then the bytes; a frame has some of those.
pub struct Reader {
    file: File,
    /// The end of the last frame, and the chunks that are left of it.
    position: u64,
    chunks: VecDeque<Chunk>,
}

impl Reader {
    pub fn open(path: &Path) -> io::Result<Reader> {
        Ok(Reader { file: records::open(path, File::options().read(true))?, position: 0, chunks: VecDeque::new() })
    }

    /// None if the next chunk is not all there yet.
    pub fn next_chunk(&mut self) -> io::Result<Option<Chunk>> {
        if self.chunks.is_empty() {
            let body = frames::read(&self.file, &mut self.position)?.unwrap_or_default();
            let mut rest = &body[..];
            while let Some((header, after)) = rest.split_first_chunk::<8>() {
                let [rank, length] = [0, 1].map(|index| u32::from_le_bytes(header.as_chunks().0[index]));
                let (bytes, after) = after.split_at_checked(length as usize).ok_or(io::ErrorKind::InvalidData)?;
                self.chunks.push_back(Chunk { rank, bytes: bytes.into() });
                rest = after;
            }
        }
        Ok(self.chunks.pop_front())
    }

    /// Whether the spool at `path`, which nobody writes and which has given `total` bytes, is known to have had more.
    pub fn is_cut_short(&self, path: &Path, total: u64) -> io::Result<bool> {
        let shown = Cursor::peek(&path.with_extension("shown"));
        let length = Length::of(path).max(self.file.metadata()?.len());
        Ok(self.position < length || shown.is_some_and(|shown| total < shown))
    }
}

pub struct Spool {
    file: File,
    size: u64,
    length: Length,
    cursor: Cursor,
    /// None when there is nobody to show the output to.
    outlet: Option<Outlet>,
    /// The file behind the outlet, if it is one.
    target: Option<PathBuf>,
    /// What is recorded as shown there must outlive this computer.
    sync: bool,
    /// Set when the outlet has failed, so that some output is only here.
    broken: Arc<AtomicBool>,
    /// No launcher can attach and show the rest, so the outlet's failure is the spool's.
    needs_outlet: bool,
}

impl Spool {
    /// Opens or creates a spool, and shows what has not been shown. Returns how much of each rank's output it holds.
    pub fn open(
        path: &Path,
        outlet: Option<Outlet>,
        syncing: Syncing,
        broken: Arc<AtomicBool>,
    ) -> io::Result<(Spool, BTreeMap<u32, u64>)> {
        let earlier = Some(earlier_of(path)).filter(|it| it.exists());
        let outlet =
            earlier.map_or(Ok(outlet), |it| Spool::open(&it, outlet, syncing, broken.clone()).map(|it| it.0.outlet))?;
        let (_guard, sync) = (Guard::enter(), syncing != Syncing::Never);
        let file = records::open_synced(path, File::options().write(true).create(true), sync)?;
        let (cursor, doubtful, writing) = Cursor::open(&path.with_extension("shown"), syncing)?;
        if doubtful > 0 {
            say(doubt(path, cursor.shown, doubtful));
        }
        let target = outlet.and_then(Outlet::file);
        outlet.filter(|_| sync).map(Outlet::sync_name);
        let mut interrupted = writing.and_then(|(path, at)| {
            let is_ours = target.as_ref() == Some(&path);
            Some((File::options().read(true).write(is_ours).open(path).ok()?, at))
        });
        let length = Length::open(path)?;
        let mut spool = Spool { file, size: 0, length, cursor, outlet, target, sync, broken, needs_outlet: false };

        let (mut reader, mut lengths, mut total, mut portion) = (Reader::open(path)?, BTreeMap::new(), 0, Vec::new());
        while let Some(Chunk { rank, bytes }) = reader.next_chunk()? {
            portion.extend_from_slice(&bytes[(spool.cursor.shown.saturating_sub(total) as usize).min(bytes.len())..]);
            if portion.len() >= PORTION {
                spool.show_old(&std::mem::take(&mut portion), &mut interrupted)?;
            }
            total += bytes.len() as u64;
            *lengths.entry(rank).or_default() += bytes.len() as u64;
        }
        spool.show_old(&portion, &mut interrupted)?;
        spool.size = reader.position;
        if spool.size < Length::of(path) {
            return Err(io::Error::other(format!(
                "it is cut short or damaged, so the rest of that output is missing; to go on without that, delete {}",
                length::path_of(path).display()
            )));
        }
        spool.file.set_len(spool.size)?;
        // A new cursor has nothing to say yet, and a full disk must pause the job rather than refuse it.
        if total > 0 {
            spool.cursor.record(None)?;
        }
        Ok((spool, lengths))
    }

    /// Where in its file the write began that the last launcher was making. If two spools share that file, the one with the
    /// later write must be opened first, or the other's lines could pass for that write.
    pub fn interrupted_at(path: &Path) -> Option<u64> {
        let _guard = Guard::enter();
        Cursor::open(&path.with_extension("shown"), Syncing::Never).ok()?.2.map(|(_, at)| at)
    }

    /// For the stdout of a job that only a restart can go on with.
    pub fn for_restart(path: &Path) -> io::Result<Spool> {
        let (spool, _) = Spool::open(path, Some(Outlet::Stdout), Syncing::Auto, Arc::default())?;
        if spool.outlet.is_none() {
            return Err(io::Error::other("stdout cannot be written; put that right, and restart again"));
        }
        path.parent().map_or(Ok(()), sync_path)?;
        Ok(Spool { needs_outlet: true, ..spool })
    }

    /// Takes back the last frame if its launcher was lost before it showed any of that, as if it had been lost a moment earlier.
    /// Else a restart would begin with lines that it then disowns. So many bytes of each rank are `needed` in any case.
    pub fn drop_unshown_end(path: &Path, needed: impl Fn(u32) -> u64) -> io::Result<()> {
        let (cursor, doubtful, writing) = Cursor::open(&path.with_extension("shown"), Syncing::Auto)?;
        let (mut reader, mut lengths, mut total) = (Reader::open(path)?, BTreeMap::<u32, u64>::new(), 0);
        while total < cursor.shown
            && let Some(Chunk { rank, bytes }) = reader.next_chunk()?
        {
            total += bytes.len() as u64;
            *lengths.entry(rank).or_default() += bytes.len() as u64;
        }
        let (end, is_between_frames) = (reader.position, total == cursor.shown && reader.chunks.is_empty());
        let Some(first) = reader.next_chunk()?.filter(|_| is_between_frames && doubtful == 0) else { return Ok(()) };
        let has_begun = writing.is_some_and(|(path, at)| {
            File::open(path).map_or(true, |it| !already_in(&it, at, &first.bytes).is_empty())
        });
        let comes_again = |chunk: Chunk| lengths.get(&chunk.rank).copied().unwrap_or(0) >= needed(chunk.rank);
        if !has_begun && reader.chunks.drain(..).chain([first]).all(comes_again) && reader.next_chunk()?.is_none() {
            let (file, length) = (records::open(path, File::options().write(true))?, Length::open(path)?);
            length.note(end).and_then(|()| length.0.sync_data())?;
            file.set_len(end).and_then(|()| file.sync_data())?;
        }
        Ok(())
    }

    /// What cannot be deleted only wastes space.
    pub fn remove(path: &Path) {
        for path in [earlier_of(path), path.into()] {
            fs::remove_file(length::path_of(&path)).ok();
            fs::remove_file(&path).and_then(|()| fs::remove_file(path.with_extension("shown"))).ok();
        }
    }

    /// Shows what the last launcher's `interrupted` write to a file has not put there of `bytes`.
    fn show_old(&mut self, mut bytes: &[u8], interrupted: &mut Option<(File, u64)>) -> io::Result<()> {
        if let Some((file, at)) = interrupted.take() {
            let found = already_in(&file, at, bytes);
            let count = found.end - found.start;
            (self.cursor.shown, bytes) = (self.cursor.shown + count, &bytes[count as usize..]);
            sync_file(&file).ok();
            *interrupted = bytes.is_empty().then_some((file, found.end));
        }
        self.show(bytes, &mut Err)
    }

    /// Fails only if the cursor cannot be kept, or if it `needs_outlet`.
    fn show(&mut self, bytes: &[u8], retry: Retry) -> io::Result<()> {
        let Some(outlet) = self.outlet.filter(|_| !bytes.is_empty()) else { return Ok(()) };
        let written = if let Some(target) = &self.target {
            let turn = ONE_FILE.as_ref().map(|turn| turn.lock().expect("a panic aborts"));
            let size = rustix::fs::fstat(outlet.descriptor())?.st_size as u64;
            while let Err(error) = self.cursor.record(Some((target.clone(), size))) {
                retry(error)?;
            }
            let synced = || if self.sync { sync_file(outlet.descriptor()) } else { Ok(()) };
            let written = outlet.write(bytes, retry).map(|()| drop(turn)).and_then(|()| synced());
            if written.is_ok() {
                self.cursor.shown += bytes.len() as u64;
                while let Err(error) = self.cursor.record(None) {
                    retry(error)?;
                }
            }
            written
        } else {
            while let Err(error) = self.cursor.record(None) {
                retry(error)?;
            }
            outlet.write_by(bytes, |descriptor| self.cursor.pour(descriptor, bytes))?
        };
        if let Err(error) = written {
            if self.needs_outlet {
                return Err(error);
            }
            self.outlet = None;
            if outlet == Outlet::Stdout {
                self.broken.store(true, Relaxed);
                say(format!("cannot write to stdout: {error}; the job goes on, and `holdfast attach` prints the rest"));
            }
        }
        Ok(())
    }
}

/// Where a file has the first of `bytes`: from `at` on, or after another writer's lines there. A power cut may have kept its
/// size and left zeros for some of them. If the file is open for writing, those are mended.
fn already_in(file: &File, at: u64, bytes: &[u8]) -> Range<u64> {
    let mut there = vec![0; bytes.len() + PORTION];
    let length = file.read_at(&mut there, at).unwrap_or(0);
    there.truncate(length);
    let mut line_starts = (0..length).filter(|start| *start == 0 || there[start - 1] == b'\n');
    if let Some(start) = line_starts.find(|start| there[*start..].starts_with(bytes)) {
        return at + start as u64..at + (start + bytes.len()) as u64;
    }
    let pairs = there.iter().zip(bytes);
    let same = pairs.clone().take_while(|(theirs, ours)| theirs == ours).count();
    let torn = pairs.take_while(|(theirs, ours)| theirs == ours || **theirs == 0).count();
    let count = if file.write_all_at(&bytes[..torn], at).is_ok() { torn } else { same };
    // Another writer's line may merely begin alike. A kill ends a write with a page.
    let is_ours = torn == length || torn > same || (at + count as u64).is_multiple_of(4096);
    let whole_lines = bytes[..count].iter().rposition(|byte| *byte == b'\n').map_or(0, |last| last + 1);
    at..at + if is_ours { count } else { whole_lines } as u64
}

impl Sink for Spool {
    fn publish(&mut self, chunks: &[Chunk], retry: Retry) -> io::Result<()> {
        let _guard = Guard::enter();
        let (mut framed, mut plain) = (Vec::new(), Vec::new());
        for Chunk { rank, bytes } in chunks {
            framed.extend([rank.to_le_bytes(), (bytes.len() as u32).to_le_bytes()].as_flattened());
            framed.extend_from_slice(bytes);
            plain.extend_from_slice(bytes);
        }
        self.size = loop {
            match frames::write(&self.file, self.size, &framed) {
                Ok(end) => break end,
                Err(error) => {
                    // What could not be synced may be in the cache all the same, where the next launcher would find it.
                    self.file.set_len(self.size).ok();
                    retry(io::Error::new(error.kind(), format!("{error}, in the launcher's records of the job")))?
                }
            }
        };
        if self.sync {
            // An older length is true too, so this one needs no sync and may fail.
            self.length.note(self.size).ok();
        }
        self.show(&plain, retry)
    }

    fn waits_for_storage(&self) -> bool {
        self.needs_outlet
    }

    fn sync(&mut self) -> io::Result<()> {
        if self.sync {
            return Ok(());
        }
        self.outlet.as_mut().map_or(Ok(()), Outlet::sync)?;
        sync_file(&self.file)?;
        self.length.note(self.size).ok();
        sync_file(&self.cursor.file)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_interrupted_write_is_told_from_another_writers_lines() {
        for (there, found) in [("error 1\nenergy 1\n", 8..17), ("error 1\n", 0..0), ("ener", 0..4)] {
            let file = tempfile::tempfile().unwrap();
            file.write_all_at(there.as_bytes(), 0).unwrap();
            assert_eq!(already_in(&file, 0, b"energy 1\n"), found, "{there:?}");
        }
    }

    #[test]
    fn a_launcher_killed_in_mid_write_leaves_an_exact_account() {
        let folder = tempfile::tempdir().unwrap();
        let (path, users_file) = (folder.path().join("stdout"), folder.path().join("out"));
        let chunk = |rank, text: &str| Chunk { rank, bytes: text.into() };
        let (mut spool, _) = Spool::open(&path, None, Syncing::Never, Arc::default()).unwrap();
        spool.publish(&[chunk(0, "one\n"), chunk(5, "two\n"), chunk(0, "three\n")], &mut Err).unwrap();
        spool.cursor.record(Some((users_file.clone(), 3))).unwrap();
        fs::write(&users_file, "oldone\ntw").unwrap();
        let end = frames::write(&spool.file, spool.size, &[5, 0, 0, 0, 1, 0, 0, 0, b'x']).unwrap();
        spool.file.set_len(end - 1).unwrap();

        let (mut spool, lengths) = Spool::open(&path, None, Syncing::Never, Arc::default()).unwrap();
        assert_eq!((spool.cursor.shown, lengths), (6, BTreeMap::from([(0, 10), (5, 4)])));
        spool.publish(&[chunk(5, "four\n")], &mut Err).unwrap();
        assert_eq!(Spool::open(&path, None, Syncing::Never, Arc::default()).unwrap().1[&5], 9);
    }
}
