//! Passes signals on to a job's ranks, as `mpiexec` does.
//!
//! A rank may be moving, or be lost before it has recorded a signal. So the machines are told again for as long as this launcher
//! runs, and a rank knows by the stamp how many it has missed. The next launcher finds the stamps among the job's records, and an
//! automatic restart inherits them, so that each rank gets just those that its checkpoint lacks.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant, SystemTime};

use holdfast_files::wire::script::TERMINATING;
use holdfast_launcher::{frames, records};
use holdfast_protocol::cluster::Pool;
use holdfast_protocol::{MachineId, Rank};
use holdfast_shm::Mail;
use holdfast_wire::{Request, request};
use libc::{SIGABRT, SIGALRM, SIGHUP, SIGPWR, SIGQUIT, SIGURG, SIGUSR1, SIGUSR2, SIGVTALRM, SIGXCPU};

use crate::contact::{Contact, LastingContact, Sight, TIMEOUT};

/// Those that MPICH's or Open MPI's launcher passes on, but for the signals of job control, `SIGSYS` and `SIGXFSZ`.
pub const PASSED_ON: [i32; 9] = [SIGUSR1, SIGUSR2, SIGALRM, SIGQUIT, SIGABRT, SIGURG, SIGXCPU, SIGVTALRM, SIGPWR];
/// A job outlives its launcher's `SIGHUP`, and so those that its scripts get within this time of it.
const HANGUP_SPREAD: Duration = Duration::from_secs(30);
const TELL_AGAIN: Duration = Duration::from_secs(2);

/// A signal, and its rank unless it is for all.
pub type Addressed = (i32, Option<u32>);

/// A signal's negative is listed too if ranks are to get it only once they are ready for it.
pub type Stamps = BTreeMap<Addressed, u64>;

enum Order {
    PassOn(Addressed),
    Report(Sender<Stamps>),
}

/// The relay ends when the last of these is dropped.
#[derive(Clone)]
pub struct Relay(Sender<Order>);

impl Relay {
    /// For the job of this submitter, which may have a `record` of stamps, or go on from a job that has left `inherited` ones.
    pub fn start(
        contact: LastingContact,
        submitter: Option<MachineId>,
        record: Option<PathBuf>,
        inherited: Stamps,
    ) -> Relay {
        let (sender, orders) = channel();
        let mut stamps = record.as_deref().and_then(read).unwrap_or_default();
        if !inherited.is_empty() {
            // The set may be older than the handlers.
            stamps.extend(inherited.keys().map(|(signal, _)| ((-signal.abs(), None), 0)));
            stamps.extend(inherited);
            record.as_deref().map(|record| write(record, &stamps));
        }
        std::thread::spawn(move || relay(&contact, submitter, stamps, &orders, record.as_deref()));
        Relay(sender)
    }

    pub fn pass_on(&self, signal: i32, rank: Option<u32>) {
        self.0.send(Order::PassOn((signal, rank))).expect("the relay outlives its senders");
    }

    /// These count every signal that has been passed to the relay.
    pub fn stamps(&self) -> Stamps {
        let (sender, reply) = channel();
        self.0.send(Order::Report(sender)).expect("the relay outlives its senders");
        reply.recv().expect("the relay answers")
    }
}

fn read(record: &Path) -> Option<Stamps> {
    holdfast_wire::decode(&frames::read(&records::open(record, File::options().read(true)).ok()?, &mut 0).ok()??)
}

fn write(record: &Path, stamps: &Stamps) -> std::io::Result<()> {
    let file = records::open(record, File::options().write(true).create(true))?;
    frames::write(&file, 0, &holdfast_wire::encode(stamps)).and_then(|_| file.sync_all())
}

fn relay(
    contact: &LastingContact,
    submitter: Option<MachineId>,
    mut stamps: Stamps,
    orders: &Receiver<Order>,
    record: Option<&Path>,
) {
    let (mut sight, mut hung_up_at) = (None::<Sight>, None::<Instant>);
    loop {
        let received = match orders.recv_timeout(TELL_AGAIN) {
            Ok(Order::Report(reply)) => {
                reply.send(stamps.clone()).ok();
                continue;
            }
            Ok(Order::PassOn((SIGHUP, None))) => {
                hung_up_at = Some(Instant::now());
                continue;
            }
            Ok(Order::PassOn((SIGHUP, _))) if hung_up_at.is_some_and(|at| at.elapsed() < HANGUP_SPREAD) => continue,
            Ok(Order::PassOn(addressed)) => Some(addressed),
            Err(RecvTimeoutError::Timeout) if stamps.is_empty() => continue,
            Err(RecvTimeoutError::Timeout) => None,
            Err(RecvTimeoutError::Disconnected) => return,
        };
        if let Some(addressed @ (signal, _)) = received {
            // A new one has its default action at a rank that is not ready for it.
            stamps.remove(&(-signal, None));
            // The time puts it above the stamps of the job's earlier launchers.
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            stamps.entry((signal, None)).or_insert(now.as_millis() as u64 / 100 * Mail::STAMPS);
            *stamps.entry(addressed).or_default() += 1;
        }
        let contact = &contact.now();
        if sight.as_mut().is_none_or(|sight| sight.refresh().is_err()) {
            sight = contact.look().ok().or(sight);
        }
        if let (Some((signal, Some(rank))), Some(sight)) = (received, &sight)
            && TERMINATING.contains(&signal)
        {
            terminate(contact, &sight.pool, submitter, rank, signal);
        }
        sight.iter().for_each(|sight| tell(contact, &sight.pool, submitter, &stamps));
        record.filter(|_| received.is_some()).map(|record| write(record, &stamps));
    }
}

/// Once, and before the rank is told: its handler may put the default action back.
fn terminate(contact: &Contact, pool: &Pool, submitter: Option<MachineId>, rank: u32, signal: i32) -> Option<()> {
    let (id, job) = pool.jobs.iter().rfind(|(_, job)| Some(job.spec.submitter) == submitter)?;
    let address = &pool.members.live.get(&job.locate(Rank(rank))?.1)?.spec.address;
    request(address, &contact.secret, &Request::Terminate(*id, rank, signal), TIMEOUT).ok().map(drop)
}

fn tell(contact: &Contact, pool: &Pool, submitter: Option<MachineId>, stamps: &Stamps) {
    let Some((id, job)) = pool.jobs.iter().rfind(|(_, job)| Some(job.spec.submitter) == submitter) else { return };
    for (_, member) in pool.members.live.iter().filter(|(machine, _)| !job.posts.hosted_by(**machine).is_empty()) {
        let (address, secret) = (member.spec.address.clone(), contact.secret.clone());
        let news = Request::Signals(*id, stamps.clone().into_iter().collect());
        std::thread::spawn(move || request(&address, &secret, &news, TIMEOUT).ok());
    }
}
