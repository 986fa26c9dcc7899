//! Takes a file out of the reach of this job's own lost children, before the job writes it again (journal/silent-writers.md).
//!
//! Such a child may live on beside its second run. Both would then append, or both update.

use std::path::{Path, PathBuf};

use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

use super::fence::{has_setting, still_runs, unfenced, writers_of};
use crate::service::child_outputs::Parent;
use crate::service::guards::tree_of;
use crate::service::identity::Identity;
use crate::service::paths::Place;
use crate::service::{Action, FileService};

/// A child that runs again is about to get a descriptor by which it may write a file that is there.
#[derive(Serialize, Deserialize)]
pub(in crate::service) struct SecondOpen {
    pub name: Vec<u8>,
    pub flags: u32,
    /// That of its rank's present process.
    pub tree: u64,
    /// Its rank has lent this very file to the first run, and has not seen that end.
    pub is_lent: bool,
}

/// A file that a second run has opened for update as it `found` it, and `why` no copy could take its place.
pub(super) struct UnfencedUpdate {
    parent: Parent,
    path: PathBuf,
    found: Identity,
    why: String,
}

/// Whether such an open counts on being the file's only writer. A mere append does not, and a second run may make none.
pub(in crate::service) fn takes_over(flags: OFlags) -> bool {
    super::is_for_writing(flags)
        && !flags.contains(OFlags::CREATE | OFlags::EXCL)
        && flags & (OFlags::APPEND | OFlags::TRUNC) != OFlags::APPEND
}

/// This computer's processes that have `path` open for writing, each with its tree if it descends from a rank.
fn local_writers(path: &Path) -> Vec<(PathBuf, Option<u64>)> {
    let file = Place::exactly(path).and_then(|it| it.open_plain(OFlags::RDONLY));
    let own = tree_of(std::process::id());
    let tree = |process: &Path| tree_of(process.file_name()?.to_str()?.parse().ok()?).filter(|it| Some(*it) != own);
    Vec::from_iter(file.iter().flat_map(writers_of).map(|process| (process.clone(), tree(&process))))
}

impl FileService {
    /// For any open that [`takes_over`] the file at `path`. It goes by what the launcher has heard, which on a local pool is nothing.
    pub(super) fn fence_lost_children(&mut self, path: &Path, flags: OFlags) {
        let has_command = || local_writers(path).iter().any(|(process, tree)| tree.is_none() && still_runs(process));
        self.fence_own(path, flags, None, None, has_command);
    }

    /// Also goes by what `/proc` shows of the first run, and by what its rank knows.
    pub(in crate::service) fn fence_first_run(&mut self, job: u32, parent: Parent, open: &SecondOpen) {
        let Some(path) = self.files.paths.writable(&open.name, true) else { return };
        let settings = [format!("HOLDFAST_JOB={job}"), format!("HOLDFAST_RANK={}", parent.1)];
        let (first_run, others): (Vec<_>, Vec<_>) = local_writers(&path).into_iter().partition(|(process, tree)| {
            tree.is_some_and(|it| it != open.tree) && settings.iter().all(|it| has_setting(process, it))
        });
        let known = (open.is_lent || !first_run.is_empty()).then_some(job);
        let has_other_writer = || others.iter().any(|(process, _)| still_runs(process));
        self.fence_own(&path, OFlags::from_bits_retain(open.flags), Some(parent), known, has_other_writer);
    }

    /// With a `known` job, a child of that may write the file whatever is listed. If no copy can take its place, an open that
    /// empties it stops the job. Any other may be of a Fortran input.
    fn fence_own(
        &mut self,
        path: &Path,
        flags: OFlags,
        opener: Option<Parent>,
        known: Option<u32>,
        has_other_writer: impl FnOnce() -> bool,
    ) {
        let Some(found) = Identity::at(path) else { return };
        let (lost, live) = self.child_outputs.openers_of(path, &found);
        let unclosed = || lost.iter().find(|(_, it)| !it.is_closed_at(path)).map(|(_, it)| it.writer.job);
        let Some(job) = known.or_else(unclosed) else { return self.child_outputs.forget(&lost) };
        let empties = flags.contains(OFlags::TRUNC);
        // A live machine kills the children of a rank that it no longer runs.
        let is_killed = |it: &Parent| opener.is_some_and(|own| own.1 == it.1 && own.0 != it.0);
        // To other ranks' second runs the copy would pass for a change, and the file may be an input of them all.
        let is_input = !empties && lost.iter().any(|((_, rank), _)| *rank != opener.unwrap_or(lost[0].0).1);
        let fenced = match is_input || !live.iter().all(is_killed) || has_other_writer() {
            true => Err("another process may be writing it too".into()),
            false => self.files.fence(job, path, !empties),
        };
        match fenced {
            Ok(notice) => {
                self.child_outputs.forget(&lost);
                self.actions.push_back(Action::Notice(notice));
            }
            Err(why) if empties => self.stop(format!(
                "{}. The job is stopped before it writes that file anew; turn that machine off, and run the job again",
                unfenced(path, &why)
            )),
            Err(why) => {
                let update = |parent| UnfencedUpdate { parent, path: path.into(), found, why };
                self.silent_writers.unfenced_updates.extend(opener.map(update));
            }
        }
    }

    /// Stops the job if such a file proves to be no mere input. The children of the `ended` parent write none any more.
    pub fn check_unfenced_updates(&mut self, ended: Option<(u64, u32)>) {
        let updates = &mut self.silent_writers.unfenced_updates;
        let is_written = |it: &&UnfencedUpdate| {
            Identity::at(&it.path).is_some_and(|now| now.inode == it.found.inode && !now.looks_like(&it.found))
        };
        let problem = updates.iter().find(is_written).map(|it| unfenced(&it.path, &it.why));
        updates.retain(|it| Some(it.parent) != ended);
        if let Some(problem) = problem {
            let verdict = "It has been written while that child ran again, so the job is stopped, since its answer could be wrong";
            self.stop_by(Action::StopReplay(format!("{problem}. {verdict}")));
        }
    }
}
