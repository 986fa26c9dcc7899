//! What a launcher does with the signals that it gets during a session.

use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use holdfast_launcher::fence::TAKEN_OVER;
use holdfast_launcher::{Remote, Task};
use holdfast_protocol::cluster::Protect;
use signal_hook::consts::{SIGABRT, SIGALRM, SIGHUP, SIGINT, SIGTERM, SIGURG, SIGUSR2};
use signal_hook::iterator::exfiltrator::WithRawSiginfo;
use signal_hook::iterator::{Handle, SignalsInfo};

use crate::job_folder::{FOR_SUCCESSOR, MAKE_WAY, MAKES_WAY_AT_ONCE};
use crate::launch::cancellation;
use crate::signal_relay::{PASSED_ON, Relay};
use crate::stop_signals;

/// How long a cancelled job's launcher waits for the pool to agree, and then for its last output to be read.
const CANCEL_TIME: Duration = Duration::from_secs(5);
/// How long `--on-sigterm stop` waits for the archive. Slurm and Kubernetes kill what has not ended 30 s after SIGTERM.
const STOP_TIME: Duration = Duration::from_secs(20);

/// What becomes of a job whose launcher gets SIGTERM.
#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
pub enum OnSigterm {
    /// It waits for another launcher, if it can have one
    #[default]
    Leave,
    /// It ends. One that has an archive is archived first, if that takes under 20 s
    Stop,
}

/// The signals that end a launcher's job. Any other only ends the launcher.
#[derive(Clone, Copy)]
pub struct Cancelling {
    signals: &'static [i32],
    stops: bool,
}

impl Cancelling {
    /// SIGTERM is what a launcher gets when its computer shuts down. `mpiexec` sets an alarm for its time limit.
    pub fn of(task: &Task, owns_pool: bool, is_detached: bool, on_sigterm: OnSigterm) -> Cancelling {
        let signals: &[i32] = match task {
            // No other launcher could take such a job over.
            Task::Submit(spec) | Task::Restart(spec, _) if owns_pool || spec.protect == Protect::None => {
                &[SIGINT, SIGALRM, SIGTERM]
            }
            Task::Submit(_) if !is_detached => &[SIGINT, SIGALRM],
            Task::Restart(_, legacy) if legacy.continues_run => &[SIGINT, SIGALRM],
            _ => &[],
        };
        Cancelling { signals, stops: on_sigterm == OnSigterm::Stop }
    }

    pub fn contains(self, signal: i32) -> bool {
        self.signals.contains(&signal) || self.stops_at(signal)
    }

    fn stops_at(self, signal: i32) -> bool {
        self.stops && signal == SIGTERM
    }
}

type Signals = SignalsInfo<WithRawSiginfo>;

/// The thread that heeds the signals.
pub struct Heeding(Handle, JoinHandle<Option<i32>>);

impl Heeding {
    /// Begins with those that have come since the last session.
    pub fn start(session: Remote, ranks: Relay, cancelling: Cancelling, owns_pool: bool) -> Result<Heeding> {
        let mut signals = Signals::new(signals_to_heed(owns_pool))?;
        stop_signals::remember()?;
        MAKES_WAY_AT_ONCE.store(false, Relaxed);
        for details in stop_signals::take_held().into_iter().filter(is_for_ranks) {
            stop_signals::send_again(&details);
        }
        let handle = signals.handle();
        let thread = std::thread::spawn(move || {
            let stopped_by = heed(&mut signals, session, &ranks, cancelling, owns_pool);
            stop_signals::hold(signals);
            stopped_by
        });
        Ok(Heeding(handle, thread))
    }

    /// Returns the signal that has stopped the session, if one has.
    pub fn finish(self) -> Option<i32> {
        self.0.close();
        self.1.join().expect("a panic aborts")
    }
}

/// A local pool ends with its terminal, by default or not at all as `nohup` has it. Any other job goes on.
fn signals_to_heed(owns_pool: bool) -> Vec<i32> {
    [SIGINT, SIGTERM].into_iter().chain(PASSED_ON).chain((!owns_pool).then_some(SIGHUP)).collect()
}

/// Those may also be for the launcher itself: the kernel's, its own abort, and its successor's request.
pub fn is_for_ranks(details: &libc::siginfo_t) -> bool {
    // SAFETY: a queued signal has a value.
    let makes_way =
        details.si_code == libc::SI_QUEUE && unsafe { details.si_value() }.sival_ptr as usize == FOR_SUCCESSOR;
    PASSED_ON.contains(&details.si_signo)
        && !makes_way
        && (details.si_signo, details.si_code) != (SIGABRT, libc::SI_TKILL)
        && (details.si_code <= libc::SI_USER || details.si_signo == libc::SIGQUIT)
}

/// Returns the signal that has stopped the session, if one has.
fn heed(signals: &mut Signals, session: Remote, ranks: &Relay, cancelling: Cancelling, owns_pool: bool) -> Option<i32> {
    let mut stopping = None;
    for details in signals.forever() {
        let signal = details.si_signo;
        if signal == SIGUSR2 && session.awaits_consent() {
            session.go_back();
            continue;
        }
        if is_for_ranks(&details) || signal == SIGHUP {
            ranks.pass_on(signal, None);
            continue;
        }
        if signal == SIGABRT || signal == SIGURG {
            // The launcher is about to die of the first, and must leave its job as any crash would. The other ends no process.
            continue;
        }
        if cancelling.stops_at(signal) && stopping == Some(signal) {
            // `timeout` sends one to the process and one to its group.
            continue;
        }
        let code = if signal == MAKE_WAY.as_raw() { TAKEN_OVER } else { 128 + signal };
        if stopping.replace(signal).is_some() {
            std::process::exit(code);
        }
        let session = session.clone();
        std::thread::spawn(move || {
            if cancelling.contains(signal) {
                let by = match signal {
                    SIGINT => "Ctrl-C",
                    SIGALRM => "its time limit",
                    _ => "SIGTERM to its launcher",
                };
                if cancelling.stops_at(signal) {
                    session.stop(cancellation(signal, by));
                    std::thread::sleep(STOP_TIME);
                }
                session.end(cancellation(signal, by));
                std::thread::sleep(CANCEL_TIME);
            }
            if !owns_pool {
                session.leave();
            }
            std::thread::sleep(CANCEL_TIME);
            std::process::exit(code);
        });
    }
    stopping
}
