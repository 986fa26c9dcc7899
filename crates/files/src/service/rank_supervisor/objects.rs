//! Passes on to the launcher what a rank is about to do to shared memory, a semaphore or a queue, and judges what its children
//! do to those that have a name in `/dev/shm`.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use libc::seccomp_notif;
use rustix::fs::OFlags;
use rustix::io::{Errno, Result};

use super::{Server, read_argument};
use crate::service::children::ChildNews;
use crate::service::childrens_objects::ChildsUse;
use crate::service::objects::Report;
use crate::service::supervised_rank::SupervisedRank;
use crate::service::system_calls::Change;
use crate::wire::objects::{Act, OPENMPS, ObjectUse, namespace};
use crate::wire::supervisor::is_shared_memory;

const ADVICE: &str =
    "The job is stopped, since its answer could be wrong; a command given to system() runs exactly once";

/// The objects that this process of the rank has used, and those of its children, by name.
#[derive(Default)]
pub(super) struct KnownObjects(BTreeMap<PathBuf, Known>);

#[derive(Clone, Copy, Default)]
struct Known {
    /// The launcher has judged it, and a replay may make it anew.
    is_ranks: bool,
    /// It was made under this supervisor, so no earlier run of a child has used it.
    is_new: bool,
    /// The launcher knows that children have used it here.
    is_told: bool,
}

fn is_semaphore(name: &[u8]) -> bool {
    name.starts_with(b"/dev/shm/sem.")
}

impl<Rank: SupervisedRank> Server<Rank> {
    pub(super) fn report_object(&mut self, call: &seccomp_notif, descriptor: u64) -> Result<()> {
        let used: ObjectUse = read_argument(call, descriptor).ok_or(Errno::BADF)?;
        let known = self.objects.0.entry(used.name.clone().into()).or_default();
        *known = Known { is_ranks: true, is_new: known.is_new || used.changed_at.is_none(), ..*known };
        let restored = self.raw_calls.as_ref();
        let gap = restored.filter(|it| !it.is_moved && self.rank.has_archive()).map(|it| it.checkpoint..it.started);
        let is_newer = gap.zip(used.changed_at).is_some_and(|(gap, changed_at)| gap.contains(&changed_at));
        let news = ChildNews::Object(Report { used, process: restored.map(|it| it.started), is_newer });
        self.rank.tell_launcher(postcard::to_allocvec(&news).expect("plain data")).then_some(()).ok_or(Errno::STALE)
    }

    /// For any `change` of a child's. Its guard judges a second run's use of a segment, as of one of the job's files.
    pub(super) fn before_childs_object(&mut self, call: &seccomp_notif, change: &Change) -> Result<()> {
        let (Change::Open(name, _) | Change::Make(name) | Change::Remove(name)) = change else { return Ok(()) };
        let path = Path::new(OsStr::from_bytes(name));
        let mut known = self.objects.0.get(path).copied().unwrap_or_default();
        // A transcript would replay what the child has said, but not what it has stored in an object of the rank's.
        if known.is_ranks {
            self.rank.demand_checkpoint();
        }
        let Some(act) = self.act_on_object(name, change) else { return Ok(()) };
        let is_restored = self.raw_calls.is_some();
        if is_restored && is_semaphore(name) && act != Act::Remove {
            known.is_new |= matches!(change, Change::Make(_)) && !self.is_there(name);
            if !known.is_new && (!known.is_ranks || self.guards.has(call.pid)) {
                self.refuse_childs_use(call, &format!("a named semaphore ({})", path.display()));
                return Err(Errno::ACCESS);
            }
        }
        let is_news = if act == Act::Remove { known.is_told || is_restored } else { !known.is_told && !known.is_ranks };
        if is_news {
            let folder = rustix::fs::stat(format!("/proc/{}/root/dev/shm", call.pid));
            let place = namespace(folder.ok().map(|it| (it.st_dev, it.st_ino)));
            let used = ChildsUse { name: path.to_string_lossy().into(), act, place, is_restored };
            if !self.rank.tell_launcher(postcard::to_allocvec(&ChildNews::ChildsObject(used)).expect("plain data")) {
                return Err(Errno::STALE);
            }
            known.is_told = act == Act::Write;
        }
        if known.is_ranks || known.is_new || known.is_told {
            self.objects.0.insert(path.into(), known);
        } else {
            self.objects.0.remove(path);
        }
        Ok(())
    }

    /// None unless the `change` may be one by `sem_open`, `shm_open` or their calls that unlink.
    fn act_on_object(&self, name: &[u8], change: &Change) -> Option<Act> {
        let own = name.strip_prefix(b"/dev/shm").filter(|it| it.starts_with(b"/") && !it[1..].contains(&b'/'))?;
        if own.starts_with(OPENMPS) || is_shared_memory(name) && !is_semaphore(name) {
            return None;
        }
        match change {
            Change::Remove(_) => Some(Act::Remove),
            // libc makes a semaphore under a temporary name, and links it.
            Change::Make(_) => is_semaphore(name).then_some(Act::Write),
            Change::Open(_, flags) if is_semaphore(name) && flags.contains(OFlags::CREATE | OFlags::EXCL) => None,
            Change::Open(_, flags) if is_semaphore(name) || flags.contains(OFlags::NOFOLLOW) => {
                Some(if flags.contains(OFlags::CREATE) || self.is_there(name) { Act::Write } else { Act::Look })
            }
            _ => None,
        }
    }

    fn is_there(&self, name: &[u8]) -> bool {
        Path::new(OsStr::from_bytes(&self.agents_name(name))).exists()
    }

    /// Stops the job, since this `object` is from before the rank's loss or move.
    pub(super) fn refuse_childs_use(&self, call: &seccomp_notif, object: &str) {
        if self.guards.has(call.pid) {
            self.rank.refuse_replay(format!(
                "must run a child process again for a replay, but that uses {object} which its first run may have changed. \
                 {ADVICE}"
            ));
        } else {
            self.rank.stop_job(format!(
                "has been lost or moved, and has a child process that uses {object} which may not be as earlier ones have left \
                 it. {ADVICE}"
            ));
        }
    }
}
