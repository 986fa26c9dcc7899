//! Passes signals on to a job's ranks, as `mpiexec` does.
//!
//! A rank may be moving, or be lost before it has recorded a signal. So the machines are told again for as long as this launcher
//! runs, and a rank knows by the stamp how many it has missed. The next launcher finds the stamps among the job's records.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant, SystemTime};

use holdfast_files::wire::script::TERMINATING;
use holdfast_launcher::{frames, records};
use holdfast_protocol::cluster::Pool;
use holdfast_protocol::{MachineId, Rank};
use holdfast_shm::Mail;
use holdfast_wire::{Request, request};
use signal_hook::consts::{SIGALRM, SIGHUP, SIGQUIT, SIGUSR1};

use crate::contact::{Contact, LastingContact, Sight, TIMEOUT};

pub const PASSED_ON: [i32; 3] = [SIGUSR1, SIGALRM, SIGQUIT];
/// A job outlives its launcher's `SIGHUP`, and so those that its scripts get within this time of it.
const HANGUP_SPREAD: Duration = Duration::from_secs(30);
const TELL_AGAIN: Duration = Duration::from_secs(2);

/// A signal, and its rank unless it is for all. Its negative comes first if ranks are to get it only once they have a handler.
pub type Addressed = (i32, Option<u32>);

static HISTORY: Mutex<Vec<(i32, Duration)>> = Mutex::new(Vec::new());
const HISTORY_MAX: usize = 1000;

/// The last signals for all ranks, each with its time since the Unix epoch.
pub fn history() -> Vec<(i32, Duration)> {
    let all = HISTORY.lock().expect("a panic aborts");
    all[all.len().saturating_sub(HISTORY_MAX)..].into()
}

/// For the job of this submitter, which may have a `record` of stamps. The relay ends when the sender is dropped.
pub fn start(contact: LastingContact, submitter: Option<MachineId>, record: Option<PathBuf>) -> Sender<Addressed> {
    let (sender, signals) = channel();
    std::thread::spawn(move || relay(&contact, submitter, &signals, record.as_deref()));
    sender
}

type Stamps = BTreeMap<Addressed, u64>;

fn read(record: &Path) -> Option<Stamps> {
    let bytes = frames::read(&records::open(record, File::options().read(true)).ok()?, &mut 0).ok()??;
    let (stamps, history) = holdfast_wire::decode(&bytes)?;
    *HISTORY.lock().expect("a panic aborts") = history;
    Some(stamps)
}

fn write(record: &Path, stamps: &Stamps) -> std::io::Result<()> {
    let file = records::open(record, File::options().write(true).create(true))?;
    frames::write(&file, 0, &holdfast_wire::encode(&(stamps, history()))).and_then(|_| file.sync_all())
}

fn relay(contact: &LastingContact, submitter: Option<MachineId>, signals: &Receiver<Addressed>, record: Option<&Path>) {
    let (mut stamps, mut sight) = (record.and_then(read).unwrap_or_default(), None::<Sight>);
    let (mut hung_up_at, mut awaiting) = (None::<Instant>, None);
    loop {
        let received = signals.recv_timeout(TELL_AGAIN);
        match received {
            Ok((SIGHUP, None)) => {
                hung_up_at = Some(Instant::now());
                continue;
            }
            Ok((SIGHUP, _)) if hung_up_at.is_some_and(|at| at.elapsed() < HANGUP_SPREAD) => continue,
            Ok(mark @ (negative @ ..=-1, _)) => (_, awaiting) = (stamps.insert(mark, 0), Some(negative)),
            Ok(addressed @ (signal, _)) => {
                // A new one must also reach a rank that takes it without a handler.
                (awaiting.take() != Some(-signal)).then(|| stamps.remove(&(-signal, None)));
                // The time puts it above the stamps of the job's earlier launchers.
                let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
                stamps.entry((signal, None)).or_insert(now.as_millis() as u64 / 100 * Mail::STAMPS);
                *stamps.entry(addressed).or_default() += 1;
                HISTORY.lock().expect("a panic aborts").extend(addressed.1.is_none().then_some((signal, now)));
            }
            Err(RecvTimeoutError::Timeout) if stamps.is_empty() => continue,
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        let contact = &contact.now();
        if sight.as_mut().is_none_or(|sight| sight.refresh().is_err()) {
            sight = contact.look().ok().or(sight);
        }
        if let (Ok((signal, Some(rank))), Some(sight)) = (received, &sight)
            && TERMINATING.contains(&signal)
        {
            terminate(contact, &sight.pool, submitter, rank, signal);
        }
        sight.iter().for_each(|sight| tell(contact, &sight.pool, submitter, &stamps));
        record.filter(|_| received.is_ok()).map(|record| write(record, &stamps));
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
