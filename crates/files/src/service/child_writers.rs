//! Has the rule of [`super::second_writers`] judge ranks' children. They use their machine's temporary folders, so that machine
//! works out what a call does, and the launcher keeps each computer's names apart.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::FileService;
use super::children::ChildNews;
use super::claims::{ELSEWHERE, Start};
use super::second_writers::{Effect, effects, modified};
use super::supervised_rank::SupervisedRank;
use super::system_calls::Change;
use crate::wire::Timestamp;

/// What a child does to a temporary name.
#[derive(Serialize, Deserialize)]
pub(super) struct ChildEffect {
    name: Vec<u8>,
    effect: Effect,
    /// The temporary folder, and its [`identity`] on the child's machine.
    #[serde(with = "holdfast_sandbox::path_bytes")]
    root: (PathBuf, String),
}

/// Tells this computer's folder from another's of the same name.
pub(super) fn identity(root: &Path) -> String {
    let (device, inode) = root.metadata().map_or((0, 0), |it| (it.dev(), it.ino()));
    format!("boot id {}, folder {device}:{inode}", String::from_utf8_lossy(&crate::boot_id()).trim())
}

/// A supervisor's side.
#[derive(Default)]
pub(super) struct ChildWriters {
    /// The files that children have opened for update, as Fortran does its inputs, with their times of modification then.
    updates: HashMap<PathBuf, Option<Timestamp>>,
    pub own_roots: super::split_folders::OwnRoots,
}

impl ChildWriters {
    /// Waits until the launcher has admitted what `change` does to temporary names.
    pub fn before_change(&mut self, rank: &impl SupervisedRank, change: &Change) {
        let folders = Some(rank.temporary_folders()).filter(|it| it.declared.is_none());
        let all = folders.into_iter().flat_map(|it| effects(it, change));
        let certain = all.filter_map(|(name, effect)| match effect {
            Effect::Open { reads: true } => {
                self.updates.entry(name).or_insert_with_key(|name| modified(name));
                None
            }
            Effect::Open { reads: false } => Some((name, Effect::Write(Start::Anywhere))),
            _ => Some((name, effect)),
        });
        ask(rank, certain);
    }

    /// The same for the updates that the children prove to have made.
    pub fn after_children(&mut self, rank: &impl SupervisedRank) {
        let written =
            self.updates.drain().filter(|(name, before)| modified(name).is_some_and(|now| Some(now) != *before));
        ask(rank, written.map(|(name, _)| (name, Effect::Write(Start::Anywhere))));
    }
}

fn ask(rank: &impl SupervisedRank, effects: impl Iterator<Item = (PathBuf, Effect)>) {
    let effects = Vec::from_iter(effects.filter_map(|(name, effect)| {
        let root = rank.temporary_folders().root_of(&name)?;
        Some(ChildEffect { name: name.as_os_str().as_bytes().into(), effect, root: (root.into(), identity(root)) })
    }));
    if !effects.is_empty() {
        rank.tell_launcher(postcard::to_allocvec(&ChildNews::Temporary(effects)).expect("plain data"));
    }
}

impl FileService {
    pub(super) fn judge_child(
        &mut self,
        rank: u32,
        ChildEffect { mut name, effect, root: (root, theirs) }: ChildEffect,
    ) {
        if identity(&root) != theirs {
            name.extend(format!("{ELSEWHERE}{theirs})").bytes());
        }
        if let Err(what) = self.files.judge(rank, Path::new(OsStr::from_bytes(&name)), effect) {
            self.stop(format!("a child of rank {rank} {what}"));
        }
    }

    /// Whether the service has ended the job. A child that waits must then get no answer.
    pub fn is_stopped(&self) -> bool {
        self.is_stopped
    }
}
