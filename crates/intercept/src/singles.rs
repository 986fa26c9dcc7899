//! Gives GNU OpenMP's `single` to the team's first thread, as the standard allows.
//!
//! Otherwise scheduling decides whether a clock in it is read on the thread whose outcomes are recorded, and, if it
//! calls MPI, which thread that is afterwards. But the first thread may be waiting for the `single` to be run. So the last
//! thread waits there for the first, and in the end takes it over, which is recorded.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard};

use holdfast_rank::{Others, note_takeover, other_threads, take_over, was_taken_over};
use rustix::thread::futex;

use crate::random;

/// The last thread looks this often, and so many times: for ten seconds, or for two while a thread waits in MPI.
const PAUSE: futex::Timespec = futex::Timespec { tv_sec: 0, tv_nsec: 1_000_000 };
const LOOKS: u32 = 10_000;
const HASTE: u32 = 5;

/// The name of a team's first thread, which has started the others; and the team's level and size.
pub(crate) type Name = (u64, i32, i32);

/// All teams of one name, which follow each other.
#[derive(Default)]
struct Team {
    /// How many singles have gone to a thread.
    decided: u64,
    /// Those that the last thread has yet to reach: where the first called from, and whether it left that one to the last.
    ahead: VecDeque<(usize, bool)>,
    /// How many the last thread has taken that the first has yet to reach.
    taken: u64,
    /// Where the last thread has once waited in vain, and so hardly waits again.
    late: BTreeSet<usize>,
    /// The two have called from different places, so they may not be counting the same singles. All now go to the first.
    is_out_of_step: bool,
}

static TEAMS: Mutex<BTreeMap<Name, Team>> = Mutex::new(BTreeMap::new());
/// Counts the arrivals of first threads. It is a futex, on which so many last threads sleep.
static ARRIVALS: AtomicU32 = AtomicU32::new(0);
static SLEEPERS: AtomicU32 = AtomicU32::new(0);

fn with_team<T>(name: Name, act: impl FnOnce(&mut Team) -> T) -> T {
    let mut teams: MutexGuard<_> = TEAMS.lock().expect("a panic ends the process");
    act(teams.entry(name).or_default())
}

/// Whether the first thread runs the `single` that it has come to at `site`.
pub(crate) fn first_arrives(name: Name, site: usize) -> bool {
    let is_left = with_team(name, |team| {
        if team.taken > 0 {
            team.taken -= 1;
            return true;
        }
        if team.is_out_of_step {
            return false;
        }
        let is_left = was_taken_over(random::mix((name, team.decided)));
        team.decided += 1;
        team.ahead.push_back((site, is_left));
        is_left
    });
    ARRIVALS.fetch_add(1, SeqCst);
    if SLEEPERS.load(SeqCst) > 0 {
        let _ = futex::wake(&ARRIVALS, futex::Flags::PRIVATE, i32::MAX as u32);
    }
    if is_left {
        note_takeover();
    }
    !is_left
}

/// Whether the last thread does.
pub(crate) fn last_arrives(name: Name, site: usize) -> bool {
    let (mut looks, mut polls) = (0, 0);
    other_threads(&mut polls);
    let runs = loop {
        let seen = ARRIVALS.load(SeqCst);
        let (work, is_late) = match with_team(name, |team| team.verdict(name, site)) {
            Ok(runs) => break runs,
            Err(undecided) => undecided,
        };
        SLEEPERS.fetch_add(1, SeqCst);
        let has_timed_out =
            futex::wait(&ARRIVALS, futex::Flags::PRIVATE, seen, Some(&PAUSE)) == Err(rustix::io::Errno::TIMEDOUT);
        SLEEPERS.fetch_sub(1, SeqCst);
        match other_threads(&mut polls) {
            Others::Blocked => continue,
            _ if !has_timed_out => continue,
            Others::Waiting => looks += HASTE,
            Others::Unknown => looks += 1,
        }
        let claim = || with_team(name, |team| team.ahead.is_empty() && team.take(site));
        if (is_late || looks >= LOOKS) && take_over(work, claim) {
            break true;
        }
    };
    if runs {
        note_takeover();
    }
    runs
}

impl Team {
    /// Whether the last thread runs its next `single`. While that is open: what it is recorded as, and whether the site is late.
    fn verdict(&mut self, name: Name, site: usize) -> Result<bool, (u64, bool)> {
        let work = random::mix((name, self.decided));
        match self.ahead.pop_front() {
            Some((first_site, is_left)) => {
                self.is_out_of_step |= first_site != site && !is_left;
                Ok(is_left)
            }
            None if self.is_out_of_step => Ok(false),
            None if was_taken_over(work) => Ok(self.take(site)),
            None => Err((work, self.late.contains(&site))),
        }
    }

    fn take(&mut self, site: usize) -> bool {
        self.decided += 1;
        self.taken += 1;
        self.late.insert(site);
        true
    }
}
