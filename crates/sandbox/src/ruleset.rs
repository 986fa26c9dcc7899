//! A policy as a Landlock ruleset, which also keeps a process from tracing or signalling any outside its sandbox.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use landlock::{ABI, Access as _, AccessFs, BitFlags, PathBeneath, Ruleset, RulesetAttr, RulesetCreatedAttr, Scope};
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags};
use rustix::io::Errno;

use crate::defaults::TEMPORARY;
use crate::policy::{Access, resolved};

/// An older kernel enforces the part that it knows.
const LATEST: ABI = ABI::V9;
/// Where libc asks for the names of users and hosts.
const NAME_SERVICES: [&str; 4] = ["/run/nscd", "/run/systemd/resolve", "/run/systemd/userdb", "/var/lib/sss/pipes"];

/// None if the kernel has no Landlock. Unless hidden paths are `covered` by mounts, the rules go round them.
/// Nothing can be made directly in the `homes`, and no later entry of the `unlisted` ones can be read.
pub(crate) fn build(
    rules: &BTreeMap<PathBuf, Access>,
    homes: &[&Path],
    unlisted: &[&Path],
    covered: bool,
) -> io::Result<Option<OwnedFd>> {
    let mut allowed = Vec::from(NAME_SERVICES.map(|path| (PathBuf::from(path), AccessFs::ResolveUnix.into())));
    let temporary = resolved(&std::env::temp_dir());
    let has_hidden = |path: &Path| {
        let mut beneath = rules.range(path.to_owned()..).take_while(|(rule, _)| rule.starts_with(path));
        unlisted.iter().any(|home| home.starts_with(path)) || !covered && beneath.any(|(_, it)| *it == Access::Hidden)
    };
    for (path, access) in rules {
        match access {
            Access::Hidden => {}
            Access::Read => allow_around_hidden(path, rules, &has_hidden, &mut allowed),
            Access::Write => {
                let mut rights = AccessFs::from_all(LATEST) & !(AccessFs::MakeBlock | AccessFs::MakeChar);
                // A server with its socket there, such as tmux, would run anything.
                if TEMPORARY.iter().any(|folder| path.starts_with(folder))
                    || *path == temporary
                    || path == Path::new("/dev")
                {
                    rights.remove(AccessFs::ResolveUnix);
                }
                allow_around_homes(path, rights, homes, rules, &mut allowed);
            }
        }
    }
    // A ruleset of their own for these would forbid moving or linking a file into another folder.
    let scopes = Scope::Signal | Scope::AbstractUnixSocket;
    let handled = Ruleset::default().handle_access(AccessFs::from_all(LATEST)).and_then(|it| it.scope(scopes));
    let mut ruleset = handled.and_then(Ruleset::create).map_err(io::Error::other)?;
    for (path, rights) in allowed {
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        // A rule's path had no link, but a job can put one on the way to a rank's temporary folder.
        let opened = match rustix::fs::openat2(CWD, &path, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS) {
            Err(Errno::NOSYS | Errno::PERM) => rustix::fs::open(&path, flags, Mode::empty()),
            opened => opened,
        };
        let Ok(file) = opened else {
            continue;
        };
        // The crate drops the rights that only a folder can have.
        ruleset = ruleset.add_rule(PathBeneath::new(file, rights)).map_err(io::Error::other)?;
    }
    Ok(ruleset.into())
}

fn allow_around_homes(
    path: &Path,
    rights: BitFlags<AccessFs>,
    homes: &[&Path],
    rules: &BTreeMap<PathBuf, Access>,
    all: &mut Vec<(PathBuf, BitFlags<AccessFs>)>,
) {
    use AccessFs::{MakeDir, MakeFifo, MakeReg, MakeSock, MakeSym};
    if !homes.iter().any(|home| home.starts_with(path)) {
        return all.push((path.into(), rights));
    }
    all.push((path.into(), rights & !(MakeDir | MakeFifo | MakeReg | MakeSock | MakeSym)));
    let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
    let folders = entries.filter(|entry| entry.file_type().is_ok_and(|it| it.is_dir())).map(|entry| entry.path());
    for folder in folders.filter(|folder| !rules.contains_key(folder)) {
        allow_around_homes(&folder, rights, homes, rules, all);
    }
}

fn allow_around_hidden(
    path: &Path,
    rules: &BTreeMap<PathBuf, Access>,
    has_hidden: &dyn Fn(&Path) -> bool,
    all: &mut Vec<(PathBuf, BitFlags<AccessFs>)>,
) {
    if !has_hidden(path) {
        return all.push((path.into(), AccessFs::from_read(LATEST)));
    }
    all.push((path.into(), AccessFs::ReadDir.into()));
    let entries = std::fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
    for entry in entries.filter(|entry| !rules.contains_key(entry) && !entry.is_symlink()) {
        allow_around_hidden(&entry, rules, has_hidden, all);
    }
}

/// Only makes a system call. The thread must already be unable to gain privileges.
pub(crate) fn enter(ruleset: &OwnedFd) -> io::Result<()> {
    // SAFETY: the call takes no pointer.
    match unsafe { libc::syscall(libc::SYS_landlock_restrict_self, ruleset.as_raw_fd(), 0) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
