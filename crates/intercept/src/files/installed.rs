//! Tells the runtime which installed files the program uses, so that no machine with others replays it.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::sync::{LazyLock, Mutex, MutexGuard};

use super::names::own_program;
use super::places::{self, Place, Places};
use crate::loaded;
use crate::staged::is_staged;

/// Installed, but each machine has its own settings and caches there.
const SETTINGS: [&[u8]; 3] = [b"/etc/", b"/var/", b"/boot/"];

/// The libraries that need no record: those that the process joined with or `dlopen` has named, which a replay gets as they
/// first were, and with a `false` the others, while they stay loaded.
static SERVED: Mutex<BTreeMap<Vec<u8>, bool>> = Mutex::new(BTreeMap::new());

pub(super) static PLACES: LazyLock<Places> = LazyLock::new(|| {
    let variable = |name| std::env::var_os(name).unwrap_or_default();
    Places::new(variable("HOLDFAST_DIR").as_bytes(), variable("HOLDFAST_LOCAL_PATHS").as_bytes())
});

/// Whether the launcher serves this absolute path.
pub(crate) fn is_jobs(path: &[u8]) -> bool {
    PLACES.of(path) == Place::Job
}

fn is_software(path: &[u8]) -> bool {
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
    path.filter(|path| is_software(path)).inspect(|path| holdfast_rank::note_opened(path));
}

pub(crate) fn after_attach() {
    loaded::paths().iter().for_each(|path| note_served(path));
}

/// Holdfast's own libraries and the agent's copies may lie elsewhere on each machine.
pub(super) fn is_agents(path: &[u8]) -> bool {
    let is_in = |folder: &[u8]| !folder.is_empty() && places::is_within(path, folder);
    is_in(&loaded::own_folder()) || is_in(holdfast_rank::scratch_dir().as_os_str().as_bytes()) || is_staged(path)
}

pub(super) fn note_served(path: &[u8]) {
    SERVED.lock().expect("a panic aborts").insert(path.into(), true);
}

/// The loader opens its files unseen. So one of the job's that it has loaded for another library counts as installed.
pub(crate) fn note_libraries() {
    let paths = loaded::paths();
    SERVED.try_lock().iter_mut().for_each(|all| all.retain(|path, is_served| *is_served || paths.contains(path)));
    for path in paths.iter().filter(|path| !is_agents(path)) {
        is_software(path).then(|| holdfast_rank::note_installed(path));
        let is_new =
            |mut all: MutexGuard<BTreeMap<_, _>>| !all.contains_key(path) && all.insert(path.clone(), false).is_none();
        if path.contains(&b'/') && SERVED.try_lock().is_ok_and(is_new) {
            let folder = if path.starts_with(b"/") { Ok(Default::default()) } else { rustix::process::getcwd([]) };
            let path = places::tidy(&[folder.unwrap_or_default().as_bytes(), b"/", path].concat());
            PLACES.is_workspace(&path).then(|| holdfast_rank::note_installed(&path));
        }
    }
}

/// What a script starts is in no fingerprint, wherever it lies.
pub(crate) fn note_scripts_program(is_kept: bool) {
    let paths = loaded::paths().into_iter().chain((!is_kept).then(own_program));
    let absolute = paths.filter_map(|path| std::path::absolute(OsStr::from_bytes(&path)).ok());
    let absolute = absolute.map(|path| path.into_os_string().into_vec());
    absolute.filter(|path| !is_agents(path)).for_each(|path| holdfast_rank::note_installed(&path));
}
