//! The policy of a job that asks for nothing: it writes temporary files, and reads all that is not private.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, OsStr, OsString};
use std::fs::DirEntry;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use crate::policy::{Access, Grants, OWN_PREFIX, Policy, entries, resolved, unless_absent};
use crate::private_files::{is_closed, unless_unreadable};
use crate::process::{Support, UNCONFINED_GRANT};
use crate::system_v::{SYSTEM_V_GRANT, SystemV};

/// How the folder of a local pool begins, which holds that pool's secret; and so does the parent of a user's pools.
pub const LOCAL_POOL_PREFIX: &str = "holdfast-pool-";

/// In the user's folder of jobs, a folder of links to all that `--hide` has named.
pub const HIDE_LINKS: &str = "hidden";

pub(crate) const TEMPORARY: [&str; 3] = ["/tmp", "/var/tmp", "/dev/shm"];
/// Credentials, and sockets that act as the user, which programs leave in temporary folders.
const PRIVATE_TEMPORARY: [&str; 6] = [LOCAL_POOL_PREFIX, "ssh-", "krb5cc", "x509up", "tmux-", ".X11-unix"];
const PRIVATE: [&str; 17] = [
    "/dev/kmsg",
    "/dev/mem",
    "/dev/pts",
    "/etc/gshadow",
    "/etc/holdfast",
    "/etc/shadow",
    "/etc/shadow-",
    "/etc/ssh",
    "/etc/ssl/private",
    "/proc/kcore",
    "/run/credentials",
    "/run/dbus",
    "/run/docker.sock",
    "/run/secrets",
    "/run/systemd/private",
    "/run/user",
    "/var/lib/holdfast",
];
/// How the names of consoles, their screens and serial lines begin in `/dev`.
const TERMINALS: [&str; 4] = ["console", "hvc", "tty", "vcs"];
/// Keepers of dotfiles fill these with links to the keys.
const KEYS_AT_HOME: [&str; 4] = [".aws", ".gnupg", ".kube", ".ssh"];
/// Where package managers install software among the hidden files of a home folder.
const SOFTWARE_AT_HOME: [&str; 11] = [
    ".cache/pypoetry/virtualenvs",
    ".conda/envs",
    ".julia/artifacts",
    ".local/bin",
    ".local/lib",
    ".local/lib64",
    ".local/share/uv/python",
    ".local/share/virtualenvs",
    ".pyenv",
    ".venv",
    ".virtualenvs",
];

impl Policy {
    /// A job's policy on this machine and as this user. No grant opens the `secrets`.
    pub fn new(grants: &Grants, secrets: &[PathBuf]) -> io::Result<Policy> {
        let mut policy = Policy::uniform(Access::Read);
        // The kernel has its own rules for these, but would let root change its settings and read the disks.
        ["/dev", "/proc"].iter().for_each(|path| policy.allow(path.as_ref(), Access::Write));
        ["/proc/sys", "/proc/sysrq-trigger"].iter().for_each(|path| policy.restrict(path.as_ref(), Access::Read));
        let devices = entries("/dev".as_ref())?.into_iter().filter(is_private_device);
        let private = PRIVATE.iter().map(|path| resolved(path.as_ref())).chain(devices.map(|it| it.path()));
        private.for_each(|path| policy.restrict(&path, Access::Hidden));

        let temporary = TEMPORARY.map(PathBuf::from).into_iter().chain([std::env::temp_dir()]);
        let temporary: Vec<_> = temporary.map(|folder| resolved(&folder)).collect();
        for folder in &temporary {
            policy.allow(folder, Access::Write);
            policy.hide_names(folder, OWN_PREFIX);
            PRIVATE_TEMPORARY.iter().for_each(|prefix| policy.hide_names(folder, prefix));
        }
        let writable = grants.0.iter().filter(|(_, access)| *access == Access::Write).map(|(path, _)| path.clone());
        policy.private_files.in_use = writable.chain(std::env::current_exe()).collect();
        // The account's own is where `ssh` looks.
        let account = account_home()?;
        policy.homes = std::env::home_dir().map(|home| resolved(&home)).into_iter().chain(account.clone()).collect();
        policy.homes.dedup();
        let is_everyones = |home: &Path| temporary[..TEMPORARY.len()].iter().any(|folder| folder == home);
        let stands_in =
            |home: &PathBuf| is_everyones(home) || temporary.contains(home) && Some(home) != account.as_ref();
        policy.login_homes = policy.homes.iter().filter(|home| !stands_in(home)).cloned().collect();
        for home in policy.homes.clone() {
            if !temporary.contains(&home) {
                policy.restrict(&home, Access::Read);
            }
            policy.hide_private_files(&home, grants)?;
        }
        // Outer folders first, and of two grants for one path the wider last.
        for (path, access) in BTreeSet::from_iter(&grants.0) {
            match access {
                // No mount covers the root, and those beneath it would be left out as needless.
                Access::Hidden if path.parent().is_none() => return Err(io::Error::other("all of / cannot be hidden")),
                Access::Hidden => policy.hide(path),
                Access::Read => policy.allow(path, Access::Read),
                Access::Write => {
                    policy.allow(path, Access::Write);
                    policy.hide_names(path, OWN_PREFIX);
                }
            }
        }
        policy.system_v = (!grants.0.contains(&(SYSTEM_V_GRANT.into(), Access::Write))).then(SystemV::default);
        policy.allows_unconfined = grants.0.contains(&(UNCONFINED_GRANT.into(), Access::Write));
        secrets.iter().for_each(|secret| policy.hide_secret(&resolved(secret)));
        Ok(policy)
    }

    /// The home folders in which the job may write, but for temporary folders that stand in for one.
    pub fn writable_homes(&self) -> impl Iterator<Item = &Path> {
        self.login_homes.iter().map(PathBuf::as_path).filter(|it| self.access(it) == Access::Write)
    }

    /// Whether a sandbox may lack the right to make `path`. Landlock cannot except a name, such as `.bash_login`, from a
    /// folder. So that right is withheld in a writable home folder and in those round it, whose rights it would inherit.
    pub fn withholds_making(&self, path: &Path) -> bool {
        self.writable_homes().any(|home| self.writable().any(|it| home.starts_with(it) && path.starts_with(it)))
    }

    /// A warning if the job may write in a home folder itself, where its sandboxes are refused new names.
    pub fn guarded_home(&self) -> Option<String> {
        let home = self.writable_homes().next().filter(|_| Support::here().is_ok_and(|it| it.landlock))?;
        Some(format!(
            "the job may write in {}, where it is refused new hidden files; give it a directory of its own",
            home.display()
        ))
    }

    /// A warning if the job may write in a home folder itself, and the kernel cannot refuse a new name there.
    pub fn exposed_home(&self) -> Option<String> {
        let home =
            self.homes.iter().find(|home| self.access(home) == Access::Write && self.guarded_home().is_none())?;
        Some(format!(
            "the job may write in {}, so its commands can make hidden files there that a shell would run; give it a \
             directory of its own",
            home.display()
        ))
    }

    /// The folder at the top of a home folder that has `directory` in it, unless that is hidden.
    pub fn project_of(&self, directory: &Path) -> Option<PathBuf> {
        let is_on_top = |it: &&Path| self.private_files.homes.iter().any(|home| Some(&**home) == it.parent());
        directory.ancestors().find(is_on_top).filter(|it| self.access(it) == Access::Read).map(Path::to_owned)
    }

    fn hide_private_files(&mut self, home: &Path, grants: &Grants) -> io::Result<()> {
        self.hide_names(home, ".");
        let is_the_jobs = grants.0.contains(&(home.into(), Access::Write));
        let (is_temporary, mut links) = (self.access(home) == Access::Write, Vec::new());
        // A user without an account may be given the root for a home.
        if !is_the_jobs && !is_temporary && home.parent().is_some() {
            self.private_files.homes.push(home.into());
        }
        for entry in entries(home)? {
            let (path, is_hidden) = (entry.path(), entry.file_name().as_bytes().starts_with(b"."));
            let Some(found) = unless_absent(&path, entry.metadata())? else { continue };
            let is_private = is_closed(&found) && (found.is_file() || !is_temporary);
            if is_private && !is_the_jobs && !self.private_files.is_in_use(&path) {
                self.restrict(&path, Access::Hidden);
            }
            // Such as a `.ssh` that is kept on another disk.
            links.extend((found.is_symlink() && is_hidden).then_some(path));
        }
        for folder in KEYS_AT_HOME {
            links.extend(entries(&home.join(folder))?.iter().map(DirEntry::path).filter(|path| path.is_symlink()));
        }
        for target in links.iter().map(|link| resolved(link)) {
            let is_shared = ["/dev", "/nix", "/opt", "/usr"].iter().any(|it| target.starts_with(it))
                || TEMPORARY.map(Path::new).contains(&&*target)
                || home.starts_with(&target);
            if !is_shared {
                self.restrict(&target, Access::Hidden);
            }
        }
        SOFTWARE_AT_HOME.iter().for_each(|folder| self.allow(&resolved(&home.join(folder)), Access::Read));
        Ok(())
    }
}

/// Where this user's records of jobs are kept, which no job can reach.
pub fn folder_of_jobs() -> Option<PathBuf> {
    let variable = |name| std::env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
    let state = || variable("XDG_STATE_HOME").or_else(|| Some(std::env::home_dir()?.join(".local/state")));
    variable("HOLDFAST_STATE_DIR").or_else(|| Some(state()?.join("holdfast")))
}

/// A disk, or a terminal that this user could open.
fn is_private_device(device: &DirEntry) -> bool {
    let (name, may) = (device.file_name(), |access| rustix::fs::access(device.path(), access).is_ok());
    let is_terminal = name != "tty" && TERMINALS.iter().any(|prefix| name.as_bytes().starts_with(prefix.as_bytes()));
    device.file_type().is_ok_and(|kind| kind.is_block_device())
        || is_terminal && (may(rustix::fs::Access::READ_OK) || may(rustix::fs::Access::WRITE_OK))
}

/// A shortage, which a job can bring about, is an error: the folder would go unguarded.
fn account_home() -> io::Result<Option<PathBuf>> {
    let (mut entry, mut text) = (std::mem::MaybeUninit::uninit(), [0; 4096]);
    let mut found = std::ptr::null_mut();
    // SAFETY: each pointer is to room of the stated size. If `found` is set it is `entry`, whose strings are in `text`.
    let account = unsafe {
        let error = libc::getpwuid_r(libc::geteuid(), entry.as_mut_ptr(), text.as_mut_ptr(), text.len(), &mut found);
        unless_unreadable(if error == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(error)) })?;
        found.as_ref().map(|found| PathBuf::from(OsStr::from_bytes(CStr::from_ptr(found.pw_dir).to_bytes())))
    };
    Ok(account.map(|home| resolved(&home)))
}

/// What must be readable, wherever it is installed, for `program` to run in `environment`. A link that an earlier job
/// could have made, as `basis` tells, implies nothing, but for the program's own.
pub fn software(program: &Path, environment: &BTreeMap<OsString, OsString>, basis: &Policy) -> Vec<PathBuf> {
    let list = |name: &str| environment.get(OsStr::new(name)).into_iter().flat_map(std::env::split_paths);
    let listed = |name| list(name).filter(|path| path.is_absolute());
    let programs = [program.to_owned(), resolved(program)].into_iter();
    let mut found: Vec<_> = listed("LD_LIBRARY_PATH").chain(listed("PYTHONPATH")).chain([resolved(program)]).collect();
    let bins = programs.filter_map(|program| Some(program.parent()?.to_owned())).filter(|it| it.ends_with("bin"));
    for bin in listed("PATH").chain(bins) {
        let is_environment = ["pyvenv.cfg", "conda-meta"].iter().any(|mark| bin.with_file_name(mark).exists());
        found.extend(bin.parent().filter(|_| is_environment).map(Path::to_owned));
        found.extend([bin.with_file_name("lib"), bin.with_file_name("lib64"), bin]);
    }
    found.iter().filter(|path| !basis.has_writable_link(path)).filter_map(|path| path.canonicalize().ok()).collect()
}
