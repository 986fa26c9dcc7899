//! Compares an installed file with other machines', before a rank that began elsewhere reads it for the first time
//! (journal/bugs/r12-replay-unchecked-on-disk.md). The rank's own first machine is usually gone by then.

use holdfast_net::RequestId;
use holdfast_protocol::cluster::Pool;
use holdfast_protocol::types::checksum::crc;
use holdfast_protocol::{Epoch, MachineId, Rank};
use holdfast_shm::ProcessSlotId;
use holdfast_wire::{Request, Response, request};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use super::Job;
use super::tapes::made;
use crate::mailbox::{JobNews, News};

/// Part of the reason, when a file differs from one that a rank has read or the job was started with.
const UNLIKE: &str = "is not the one that";
const MACHINES_ASKED: usize = 3;
const ANSWER_TIME: Duration = Duration::from_secs(10);
const ASK_AGAIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Installed {
    /// The ranks that began on this machine.
    began_here: BTreeSet<Rank>,
    /// Machines that have been passed over for lacking what the job is known to have used. They are no reference.
    unlike: BTreeSet<MachineId>,
    agreed: BTreeSet<OsString>,
    /// What each rank waits for, with the serial of the comparison once that is under way.
    awaited: BTreeMap<Rank, (OsString, Option<u64>)>,
}

impl Installed {
    pub fn handle_question(&mut self, rank: Rank, path: OsString) {
        self.awaited.insert(rank, (path, None));
    }
}

impl Job {
    /// A process of `rank` is about to start, which has `run_before` or not.
    pub(super) fn prepare_comparisons(&mut self, rank: Rank, process_slot: ProcessSlotId, run_before: bool) {
        self.installed.awaited.remove(&rank);
        self.installed.began_here.extend((!run_before).then_some(rank));
        let comparison = &made(&self.arena).process_slot(process_slot).comparison;
        comparison.take();
        comparison.is_needed.store(!self.installed.began_here.contains(&rank), SeqCst);
    }

    /// Begins the comparisons that ranks have asked for.
    pub fn compare_installed(&mut self, pool: &Pool, me: MachineId) {
        let unfit = pool.jobs.get(&self.id).into_iter().flat_map(|job| &job.unfit);
        self.installed.unlike.extend(unfit.filter(|(_, reason)| reason.contains(UNLIKE)).map(|(machine, _)| *machine));
        while let Some((path, _)) = self.installed.awaited.values().find(|(_, serial)| serial.is_none()) {
            let (path, serial) = (path.clone(), self.services.serial());
            self.installed.awaited.values_mut().filter(|it| it.0 == path).for_each(|it| _ = it.1.get_or_insert(serial));
            if self.installed.agreed.contains(&path) {
                self.handle_compared(serial, Some(1));
                continue;
            }
            let (job, runnable, others) = (self.id, self.runnable.clone(), self.references(pool, me));
            let (secret, mailbox) = (self.services.secret.clone(), self.services.mailbox.clone());
            holdfast_net::spawn(c"installed", move || {
                let own = runnable.and_then(|runnable| runnable.installed_version(path.as_ref()));
                let question = Request::FileVersion(job, path);
                let ask = |address: &String| match request(address, &secret, &question, ANSWER_TIME) {
                    Ok(Response::FileVersion(version)) => Some(version),
                    _ => None,
                };
                let answers = Vec::from_iter(
                    holdfast_archive::side_by_side(others.iter().collect(), MACHINES_ASKED, ask).into_iter().flatten(),
                );
                // A machine that lacks the file has no other version of it.
                let agrees = answers.iter().flatten().all(|version| Some(*version) == own);
                // Nor can it speak for one that has not answered.
                let is_known = answers.iter().any(|it| it.is_some() || own.is_none()) || answers.len() == others.len();
                if !is_known {
                    std::thread::sleep(ASK_AGAIN);
                }
                mailbox.send(News::Job(job, JobNews::Compared(serial, is_known.then_some(agrees.into()))));
            });
        }
    }

    /// The addresses of the machines that best stand for the job's installation: those that still run ranks which began there;
    /// failing that, those that run any; and so on. One that has lost a comparison counts too, or the last to be tried would win.
    fn references(&self, pool: &Pool, me: MachineId) -> Vec<String> {
        let Some(job) = pool.jobs.get(&self.id) else { return Vec::new() };
        let distance = |machine: MachineId| {
            let ranks = job.posts.hosted_by(machine);
            let has_first = ranks.iter().any(|rank| job.locate(*rank).is_some_and(|(epoch, _)| epoch == Epoch(0)));
            (!has_first, ranks.is_empty(), !job.roster.contains(&machine))
        };
        let workers = pool.members.live.values().map(|member| &member.spec).filter(|it| it.id != me && it.slots > 0);
        let workers = workers.filter(|spec| !self.installed.unlike.contains(&spec.id));
        let workers = Vec::from_iter(workers.map(|spec| (distance(spec.id), &spec.address)));
        // A machine that has such a rank itself need not answer to newcomers.
        let nearest = workers.iter().map(|(distance, _)| *distance).chain(Some(distance(me)).filter(|it| !it.0)).min();
        let nearest = workers.into_iter().filter(|(distance, _)| Some(*distance) == nearest);
        nearest.take(MACHINES_ASKED).map(|(_, address)| address.clone()).collect()
    }

    /// With no verdict, the machines are chosen and asked again.
    pub(super) fn handle_compared(&mut self, serial: u64, answer: Option<u64>) {
        let settled = Vec::from_iter(self.installed.awaited.extract_if(.., |_, (_, of)| *of == Some(serial)));
        for (rank, (path, _)) in settled {
            let Some(process) = self.processes.get(&rank) else { continue };
            let Some(answer) = answer else {
                self.installed.handle_question(rank, path);
                continue;
            };
            self.installed.agreed.extend((answer == 1).then_some(path));
            made(&self.arena).process_slot(process.process_slot).comparison.answer(answer);
        }
    }

    /// Begins to sum a long file for a rank.
    pub(super) fn sum_installed(&mut self, rank: Rank, path: OsString) {
        let (job, serial) = (self.id, self.services.serial());
        let (runnable, mailbox) = (self.runnable.clone(), self.services.mailbox.clone());
        self.installed.awaited.insert(rank, (path.clone(), Some(serial)));
        holdfast_net::spawn(c"installed", move || {
            let version = runnable.and_then(|runnable| runnable.installed_version(path.as_ref()));
            mailbox.send(News::Job(job, JobNews::Compared(serial, Some(crc(&version.unwrap_or_default())))));
        });
    }

    /// Answers another machine's question.
    pub fn tell_file_version(&self, id: RequestId, path: OsString) {
        let (runnable, mailbox) = (self.runnable.clone(), self.services.mailbox.clone());
        holdfast_net::spawn(c"installed", move || {
            let version = runnable.and_then(|runnable| runnable.installed_version(path.as_ref()));
            mailbox.send(News::Answered(id, Response::FileVersion(version)));
        });
    }
}
