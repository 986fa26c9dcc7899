//! When a nonblocking send is held back, to share a socket write with the next to its peer (journal/merged-sends.md).
//!
//! Held bytes are in the log, from where the agent's next tick takes them, so nothing here decides more than timing.

/// A message of more bytes gains little by sharing a write, and so does a record.
const MESSAGE_MAX: usize = 16 << 10;
const HELD_MAX: usize = 48 << 10;
/// What a socket write costs, in seconds.
const WRITE: f64 = 8e-6;
/// What a delay has beyond this counts thrice, so that a program which now and then computes after its sends is left alone.
const BRIEF: f64 = 20e-6;
/// The bounds of the balance. No delay outlasts the agent's tick, and old gains must not pay for many new ones.
const BALANCE: (f64, f64) = (-0.3, 0.02);
/// A burst's length is remembered for one or two times so many more.
const REMEMBERED: u32 = 16;

/// The nonblocking sends to one peer between two waits.
#[derive(Clone, Copy, Default)]
struct Burst {
    messages: u32,
    /// The bytes that are held, or would be with a better balance.
    held: usize,
    longest: [u32; 2],
    ended: u32,
}

#[derive(Default)]
pub(crate) struct Merging {
    /// By connection.
    bursts: Vec<Burst>,
    /// The connections whose bursts have begun, and how many of those hold bytes.
    begun: std::collections::VecDeque<usize>,
    holding: usize,
    /// When the program last got control back, while bytes were held.
    left_at: Option<f64>,
    /// The seconds that holding has saved, less those for which it has delayed messages. It is kept also while it is too
    /// low for anything to be held, so a program is seen to wait at once before it is relied on to.
    balance: f64,
}

impl Merging {
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.begun.is_empty()
    }

    /// Whether to hold the next `bytes` on `connection`, which may begin a nonblocking send.
    #[inline]
    pub fn holds(&mut self, connection: usize, bytes: usize, is_nonblocking: bool) -> bool {
        if self.bursts.len() <= connection {
            self.bursts.resize(connection + 1, Burst::default());
        }
        let burst = &mut self.bursts[connection];
        if is_nonblocking && burst.messages == 0 {
            self.begun.push_back(connection);
        }
        burst.messages = burst.messages.saturating_add(is_nonblocking.into());
        if burst.held > 0 {
            (self.holding, self.balance) = (self.holding - 1, (self.balance + WRITE).min(BALANCE.1));
        }
        let expects_more = is_nonblocking && burst.messages < burst.longest[0].max(burst.longest[1]);
        let would_hold = expects_more && bytes <= MESSAGE_MAX && burst.held + bytes <= HELD_MAX;
        burst.held = if would_hold { burst.held + bytes } else { 0 };
        self.holding += usize::from(would_hold);
        would_hold && self.balance > 0.0
    }

    /// The rank goes on with other things than its sockets.
    #[inline]
    pub fn leave(&mut self, now: impl FnOnce() -> f64) {
        self.left_at = (self.holding > 0).then(now);
    }

    #[inline]
    pub fn come_back(&mut self, now: impl FnOnce() -> f64) {
        if let Some(delay) = self.left_at.take().map(|left_at| now() - left_at) {
            self.balance = (self.balance - delay - 2.0 * (delay - BRIEF).max(0.0)).max(BALANCE.0);
        }
    }

    /// Ends the oldest burst, and gives its connection.
    pub fn end_burst(&mut self) -> Option<usize> {
        let connection = self.begun.pop_front()?;
        let Burst { messages, held, longest: [older, newer], ended } = self.bursts[connection];
        let longest = if ended == 0 { [newer, messages] } else { [older, newer.max(messages)] };
        self.bursts[connection] = Burst { messages: 0, held: 0, longest, ended: (ended + 1) % REMEMBERED };
        self.holding -= usize::from(held > 0);
        Some(connection)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends a burst, computes for so many seconds, and waits. Says which messages were held.
    fn exchange(merging: &mut Merging, messages: usize, computes: f64) -> Vec<bool> {
        let held = Vec::from_iter((0..messages).map(|_| {
            merging.come_back(|| 1e-6);
            let holds = merging.holds(0, 100, true);
            merging.leave(|| 0.0);
            holds
        }));
        merging.come_back(|| computes);
        while merging.end_burst().is_some() {}
        held
    }

    #[test]
    fn a_regular_burst_leaves_with_its_last_message_however_long_the_program_then_computes() {
        let mut merging = Merging::default();
        assert_eq!(exchange(&mut merging, 3, 1.0), [false; 3]);
        exchange(&mut merging, 3, 1.0);
        (0..100).for_each(|_| assert_eq!(exchange(&mut merging, 3, 1.0), [true, true, false]));
    }

    #[test]
    fn uneven_bursts_are_held_only_while_the_program_waits_at_once() {
        let mut merging = Merging::default();
        let mut held_to_the_end = |computes| {
            (0..10_000).filter(|turn| exchange(&mut merging, 2 + turn % 2, computes).ends_with(&[true])).count()
        };
        assert!(held_to_the_end(1e-6) > 4_900);
        assert!(held_to_the_end(1e-3) < 10);
    }
}
