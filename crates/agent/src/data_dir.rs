//! The agent's folder, and what an earlier agent left in it.
//!
//! ```text
//! disk        which machine's disk this is
//! history     the ledger, as far as this machine knows it
//! parcels/    other machines' images and owed logs
//! records/N   job N's manifests and journals
//! scratch/    spilled logs, ranks' private folders and copies of the installation; of no use after a restart
//! seats/ERA/  etcd's
//! staged/     running jobs' environments, programs and libraries
//! ```

use holdfast_protocol::host::Record;
use holdfast_protocol::{DiskId, JobId};
use holdfast_wire::{decode, encode, random_id};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::Error;

pub(crate) struct DataDir {
    pub path: PathBuf,
    pub disk: DiskId,
    _lock: File,
}

impl DataDir {
    pub fn open(path: &Path, name: &str) -> Result<DataDir, Error> {
        let failed = |error| Error::DataDir(path.into(), error);
        DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(failed)?;
        let lock = File::open(path).map_err(failed)?;
        lock.try_lock().map_err(|_| Error::DataDirInUse(path.into()))?;
        let path = path.canonicalize().map_err(failed)?;
        let _ = fs::remove_dir_all(path.join("scratch"));
        DirBuilder::new().mode(0o700).create(path.join("scratch")).map_err(failed)?;
        Ok(DataDir { disk: disk_id(&path, name).map_err(failed)?, path, _lock: lock })
    }

    /// A machine whose folder has been emptied has none of the copies that it is counted on for, so it must leave.
    pub fn check_intact(&self) -> Result<(), Error> {
        match self.path.join("disk").try_exists() {
            Ok(false) => Err(Error::DataDirEmptied(self.path.clone())),
            _ => Ok(()),
        }
    }

    /// The same for all agents of one computer whose folders are on one file system.
    pub fn volume(&self) -> u64 {
        let boot = fs::read("/proc/sys/kernel/random/boot_id").ok().zip(fs::metadata(&self.path).ok());
        boot.map_or(0, |(boot, folder)| u64::from(crc32fast::hash(&boot)) << 32 ^ folder.dev())
    }

    pub fn records(&self) -> Vec<(JobId, Vec<Record>)> {
        let files = fs::read_dir(self.path.join("records")).into_iter().flatten().flatten();
        let read =
            |file: fs::DirEntry| Some((JobId(file.file_name().to_str()?.parse().ok()?), fs::read(file.path()).ok()?));
        files.filter_map(read).map(|(job, bytes)| (job, unpack_records(&bytes))).collect()
    }
}

/// A folder that was copied to a machine of another name is another disk.
fn disk_id(folder: &Path, name: &str) -> io::Result<DiskId> {
    let path = folder.join("disk");
    let known = fs::read_to_string(&path).unwrap_or_default();
    if let Some(id) =
        known.trim_end().split_once(' ').filter(|(_, owner)| *owner == name).and_then(|(id, _)| id.parse().ok())
    {
        return Ok(DiskId(id));
    }
    if path.try_exists().is_ok_and(|exists| !exists) {
        // An agent whose folder was emptied under it may have written the end of a history there.
        let _ = fs::remove_file(folder.join("history"));
    }
    let id = random_id();
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    writeln!(file, "{id} {name}")?;
    file.sync_all()?;
    File::open(folder)?.sync_all()?;
    Ok(DiskId(id))
}

pub(crate) fn records_file(job: JobId) -> PathBuf {
    Path::new("records").join(job.to_string())
}

/// One write to a file of records: its length, its checksum and itself.
pub(crate) fn pack_records<T: Serialize>(records: &[T]) -> Vec<u8> {
    let body = encode(&records);
    [&(body.len() as u64).to_le_bytes()[..], &crc32fast::hash(&body).to_le_bytes(), &body].concat()
}

/// Records that the scribe packs on its own thread.
pub(crate) struct Unwritten(pub Vec<Record>);

impl From<Unwritten> for holdfast_net::Bytes {
    fn from(records: Unwritten) -> Self {
        pack_records(&records.0).into()
    }
}

/// The records up to the first write that is torn or damaged.
pub(crate) fn unpack_records<T: DeserializeOwned>(mut bytes: &[u8]) -> Vec<T> {
    let mut next = || {
        let (length, rest) = bytes.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let (body, rest) = rest.split_at_checked(u64::from_le_bytes(*length) as usize)?;
        bytes = rest;
        (crc32fast::hash(body) == u32::from_le_bytes(*checksum)).then(|| decode::<Vec<T>>(body))?
    };
    std::iter::from_fn(&mut next).flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use holdfast_protocol::Rank;

    #[test]
    fn a_torn_or_damaged_write_is_left_out_with_all_after_it() {
        let record = |rank| Record {
            line: 0,
            rank: Rank(rank),
            own: None,
            journal: None,
            checkpoints: None,
            settled: 7,
            relied_on: 5,
        };
        let (first, second) = (pack_records(&[record(0), record(1)]), pack_records(&[record(2)]));
        let whole = [&first[..], &second, &second].concat();
        assert_eq!(unpack_records::<Record>(&whole).len(), 4);
        assert_eq!(unpack_records::<Record>(&whole[..whole.len() - 1]).len(), 3);
        let mut damaged = whole;
        damaged[first.len() + second.len() - 1] ^= 1;
        assert_eq!(unpack_records::<Record>(&damaged), [record(0), record(1)]);
    }
}
