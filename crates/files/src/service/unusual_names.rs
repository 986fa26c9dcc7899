//! Tells a rank that makes one file after another in a folder on which names that might fail, so that it need not wait for the others.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use holdfast_sandbox::Access;
use serde_bytes::ByteBuf;

use super::open_files::OpenFiles;
use crate::wire::{Answer, Request, View};

/// A folder that has more, or takes longer to list, is not described.
const NAMES_MAX: usize = 128;
const LISTING_MAX: Duration = Duration::from_millis(250);
/// Listing takes at most one part in so many of the launcher's time.
const SHARE: u32 = 20;
/// For so long a listing is taken to show what programs outside the job have done.
const FRESH: Duration = LISTING_MAX.saturating_mul(SHARE);

#[derive(Default)]
pub(super) struct UnusualNames {
    by_folder: HashMap<PathBuf, (Instant, Option<Vec<ByteBuf>>)>,
    rests_until: Option<Instant>,
}

impl UnusualNames {
    pub fn forget(&mut self) {
        self.by_folder.clear();
    }

    pub fn before(&mut self, request: &Request) {
        let makes_unusual = match *request {
            Request::Open { flags, mode, .. } => flags & libc::O_CREAT as u32 != 0 && mode & 0o600 != 0o600,
            _ => request.voids_leases() || matches!(request, Request::MakeFolder { .. }),
        };
        makes_unusual.then(|| self.forget());
    }
}

impl OpenFiles {
    /// The answer to the open that has made `path`.
    pub fn describe_folder(&mut self, path: &[u8], view: View) -> Answer {
        let (folder, now) = (Path::new(OsStr::from_bytes(path)).with_file_name(""), Instant::now());
        self.unusual_names.by_folder.retain(|_, (listed_at, _)| now < *listed_at + FRESH);
        if !self.unusual_names.by_folder.contains_key(&folder) && self.unusual_names.rests_until <= Some(now) {
            let names = self.list_unusual(&folder, now + LISTING_MAX);
            self.unusual_names.by_folder.insert(folder.clone(), (now, names));
            self.unusual_names.rests_until = Some(now + SHARE * now.elapsed());
        }
        match self.unusual_names.by_folder.get(&folder) {
            Some((_, Some(names))) => Answer::Made(view, names.clone()),
            _ => Answer::View(view),
        }
    }

    fn list_unusual(&self, folder: &Path, deadline: Instant) -> Option<Vec<ByteBuf>> {
        let folder = folder.canonicalize().ok().filter(|it| self.paths.access(it) == Access::Write)?;
        rustix::fs::access(&folder, rustix::fs::Access::WRITE_OK).ok()?;
        (self.paths.policy.writable_homes().next().is_none() && !self.has_had_children()).then_some(())?;
        let (user, mut names) = (rustix::process::geteuid().as_raw(), Vec::new());
        for entry in folder.read_dir().ok()? {
            let entry = entry.ok().filter(|_| names.len() < NAMES_MAX && Instant::now() < deadline)?;
            // A program that runs cannot be written.
            let is_plain =
                entry.metadata().is_ok_and(|it| it.is_file() && it.uid() == user && it.mode() & 0o700 == 0o600);
            if !is_plain || self.paths.access(&entry.path()) != Access::Write {
                names.push(entry.file_name().into_vec().into());
            }
        }
        Some(names)
    }
}
