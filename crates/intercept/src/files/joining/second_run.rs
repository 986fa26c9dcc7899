//! The rank's run of a script's program that has already run up to `MPI_Init` at the launcher. By then it must have written anew
//! all that the first run has, and met nothing else of that run's. Otherwise the two have not acted as one, and the job stops.

use holdfast_files::wire::Entry;
use std::collections::BTreeMap;
use std::os::unix::ffi::OsStringExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::files::names::{NameOperation, shown};
use crate::files::places::tidy;

/// A name that the first run has left.
#[derive(Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub(super) enum Leftover {
    /// It was emptied without a look.
    Emptied,
    /// Likewise, and it did not exist.
    New,
    /// It is temporary and was made exclusively, as libraries do while they are loaded. The second run must make its own.
    Private,
}

impl Leftover {
    fn prefix(self) -> &'static str {
        ["HOLDFAST_LEFT_EMPTIED_", "HOLDFAST_LEFT_NEW_", "HOLDFAST_LEFT_PRIVATE_"][self as usize]
    }

    pub fn variable(self, index: usize, path: &[u8]) -> Vec<u8> {
        [format!("{}{index}=", self.prefix()).as_bytes(), path].concat()
    }
}

/// Each with whether it is still as the first run has left it.
static LEFT: OnceLock<BTreeMap<Vec<u8>, (Leftover, AtomicBool)>> = OnceLock::new();

pub(crate) fn begin() {
    let all = BTreeMap::from_iter(std::env::vars_os().filter_map(|(name, path)| {
        let mut kinds = [Leftover::Emptied, Leftover::New, Leftover::Private].into_iter();
        let kind = kinds.find(|it| name.to_string_lossy().starts_with(it.prefix()))?;
        Some((path.into_vec(), (kind, AtomicBool::new(true))))
    }));
    if !all.is_empty() {
        LEFT.get_or_init(|| all);
    }
}

pub(super) fn empties(operation: &NameOperation) -> bool {
    matches!(operation, NameOperation::Open { flags, .. } if flags & (libc::O_EXCL | libc::O_TRUNC) == libc::O_TRUNC)
}

fn find(path: &[u8]) -> Option<&'static (Leftover, AtomicBool)> {
    LEFT.get()?.get(&tidy(path)).filter(|(_, is_left)| is_left.load(Relaxed))
}

pub(in crate::files) fn before_use(path: &[u8], operation: &NameOperation) {
    match find(path) {
        Some((Leftover::Emptied | Leftover::New, is_left)) if empties(operation) => is_left.store(false, Relaxed),
        Some(_) => stop("has come upon", path),
        None => {}
    }
}

/// A listing of `folder` as the first run had it, so that the program chooses the same names.
pub(in crate::files) fn hide(folder: &[u8], mut entries: Vec<Entry>) -> Vec<Entry> {
    if LEFT.get().is_some() {
        entries.retain(|it| find(&[folder, b"/", &it.name].concat()).is_none_or(|it| it.0 == Leftover::Emptied));
    }
    entries
}

/// Runs in `MPI_Init`.
pub(super) fn finish() {
    let mut all = LEFT.get().into_iter().flatten();
    if let Some((path, _)) = all.find(|(_, (kind, is_left))| *kind != Leftover::Private && is_left.load(Relaxed)) {
        stop("has not written", path);
    }
}

fn stop(verb: &str, path: &[u8]) -> ! {
    let problem = format!("Its rank has run it again, and {verb} {}, which the first run has left", shown(path));
    holdfast_rank::abort(1, &crate::stand_in::late_refusal(&problem))
}
