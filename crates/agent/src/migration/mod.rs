//! Takes over a data folder of an earlier format, unless a job still needs it: a job's images contain its release's library.
//!
//! From format 2 on it is used as it is. A history in format 1 is converted in memory. Those of two machines may differ in details,
//! so one coordinator begins a new era from its own, with a fresh etcd, and all others take that whole. Until then the folder is
//! as the old release left it, and that can be started on it again.

mod conversion;
mod format_1;

use holdfast_format::{FIRST_COMPATIBLE, FORMAT, Unreadable, split};
use holdfast_protocol::cluster::{LogEntry, MachineSpec};
use holdfast_protocol::{JobId, LogSnapshot, Machine, MachineId, Millis};
use holdfast_wire::{Survey, decode};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use crate::Error;
use crate::record_file::sound_writes;
use conversion::{Conversion, UNRECORDED};

const HISTORY: &str = "history";
/// The time in which a machine with a longer history, or one in the new era, makes itself known.
const LISTENING_TIME: Millis = 3_000;

/// The format of a file's first write, if that is sound.
fn format_of(file: &Path) -> Option<u8> {
    sound_writes(&fs::read(file).ok()?).next().map(|body| split(body).0)
}

/// The converted history of a folder of format 1. Changes nothing, and fails if this release must leave the folder alone.
pub(crate) fn inspect(folder: &Path) -> Result<Option<LogSnapshot>, Error> {
    let records = fs::read_dir(folder.join("records")).into_iter().flatten().flatten().map(|entry| entry.path());
    let (history, mut old, mut compatible) = (folder.join(HISTORY), Vec::new(), BTreeMap::<u8, Vec<PathBuf>>::new());
    for file in records.chain([history.clone()]) {
        match format_of(&file) {
            None | Some(FORMAT) => {}
            Some(1) => old.push(file),
            Some(format @ FIRST_COMPATIBLE..FORMAT) => compatible.entry(format).or_default().push(file),
            Some(other) => return Err(Error::DataDirFormat(file, Unreadable::Format(other))),
        }
    }
    for (format, files) in compatible {
        if let Some(job) = live_job(folder, &files)? {
            return Err(Error::DataDirHasOldJob(folder.into(), format, job.0));
        }
    }
    let (mut conversion, has_history) = (Conversion::default(), old.contains(&history));
    if has_history {
        for body in sound_writes(&fs::read(&history)?) {
            let entries: Vec<_> =
                decode(body).ok_or_else(|| Error::DataDirFormat(history.clone(), Unreadable::Format(1)))?;
            entries.into_iter().for_each(|entry| conversion.add(entry));
        }
    }
    // The history may lack a job's end, but an agent that saw it has deleted that job's files.
    let is_staged = |submitter: u64| folder.join("staged").join(submitter.to_string()).exists();
    let staged = conversion.jobs.iter().filter(|(_, job)| is_staged(job.spec.submitter)).map(|(id, _)| *id);
    let mut with_files = job_numbers(&old).chain(staged);
    match with_files.find(|id| conversion.jobs.get(id).is_none_or(|job| job.ending.is_none())) {
        Some(job) => Err(Error::DataDirHasOldJob(folder.into(), 1, job)),
        None => Ok(has_history.then(|| conversion.into_log_snapshot())),
    }
}

/// The jobs whose records are among these files.
fn job_numbers(files: &[PathBuf]) -> impl Iterator<Item = u32> {
    files.iter().filter_map(|file| file.file_name()?.to_str()?.parse().ok())
}

/// A job counts even if it has no files here: the era goes on, so upgraded coordinators would take its machines for lost.
fn live_job(folder: &Path, files: &[PathBuf]) -> Result<Option<JobId>, Error> {
    if files.is_empty() {
        return Ok(None);
    }
    let pool = crate::history::stored_pool(folder)?;
    let running = pool.running().map(|(id, _)| id).next().filter(|_| files.contains(&folder.join(HISTORY)));
    let is_live = |id: &JobId| pool.jobs.get(id).is_none_or(|job| job.ending.is_none());
    Ok(running.or_else(|| job_numbers(files).map(JobId).find(is_live)))
}

/// Whether all that `machine` knows is a converted history. Any other ends with some entries.
pub(crate) fn is_pending(machine: &Machine) -> bool {
    machine.pool().view > 0 && machine.excerpt(0).0 == machine.cluster_history().length()
}

/// Puts a founder one forgotten entry ahead, so that machines with as long a history take its state in place of their own.
pub(crate) fn get_ahead(machine: &mut Machine) {
    if is_pending(machine) {
        let mut log_snapshot = machine.log_snapshot();
        log_snapshot.push(LogEntry::Lost(MachineId::default()));
        log_snapshot.recent.clear();
        machine.load_log_snapshot(log_snapshot);
    }
}

/// One machine's wait for the new era.
pub(crate) struct Migration {
    folder: PathBuf,
    /// The names and addresses of the agents that run this release and know no more than this one.
    upgraded: BTreeSet<String>,
}

impl Migration {
    pub fn new(folder: &Path) -> Migration {
        Migration { folder: folder.into(), upgraded: BTreeSet::new() }
    }

    pub fn handle_survey(&mut self, machine: &Machine, address: &str, survey: &Survey) {
        let (ours, theirs) = (machine.cluster_history(), &survey.cluster_history);
        let knows_no_more = (theirs.era(), theirs.length()) <= (ours.era(), ours.length());
        if is_pending(machine) && theirs.era().pool == ours.era().pool && knows_no_more {
            self.upgraded.extend([address.into(), survey.respondent.name.clone()]);
        }
    }

    /// Whether `machine` is to begin the new era now. The error tells the operator whom the pool awaits.
    ///
    /// The first coordinator does so once most coordinators are upgraded, so that the old era cannot go on. If a job may
    /// be alive it waits for all machines, since one with copies of it refuses to start.
    pub fn may_begin_era(&self, machine: &Machine, now: Millis) -> Result<bool, String> {
        if now < LISTENING_TIME {
            return Ok(false);
        }
        let (pool, is_me) = (machine.pool(), |spec: &MachineSpec| spec.disk == machine.spec().disk);
        let is_missing = |spec: &&MachineSpec| {
            !is_me(spec) && !self.upgraded.contains(&spec.name) && !self.upgraded.contains(&spec.address)
        };
        let coordinators = Vec::from_iter(pool.members.seats.iter().filter_map(|id| pool.members.spec(*id)));
        let mut awaited = Vec::from_iter(coordinators.iter().copied().filter(is_missing));
        if pool.jobs.values().flat_map(|job| &job.ending).any(|it| it.reason.as_deref() == Some(UNRECORDED)) {
            awaited = pool.members.live.values().map(|member| &*member.spec).filter(is_missing).collect();
        } else if 2 * awaited.len() < coordinators.len() {
            awaited.clear();
        }
        let first = coordinators.iter().copied().min_by_key(|spec| (&spec.name, spec.disk));
        if awaited.is_empty() && first.is_some_and(is_me) {
            return Ok(true);
        }
        let names = BTreeSet::from_iter(awaited.into_iter().chain(first.filter(|it| !is_me(it))).map(|it| &*it.name));
        Err(format!(
            "the pool's upgrade from format 1 waits for {}; start this release there, or if they are gone for good, run \
             `holdfast rebuild`",
            Vec::from_iter(names).join(", ")
        ))
    }

    /// As the machine enters another era, which would replace them, gives the old files other names.
    pub fn keep_old_files(&self) {
        let [history, etcd, records] = [HISTORY, "seats", "records"].map(|name| self.folder.join(name));
        if format_of(&history) == Some(1) {
            fs::rename(&etcd, etcd.with_extension("format-1")).ok();
            // Any are of jobs that have ended.
            for file in fs::read_dir(records).into_iter().flatten().flatten() {
                fs::rename(file.path(), self.folder.join(format!("records-{}.format-1", file.file_name().display())))
                    .ok();
            }
            fs::hard_link(&history, history.with_extension("format-1")).ok();
            tracing::info!("the data folder is migrated to format {FORMAT}; its *.format-1 are yours to delete");
        }
    }
}
