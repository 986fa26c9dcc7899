//! Tells the runtime which installed files the program uses, so that no machine with others replays it.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::sync::{LazyLock, Mutex, MutexGuard};

use holdfast_files::wire::supervisor::{OPENED, READ_LINK, READS};
use holdfast_rank::{Look, Use, marked, note_installed};

use super::names::own_program;
use super::places::{self, Place, Places};
use crate::loaded;
use crate::staged::is_staged;

/// How those names begin that say which machine this is, or belong to its loader and its name services. No two machines agree on them.
#[rustfmt::skip]
const MACHINES_OWN: [&str; 29] = [
    "/etc/ld.so.", "/var/cache/ldconfig/", "/etc/hostname", "/etc/hostid", "/etc/machine-id", "/var/lib/dbus/machine-id",
    "/etc/mtab", "/etc/fstab", "/etc/nsswitch.conf", "/etc/passwd", "/etc/group", "/etc/shadow", "/etc/gshadow", "/etc/netgroup",
    "/etc/hosts", "/etc/host.conf", "/etc/resolv.conf", "/etc/gai.conf", "/etc/networks", "/etc/ethers", "/etc/userdb",
    "/var/lib/sss/", "/var/lib/samba/", "/var/lib/extrausers/", "/var/db/nscd/", "/var/cache/nscd/", "/var/db/passwd.db",
    "/var/db/group.db", "/var/db/netgroup.db",
];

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
    path.starts_with(b"/")
        && PLACES.of(path) == Place::Installed
        && !MACHINES_OWN.iter().any(|it| path.starts_with(it.as_bytes()))
}

/// `pkg/name.py` for `pkg/__pycache__/name.cpython-311.pyc`. Bytecode has its machine's times in it, and may be missing.
pub(super) fn source_of(bytecode: &[u8]) -> Option<Vec<u8>> {
    let [name, b"__pycache__", folder] = Vec::from_iter(bytecode.rsplitn(3, |&byte| byte == b'/'))[..] else {
        return None;
    };
    let module = name.strip_suffix(b".pyc")?.split(|&byte| byte == b'.').next()?;
    Some([folder, b"/", module, b".py"].concat())
}

fn own(look: Look) -> Use {
    Use { look, is_childs: false }
}

fn note(path: &[u8], look: Look, is_childs: bool) {
    let path = if places::is_bytecode(path) { source_of(path) } else { Some(path.to_vec()) };
    if let Some(path) = path.filter(|path| is_software(path) && !(is_childs && is_agents(path))) {
        note_installed(&path, Use { look, is_childs });
    }
}

/// The program is about to use `path`.
pub(super) fn note_look(path: &[u8], look: Look) {
    note(path, look, false);
}

/// It is about to open a file that is on its machine alone, outside the installed folders.
pub(super) fn note_outside(path: &[u8]) {
    note_installed(path, own(Look::Contents));
}

/// Notes what only the supervisor has seen.
pub(crate) fn note_supervised() {
    crate::supervisor::take_entries(READS, |entries| {
        for (how, path) in entries.into_iter().filter_map(<[u8]>::split_first) {
            let is_folder = || marked::stat(path).is_ok_and(|it| it.st_mode & libc::S_IFMT == libc::S_IFDIR);
            let look = match *how {
                OPENED if is_folder() => Look::Listing,
                OPENED => Look::Contents,
                READ_LINK => Look::Link,
                _ => Look::Status,
            };
            note(path, look, true);
        }
    });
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
        is_software(path).then(|| note_installed(path, own(Look::Code)));
        let is_new =
            |mut all: MutexGuard<BTreeMap<_, _>>| !all.contains_key(path) && all.insert(path.clone(), false).is_none();
        if path.contains(&b'/') && SERVED.try_lock().is_ok_and(is_new) {
            let folder = if path.starts_with(b"/") { Ok(Default::default()) } else { rustix::process::getcwd([]) };
            let path = places::tidy(&[folder.unwrap_or_default().as_bytes(), b"/", path].concat());
            PLACES.is_workspace(&path).then(|| note_installed(&path, own(Look::Code)));
        }
    }
}

/// What a script starts is in no fingerprint, wherever it lies.
pub(crate) fn note_scripts_program(is_kept: bool) {
    let paths = loaded::paths().into_iter().chain((!is_kept).then(own_program));
    let absolute = paths.filter_map(|path| std::path::absolute(OsStr::from_bytes(&path)).ok());
    let absolute = absolute.map(|path| path.into_os_string().into_vec());
    absolute.filter(|path| !is_agents(path)).for_each(|path| note_installed(&path, own(Look::Code)));
}
