//! Stops the job if a child may write a file whose mapping in the rank would not show that, and could say so without a call of the
//! rank's: by shared memory or a signal. After any other report the rank refreshes its copy.

use std::collections::BTreeMap;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use rustix::fs::{AtFlags, CWD, OFlags, StatxFlags, statx};

use super::Server;
use crate::service::guards::tree_of;
use crate::service::script_processes::numbers_in;
use crate::service::supervised_rank::SupervisedRank;
use crate::service::system_calls::Change;
use crate::wire::supervisor::{Mapping, has_inode_now};

#[derive(Default)]
pub(super) struct MappedFiles {
    /// By the inodes of their copies.
    all: BTreeMap<u64, Mapping>,
    /// Likewise, the files that a child may have written behind their backs.
    missed: BTreeMap<u64, PathBuf>,
}

impl MappedFiles {
    pub fn end_episode(&mut self) {
        *self = MappedFiles::default();
    }
}

/// A shared mapping of a process.
struct Region {
    start: usize,
    is_writable: bool,
    inode: u64,
    name: PathBuf,
}

fn shared_regions(process: u32) -> Vec<Region> {
    let region = |line: &str| {
        let [addresses, rights, _, _, inode, name] = line.splitn(6, ' ').collect::<Vec<_>>()[..] else { return None };
        rights.ends_with('s').then_some(Region {
            start: usize::from_str_radix(addresses.split_once('-')?.0, 16).ok()?,
            is_writable: rights.contains('w'),
            inode: inode.parse().ok()?,
            name: name.trim_start().into(),
        })
    };
    let maps = std::fs::read(format!("/proc/{process}/maps")).unwrap_or_default();
    String::from_utf8_lossy(&maps).lines().filter_map(region).collect()
}

/// The inodes and names of what `process` has open or mapped for writing. A file that has left its name may have no status.
fn written_by(process: u32) -> impl Iterator<Item = (u64, PathBuf)> {
    let opened = numbers_in(&format!("/proc/{process}/fd")).filter_map(move |number| {
        let link = PathBuf::from(format!("/proc/{process}/fd/{number}"));
        let info = std::fs::read_to_string(format!("/proc/{process}/fdinfo/{number}")).ok()?;
        let field = |name| info.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
        let flags = OFlags::from_bits_retain(u32::from_str_radix(field("flags:")?, 8).ok()?);
        flags.intersects(OFlags::WRONLY | OFlags::RDWR).then_some(())?;
        let inode = field("ino:").and_then(|it| it.parse().ok()).or_else(|| Some(link.metadata().ok()?.ino()))?;
        Some((inode, link.read_link().ok()?))
    });
    opened.chain(shared_regions(process).into_iter().filter(|it| it.is_writable).map(|it| (it.inode, it.name)))
}

impl<Rank: SupervisedRank> Server<Rank> {
    /// Answers [`MAPPING`](crate::wire::supervisor::MAPPING).
    pub(super) fn add_mapping(&mut self, mapping: Mapping) {
        let Some((rank, _)) = self.rank.process() else { return };
        if mapping.shown.is_none() {
            let tree = tree_of(rank);
            let others = numbers_in("/proc").map(|it| it as u32).filter(|it| *it != rank && tree_of(*it) == tree);
            let is_jobs = |name: &PathBuf| self.jobs_path((&self.agents_name(name.as_os_str().as_bytes()), false));
            let found = others
                .flat_map(written_by)
                .find(|(inode, name)| mapping.inodes.contains(inode) && name.is_absolute() && is_jobs(name).is_some());
            if let Some((_, name)) = found {
                self.mapped_files.missed.insert(mapping.copy, name);
            }
        }
        self.mapped_files.all.insert(mapping.copy, mapping);
        self.judge_missed(false);
    }

    /// For a child's `change`, whose names lead to these `paths`.
    pub(super) fn before_mapped_write(&mut self, change: &Change, paths: &[PathBuf]) {
        if self.mapped_files.all.is_empty() || !matches!(change, Change::Open(..) | Change::Truncate(..)) {
            return;
        }
        let status = statx(CWD, &paths[0], AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS);
        let (Some((rank, _)), Ok(status)) = (self.rank.process(), status) else { return };
        // A file system that goes by names caches a renamed file apart from the one that was opened before.
        let is_shown = |number| {
            std::fs::File::open(format!("/proc/{rank}/fd/{number}"))
                .is_ok_and(|file| has_inode_now(file, status.stx_ino))
        };
        let mappings = self.mapped_files.all.values().filter(|it| it.inodes.contains(&status.stx_ino));
        let unshown = mappings.filter(|it| !it.shown.is_some_and(is_shown));
        self.mapped_files.missed.extend(unshown.map(|it| (it.copy, paths[0].clone())));
        self.judge_missed(false);
    }

    /// For a signal to the rank, and for an object that it may come to share.
    pub(super) fn note_channel(&mut self) {
        self.judge_missed(true);
    }

    fn judge_missed(&mut self, has_channel: bool) {
        let MappedFiles { all, missed } = &mut self.mapped_files;
        let Some((rank, _)) = self.rank.process().filter(|_| !missed.is_empty()) else { return };
        let regions = shared_regions(rank);
        missed.retain(|copy, _| regions.iter().any(|it| it.inode == *copy || all[copy].inodes.contains(&it.inode)));
        let Some((copy, path)) = missed.first_key_value() else { return };
        if has_channel || regions.iter().any(|it| it.is_writable && !all[copy].runtime.contains(&it.start)) {
            self.rank.stop_job(format!(
                "has a shared mapping of {}, which a child process may write, and could learn of that by shared memory or a \
                 signal. This machine cannot show such a write at once, as after the file has been renamed or removed. The job \
                 is stopped, since its answer could be wrong; leave the file its name until the child has ended, or read it instead",
                path.display()
            ));
        }
    }
}
