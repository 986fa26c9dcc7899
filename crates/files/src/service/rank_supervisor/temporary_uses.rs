//! The machine's side of [`crate::service::split_folders`], for those of its temporary folders that are not the launcher's.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use libc::seccomp_notif;
use rustix::fs::OFlags;
use rustix::io::{Errno, Result};

use super::Server;
use super::later_writes::has_writer;
use crate::service::children::ChildNews;
use crate::service::guards::tree_of;
use crate::service::identity::Identity;
use crate::service::mounts::folder_identity;
use crate::service::split_folders::messages::{ChildUse, Copy, Reply, Use};
use crate::service::split_folders::path_of;
use crate::service::supervised_rank::SupervisedRank;
use crate::service::system_calls::Change;
use crate::service::tracer::is_exec;
use crate::wire::supervisor::{is_bytecode, is_shared_memory};

/// Names are as children give them.
#[derive(Default)]
pub(super) struct TemporaryUses {
    /// The folders that have proved to be the launcher's in this episode. So children need not wait there while the job has none.
    shared: Vec<&'static Path>,
    has_told: bool,
    /// What the launcher is to get at the episode's end.
    changed: BTreeSet<PathBuf>,
    /// What it has too, and so may remove.
    copies: BTreeSet<PathBuf>,
    /// How many of those it still had when it was last asked.
    lasting: usize,
}

fn bytes(path: &Path) -> &[u8] {
    path.as_os_str().as_bytes()
}

impl<Rank: SupervisedRank> Server<Rank> {
    fn is_launchers(&mut self, root: &'static Path) -> bool {
        let shared = &mut self.temporary_uses.shared;
        if !shared.contains(&root) && self.rank.temporary_folders().is_marked(root) {
            shared.push(root);
        }
        shared.contains(&root)
    }

    /// For the start of a child.
    pub(super) fn find_launchers_folders(&mut self) {
        let roots = self.rank.has_named_pool().then(|| Vec::from_iter(self.rank.temporary_folders().roots()));
        roots.into_iter().flatten().for_each(|root| _ = self.is_launchers(root));
    }

    fn agents_path(&self, name: &Path) -> PathBuf {
        OsStr::from_bytes(&self.agents_name(bytes(name))).into()
    }

    /// The name without dots and links, but for its last part, if it is one that the launcher has elsewhere.
    fn split_name(&mut self, name: &[u8]) -> Option<PathBuf> {
        (self.rank.has_named_pool() && !is_bytecode(name) && !is_shared_memory(name)).then_some(())?;
        let mut path = PathBuf::new();
        for part in Path::new(OsStr::from_bytes(name)).components() {
            if part == std::path::Component::ParentDir { _ = path.pop() } else { path.push(part) }
        }
        let root = self.rank.temporary_folders().root_of(&path).filter(|root| *root != path)?;
        (!path.starts_with(self.rank.scratch()) && !self.is_launchers(root)).then_some(())?;
        let own = self.agents_path(&path);
        (self.maker.paths.access(&own) == crate::Access::Write).then_some(path)
    }

    /// Waits for the launcher's reply, and acts on it.
    fn tell_of_use(&mut self, name: &Path, how: Use) -> Reply {
        let (path, root) = (self.agents_path(name), self.rank.temporary_folders().root_of(name));
        let (found, is_changed) = (Identity::at(&path), self.temporary_uses.changed.contains(name));
        let (has_folder, folder) =
            (path.parent().is_some_and(Path::is_dir), root.map(folder_identity).unwrap_or_default());
        let news = ChildNews::Uses(ChildUse { name: bytes(name).into(), how, found, has_folder, is_changed, folder });
        let reply = self.rank.ask_launcher(postcard::to_allocvec(&news).expect("plain data"));
        let reply: Reply = reply.and_then(|it| postcard::from_bytes(&it).ok()).unwrap_or_default();
        self.temporary_uses.has_told = true;
        for (folder, &mode) in Vec::from_iter(name.ancestors().skip(1).zip(&reply.folders)).into_iter().rev() {
            self.put_copy(folder, &Copy::Folder { mode });
        }
        for entry in &reply.entries {
            self.split_name(bytes(&name.join(path_of(entry)))).map(|entry| self.tell_of_use(&entry, Use::Look));
        }
        reply.copy.iter().for_each(|copy| self.put_copy(name, copy));
        reply
    }

    fn put_copy(&mut self, name: &Path, copy: &Copy) {
        let path = self.agents_path(name);
        if matches!(copy, Copy::Folder { .. }) && path.is_dir() {
            return;
        }
        self.temporary_uses.changed.remove(name);
        match copy.put(&path) {
            // Children have left files there that the launcher never had.
            Ok(_) | Err(Errno::NOTEMPTY) if *copy == Copy::Nothing => _ = self.temporary_uses.copies.remove(name),
            Ok(_) => _ = self.temporary_uses.copies.insert(name.into()),
            Err(error) => self.rank.stop_job(format!(
                "has a child that uses {}, of which its machine cannot take a copy: {error}. Keep that on a shared file \
                 system, as by TMPDIR",
                name.display()
            )),
        }
    }

    /// For a child's `call` that sees this name, and perhaps `opens` it. If it will find a copy, this gives [`Reply::original`],
    /// and whether that is older than any first run of the child.
    pub(super) fn before_temporary_look(
        &mut self,
        call: &seccomp_notif,
        name: &[u8],
        opens: bool,
    ) -> Option<(u64, bool)> {
        let name = self.split_name(name).filter(|_| is_exec(call) || matches!(Change::of(call), Ok(None)))?;
        let reads = opens && !super::looks::only_enters(call);
        let reply = self.tell_of_use(&name, if reads { Use::Read } else { Use::Look });
        let is_folder = self.agents_path(&name).is_dir();
        let is_old = is_folder || self.guards.first_start(call.pid).is_some_and(|start| reply.changed_at <= start);
        reply.original.filter(|_| !(is_folder && reads)).map(|it| (it, is_old))
    }

    /// For a child's `change`, with its own names.
    pub(super) fn before_temporary_change(&mut self, call: &seccomp_notif, change: &Change) -> Result<()> {
        let names = Vec::from_iter(change.names().into_iter().map(|(name, _)| self.split_name(name)));
        if let Some(name) = &names[0] {
            let exists = |server: &mut Self| {
                server.tell_of_use(name, Use::Look);
                Identity::at(server.agents_path(name)).is_some()
            };
            let how = match change {
                Change::Open(_, flags) if flags.intersects(OFlags::PATH | OFlags::DIRECTORY) => {
                    exists(self);
                    None
                }
                Change::Open(_, flags) if flags.contains(OFlags::CREATE | OFlags::EXCL) => {
                    // A program may so try a folder, and go on to another.
                    (!exists(self) && self.agents_path(name).parent().is_some_and(Path::is_dir)).then_some(Use::Replace)
                }
                Change::Open(_, flags) if !flags.contains(OFlags::CREATE) && !exists(self) => None,
                Change::Open(_, flags) if flags.contains(OFlags::TRUNC) => Some(Use::Replace),
                Change::Open(..) => Some(Use::Extend),
                Change::Truncate(..) | Change::SetMode(_) => {
                    (exists(self) && !self.agents_path(name).is_dir()).then_some(Use::Extend)
                }
                Change::Make(_) => Some(Use::Make),
                Change::Remove(_) => Some(Use::Remove),
                Change::Rename(_, to, _) => {
                    // A folder takes its files along.
                    self.agents_path(name).is_dir().then(|| self.tell_of_use(name, Use::Read));
                    Some(Use::Move(to.clone()))
                }
                Change::SetStatus(..) => None,
            };
            how.map_or(Ok(()), |how| self.tell_of_change(call, name, how))?;
        }
        if let (Change::Rename(from, ..), Some(Some(to))) = (change, names.get(1))
            && let Ok(moved) = self.agents_path(&path_of(from)).symlink_metadata()
        {
            self.tell_of_change(call, to, if moved.is_dir() { Use::Make } else { Use::Replace })?;
        }
        Ok(())
    }

    fn tell_of_change(&mut self, call: &seccomp_notif, name: &Path, how: Use) -> Result<()> {
        let keeps_bytes = matches!(how, Use::Extend | Use::Move(_));
        let reply = self.tell_of_use(name, how);
        // The launcher may have the first run's changes, and others on top of them.
        let is_newer = self.guards.first_start(call.pid).is_some_and(|start| reply.changed_at > start);
        if is_newer && keeps_bytes && matches!(&reply.copy, Some(Copy::File { bytes, .. }) if !bytes.is_empty()) {
            self.rank.refuse_replay(format!(
                "must run a child process again for a replay, but it would change {} a second time. The job is stopped, since \
                 its answer could be wrong; a command given to system() runs exactly once",
                name.display()
            ));
            return Err(Errno::STALE);
        }
        self.temporary_uses.changed.extend((reply.is_wanted && !is_newer).then(|| name.into()));
        Ok(())
    }

    /// For the rank's request by this `call`, when it has no child left or `exits`.
    pub(super) fn end_temporary_uses(&mut self, call: &seccomp_notif, exits: bool) {
        // The files in a folder go first, since it may have been removed with them.
        for name in Vec::from_iter(self.temporary_uses.changed.iter().rev().filter(|_| !exits).cloned()) {
            let path = self.agents_path(&name);
            // A wrapper lives on beside its program.
            if !tree_of(call.pid).is_some_and(|tree| has_writer(tree, &path)) {
                Copy::of(&path).map(|copy| self.tell_of_use(&name, Use::Deliver(copy)));
                self.temporary_uses.changed.remove(&name);
                self.temporary_uses.copies.extend(path.exists().then_some(name));
            }
        }
        if self.temporary_uses.has_told {
            let news = ChildNews::UsesEnd(self.rank.temporary_folders().roots().map(folder_identity).collect());
            self.rank.tell_launcher(postcard::to_allocvec(&news).expect("plain data"));
        }
        if exits || self.temporary_uses.copies.len() > 2 * self.temporary_uses.lasting + 4 {
            for name in self.temporary_uses.copies.clone().iter().rev() {
                self.tell_of_use(name, Use::Tidy);
            }
            self.temporary_uses.lasting = self.temporary_uses.copies.len();
        }
        (self.temporary_uses.shared, self.temporary_uses.has_told) = Default::default();
    }
}
