//! The requests that the last launcher may have carried out after its last commit, and what a successor makes of each.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::last_creation::LastCreation;
use super::ledger::{Ledger, Progress, Scope};
use super::made_writes::Writes;
use super::names::NameChange;
use super::unmounted;
use crate::service::appends::Run;
use crate::service::disk;
use crate::service::mounts::Mounts;
use crate::service::open_files::OpenFiles;
use crate::service::waiter::{Fate, Record};
use crate::wire::FileId;

/// A request that would not have the same effect a second time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub enum Doubt {
    /// Each has been carried out if its bytes are in the file.
    Appends(Run),
    /// A change of a name, or of the size, mode or times of its file.
    Name(NameChange),
    /// This rank's next request has been found to be carried out already.
    Done(u32),
    /// Only the user can tell. The text reads "rank 0 was running make".
    Unrepeatable(String),
    /// Likewise, unless the record with this `id` tells, and the `mounts` that it may write to have lasted.
    Command { rank: u32, id: u64, text: String, mounts: Mounts },
    /// They would undo what another program has written in their place.
    Writes(Writes),
    /// An open that makes its file, and so would undo another program's removal.
    Creation(NameChange),
}

impl Doubt {
    fn scope(&mut self) -> Option<&mut Scope> {
        match self {
            Doubt::Appends(run) => Some(&mut run.scope),
            Doubt::Writes(writes) => Some(&mut writes.scope),
            Doubt::Name(change) | Doubt::Creation(change) => Some(&mut change.scope),
            _ => None,
        }
    }

    /// The open file whose contents it is about.
    pub(super) fn file(&self) -> Option<FileId> {
        match self {
            Doubt::Appends(run) => Some(run.file),
            Doubt::Writes(writes) => Some(writes.file),
            _ => None,
        }
    }

    /// Takes out of `doubts` those that need no more thought, by the job's `records`. If only the user can tell of one, that
    /// is the error; or with `force` its request is repeated.
    pub fn resolve(doubts: &mut Vec<Doubt>, records: &Path, force: bool) -> Result<(), String> {
        let ledger = Ledger::open(records);
        let progress_of = ledger.read();
        doubts.retain_mut(|doubt| {
            let progress = progress_of(doubt);
            if let Some(scope) = doubt.scope() {
                scope.progress = progress.or(scope.progress);
            }
            progress != Some(Progress::default())
        });
        let creation = |doubt: Doubt| if let Doubt::Creation(it) = doubt { Some(it) } else { None };
        let mut creations =
            Vec::from_iter(doubts.extract_if(.., |it| matches!(it, Doubt::Creation(_))).filter_map(creation));
        LastCreation::explain(records, &mut creations);
        let mut unknown = creations.iter().find(|it| !it.can_create_again()).map(NameChange::describe);
        // A change of a name is announced anew if another program comes first.
        let last = doubts.pop();
        doubts.retain(|doubt| !matches!((doubt, &last), (Doubt::Name(_), Some(Doubt::Name(_)))));
        doubts.extend(last);
        doubts.retain_mut(|doubt| {
            let text = match doubt {
                // To repeat it would fail. But another program may have removed the name first, so it takes the user's word.
                Doubt::Name(change) if force && change.is_gone_with_disk(records) => return true,
                Doubt::Name(change) => match change.is_done(ledger.has_receipt(change.key())) {
                    Some(is_done) => return is_done,
                    None => &mut change.describe(),
                },
                Doubt::Unrepeatable(text) => text,
                Doubt::Command { id, text, mounts, .. } => match Record::at(records, *id).fate() {
                    Fate::NotBegun => return false,
                    Fate::Followed if mounts.changed().is_none() => return true,
                    fate => {
                        text.extend(mounts.changed().filter(|_| fate == Fate::Followed).map(unmounted));
                        force.then(|| Record::at(records, *id).remove());
                        text
                    }
                },
                _ => return true,
            };
            unknown.get_or_insert_with(|| text.clone());
            false
        });
        unknown.filter(|_| !force).map_or(Ok(()), Err)
    }
}

impl OpenFiles {
    /// Takes over the writes and appends in doubt. Returns notices. Fails, unless the user insists, where the files do not show
    /// that each would be made once and undo nothing of another program's.
    pub(super) fn inherit_writes(&mut self, doubts: &[Doubt]) -> Result<Vec<String>, String> {
        let open = HashMap::<_, _>::from_iter(self.handles.values().map(|opened| (opened.id, opened)));
        let mut files = BTreeMap::new();
        for (doubt, opened) in doubts.iter().filter_map(|doubt| Some((doubt, *open.get(&doubt.file()?)?))) {
            let (_, runs) = files.entry((&opened.name, opened.id.inode)).or_insert((opened, Vec::new()));
            match doubt {
                Doubt::Appends(run) => runs.push(run),
                Doubt::Writes(writes) => self.writes.inherit(writes, &opened.file.get()),
                _ => {}
            }
        }
        let mut notices = Vec::new();
        for (opened, runs) in files.into_values() {
            let are_appends_clear = self.appends.inherit(&runs, &opened.file.get());
            self.writes.respect_set_time((&opened.file.get(), opened.id));
            if self.writes.can_go_on((&opened.file.get(), opened.id)) && are_appends_clear {
                if !self.kept.contains(&opened.id) && disk::would_lose_time(&opened.file.get()) {
                    let doubt = format!(
                        "a rank was writing {} as the last launcher stopped. Another program may have set its time since, \
                         which only its owner could keep",
                        opened.name
                    );
                    notices.push(self.go_on_despite(doubt, "note that time if it matters")?);
                }
                continue;
            }
            self.writes.repeat_all_of(opened.id);
            // No other program can reach a file that the job has removed, and it may have closed that one too.
            if !self.kept.contains(&opened.id) {
                let doubt = format!(
                    "a rank was writing {} as the last launcher stopped, and another program may have changed it since",
                    opened.name
                );
                notices.push(self.go_on_despite(doubt, "cancel it if the rank's last writes would do harm now")?);
            }
        }
        Ok(notices)
    }
}
