//! Proves that the request of the last doubt was never begun. Recording a doubt takes a sync, so many a kill falls there, and
//! what another program does afterwards could pass for that request's effect.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::OFlags;
use serde::Serialize;
use twox_hash::XxHash3_64;

use crate::service::mounts::Mounts;
use crate::service::paths::Place;

/// Among the job's records: a hash of the doubt that is being recorded. It is not synced, so the hash covers boot and mount.
const FILE: &str = "unbegun";

pub(super) struct Unbegun {
    file: Option<File>,
    seed: u64,
}

fn hash(seed: u64, value: &impl Serialize) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, &holdfast_format::to_stored(value))
}

impl Unbegun {
    pub fn open(records: &Path) -> Unbegun {
        let file = Place::of(&records.join(FILE)).and_then(|it| it.open_plain(OFlags::RDWR | OFlags::CREATE)).ok();
        Unbegun { file, seed: hash(0, &(crate::boot_id(), Mounts::at([records.into()].into_iter()))) }
    }

    /// Marks `doubt` for as long as it takes to `record` it. Its request must wait if this fails.
    pub fn during(&self, doubt: &impl Serialize, record: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let mark = hash(self.seed, doubt).to_le_bytes();
        let marked = self.file.as_ref().filter(|file| file.write_all_at(&mark, 0).is_ok());
        record().and_then(|()| marked.map_or(Ok(()), |file| file.write_all_at(&[0; 8], 0)))
    }

    pub fn is(&self, doubt: &impl Serialize) -> bool {
        let mut mark = [0; 8];
        self.file.as_ref().is_some_and(|file| file.read_exact_at(&mut mark, 0).is_ok())
            && mark == hash(self.seed, doubt).to_le_bytes()
    }
}
