//! The signals that scripts send to their programs, on their way from the stand-ins to the ranks.

use std::collections::BTreeMap;
use std::io::{self, PipeReader, Read};
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use holdfast_image_format::supervision::SIGNALS;
use libc::seccomp_notif;
use rustix::process::{Pid, getpgid};

use super::rank_filter::as_native;
use super::supervisor::{Event, Report};
use crate::wire::script::TERMINATING;

/// A shutdown signals the stand-ins too, and must not end the job. The launcher has left by the end of this time.
pub(super) const SHUTDOWN_SPREAD: Duration = Duration::from_millis(500);
/// By then the end of a stand-in that has been killed is seen, and its id has not been used again.
const KILL_TIME: Duration = Duration::from_secs(60);

/// To whom a command or script sends `SIGKILL`. A stand-in cannot pass that on, and one from outside the job must not end its rank.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Target {
    Process(i32),
    Group(i32),
    All,
}

pub(super) fn is_kill(call: &seccomp_notif) -> bool {
    as_native(call).is_some_and(|(number, _)| SIGNALS.iter().any(|it| it.0 == number))
}

impl Target {
    /// For a `call` that [`is_kill`]. A stand-in has one thread, whose id is its own.
    pub fn of(call: &seccomp_notif) -> Option<Target> {
        let (number, [first, ..]) = as_native(call)?;
        Some(match first as i32 {
            descriptor if number == libc::SYS_pidfd_send_signal => {
                let text = std::fs::read_to_string(format!("/proc/{}/fdinfo/{descriptor}", call.pid)).ok()?;
                Target::Process(text.lines().find_map(|line| line.strip_prefix("Pid:"))?.trim().parse().ok()?)
            }
            process @ 1.. => Target::Process(process),
            0 => Target::Group(getpgid(Pid::from_raw(call.pid as i32)).ok()?.as_raw_pid()),
            -1 => Target::All,
            group => Target::Group(group.wrapping_neg()),
        })
    }
}

#[derive(Default)]
struct Signals {
    /// Each with its sender's rank, and when it was sent.
    kills: Vec<(u32, Target, Instant)>,
    /// Each with its rank, and when it is due.
    waiting: Vec<(u32, i32, Instant)>,
    /// By rank, the last of the [`TERMINATING`] ones.
    terminating: BTreeMap<u32, i32>,
}

#[derive(Clone, Default)]
pub(super) struct ScriptSignals(Arc<Mutex<Signals>>);

impl ScriptSignals {
    fn lock(&self) -> MutexGuard<'_, Signals> {
        self.0.lock().expect("a panic aborts")
    }

    /// Learns from the events of a command or script of `rank`, and passes the others on to `report`.
    pub fn before(&self, rank: u32, report: Report) -> Report {
        let own = self.clone();
        Arc::new(move |event| {
            let Event::Kills(target) = event else { return report(event) };
            let kills = &mut own.lock().kills;
            kills.retain(|(.., at)| at.elapsed() < KILL_TIME);
            kills.push((rank, target, Instant::now()));
        })
    }

    /// The `stand_in` writes the number of each signal that it gets to this `pipe`, and 0 before it exits.
    /// Its death is the script's act if a process of that has killed it, or if it has been told to end before.
    pub fn follow(&self, pipe: OwnedFd, rank: u32, stand_in: Pid) -> io::Result<()> {
        let group = getpgid(Some(stand_in)).map_or(Target::All, |it| Target::Group(it.as_raw_pid()));
        let (own, names) = (self.clone(), [Target::Process(stand_in.as_raw_pid()), group, Target::All]);
        let follow = move || {
            let mut may_be_killed = false;
            for signal in io::BufReader::new(PipeReader::from(pipe)).bytes().map_while(Result::ok).map(i32::from) {
                if signal == 0 {
                    return;
                }
                may_be_killed |= matches!(signal, libc::SIGTERM | libc::SIGINT);
                own.add(rank, signal);
            }
            may_be_killed |=
                own.lock().kills.iter().any(|(sender, target, _)| *sender == rank && names.contains(target));
            if may_be_killed {
                own.add(rank, libc::SIGKILL);
            }
        };
        std::thread::Builder::new().spawn(follow).map(drop)
    }

    fn add(&self, rank: u32, signal: i32) {
        let (mut all, mut due) = (self.lock(), Instant::now());
        if TERMINATING.contains(&signal) {
            all.terminating.insert(rank, signal);
            due += SHUTDOWN_SPREAD;
        }
        // Like the kernel, this merges it with one that is pending. `timeout` sends each twice.
        if all.waiting.iter().all(|it| (it.0, it.1) != (rank, signal)) {
            all.waiting.push((rank, signal, due));
        }
    }

    /// Each with its rank.
    pub fn take_due(&self) -> Vec<(u32, i32)> {
        self.lock()
            .waiting
            .extract_if(.., |it| it.2 <= Instant::now())
            .map(|(rank, signal, _)| (rank, signal))
            .collect()
    }

    /// The ranks whose scripts have told them to end, each with the code that a shell would see.
    pub fn terminated(&self) -> Vec<(u32, i32)> {
        self.lock().terminating.iter().map(|(rank, signal)| (*rank, 128 + signal)).collect()
    }
}
