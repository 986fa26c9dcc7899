//! Scratch files whose names are unique only on a machine, such as `/tmp/scratch.<rank on the node>`.
//!
//! All ranks use the launcher's temporary folders, but one that has been told that it is alone on its machine may take
//! those for its own. So if its first use of a name there is to truncate or remove it, it claims the name.
//! If another rank has done so before, it gets a file of its own under another name.
//! Any other first use shows that the file is shared.

use holdfast_files::wire::Request;
use std::collections::BTreeMap;

use super::Files;
use super::names::shown;
use super::places::tidy;

pub(super) type Scratch = BTreeMap<Vec<u8>, Use>;

/// What a name in a temporary folder is to this rank.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Use {
    Shared,
    Claimed,
    Private { is_read: bool },
}

const ADVICE: &str = "it has been told that it is alone on its machine. Name scratch files by the rank in \
    MPI_COMM_WORLD, and keep shared files in the job's directory";

impl Files {
    /// The launcher's name for what the program calls `path`.
    pub(super) fn launchers_name(&self, path: &[u8]) -> Vec<u8> {
        let name = tidy(path);
        match self.scratch.get(&name) {
            Some(Use::Private { .. }) => [name, format!(".rank-{}", self.rank).into_bytes()].concat(),
            _ => path.to_vec(),
        }
    }

    /// For a call that is about to replace or remove `path`.
    pub(super) fn claim_scratch(&mut self, path: &[u8]) {
        let name = tidy(path);
        if holdfast_rank::is_told_alone() && self.places.is_temporary(&name) && !self.scratch.contains_key(&name) {
            let is_first = self.client.request(&Request::Claim { name: &name }).is_ok();
            self.scratch.insert(name, if is_first { Use::Claimed } else { Use::Private { is_read: false } });
        }
    }

    pub(super) fn is_scratch(&self, path: &[u8]) -> bool {
        self.scratch.get(&tidy(path)).is_some_and(|it| *it != Use::Shared)
    }

    pub(super) fn note_opened(&mut self, path: &[u8]) {
        let name = tidy(path);
        if self.places.is_temporary(&name) {
            self.scratch.entry(name).or_insert(Use::Shared);
        }
    }

    pub(super) fn note_read(&mut self, path: &[u8]) {
        if !self.scratch.is_empty()
            && let Some(Use::Private { is_read }) = self.scratch.get_mut(&tidy(path))
        {
            *is_read = true;
        }
    }

    pub(super) fn note_removed(&mut self, path: &[u8]) {
        let name = tidy(path);
        if self.scratch.remove(&name) == Some(Use::Claimed) {
            self.client.request(&Request::Unclaim { name: &name }).ok();
        }
    }

    /// Why `command` must not run, if it would find another rank's file in place of this one's.
    pub(super) fn scratch_in_command(&self, command: &[u8]) -> Option<String> {
        let mut private = self.scratch.iter().filter(|(_, it)| matches!(it, Use::Private { .. }));
        let is_named = |path: &str| shown(command).contains(path.rsplit('/').next().unwrap_or(path));
        let path = private.find_map(|(path, _)| Some(shown(path)).filter(|path| is_named(path)))?;
        Some(format!("rank {} runs a command on {path}, which another rank has made too, and {ADVICE}", self.rank))
    }

    /// Removes the rank's own files. False if it has never read one of them, which was then meant for somebody else.
    pub(super) fn finish_scratch(&mut self) -> bool {
        let mut is_sound = true;
        for (path, it) in self.scratch.clone() {
            let Use::Private { is_read } = it else { continue };
            let own = self.launchers_name(&path);
            if is_read {
                self.client.request(&Request::Remove { path: &own, folder: false }).ok();
            } else if self.client.status_at(&own, false).is_ok_and(|status| status.size > 0) {
                let (own, path) = (shown(&own), shown(&path));
                self.report(format!("wrote {own} in place of {path}, which another rank has made too, since {ADVICE}"));
                is_sound = false;
            }
        }
        is_sound
    }
}
