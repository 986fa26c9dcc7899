//! Which access each path has. All paths here are absolute and free of symbolic links.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::DirEntry;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::Access as Permission;
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

use crate::data_folders::{cover_for, data_folders_in_use, is_data_folder};
use crate::defaults::LOCAL_POOL_PREFIX;
use crate::private_files::{PrivateFiles, PrivatePaths, Searches};
use crate::system_v::SystemV;
use crate::temporary::OwnFolders;

/// How the names of Holdfast's own files begin. They are hidden wherever they lie.
pub const OWN_PREFIX: &str = ".holdfast-";

/// In the user's folder of jobs, a folder of links to all jobs' records, and to the data folders that launchers have seen
/// in use. A sandbox can cover only what it knows of.
pub const RECORD_LINKS: &str = "records";

/// Nobody launches a job in these.
const SYSTEM: [&str; 7] = ["/dev", "/etc", "/nix", "/proc", "/run", "/sys", "/usr"];

/// What may be done to a path and to all that is beneath it. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub enum Access {
    Hidden,
    Read,
    Write,
}

/// What one job gets beyond the defaults, or is denied. The paths were [`resolved`] at its launch and never are again,
/// since the job may have put links in their places.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Grants(#[serde(with = "crate::path_bytes")] pub Vec<(PathBuf, Access)>);

impl Grants {
    /// Hides `secret`, and takes back all that has been granted in it.
    pub fn hide(&mut self, secret: &Path) {
        let secret = resolved(secret);
        // What is hidden in it stays so, since the job's directory may yet be granted there.
        self.0.retain(|(path, access)| *access == Access::Hidden || !path.starts_with(&secret));
        self.0.push((secret, Access::Hidden));
    }
}

/// The longest rule that covers a path decides.
#[derive(Clone, Debug)]
pub struct Policy {
    /// Has the root. In this order a folder comes before all that is in it.
    rules: BTreeMap<PathBuf, Access>,
    /// Folders, with a prefix of the names that are hidden there, also if they appear later.
    hidden_names: Vec<(PathBuf, &'static str)>,
    secrets: Vec<PathBuf>,
    /// Folders that may have [`RECORD_LINKS`].
    hidden_folders: Vec<PathBuf>,
    pub(crate) homes: Vec<PathBuf>,
    /// Those that are not merely temporary folders.
    pub(crate) login_homes: Vec<PathBuf>,
    pub(crate) private_files: PrivateFiles,
    /// For a rank's sandboxes under `--tmp rank`.
    pub own_folders: OwnFolders,
    /// The System V objects that the job may use, unless it may use all.
    pub system_v: Option<SystemV>,
    /// It may run where the kernel has no means to confine it.
    pub(crate) allows_unconfined: bool,
    /// It may run what cannot be supervised or traced.
    pub allows_unsupervised: bool,
    /// The library that has a supervised command retry the calls that signals interrupt.
    pub retry_library: Option<PathBuf>,
}

/// `path` without links or dots, as far as it exists.
pub fn resolved(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    path.canonicalize().unwrap_or_else(|_| match (path.parent(), path.file_name()) {
        (Some(folder), Some(name)) => resolved(folder).join(name),
        _ => path.clone(),
    })
}

impl Policy {
    /// The same access everywhere.
    pub fn uniform(access: Access) -> Policy {
        Policy {
            rules: [("/".into(), access)].into(),
            hidden_names: Vec::new(),
            secrets: Vec::new(),
            hidden_folders: Vec::new(),
            homes: Vec::new(),
            login_homes: Vec::new(),
            private_files: PrivateFiles::default(),
            own_folders: OwnFolders::default(),
            system_v: None,
            allows_unconfined: false,
            allows_unsupervised: false,
            retry_library: None,
        }
    }

    /// The same, with the `searches` of the job's other policies.
    pub fn sharing(mut self, searches: &Searches) -> Policy {
        self.private_files.searches = searches.clone();
        self
    }

    /// Gives `path` at least this access. Narrower rules stay.
    pub fn allow(&mut self, path: &Path, access: Access) {
        if self.access(path) < access {
            self.rules.insert(path.into(), access);
        }
        self.private_files.granted.insert(path.into());
    }

    /// Gives `path` at most this access. Narrower rules stay.
    pub fn restrict(&mut self, path: &Path, access: Access) {
        // What only its mode hides needs the rule, or a later grant of its folder would open it.
        if self.access_by_name(path) > access {
            self.rules.insert(path.into(), access);
        }
    }

    /// The same, with nothing writable.
    pub fn read_only(mut self) -> Policy {
        self.rules.values_mut().for_each(|access| *access = Access::Read.min(*access));
        self
    }

    /// Hides `path` by a rule of its own. Narrower rules stay.
    pub(crate) fn hide(&mut self, path: &Path) {
        self.rules.insert(path.into(), Access::Hidden);
        self.hidden_folders.push(path.into());
    }

    /// Whether `path` leads through a link that a job could have made: one with this policy, or one that was launched elsewhere.
    pub fn has_writable_link(&self, path: &Path) -> bool {
        // A last slash would have the link followed. Links that lead nowhere are left out, since they may be a loop.
        let path = PathBuf::from_iter(path.components());
        path.ancestors().filter(|link| link.exists()).any(|link| {
            let Some((text, folder)) = link.read_link().ok().zip(link.parent().map(resolved)) else { return false };
            self.access(&folder) == Access::Write
                || self.may_be_another_jobs(link, &folder)
                || self.has_writable_link(&folder.join(text))
        })
    }

    /// Any `folder` may have been a job's directory. A `link` that stays in it gives that job nothing new.
    fn may_be_another_jobs(&self, link: &Path, folder: &Path) -> bool {
        let is_hidden = |inner: &Path| inner.as_os_str().as_bytes().starts_with(b".");
        // A job that may write a home folder itself needs no link to get the account.
        let is_the_users = |home: &PathBuf| home.starts_with(folder) || folder.strip_prefix(home).is_ok_and(is_hidden);
        let is_the_systems = folder.parent().is_none()
            || SYSTEM.iter().any(|it| folder.starts_with(it))
            || !geteuid().is_root() && link.symlink_metadata().is_ok_and(|it| it.uid() == 0);
        !is_the_systems && !self.homes.iter().any(is_the_users) && !resolved(link).starts_with(folder)
    }

    /// Whether a rule hides just this path. A job's commands cannot have made it, as they can one with a hidden name.
    pub fn hides_by_rule(&self, path: &Path) -> bool {
        self.rules.get(path) == Some(&Access::Hidden)
    }

    /// Hides all of `path`, whatever has been granted in it.
    pub fn hide_secret(&mut self, path: &Path) {
        self.rules.retain(|rule, _| !rule.starts_with(path) || rule.parent().is_none());
        self.rules.insert(path.into(), Access::Hidden);
        self.secrets.push(path.into());
    }

    pub(crate) fn hide_names(&mut self, folder: &Path, prefix: &'static str) {
        self.hidden_names.push((folder.into(), prefix));
    }

    /// What may be done to `path`.
    pub fn access(&self, path: &Path) -> Access {
        match self.access_by_name(path) {
            Access::Read if self.private_files.includes(path) => Access::Hidden,
            access => access,
        }
    }

    fn access_by_name(&self, path: &Path) -> Access {
        let is_hidden = |at: &Path| self.has_hidden_name(at) || is_data_folder(at);
        let decides = |at: &Path| self.rules.get(at).copied().or_else(|| is_hidden(at).then_some(Access::Hidden));
        path.ancestors().find_map(decides).unwrap_or(Access::Hidden)
    }

    /// The paths from which on the job may write.
    pub fn writable(&self) -> impl Iterator<Item = &Path> {
        self.rules.iter().filter(|(_, access)| **access == Access::Write).map(|(path, _)| path.as_path())
    }

    fn has_hidden_name(&self, path: &Path) -> bool {
        let Some((parent, name)) = path.parent().zip(path.file_name()) else { return false };
        let user_of_pools = name.to_str().and_then(|it| it.strip_prefix(LOCAL_POOL_PREFIX)?.parse::<u32>().ok());
        name.as_bytes().starts_with(OWN_PREFIX.as_bytes())
            || user_of_pools.is_some_and(|user| user == geteuid().as_raw())
            || self
                .hidden_names
                .iter()
                .any(|(folder, prefix)| name.as_bytes().starts_with(prefix.as_bytes()) && folder == parent)
    }

    /// Whether some rule is for `path` or for something in it. Rules go by name, so such a path must not be moved or
    /// replaced; and since it may be on the way to something allowed, its attributes are no secret.
    pub fn leads_to_rule(&self, path: &Path) -> bool {
        let folders = self.hidden_names.iter().map(|(folder, _)| folder);
        self.rules.keys().chain(folders).any(|rule| rule.starts_with(path))
    }

    /// Why `path` does not have the access that is `wanted`, and what would give it that. Follows "rank 3 ".
    pub fn refusal(&self, path: &Path, wanted: Access) -> String {
        let name = path.display();
        let folder = path.parent().filter(|folder| !path.is_dir() && self.access(folder) == self.access(path));
        match wanted {
            _ if self.secrets.iter().any(|secret| path.starts_with(secret)) => {
                format!("may not use {name}, which is Holdfast's own; no option allows that")
            }
            _ if path.ancestors().any(is_data_folder) => {
                format!("may not use {name}, which is in an agent's data folder")
            }
            Access::Write => format!(
                "may not write {name}, which is not among the job's files; to allow that, run it with `--allow-write {}`",
                folder.unwrap_or(path).display()
            ),
            _ => format!("may not read {name}, which is private; to allow that, run it with `--allow-read {name}`"),
        }
    }

    /// Searches the home folders now. Returns what the pool's machines should not search for again.
    pub fn search_homes(&self) -> io::Result<PrivatePaths> {
        self.private_paths().map(|_| self.private_files.searches.networked())
    }

    fn private_paths(&self) -> io::Result<Vec<PathBuf>> {
        let mut found = Vec::new();
        for home in self.private_files.homes.iter().filter(|home| self.access(home) == Access::Read) {
            let is_decided =
                |it: &Path| self.rules.contains_key(it) || it.parent() == Some(home) && self.has_hidden_name(it);
            found.extend(self.private_files.find(home, &is_decided)?);
        }
        Ok(found)
    }

    /// The hidden names and the data folders that are there now. A rule of its own decides for a data folder that has one.
    fn own_paths(&self, data_folders: Vec<PathBuf>) -> io::Result<BTreeSet<PathBuf>> {
        let mut seen = data_folders;
        for folder in BTreeSet::from_iter(self.hidden_names.iter().map(|(folder, _)| folder)) {
            let may_be_own = |entry: &DirEntry| {
                let path = entry.path();
                self.has_hidden_name(&path) || entry.file_type().is_ok_and(|it| it.is_dir()) && is_data_folder(&path)
            };
            seen.extend(entries(folder)?.into_iter().filter(may_be_own).map(|entry| entry.path()));
        }
        for links in self.hidden_folders.iter().map(|folder| folder.join(RECORD_LINKS)).filter(|it| it.is_dir()) {
            seen.extend(entries(&links)?.into_iter().flat_map(|link| link.path().canonicalize()));
        }
        let unruled = seen.iter().filter(|path| !self.rules.contains_key(*path));
        let covered =
            unruled.filter_map(|path| if self.has_hidden_name(path) { Some(&**path) } else { cover_for(path) });
        Ok(covered.map(Path::to_owned).collect())
    }

    /// The rules for what exists now, all that is private included, and for the writable folders that lead to them.
    pub(crate) fn existing_rules(&self) -> io::Result<BTreeMap<PathBuf, Access>> {
        self.rules_with(data_folders_in_use()?)
    }

    /// The same, if the running agents have these `data_folders`.
    pub(crate) fn rules_with(&self, data_folders: Vec<PathBuf>) -> io::Result<BTreeMap<PathBuf, Access>> {
        let (mut covered, private, files) = (self.own_paths(data_folders)?, self.private_paths()?, &self.private_files);
        // The search may have been made for another of the job's policies.
        let is_unwanted = |it: &&PathBuf| !files.is_granted(it) && !files.is_in_use(it) && it.is_dir();
        covered.extend(private.iter().filter(is_unwanted).cloned());
        let access = |path: &Path| if covered.contains(path) { Access::Hidden } else { self.access(path) };
        // The folders round these may have been closed since they were granted.
        let granted = self.private_files.granted.iter().filter(|path| self.access(path) == Access::Read);
        let known = self.rules.keys().chain(&covered).chain(granted).cloned();
        let mut rules = BTreeMap::new();
        for path in BTreeSet::from_iter(known.chain(private)) {
            let narrows = path.parent().is_some_and(|folder| access(&path) < access(folder));
            let real = if narrows { unless_absent(&path, path.canonicalize())? } else { path.canonicalize().ok() };
            if real.as_ref() == Some(&path) {
                let is_movable = |folder: &&Path| folder.parent().is_some_and(|it| access(it) == Access::Write);
                let pinned = path.ancestors().filter(is_movable).chain([&*path]);
                rules.extend(pinned.map(|path| (path.to_owned(), access(path))));
            }
        }
        Ok(rules)
    }

    /// The private places that lie in a writable folder.
    pub(crate) fn private_in_writable(&self) -> io::Result<Vec<PathBuf>> {
        let is_exposed = |path: &Path| path.ancestors().any(|folder| self.access(folder) == Access::Write);
        let hidden = self.existing_rules()?.into_iter().filter(|(_, access)| *access == Access::Hidden);
        Ok(hidden.map(|(path, _)| path).filter(|path| is_exposed(path)).collect())
    }
}

/// What is in `folder`, if that exists for this user.
pub(crate) fn entries(folder: &Path) -> io::Result<Vec<DirEntry>> {
    unless_absent(folder, std::fs::read_dir(folder).and_then(Iterator::collect)).map(Option::unwrap_or_default)
}

/// None if there is nothing at `path` that a job could reach. What merely cannot be seen now is an error, since it would
/// go unhidden: a job can close a folder of this user's, and open it again from inside the sandbox.
pub(crate) fn unless_absent<T>(path: &Path, found: io::Result<T>) -> io::Result<Option<T>> {
    let is_barred_by_another = || {
        let last = path.ancestors().find_map(|folder| Some((folder, folder.metadata().ok()?)));
        // If it lets this user through, then what was in the way has been opened meanwhile.
        let needed =
            |folder| if folder == path { Permission::READ_OK | Permission::EXEC_OK } else { Permission::EXEC_OK };
        last.is_some_and(|(folder, it)| {
            it.uid() != geteuid().as_raw() && rustix::fs::access(folder, needed(folder)).is_err()
        })
    };
    found.map(Some).or_else(|error| match error.raw_os_error() {
        Some(libc::ENOENT | libc::ENOTDIR | libc::ELOOP | libc::ENAMETOOLONG) => Ok(None),
        Some(libc::EACCES) if is_barred_by_another() => Ok(None),
        _ => Err(io::Error::other(format!("cannot tell what to hide at {}: {error}", path.display()))),
    })
}

#[cfg(test)]
mod tests {
    use super::Access::{Hidden, Read, Write};
    use super::*;

    #[test]
    fn the_longest_rule_decides_but_no_grant_opens_a_secret() {
        let mut policy = Policy::uniform(Read);
        policy.hide_names("/home/a".as_ref(), ".");
        policy.allow("/home/a".as_ref(), Write);
        policy.allow("/home/a/.local/lib".as_ref(), Read);
        policy.allow("/home/a/bin".as_ref(), Read);
        policy.allow("/home/a/disk/parcels".as_ref(), Write);
        policy.hide_secret("/home/a/disk".as_ref());
        for (path, access) in [
            ("/home/ab", Read),
            ("/home/a/bin/tool", Write),
            ("/home/a/run/.stamp", Write),
            ("/home/a/.ssh/config", Hidden),
            ("/home/a/.local/lib/x.so", Read),
            ("/home/a/.local/share", Hidden),
            ("/home/a/disk/parcels/1", Hidden),
            ("relative", Hidden),
        ] {
            assert_eq!(policy.access(path.as_ref()), access, "{path}");
        }
    }

    #[test]
    fn the_search_enters_no_hidden_folder_and_covers_a_folder_of_private_files_once() {
        use std::os::unix::fs::PermissionsExt;
        let folder = tempfile::tempdir().unwrap();
        let home = resolved(folder.path());
        let make = |name: &str, mode| {
            let path = home.join(name);
            std::fs::create_dir_all(path.parent().unwrap()).and_then(|()| std::fs::write(&path, "")).unwrap();
            for it in path.ancestors().take_while(|it| *it != home) {
                std::fs::set_permissions(it, PermissionsExt::from_mode(if it == path { mode } else { 0o755 })).unwrap();
            }
        };
        [".cache/key", "data/key"].iter().for_each(|name| make(name, 0o600));
        (0..200).for_each(|number| make(&format!("data/many/{}/{number}", number % 4), 0o600));
        make("data/grid", 0o644);
        let mut policy = Policy::uniform(Read);
        policy.hide_names(&home, ".");
        policy.private_files.homes.push(home.clone());
        assert_eq!(policy.private_paths().unwrap(), ["data/key", "data/many"].map(|it| home.join(it)));
        let rules = policy.existing_rules().unwrap();
        assert!([".cache", "data/key", "data/many"].iter().all(|it| rules[&home.join(it)] == Hidden));
    }

    #[test]
    fn the_root_cannot_be_hidden() {
        assert!(Policy::new(&Grants(vec![("/".into(), Hidden)]), &[]).is_err());
    }
}
