//! Whole generations of a job on a shared file system, for when a burst takes a rank and both of its holders.
//!
//! ```text
//! job                     what was run, and which launcher's folder has its output
//! draft-JOB-GENERATION/   made by the launcher; each rank's first holder adds a file
//! generation-N/           a draft that proved whole, with an index, renamed in one step
//! ```
//!
//! All that touches files blocks, and belongs on a thread of its own.
#![forbid(unsafe_code)]

mod draft;
mod entry;
mod fit;
mod record;

pub use draft::Draft;
pub use entry::Unpacked;
pub use fit::Fit;

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use holdfast_protocol::pool::JobSpec;
use holdfast_protocol::{Generation, MachineId, Offset, Rank, Stamp, Stream};
use serde::{Deserialize, Serialize};

const DRAFT: &str = "draft-";
const GENERATION: &str = "generation-";

/// What a restart must know of the job.
#[derive(Serialize, Deserialize)]
pub struct Charter {
    /// As it was first submitted.
    pub spec: JobSpec,
    /// The launchers that have submitted it. The folder with its output is named for one of them.
    pub submitters: Vec<MachineId>,
}

/// What a generation's ranks have in common.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Index {
    /// Outcomes from this stamp on are made afresh, since some journal may lack what they depend on.
    cut: Stamp,
    /// By rank, the checksum of its entry, so that no other generation's can pass for it.
    entries: Vec<u32>,
    /// From where each stream to or from the launcher is sent again.
    pub resumes: BTreeMap<Stream, Offset>,
}

/// One job's archive.
#[derive(Clone)]
pub struct Archive(pub PathBuf);

impl Archive {
    /// Makes the folder if need be, and replaces its charter.
    pub fn write_charter(&self, charter: &Charter) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.0)?;
        record::replace(&self.0.join("job"), charter)
    }

    /// Fails if the folder is no archive.
    pub fn charter(&self) -> io::Result<Charter> {
        record::read(&self.0.join("job")).map(|(charter, _)| charter)
    }

    /// The number of the newest whole generation.
    pub fn latest(&self) -> Option<u64> {
        self.names().filter_map(|name| name.strip_prefix(GENERATION)?.parse().ok()).max()
    }

    /// The index of a whole generation.
    pub fn index(&self, number: u64) -> io::Result<Index> {
        record::read(&self.generation(number).join("index")).map(|(index, _)| index)
    }

    /// Reads one rank of a whole generation into files that `create` makes, and checks every byte.
    pub fn unpack(&self, number: u64, rank: Rank, create: impl Fn() -> io::Result<fs::File>) -> io::Result<Unpacked> {
        entry::unpack(&self.generation(number).join(rank.to_string()), &self.index(number)?, create)
    }

    /// Where one generation of the job that this launcher submitted is put together, if it is to be archived.
    pub fn draft(&self, submitter: MachineId, generation: Generation) -> Draft {
        Draft { folder: self.0.join(format!("{DRAFT}{:x}-{generation:x}", submitter.0)), archive: self.clone() }
    }

    /// Deletes all drafts, and every generation but the newest. What cannot be deleted only wastes space.
    pub fn tidy(&self) {
        let newest = self.latest().map(|number| self.generation(number));
        let ours = self.names().filter(|name| name.starts_with(DRAFT) || name.starts_with(GENERATION));
        let old = ours.map(|name| self.0.join(name)).filter(|folder| Some(folder) != newest.as_ref());
        old.for_each(|folder| _ = fs::remove_dir_all(folder));
    }

    fn generation(&self, number: u64) -> PathBuf {
        self.0.join(format!("{GENERATION}{number}"))
    }

    fn names(&self) -> impl Iterator<Item = String> {
        fs::read_dir(&self.0).into_iter().flatten().flatten().filter_map(|entry| entry.file_name().into_string().ok())
    }
}

fn damaged(path: &Path) -> io::Error {
    io::Error::other(format!("{} is damaged", path.display()))
}
