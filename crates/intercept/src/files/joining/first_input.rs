//! What a script's program has read of its inputs before it was known by `MPI_Init`. Its second run must get that again.

use holdfast_files::wire::FileId;
use holdfast_files::wire::script::{Inherited, Origin};
use rustix::fs::SeekFrom;
use std::collections::BTreeMap;
use std::sync::{Mutex, OnceLock};

use super::own_id;
use crate::files::borrowed;
use crate::loaded;
use crate::wrappers::SHELLS;

pub(crate) const KEPT_MAX: usize = 16 << 20;

/// The process, and each pipe that it has inherited, with its number.
static PIPES: OnceLock<(i32, Vec<(FileId, i32)>)> = OnceLock::new();
/// By those numbers. None once it is too much.
static TAKEN: Mutex<Option<BTreeMap<i32, Vec<u8>>>> = Mutex::new(Some(BTreeMap::new()));

fn is_readable(origin: &Origin) -> bool {
    matches!(origin, Origin::Pipe { flags } | Origin::File { flags, .. } if *flags as i32 & libc::O_ACCMODE != libc::O_WRONLY)
}

/// Filters such as `tee` and `gzip` cannot. A shell loads no MPI, and would pay for each byte of a `read`.
fn may_load_mpi() -> bool {
    let (path, own) = (std::env::current_exe().unwrap_or_default(), loaded::own_folder());
    let is_shell = SHELLS.iter().any(|name| *name != "perl" && path.ends_with(name));
    let is_users = |path: &[u8]| !path.starts_with(&own);
    let objects = || loaded::paths().into_iter().zip(loaded::imports());
    !is_shell && objects().any(|(path, imports)| is_users(&path) && imports.iter().any(|it| *it.name == *c"dlopen"))
}

/// Keeps what this process reads of the pipes among its `descriptors` from now on, if it `is_likely` to use MPI, or may load that.
pub(crate) fn watch(descriptors: &[Inherited], is_likely: bool) {
    let pipes = descriptors.iter().filter(|it| matches!(it.origin, Origin::Pipe { .. }) && is_readable(&it.origin));
    let (_, pipes) = PIPES.get_or_init(|| (own_id(), pipes.map(|it| (it.id, it.number)).collect()));
    if !pipes.is_empty() && (is_likely || may_load_mpi()) {
        crate::redirect::install_for_reads();
    }
}

pub(super) fn after_read(descriptor: i32, bytes: &[u8]) {
    let Some((_, pipes)) = PIPES.get().filter(|(process, _)| *process == own_id()) else { return };
    let Ok(status) = borrowed(descriptor).and_then(rustix::fs::fstat) else { return };
    if let Some((_, number)) = pipes.iter().find(|(id, _)| (id.device, id.inode) == (status.st_dev, status.st_ino)) {
        let mut taken = TAKEN.lock().expect("a panic aborts");
        taken.iter_mut().for_each(|all| all.entry(*number).or_default().extend(bytes));
        taken.take_if(|all| all[number].len() > KEPT_MAX);
    }
}

/// Takes the files among the `descriptors` back to their first positions, and gives what the pipes have lost, unless that is too much.
pub(crate) fn take_back(descriptors: &[Inherited]) -> Option<Vec<(i32, Vec<u8>)>> {
    let mut taken = TAKEN.lock().expect("a panic aborts").take()?;
    for it in descriptors.iter().filter(|it| is_readable(&it.origin)) {
        let file =
            borrowed(it.number).ok().filter(|file| rustix::fs::fstat(file).is_ok_and(|now| now.st_ino == it.id.inode));
        if it.size > 0
            && file.is_some_and(|file| holdfast_rank::marked::seek(file, SeekFrom::Start(it.position)).is_ok())
        {
            taken.remove(&it.number);
        }
    }
    Some(taken.into_iter().collect())
}
