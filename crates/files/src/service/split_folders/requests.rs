//! Stops a rank before it uses a temporary name whose newest version only a machine has.

use std::path::Path;

use rustix::fs::OFlags;

use super::{ADVICE, FOLDER, NAME, Version, key_of, path_of};
use crate::service::FileService;
use crate::service::identity::Identity;
use crate::wire::Request;

impl FileService {
    fn is_below_temporary(&self, path: &Path) -> bool {
        self.temporary_folders().and_then(|it| it.root_of(path)).is_some_and(|root| root != path)
    }

    /// For a `request` that has the launcher's paths, and is about to be carried out.
    pub(in crate::service) fn check_childrens_files(&mut self, rank: u32, request: &Request) {
        let has_any = self.files.claims.noted(NAME).is_some();
        let opened = |handle| self.files.handles.get(&(rank, handle)).filter(|_| has_any).map(|it| it.path());
        let (read, replaced) = match *request {
            Request::Open { path, flags, .. } => match OFlags::from_bits_retain(flags) {
                it if it.contains(OFlags::EXCL) => (None, Some(path_of(path)).filter(|it| has_any && !it.exists())),
                it if it.contains(OFlags::TRUNC) => (None, Some(path_of(path))),
                _ => (Some(path_of(path)), None),
            },
            Request::Access { path, .. } => (Some(path_of(path)).filter(|it| has_any && !it.exists()), None),
            Request::Status { path, .. } | Request::Link { from: path, .. } => (Some(path_of(path)), None),
            Request::Rename { from, to, .. } => (Some(path_of(from)), Some(path_of(to))),
            Request::Remove { path, .. } | Request::MakeFolder { path, .. } => (None, Some(path_of(path))),
            Request::Read { handle, .. } | Request::List { handle } => (opened(handle), None),
            Request::Resize { handle, size: 0, grow_only: false } => (None, opened(handle)),
            _ => return,
        };
        if let Some(path) =
            read.filter(|it| has_any && self.temporary_folders().is_some_and(|all| all.root_of(it).is_some()))
        {
            self.check_read(rank, request, &path);
        }
        if let Some(path) = replaced.filter(|it| self.is_below_temporary(it)) {
            let is_folder = match request {
                Request::Rename { from, .. } => path_of(from).is_dir(),
                Request::Remove { .. } => path.read_dir().is_ok_and(|mut it| it.next().is_some()),
                _ => matches!(request, Request::MakeFolder { .. }),
            };
            self.files.set_fact(&key_of(FOLDER, &path), is_folder.then_some(&[]));
            self.files.outdate_copies(rank, &path);
        }
    }

    fn check_read(&mut self, rank: u32, request: &Request, path: &Path) {
        let names = match request {
            Request::List { .. } => self.files.split_names_in(path).into_iter().filter(|it| !it.exists()).collect(),
            Request::Rename { .. } if path.is_dir() => self.files.split_names_in(path),
            Request::Open { .. } if !path.exists() => self.files.split_names_in(path),
            _ => [path.to_owned()].into(),
        };
        for path in names {
            let (found, is_jobs) = (Identity::at(&path).map(|it| it.inode), self.is_for_children(rank, &path));
            let is_replaced =
                |it: &Version| it.is_outdated || is_jobs && it.base.is_some_and(|it| Some(it.inode) != found);
            let versions = self.files.split_name(&path).versions.into_values().filter(|it| !is_replaced(it));
            // A name that only another rank's children have made is on another node.
            let writer = versions.flat_map(|it| it.writers.into_iter().map(move |parent| (parent, it.base.is_some())));
            if let Some((parent, _)) =
                writer.into_iter().find(|&(parent, is_based)| parent == rank || is_jobs && is_based)
            {
                let path = path.display();
                return self.stop(format!(
                    "rank {rank} cannot see what a child of rank {parent} has done to {path}. {ADVICE}"
                ));
            }
        }
    }
}
