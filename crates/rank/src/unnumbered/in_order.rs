//! A replay's threads wait for each other, so that they are given the readings of a shared clock in the first run's order.

use rustix::time::ClockId;

use super::{Clock, Key, Value};
use crate::link::seconds;
use crate::runtime::{Runtime, visit};
use crate::turns;

/// A reading that another thread has not asked for after so many seconds, beyond twice the time that first led up to it, may
/// never be. The first at a place outside parallel regions is seldom left out.
const PATIENCE: f64 = 2.0;
const PATIENCE_FOR_A_FIRST: f64 = 30.0;
/// A thread that sleeps between its readings sleeps as long in a replay, however fast the others are. That is waited for
/// up to so many seconds.
const PATIENCE_FOR_A_SLEEPER: f64 = 120.0;
/// No look for a reading counts for longer, since the whole process may have stood still.
const LOOK_MAX: f64 = 0.2;

/// Within an outermost [`turns::Call`], or where threads take no turns. A replay's threads may wait here for each other.
pub(crate) fn read_in_order(clock: Clock, place: u16, live: impl FnOnce() -> Value) -> Value {
    let (mut awaited, mut waited) = (None, 0.0);
    loop {
        let Some((floor, (earlier, key))) = visit().earlier_reading(clock, place) else { break };
        if awaited.replace(key) != Some(key) {
            waited = 0.0;
        }
        let is_first = key.3 == 0 && usize::from(key.2.3) < crate::PAGE;
        let overdue = waited - if is_first { PATIENCE_FOR_A_FIRST } else { PATIENCE };
        let is_late = overdue > 0.0 && (floor == i64::MIN || clock.after(floor, overdue / 2.0) > earlier);
        let previous = visit().unnumbered.given.get(&(key.0, clock.kind, clock.number)).copied();
        let may_be_asleep = |previous| clock.after(previous, (waited - PATIENCE).max(0.0)) < earlier;
        if is_late && !(waited < PATIENCE_FOR_A_SLEEPER && previous.is_some_and(may_be_asleep)) {
            visit().unnumbered.is_unordered = true;
        } else {
            let began = seconds(ClockId::Monotonic);
            visit().elapsed.excuse_stall();
            turns::await_reading();
            waited += (seconds(ClockId::Monotonic) - began).clamp(0.0, LOOK_MAX);
        }
    }
    let mut runtime = visit();
    let unread = runtime.unnumbered.unread.len();
    let value = runtime.read_clock_unnumbered(clock, place, live);
    if runtime.unnumbered.unread.len() != unread {
        turns::announce_reading();
    }
    value
}

impl Runtime {
    /// The clock's last value, and a reading that another thread has yet to be given and that came before the caller's next.
    fn earlier_reading(&mut self, clock: Clock, place: u16) -> Option<(i64, (i64, Key))> {
        self.with_own_reader(|runtime, thread, messages, reader| {
            let site = (clock.kind, clock.number, clock.is_shared, place);
            let run = reader.sites.get(&site).copied().filter(|run| run.messages == messages).unwrap_or_default();
            let key = (thread, messages, site, run.made);
            runtime.search_journal(|known| known.has_later(key));
            let known = &runtime.unnumbered;
            let own = match known.unread.get(&key) {
                _ if known.is_unordered || !clock.is_shared => return None,
                Some(&(value, _)) => i64::from_le_bytes(value),
                None if run.repeats_left > 0 || known.has_unread(thread, messages) => return None,
                // The journal ends before this reading.
                None => i64::MAX,
            };
            let latest = known.latest.get(&(clock.kind, clock.number));
            let floor = latest.map_or(i64::MIN, |&(value, _)| i64::from_le_bytes(value));
            Some((floor, runtime.first_due(key, floor..own, |other| other != thread)?))
        })
    }
}
