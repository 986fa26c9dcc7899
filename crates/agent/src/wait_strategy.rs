//! How the agent waits. Waking it by an interrupt costs more than all else that a small message needs, so it stays
//! awake while a core has nothing better to do, and takes turns with the rank on its core when there is no other.

use holdfast_shm::{Attention, Doorbell};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use crate::coalescing::Coalescing;
use crate::host::RealHost;
use crate::job::Job;

/// The longest that the agent stays awake with nothing to do. Traffic counts as dense for as long.
const WINDOW: Duration = Duration::from_micros(200);
/// How long it dozes, whatever falls due meanwhile: a timer before the kernel's next tick costs 7 us to set, and as much
/// to cancel.
const DOZE: Duration = Duration::from_millis(5);
/// The protocol asks for a turn at once while it waits for a log on disk. Spinning would starve the thread that reads it.
const WHILE_LOADING: Duration = Duration::from_millis(1);
const MOST_SKIPPED: u32 = 64;

/// The event loop's wait.
pub(crate) struct WaitStrategy {
    /// Hears only the doorbell, so that packets do not take a core from a rank that is about to give it up.
    dozing: Poll,
    backoff: Backoff,
    coalescing: Coalescing,
    /// Whether a rank has ended the last wait, in which messages were held.
    was_roused: bool,
    /// Whether the last wait ended with something to do, and when that was last done.
    has_work: bool,
    worked_at: Instant,
    /// Whether the last turn left the notes unread.
    put_off: bool,
}

/// How staying awake ended.
enum Watch {
    Work,
    /// The rank on this core needs it.
    Yielded,
    Nothing,
}

impl WaitStrategy {
    pub fn new(doorbell: &OwnedFd) -> io::Result<WaitStrategy> {
        let dozing = Poll::new()?;
        dozing.registry().register(&mut SourceFd(&doorbell.as_raw_fd()), Token(0), Interest::READABLE)?;
        Ok(WaitStrategy {
            dozing,
            backoff: Backoff::default(),
            coalescing: Coalescing::default(),
            was_roused: false,
            has_work: false,
            worked_at: Instant::now(),
            put_off: false,
        })
    }

    /// Returns when there are `events` or notes, or by a doze after `due`. The doorbell's token in `poll` is zero.
    pub fn wait(&mut self, poll: &mut Poll, events: &mut Events, host: &RealHost, due: Instant) -> io::Result<()> {
        let ranks_have_cores = host.ranks_have_cores();
        host.jobs.values().for_each(|job| job.set_spinning(ranks_have_cores));
        events.clear();
        let due = if host.jobs.values().any(Job::is_loading) { due.max(Instant::now() + WHILE_LOADING) } else { due };
        if let Some(check) = self.coalescing.due() {
            let left = check.min(due).saturating_duration_since(Instant::now());
            self.was_roused = rest(host, Attention::Dozing, poll, events, left)?;
            return Ok(());
        }
        let watch = if ranks_have_cores { self.stay_awake(poll, events, host, due)? } else { Watch::Nothing };
        let now = Instant::now();
        let left = due.saturating_duration_since(now);
        let may_doze = || now < self.worked_at + WINDOW && !host.jobs.values().any(Job::has_sleeper);
        match watch {
            Watch::Work => {}
            Watch::Yielded if may_doze() => {
                rest(host, Attention::Dozing, &mut self.dozing, events, DOZE)?;
                poll.poll(events, Some(Duration::ZERO))?;
            }
            Watch::Yielded | Watch::Nothing => _ = rest(host, Attention::Asleep, poll, events, left)?,
        }
        self.has_work = host.has_news() || events.iter().any(|event| event.token() != Token(0));
        Ok(())
    }

    /// Whether to read the ranks' notes in this turn of the loop. Packets come first, since they may be what the rank on
    /// this core waits for.
    pub fn should_listen(&mut self, host: &RealHost, has_packets: bool, now: Instant) -> bool {
        let is_called = host.doorbells().filter(Doorbell::take_call).count() > 0;
        if self.coalescing.holds(host, std::mem::take(&mut self.was_roused) || is_called, now) {
            return false;
        }
        self.put_off = !self.put_off && has_packets && !is_called && host.takes_turns();
        !self.put_off
    }

    /// Looks for work without sleeping, for as long as the core is not missed.
    fn stay_awake(&mut self, poll: &mut Poll, events: &mut Events, host: &RealHost, due: Instant) -> io::Result<Watch> {
        let began = Instant::now();
        if std::mem::take(&mut self.has_work) {
            self.worked_at = began;
        }
        if !host.core_is_idle() {
            return Ok(Watch::Yielded);
        }
        if !self.backoff.is_worth_trying() {
            return Ok(Watch::Nothing);
        }
        loop {
            poll.poll(events, Some(Duration::ZERO))?;
            if !events.is_empty() || host.has_news() {
                self.backoff.paid();
                return Ok(Watch::Work);
            }
            if Instant::now() >= due.min(began + WINDOW) {
                self.backoff.was_in_vain();
                return Ok(Watch::Nothing);
            }
            if !host.core_is_idle() {
                return Ok(Watch::Yielded);
            }
        }
    }
}

/// Sleeps or dozes, unless there is work that cannot wait. True if a rank has ended that.
fn rest(host: &RealHost, how: Attention, poll: &mut Poll, events: &mut Events, timeout: Duration) -> io::Result<bool> {
    let core = rustix::thread::sched_getcpu() as u32;
    let is_called = host.doorbells().filter(|bell| bell.rest(how, core)).count() > 0;
    // Other ranks' messages can leave in one packet with those that the rank on this core is about to write.
    let has_work = if how.dozes() { Job::has_reports } else { Job::has_news };
    // The last of the ranks that share the cores may have begun to wait just now, and found nobody to call.
    let is_missed = how.dozes() && !host.ranks_have_cores() && !host.jobs.values().any(Job::fills_shared_cores);
    let timeout = if is_called || is_missed || host.jobs.values().any(has_work) { Duration::ZERO } else { timeout };
    if how.dozes() {
        host.jobs.values().filter(|job| job.has_news()).filter_map(Job::doorbell).for_each(|bell| bell.leave_word());
    }
    let polled = poll.poll(events, Some(timeout));
    let is_roused = host.doorbells().any(|bell| matches!(bell.attention(), Attention::Awake | Attention::Called));
    host.doorbells().for_each(|bell| bell.wake());
    polled.map(|()| is_roused)
}

/// Gives up on staying awake while that does not pay: traffic is sparse, or the core is not as free as it seems,
/// because other agents share it and the awaited sender cannot run.
#[derive(Default)]
struct Backoff {
    /// Waits to sleep through before the next try, and how many that was after the last.
    skips: u32,
    penalty: u32,
}

impl Backoff {
    fn is_worth_trying(&mut self) -> bool {
        let skips = self.skips;
        self.skips = skips.saturating_sub(1);
        skips == 0
    }

    fn paid(&mut self) {
        self.penalty /= 2;
    }

    fn was_in_vain(&mut self) {
        self.penalty = (2 * self.penalty + 1).min(MOST_SKIPPED);
        self.skips = self.penalty;
    }
}

/// With `prompt`, has this thread take a core as soon as it wakes, rather than when a rank's time slice ends. Kernels
/// before 6.12 ignore it.
pub(crate) fn set_prompt(prompt: bool) {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: if prompt { 100_000 } else { 0 },
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call only reads the attributes, whose size they state.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tries(backoff: &mut Backoff, outcome: fn(&mut Backoff)) -> usize {
        (0..1000).filter(|_| backoff.is_worth_trying().then(|| outcome(backoff)).is_some()).count()
    }

    #[test]
    fn staying_awake_is_rare_while_it_fails_and_comes_back_when_it_pays() {
        let mut backoff = Backoff::default();
        assert!(tries(&mut backoff, Backoff::was_in_vain) < 25);
        assert!(tries(&mut backoff, Backoff::paid) > 900);
    }
}
