//! What the temporary folders mean to a job. Under another MPI that depends on how the ranks are placed, so only the user can say.

use std::collections::BTreeSet;
use std::ffi::{CStr, CString};
use std::fs::File;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, Mode, OFlags, ResolveFlags};
use rustix::io::Result;
use rustix::mount::{MoveMountFlags, move_mount};
use serde::{Deserialize, Serialize};

use crate::defaults::TEMPORARY;
use crate::mounts::{copy, text};

/// The value of `--tmp`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Tmp {
    /// All ranks have the launcher's folders, as on one node.
    Shared,
    /// Each rank has folders of its own, as on a node each.
    Rank,
}

/// A job's temporary folders.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TemporaryFolders {
    /// What the user has said, if anything.
    pub declared: Option<Tmp>,
    /// Tells the job from all others, under any launcher.
    pub id: u64,
    /// What lies in them but is not temporary: the job's directories, its software, and what an option allows.
    #[serde(with = "crate::path_bytes")]
    pub lasting: BTreeSet<PathBuf>,
}

impl TemporaryFolders {
    /// Of the `lasting` paths it keeps those that matter.
    pub fn new(declared: Option<Tmp>, id: u64, lasting: impl Iterator<Item = PathBuf>) -> TemporaryFolders {
        let lasting = lasting.filter(|path| TEMPORARY.iter().any(|root| path.starts_with(root))).collect();
        TemporaryFolders { declared, id, lasting }
    }

    /// The folders themselves.
    pub fn roots(&self) -> impl Iterator<Item = &'static Path> {
        TEMPORARY
            .into_iter()
            .filter_map(|root| self.root_of(root.as_ref()))
            .filter(|it| it.is_dir() && !it.is_symlink())
    }

    /// The one that has `path` in it, if that is temporary.
    pub fn root_of(&self, path: &Path) -> Option<&'static Path> {
        let root = TEMPORARY.into_iter().map(Path::new).find(|root| path.starts_with(root))?;
        (!self.lasting.iter().any(|it| path.starts_with(it))).then_some(root)
    }

    /// Lets the job's machines tell whether they have this very `root`, for as long as the file is open. It is a lock on one byte.
    pub fn mark(&self, root: &Path) -> Option<File> {
        self.lock(root, libc::F_OFD_SETLK, libc::F_RDLCK).map(|it| it.0)
    }

    /// Whether the job's launcher has done so.
    pub fn is_marked(&self, root: &Path) -> bool {
        self.lock(root, libc::F_OFD_GETLK, libc::F_WRLCK).is_some_and(|it| it.1 != libc::F_UNLCK)
    }

    fn lock(&self, root: &Path, command: libc::c_int, kind: libc::c_int) -> Option<(File, libc::c_int)> {
        // The bytes below that bit are for `NameLocks`.
        let (folder, byte) = (File::open(root).ok()?, (1 << 62 | self.id >> 3) as i64);
        let kind = crate::name_locks::lock_bytes(&folder, byte..byte + 1, command, kind)?;
        Some((folder, kind))
    }

    /// Under `--tmp rank`, the folder in `root` that holds the ranks' own.
    pub fn of_job(&self, root: &Path) -> PathBuf {
        root.join(format!("holdfast-tmp-{:016x}", self.id))
    }

    /// Under `--tmp rank`, what `rank` has in place of `root`.
    pub fn of_rank(&self, root: &Path, rank: u32) -> PathBuf {
        self.of_job(root).join(rank.to_string())
    }
}

/// What a sandbox has in place of the temporary folders.
#[derive(Clone, Debug, Default)]
pub struct OwnFolders {
    /// Each temporary folder, and the folder that takes its place.
    pub places: Vec<(&'static Path, PathBuf)>,
    /// Subfolders to make there, with all on the way to them.
    pub made: BTreeSet<PathBuf>,
    /// What stays where it is.
    pub lasting: BTreeSet<PathBuf>,
}

impl OwnFolders {
    /// Where a `name` of the sandbox's lies outside it.
    pub fn place_of(&self, name: &Path) -> PathBuf {
        let moved = self.places.iter().find_map(|(root, place)| Some(place.join(name.strip_prefix(root).ok()?)));
        moved.filter(|_| !self.lasting.iter().any(|it| name.starts_with(it))).unwrap_or_else(|| name.into())
    }
}

struct Bind {
    from: CString,
    to: CString,
    is_folder: bool,
    /// The folders to make on the way, and then the place itself.
    missing: Vec<CString>,
    tree: Option<OwnedFd>,
}

/// The mounts for [`OwnFolders`]. They come after all others and take those along, so they uncover nothing.
pub(crate) struct Binds {
    binds: Vec<Bind>,
    made: Vec<CString>,
}

impl Binds {
    pub fn plan(own: &OwnFolders) -> Binds {
        let bind = |from: &Path, to: &Path, missing| Bind {
            from: text(from),
            to: text(to),
            is_folder: from.is_dir(),
            missing,
            tree: None,
        };
        let is_outermost = |path: &&PathBuf| !path.ancestors().skip(1).any(|it| own.lasting.contains(it));
        let mut binds = Vec::new();
        for (root, place) in &own.places {
            binds.push(bind(place, root, Vec::new()));
            for path in own.lasting.iter().filter(is_outermost).filter(|it| it.starts_with(root) && it.exists()) {
                let mut missing = Vec::from_iter(path.ancestors().take_while(|it| it != root).map(text));
                missing.reverse();
                binds.push(bind(path, path, missing));
            }
        }
        Binds { binds, made: own.made.iter().map(|path| text(path)).collect() }
    }

    /// Only makes system calls.
    pub fn enter(&mut self) -> Result<()> {
        for bind in &mut self.binds {
            bind.tree = Some(copy(open_exactly(&bind.from)?, c"", 0)?);
        }
        for Bind { to, is_folder, missing, tree, .. } in &mut self.binds {
            for path in missing {
                // If one cannot be made, or is a link, it is not opened.
                let _ = match *is_folder || path != to {
                    true => rustix::fs::mkdir(&*path, Mode::RWXU),
                    false => rustix::fs::open(&*path, OFlags::CREATE | OFlags::EXCL, Mode::empty()).map(drop),
                };
                open_exactly(path)?;
            }
            let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH;
            tree.take().map_or(Ok(()), |tree| move_mount(tree, c"", open_exactly(to)?, c"", flags))?;
        }
        // None is made through a link that has taken an earlier one's place.
        let _ = self
            .made
            .iter()
            .try_for_each(|path| rustix::fs::mkdir(path, Mode::RWXU).or_else(|_| open_exactly(path).map(drop)));
        Ok(())
    }
}

/// Any job may have put a link in a temporary folder.
fn open_exactly(path: &CStr) -> Result<OwnedFd> {
    rustix::fs::openat2(CWD, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty(), ResolveFlags::NO_SYMLINKS)
}
