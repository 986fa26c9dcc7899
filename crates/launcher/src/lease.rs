//! Keeps a launcher that has stood still from changing the files of a job that has ended meanwhile, and may be another's now.
//!
//! It carries out file requests only under a lease. The session renews that for as long as it runs and hears from the pool.
//! Once it has lapsed, only the pool's word that the job goes on renews it. A thread of its own asks for that, since the
//! session may have been stopped just before a write, and then waits in the handler of the signal of its fence's guard.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::Thread;
use std::time::Duration;

use holdfast_protocol::cluster::Pool;
use holdfast_protocol::{ClusterHistory, HistoryRelation, JobId, Launcher, MachineId, Millis, View, adrift_after};
use rustix::time::{ClockId, clock_gettime};

use crate::mailbox::Remote;

const TERM: Millis = 3_000;
/// For a write that has begun as the lease ends.
const MARGIN: Millis = 1_000;
const ANSWER_TIME: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_millis(100);
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// After so many looks without a question, the thread that asks is taken to need a lock that the session holds.
const LOOKS_MAX: u32 = 1_500;
/// Besides the coordinators, so many of the job's machines are asked.
const OTHERS_ASKED: usize = 8;

/// What to tell the user, and the job's code if it has ended.
type Farewell = (String, Option<i32>);

/// By [`now`]. A launcher whose pool ends with it needs no lease.
static LAPSES_AT: AtomicU64 = AtomicU64::new(Millis::MAX);
static ASKER: OnceLock<Thread> = OnceLock::new();
static QUESTIONS: AtomicU64 = AtomicU64::new(0);
static REFUSAL: OnceLock<Farewell> = OnceLock::new();
thread_local!(static IS_WRITING: AtomicBool = const { AtomicBool::new(false) });

/// So long after a job's end, the lease of its launcher is over. One that is cut off from the pool is renewed
/// until the last news is too old.
pub fn leases_last(pool: &Pool) -> Duration {
    Duration::from_millis(adrift_after(pool) + TERM + MARGIN)
}

/// Counts a suspended computer's sleep.
fn now() -> Millis {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec as Millis * 1_000 + time.tv_nsec as Millis / 1_000_000
}

fn is_held() -> bool {
    now() < LAPSES_AT.load(SeqCst)
}

/// Has the pool asked, if it is not held.
fn is_held_or_ask() -> bool {
    is_held() || ASKER.get().map(Thread::unpark).is_none()
}

/// What the session knew last.
#[derive(Clone, Default)]
struct Known {
    job: Option<JobId>,
    view: View,
    addresses: Vec<String>,
}

/// The session's end. A process has one at most.
pub(crate) struct Lease(Arc<Mutex<Known>>);

impl Lease {
    pub fn start(
        me: MachineId,
        given: Vec<String>,
        secret: Vec<u8>,
        cluster_history: ClusterHistory,
        session: Remote,
    ) -> Lease {
        let known = Arc::<Mutex<Known>>::default();
        let asker = Asker { me, given, secret, cluster_history, known: known.clone() };
        ASKER.get_or_init(|| std::thread::spawn(move || asker.run(&session)).thread().clone());
        LAPSES_AT.store(now() + TERM, SeqCst);
        Lease(known)
    }

    /// Renews it, unless it has lapsed or the launcher `is_adrift`. Not while [`Writing`].
    pub fn follow(&self, launcher: &Launcher, is_adrift: bool) {
        let (pool, time) = (launcher.pool(), now());
        if launcher.job().is_none() || time < LAPSES_AT.load(SeqCst) && !is_adrift {
            LAPSES_AT.fetch_max(time + TERM, SeqCst);
        }
        let mut known = self.0.lock().expect("a panic aborts");
        if let Some((id, job)) = launcher.job().filter(|_| known.view != pool.view) {
            let machines = pool.members.seats.iter().chain(job.roster.iter().take(OTHERS_ASKED));
            let addresses = machines.filter_map(|id| Some(pool.members.spec(*id)?.address.clone())).collect();
            *known = Known { job: Some(id), view: pool.view, addresses };
        }
    }
}

/// While it lasts, this thread does nothing without the lease. It must be under a guard of the fence.
pub(crate) struct Writing(());

impl Writing {
    /// None if the lease has lapsed. The session is woken once it is renewed.
    pub fn begin() -> Option<Writing> {
        is_held_or_ask().then_some(())?;
        IS_WRITING.with(|it| it.store(true, SeqCst));
        Some(Writing(())).filter(|_| is_held_or_ask())
    }
}

impl Drop for Writing {
    fn drop(&mut self) {
        IS_WRITING.with(|it| it.store(false, SeqCst));
    }
}

/// Returns once this thread may go on, or else with why the process must end. Neither allocates nor locks.
pub(crate) fn wait(meanwhile: fn()) -> Result<(), (&'static str, Option<i32>)> {
    let (mut questions, mut looks) = (0, 0);
    while IS_WRITING.with(|it| it.load(SeqCst)) && !is_held_or_ask() {
        if let Some((text, code)) = REFUSAL.get() {
            return Err((text, *code));
        }
        looks = if std::mem::replace(&mut questions, QUESTIONS.load(SeqCst)) == questions { looks + 1 } else { 0 };
        if looks > LOOKS_MAX {
            let text =
                "holdfast: this launcher has stood still, and cannot ask the pool; go on with `holdfast attach`\n";
            return Err((text, None));
        }
        std::thread::sleep(LOOK_EVERY);
        meanwhile();
    }
    Ok(())
}

struct Asker {
    me: MachineId,
    given: Vec<String>,
    secret: Vec<u8>,
    cluster_history: ClusterHistory,
    known: Arc<Mutex<Known>>,
}

impl Asker {
    fn run(&self, session: &Remote) {
        let mut turn = 0;
        loop {
            while is_held() {
                std::thread::park();
            }
            let (known, asked_at) = (self.known.lock().expect("a panic aborts").clone(), now());
            QUESTIONS.fetch_add(1, SeqCst);
            let address = known.addresses.iter().chain(&self.given).cycle().nth(turn);
            match address.and_then(|address| self.ask(address, &known)) {
                Some(Ok(())) => {
                    LAPSES_AT.fetch_max(asked_at + TERM, SeqCst);
                    session.wake();
                }
                Some(Err(farewell)) => return drop(REFUSAL.set(farewell)),
                None => {
                    turn = (turn + 1) % (known.addresses.len() + self.given.len()).max(1);
                    std::thread::sleep(ASK_EVERY);
                }
            }
        }
    }

    /// Whether the job still runs, and is this launcher's. None if the agent at `address` cannot tell.
    fn ask(&self, address: &str, known: &Known) -> Option<Result<(), Farewell>> {
        let survey = holdfast_wire::survey(address, &self.secret, 0, ANSWER_TIME).ok()?;
        let is_ours = !matches!(
            self.cluster_history.history_relation(&survey.cluster_history),
            HistoryRelation::Stranger | HistoryRelation::Outdated
        );
        let mut log_snapshot = (is_ours && survey.in_touch).then(|| survey.log_snapshot().unwrap_or_default())?;
        let applied = log_snapshot.pool.view.checked_sub(survey.from)?;
        survey.log_entries.into_iter().skip(applied as usize).for_each(|log_entry| log_snapshot.push(log_entry));
        let (id, pool) = (known.job?, Some(&log_snapshot.pool).filter(|pool| pool.view >= known.view)?);
        let stood_still = |what: &str| format!("holdfast: while this launcher stood still, job {id} {what}\n");
        Some(match pool.jobs.get(&id).map(|job| (job.launcher.1 == self.me, &job.ending)) {
            Some((true, None)) => Ok(()),
            Some((true, Some(ending))) => {
                let reason = ending.reason.as_ref().map_or(String::new(), |reason| format!(": {reason}"));
                let what = format!("has ended{reason}; `holdfast logs {id}` has its output");
                Err((stood_still(&what), Some(ending.code).filter(|code| *code as u8 != 0)))
            }
            Some((false, _)) => Err((stood_still("was taken over by another"), None)),
            None => Err((stood_still("has ended"), Some(1))),
        })
    }
}
