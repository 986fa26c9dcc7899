//! One agent's seat in the pool's own etcd, from invitation to wiping.
//!
//! etcd cannot tell an old disk from a current one, so an earlier agent's data is never trusted while a majority lives without it:
//! the seat is wiped and enters again as a learner. Nor is it ever wiped before such a majority has been seen.

mod address;
mod cluster;
mod credentials;
mod log_lines;
mod mending;
mod plan;
mod process;
mod quota;
mod reconciler;
mod room;
mod tempo;
mod wal;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::time::sleep;

use crate::etcd_log::EtcdLog;
use crate::failure::Failure;
use crate::orders::{Orders, Origin};
use crate::worker::Worker;
use address::Address;
use cluster::{Cluster, Member, MemberId, Survey};
use credentials::Credentials;
use mending::{Mending, has_room, is_full};
use process::{Boot, Etcd, Exit};
pub(crate) use process::{Settings, has_data, wipe};
use reconciler::Reconciler;
use tempo::Tempo;
pub use wal::Wal;

const PREFIX: &str = "holdfast";
/// Between looks while the seats are changing. The pause grows if that goes on for long.
const BUSY_PAUSE: Duration = Duration::from_millis(25);
const WAITING_PAUSE_MAX: Duration = Duration::from_millis(500);
/// Between looks while all is as the roster says. A new roster ends the pause.
const IDLE_PAUSE: Duration = Duration::from_secs(3);
const EXIT_POLL: Duration = Duration::from_millis(200);

struct Keeper<'a> {
    worker: &'a Worker,
    settings: Settings,
    credentials: Credentials,
    cluster: Cluster,
    /// The member whose state is in the folder, or was last. It is never started from nothing again.
    member: Cell<Option<MemberId>>,
    founded: Cell<bool>,
    /// Whether etcd has served since it last failed.
    has_served: Cell<bool>,
    /// The members of the latest survey.
    acquaintances: RefCell<Vec<Address>>,
}

/// Holds a seat whenever the orders call for one.
pub(crate) async fn keep(worker: &Worker, settings: Settings, secret: &[u8]) {
    let credentials = match Credentials::derive(secret, &settings.advertise_host) {
        Ok(credentials) => credentials,
        Err(error) => return worker.trouble(format!("no certificate for host {}: {error}", settings.advertise_host)),
    };
    let cluster = Cluster::new(credentials.client_tls());
    let keeper = Keeper {
        worker,
        settings,
        credentials,
        cluster,
        member: Cell::new(None),
        founded: Cell::new(false),
        has_served: Cell::new(false),
        acquaintances: RefCell::default(),
    };
    loop {
        let boot = keeper.await_turn().await;
        keeper.hold(boot).await;
    }
}

impl Keeper<'_> {
    /// Waits until this agent is invited, or told to found or resume.
    async fn await_turn(&self) -> Boot {
        let mut orders = self.worker.orders.clone();
        let mut began = Instant::now();
        loop {
            let origin = orders.borrow_and_update().origin.clone();
            if let Origin::Found { me, .. } = &origin
                && !self.founded.replace(true)
            {
                wipe(&self.settings.dir);
                return Boot::Found { machine: me.id };
            }
            let me = orders.borrow().my_seat().map(|seat| seat.id);
            let resuming = matches!(origin, Origin::Resume) && has_data(&self.settings.dir);
            if me.is_none() && !resuming {
                self.cluster.hang_up_except(None);
                let _ = orders.changed().await;
                began = Instant::now();
                continue;
            }
            match self.survey_others().await {
                None if resuming => return Boot::Restart,
                None => {}
                // Only the agent can tell whether that majority has the same history.
                Some(_) if me.is_none() => {}
                Some(survey) => {
                    wipe(&self.settings.dir);
                    if let Some(boot) = self.find_invitation(&survey, me).await {
                        return boot;
                    }
                }
            }
            pause(&mut orders, waiting_pause(began)).await;
        }
    }

    async fn find_invitation(&self, survey: &Survey, me: Option<u64>) -> Option<Boot> {
        let here = self.settings.address();
        let mine = survey.members.iter().find(|member| member.address == here && me.is_some() && member.claim == me)?;
        if mine.voter || mine.started || self.member.get() == Some(mine.id) {
            // Its state is gone, and with it the memory of its votes. Without a claim it is removed.
            let _ = self.cluster.disclaim(&survey.at, mine.id).await;
            return None;
        }
        self.member.set(Some(mine.id));
        let others = survey.members.iter().filter(|member| member.id != mine.id);
        Some(Boot::Join { others: others.map(|member| member.address.clone()).collect() })
    }

    /// Runs etcd, restarting it for as long as the majority may depend on it, and then wipes the seat.
    async fn hold(&self, mut boot: Boot) {
        let dir = &self.settings.dir;
        let (log, mut tempo) = (self.settings.log(), Tempo::Brisk);
        let mut mending = Mending::default();
        loop {
            let exit = match Etcd::start(&self.settings, &self.credentials, &boot, tempo) {
                Ok(etcd) => tokio::select! {
                    exit = self.run(etcd) => exit,
                    next = tempo.outlive(self.worker, &log) => {
                        self.worker.set_serving(false);
                        (boot, tempo) = (Boot::Restart, next);
                        continue;
                    }
                },
                Err(error) => Exit::Failed(format!("{}: {error}", self.settings.etcd.display())),
            };
            self.worker.set_serving(false);
            let Exit::Failed(why) = exit else { break };
            self.worker.trouble(format!("etcd stopped ({why}); see {}", log.display()));
            let is_hopeless = mending.is_hopeless(Instant::now(), self.has_served.take(), has_room(dir));
            if has_data(dir) {
                if is_hopeless && self.survey_others().await.is_some() {
                    break;
                }
                boot = Boot::Restart;
            } else if !matches!(boot, Boot::Found { .. }) {
                // It never took part, so the same invitation can be tried again.
                self.member.set(None);
                sleep(EXIT_POLL).await;
                break;
            }
            sleep(WAITING_PAUSE_MAX).await;
            tokio::select! {
                biased;
                () = self.await_room() => {}
                () = self.await_removal() => break,
            }
        }
        wipe(dir);
    }

    /// An etcd restarted on a full disk answers heartbeats until its first write kills it. So the other seats' reads
    /// would succeed now and then, and they would vouch for a majority that can commit nothing.
    async fn await_room(&self) {
        let dir = &self.settings.dir;
        while is_full(dir) {
            self.worker.trouble(format!("etcd waits for room in {}; free some space", dir.display()));
            self.worker.lacks_room();
            sleep(WAITING_PAUSE_MAX).await;
        }
    }

    async fn run(&self, mut etcd: Etcd) -> Exit {
        let exit = async {
            let mut written = 0;
            loop {
                // The file may not be there yet, or the disk be full already.
                room::reserve(&self.settings.dir, &mut written).ok();
                match etcd.poll_exit() {
                    Some(exit) => return exit,
                    None => sleep(EXIT_POLL).await,
                }
            }
        };
        tokio::select! {
            exit = exit => exit,
            () = self.await_removal() => Exit::Removed,
            never = self.tend() => match never {},
            exit = self.serve() => exit,
        }
    }

    /// Returns if etcd must stop, so that another member is elected.
    async fn serve(&self) -> Exit {
        let local = Address::local(self.settings.listen);
        let mut began = Instant::now();
        loop {
            let attempt = Instant::now();
            let failure = match self.cluster.connect(&local).await {
                Ok(client) => EtcdLog::new(self.worker, client, PREFIX).serve().await,
                Err(failure) => failure,
            };
            tracing::trace!(%failure, "the seat does not serve");
            if matches!(failure, Failure::Unwritable(_))
                && let Ok(client) = self.cluster.connect(&local).await
            {
                quota::reclaim_space(client).await.ok();
            }
            // It cannot hand over, since that needs an heir with its whole log.
            if matches!(failure, Failure::Uncommitted) && self.cluster.is_leader(&local).await {
                return Exit::Failed("it led, and no write was committed".into());
            }
            if attempt.elapsed() > WAITING_PAUSE_MAX {
                began = Instant::now();
            }
            sleep(waiting_pause(began)).await;
        }
    }

    /// Plays this seat's part in following the roster.
    async fn tend(&self) -> Infallible {
        let local = Address::local(self.settings.listen);
        let mut orders = self.worker.orders.clone();
        let mut reconciler = Reconciler::new();
        let mut began = Instant::now();
        loop {
            let Orders { me, roster, .. } = orders.borrow().clone();
            let own = if self.worker.is_serving() { self.cluster.survey(&local).await.ok() } else { None };
            let busy = match own {
                Some(survey) => {
                    self.member.set(Some(survey.witness));
                    self.has_served.set(true);
                    if self.note(&survey) {
                        began = Instant::now();
                    }
                    let outcome = reconciler.tend(&self.cluster, &survey, me, roster).await;
                    outcome.inspect_err(|failure| tracing::debug!(%failure, "the seats did not change")).unwrap_or(true)
                }
                None => true,
            };
            if !busy {
                self.cluster.hang_up_except(Some(&local));
            }
            if pause(&mut orders, if busy { waiting_pause(began) } else { IDLE_PAUSE }).await {
                began = Instant::now();
            }
        }
    }

    /// Returns when a majority is seen to have removed this member, which the member itself may never be told.
    async fn await_removal(&self) {
        let mut orders = self.worker.orders.clone();
        let mut began = Instant::now();
        loop {
            let secure = self.worker.is_serving() && orders.borrow().my_seat().is_some();
            if !secure
                && self.survey_others().await.is_some_and(|survey| !survey.members.iter().any(|it| self.is_mine(it)))
            {
                return;
            }
            if pause(&mut orders, if secure { WAITING_PAUSE_MAX } else { waiting_pause(began) }).await {
                began = Instant::now();
            }
        }
    }

    /// A resumed seat learns its member's id only once it serves; until then the address has to do.
    fn is_mine(&self, member: &Member) -> bool {
        self.member.get().map_or(member.voter && member.address == self.settings.address(), |id| id == member.id)
    }

    /// The membership according to any other machine that is in touch with a majority.
    async fn survey_others(&self) -> Option<Survey> {
        let (mut candidates, orders) = (self.acquaintances.borrow().clone(), self.worker.orders.borrow().clone());
        candidates.extend(orders.roster.iter().chain(&orders.former).map(Address::of));
        candidates.retain(|address| *address != self.settings.address());
        candidates.sort();
        candidates.dedup();
        // Until the agent has found its pool alive, a few seats that take themselves for all may have old disks.
        let counts = |survey: &Survey| {
            let voters = survey.members.iter().filter(|member| member.voter).count();
            !matches!(orders.origin, Origin::Resume) || 2 * voters > orders.roster.len()
        };
        let survey = self.cluster.survey_any(&candidates, &counts).await?;
        self.note(&survey);
        Some(survey)
    }

    /// Remembers where the members are. Returns whether that is news.
    fn note(&self, survey: &Survey) -> bool {
        let addresses: Vec<_> = survey.members.iter().map(|member| member.address.clone()).collect();
        self.acquaintances.replace(addresses.clone()) != addresses
    }
}

/// Short at first, and longer the longer the wait has lasted.
fn waiting_pause(began: Instant) -> Duration {
    (began.elapsed() / 20).clamp(BUSY_PAUSE, WAITING_PAUSE_MAX)
}

/// Sleeps for `duration` or until new orders come, and returns whether they did.
async fn pause(orders: &mut watch::Receiver<Orders>, duration: Duration) -> bool {
    tokio::time::timeout(duration, orders.changed()).await.is_ok()
}
