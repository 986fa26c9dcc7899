//! The signals that scripts send to their programs, on their way from the stand-ins to the ranks.

use std::collections::BTreeMap;
use std::io::{self, PipeReader, Read};
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::wire::script::TERMINATING;

/// A shutdown signals the stand-ins too, and must not end the job. The launcher has left by the end of this time.
pub(super) const SHUTDOWN_SPREAD: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Signals {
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

    /// The stand-in writes the number of each signal that it gets to this `pipe`, and 0 before it exits.
    /// Its death is the script's act if a process of that has left word on the socket of `kills`, if it `is_timed`, or if it has been
    /// told to end before.
    pub fn follow(&self, [pipe, kills]: [OwnedFd; 2], rank: u32, is_timed: bool) -> io::Result<()> {
        let (own, mut may_be_killed) = (self.clone(), is_timed);
        let follow = move || {
            for signal in io::BufReader::new(PipeReader::from(pipe)).bytes().map_while(Result::ok).map(i32::from) {
                if signal == 0 {
                    return;
                }
                may_be_killed |= matches!(signal, libc::SIGTERM | libc::SIGINT);
                own.add(rank, signal);
            }
            may_be_killed |= rustix::net::recv(kills, &mut [0], rustix::net::RecvFlags::DONTWAIT).is_ok();
            may_be_killed.then(|| own.add(rank, libc::SIGKILL));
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
