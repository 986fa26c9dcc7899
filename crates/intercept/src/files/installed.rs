//! Tells the runtime which installed files the program uses, so that no machine with others replays it.

use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::sync::{LazyLock, Mutex};

use super::places::{self, Place, Places};
use crate::loaded;

/// Installed, but each machine has its own settings and caches there.
const SETTINGS: [&[u8]; 3] = [b"/etc/", b"/var/", b"/boot/"];
/// A process that never attaches remembers no more paths than this.
const EARLY_MAX: usize = 1 << 14;

/// What Python has opened before it attached.
static EARLY: Mutex<BTreeSet<Vec<u8>>> = Mutex::new(BTreeSet::new());

fn is_software(path: &[u8]) -> bool {
    static PLACES: LazyLock<Places> = LazyLock::new(|| {
        let variable = |name| std::env::var_os(name).unwrap_or_default();
        Places::new(variable("HOLDFAST_DIR").as_bytes(), variable("HOLDFAST_LOCAL_PATHS").as_bytes())
    });
    path.starts_with(b"/") && PLACES.of(path) == Place::Installed && !SETTINGS.iter().any(|it| path.starts_with(it))
}

/// `pkg/name.py` for `pkg/__pycache__/name.cpython-311.pyc`. Bytecode has its machine's times in it, and may be missing.
fn source_of(bytecode: &[u8]) -> Option<Vec<u8>> {
    let [name, b"__pycache__", folder] = Vec::from_iter(bytecode.rsplitn(3, |&byte| byte == b'/'))[..] else {
        return None;
    };
    let module = name.strip_suffix(b".pyc")?.split(|&byte| byte == b'.').next()?;
    Some([folder, b"/", module, b".py"].concat())
}

/// The program is about to open `path`.
pub(super) fn note_opening(path: &[u8]) {
    let path = if places::is_bytecode(path) { source_of(path) } else { Some(path.to_vec()) };
    path.filter(|path| is_software(path)).inspect(|path| holdfast_rank::note_installed(path));
}

/// As [`note_opening`], before the process has attached. A forked child may have inherited the lock.
pub(crate) fn note_early(path: &[u8]) {
    if let Some(mut early) = EARLY.try_lock().ok().filter(|early| early.len() < EARLY_MAX && is_software(path)) {
        early.insert(path.into());
    }
}

pub(crate) fn after_attach() {
    let early = EARLY.try_lock().map(|mut early| std::mem::take(&mut *early)).unwrap_or_default();
    early.iter().for_each(|path| note_opening(path));
}

/// The loader opens its files unseen. Holdfast's own libraries and the staged ones may lie elsewhere on each machine.
pub(crate) fn note_libraries() {
    let own = loaded::own_folder();
    let is_own = |path: &[u8]| path.strip_prefix(&own[..]).is_some_and(|rest| rest.starts_with(b"/"));
    let others = loaded::paths().into_iter().filter(|path| !is_own(path) && !crate::staged::is_staged(path));
    others.for_each(|path| note_opening(&path));
}
