//! Parcels on disk: one file each, holding the bytes and then a trailer with their length and checksum.
//!
//! A removed parcel's file is kept as a *spare* and overwritten by a later one, since its blocks are cheaper than new
//! ones. Readers hold a shared `flock`, which keeps a file from becoming a spare.

use std::collections::HashMap;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use bytes::Buf;
use rustix::fs::FallocateFlags;
use rustix::io::Errno;

use super::PullError;
use super::parcel::Parcel;
use super::reads::Reads;
use crate::syncs::counted;
use crate::worker::lock;

const TRAILER_MAGIC: u64 = u64::from_le_bytes(*b"HFPARCL2");
const TRAILER_LEN: u64 = 24;
/// Drafts and spares start with this, and no parcel's file does.
const SCRATCH_PREFIX: &str = ".scratch-";
/// Smaller files are not worth keeping.
const SPARE_MIN: u64 = 256 << 10;

/// Parcels leave this much of the disk, or a fiftieth of a small one, for small writes.
const RESERVE_MAX: u64 = 64 << 20;

/// The longest name of a parcel, in bytes. Escaped, it still fits in a file name.
pub(super) const NAME_MAX: usize = 80;

pub(super) struct Shelf {
    folder: PathBuf,
    scratch_count: AtomicU64,
    /// Paths with their sizes, oldest first.
    spares: Mutex<Vec<(PathBuf, u64)>>,
    /// The length of the last parcel to be begun, if it did not fit.
    pub refused: AtomicU64,
    pub reads: Arc<Reads>,
}

/// A parcel being written. Its file is deleted unless it gets a name.
pub(super) struct Draft {
    pub file: File,
    path: Option<PathBuf>,
}

impl Drop for Draft {
    fn drop(&mut self) {
        if let Some(path) = &self.path {
            discard(path);
        }
    }
}

impl Draft {
    /// Adds the trailer and makes the contents durable.
    pub fn seal(&self, length: u64, checksum: u64) -> io::Result<()> {
        self.file.write_all_at([length, checksum, TRAILER_MAGIC].map(u64::to_le_bytes).as_flattened(), length)?;
        counted(self.file.sync_data())
    }
}

impl Shelf {
    /// Also returns the parcels that are there with their sizes, and deletes what an earlier process left unfinished.
    pub fn open(folder: &Path) -> io::Result<(Self, HashMap<String, u64>)> {
        let folder = std::path::absolute(folder)?;
        let missing = folder.ancestors().take_while(|folder| !folder.exists()).count();
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        for parent in folder.ancestors().skip(1).take(missing) {
            counted(File::open(parent)?.sync_all())?;
        }
        let mut stored = HashMap::new();
        for entry in fs::read_dir(&folder)? {
            let entry = entry?;
            let Ok(file_name) = entry.file_name().into_string() else { continue };
            if file_name.starts_with(SCRATCH_PREFIX) {
                discard(&entry.path());
            } else if let Some(name) = unescape(&file_name)
                && entry.file_type()?.is_file()
            {
                stored.insert(name, entry.metadata()?.len());
            }
        }
        Ok((
            Self {
                folder,
                scratch_count: AtomicU64::new(0),
                spares: Mutex::default(),
                refused: AtomicU64::new(0),
                reads: Arc::default(),
            },
            stored,
        ))
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.join(escape(name))
    }

    fn scratch_path(&self) -> PathBuf {
        self.folder.join(format!("{SCRATCH_PREFIX}{}", self.scratch_count.fetch_add(1, Ordering::Relaxed)))
    }

    /// Opens a parcel and checks its trailer. Checking its bytes is up to whoever receives them.
    pub fn read(&self, name: &str) -> Result<Parcel, PullError> {
        let path = self.path(name);
        let file = File::open(&path).map_err(PullError::reading)?;
        // Where locks do not work, `retire` cannot take one either, and keeps no spares.
        let _ = file.lock_shared();
        let metadata = file.metadata().map_err(PullError::reading)?;
        if fs::metadata(&path).map_err(PullError::reading)?.ino() != metadata.ino() {
            return Err(PullError::Missing);
        }
        let length = metadata.len().checked_sub(TRAILER_LEN).ok_or(PullError::Corrupt)?;
        let mut trailer = [0; TRAILER_LEN as usize];
        self.reads.track(|| file.read_exact_at(&mut trailer, length)).map_err(PullError::reading)?;
        let mut trailer = &trailer[..];
        match std::array::from_fn(|_| trailer.get_u64_le()) {
            [stated, checksum, TRAILER_MAGIC] if stated == length => {
                Ok(Parcel::stored(file, self.reads.clone(), length, checksum))
            }
            _ => Err(PullError::Corrupt),
        }
    }

    /// A file with room for `length` bytes, so that a full disk shows before they are sent.
    pub fn draft(&self, length: u64) -> io::Result<Draft> {
        let draft = self.try_draft(length + TRAILER_LEN).or_else(|_| {
            self.trim_spares(0);
            self.try_draft(length + TRAILER_LEN)
        });
        self.refused.store(if draft.is_ok() { 0 } else { length }, Ordering::Relaxed);
        draft
    }

    /// A file without a name, if the disk has room for `length` bytes there and for the caller's copy of them.
    pub fn scratch(&self, length: u64) -> Option<File> {
        (self.free_bytes().ok()? / 2 >= length).then_some(())?;
        let (path, mut options) = (self.scratch_path(), OpenOptions::new());
        options.read(true).write(true).create_new(true).mode(0o600).open(&path).inspect(|_| discard(&path)).ok()
    }

    /// How many more bytes of parcels the disk takes, beside those that fit in spares.
    pub fn free_bytes(&self) -> io::Result<u64> {
        let disk = rustix::fs::statvfs(&self.folder)?;
        let reserve = RESERVE_MAX.min(disk.f_blocks.saturating_mul(disk.f_frsize) / 50);
        let free = disk.f_bavail.saturating_mul(disk.f_frsize).saturating_sub(reserve);
        // Some file systems do not say how large they are.
        Ok(if disk.f_blocks == 0 { 1 << 48 } else { free.min(1 << 48) })
    }

    pub fn spare_bytes(&self) -> u64 {
        lock(&self.spares).iter().map(|(_, size)| size).sum()
    }

    fn try_draft(&self, size: u64) -> io::Result<Draft> {
        let path = self.take_spare(size).unwrap_or_else(|| self.scratch_path());
        let file = OpenOptions::new().write(true).create(true).truncate(false).mode(0o600).open(&path)?;
        let draft = Draft { file, path: Some(path) };
        // A failing `fallocate` would first take every free block, and so fail the journals' writes too.
        let growth = size.saturating_sub(draft.file.metadata()?.len());
        // New blocks take the place of spares that were of no use, so that the two never add up.
        self.trim_spares(self.spare_bytes().saturating_sub(growth - growth % SPARE_MIN));
        if growth > self.free_bytes()? {
            return Err(ErrorKind::StorageFull.into());
        }
        draft.file.set_len(size)?;
        match rustix::fs::fallocate(&draft.file, FallocateFlags::empty(), 0, size) {
            Ok(()) | Err(Errno::OPNOTSUPP | Errno::INTR) => Ok(draft),
            Err(error) => Err(error.into()),
        }
    }

    fn take_spare(&self, size: u64) -> Option<PathBuf> {
        let mut spares = lock(&self.spares);
        let fitting = spares.iter().enumerate().filter(|(_, (_, spare))| *spare <= size.saturating_mul(2));
        let (index, _) = fitting.min_by_key(|(_, (_, spare))| spare.abs_diff(size))?;
        Some(spares.remove(index).0)
    }

    /// Gives a sealed draft its name, which [`Self::sync`] then makes durable.
    pub fn name(&self, mut draft: Draft, name: &str) -> io::Result<()> {
        fs::rename(draft.path.as_ref().ok_or(ErrorKind::NotFound)?, self.path(name))?;
        draft.path = None;
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        counted(File::open(&self.folder)?.sync_all())
    }

    /// Takes a parcel's name away, and keeps its file as a spare if nobody reads it and it has no other name.
    pub fn retire(&self, name: &str) {
        let (path, spare) = (self.path(name), self.scratch_path());
        if fs::rename(&path, &spare).is_err() {
            return discard(&path);
        }
        let unread = File::open(&spare).ok().filter(|file| file.try_lock().is_ok() && file.unlock().is_ok());
        match unread.and_then(|file| file.metadata().ok()) {
            Some(metadata) if metadata.len() >= SPARE_MIN && metadata.nlink() == 1 => {
                lock(&self.spares).push((spare, metadata.len()))
            }
            _ => discard(&spare),
        }
    }

    /// Deletes the oldest spares until the rest take at most `budget` bytes.
    pub fn trim_spares(&self, budget: u64) {
        let mut spares = lock(&self.spares);
        let mut total: u64 = spares.iter().map(|(_, size)| size).sum();
        let mut excess = Vec::new();
        while total > budget {
            let (path, size) = spares.remove(0);
            total -= size;
            excess.push(path);
        }
        drop(spares);
        excess.iter().for_each(|path| discard(path));
    }
}

/// A file that cannot be deleted only wastes space, and the next process to open the shelf sees it again.
fn discard(path: &Path) {
    let _ = fs::remove_file(path);
}

/// Turns any name into one path component that does not start with a dot.
fn escape(name: &str) -> String {
    let escape_byte = |(index, byte): (usize, u8)| match byte {
        b'a'..=b'z' | b'A'..=b'Z' | b'0'..=b'9' | b'-' | b'_' => char::from(byte).to_string(),
        b'.' if index > 0 => ".".to_owned(),
        _ => format!("%{byte:02X}"),
    };
    name.bytes().enumerate().map(escape_byte).collect()
}

fn unescape(file_name: &str) -> Option<String> {
    let mut parts = file_name.split('%');
    let mut name = parts.next()?.as_bytes().to_vec();
    for part in parts {
        let (code, rest) = part.split_at_checked(2)?;
        name.push(u8::from_str_radix(code, 16).ok()?);
        name.extend(rest.bytes());
    }
    String::from_utf8(name).ok().filter(|name| escape(name) == file_name)
}
