//! How ranks call their agent.
//!
//! On a machine with a rank on every core, the agent works on a core that it takes from one of them. Were it called for
//! each message, that rank would be the last to get to its own sends, and each message would be a packet. So while
//! traffic is dense the agent only *dozes*: ranks leave word that it is wanted, and call it when they start to wait.

use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicU32, Ordering::*, fence};

/// How closely the agent is watching its ranks' notes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Attention {
    Awake,
    /// It must be rung for.
    Asleep,
    /// It hears no packets, but will look at those and the notes within a few milliseconds, rung for or not.
    Dozing,
    /// It dozes, and a note is waiting.
    Wanted,
}

impl Attention {
    /// Whether the agent dozes, wanted or not.
    pub fn dozes(self) -> bool {
        matches!(self, Attention::Dozing | Attention::Wanted)
    }
}

#[repr(C, align(128))]
pub(crate) struct DoorbellState {
    attention: AtomicU32,
    core: AtomicU32,
}

/// An arena's doorbell.
pub struct Doorbell<'a> {
    pub(crate) state: &'a DoorbellState,
    pub(crate) eventfd: BorrowedFd<'a>,
}

impl Doorbell<'_> {
    /// What the agent last said, or a rank since.
    #[inline]
    pub fn attention(&self) -> Attention {
        use Attention::*;
        [Awake, Asleep, Dozing, Wanted][self.state.attention.load(Relaxed) as usize % 4]
    }

    /// The core that the agent was last on. Only a hint.
    #[inline]
    pub fn core(&self) -> u32 {
        self.state.core.load(Relaxed)
    }

    /// For the agent, which must look at the notes once more before it stops looking.
    pub fn set(&self, attention: Attention, core: u32) {
        // Spinning ranks read this line, so it is left alone when nothing changes.
        if (self.attention(), self.core()) != (attention, core) {
            self.state.core.store(core, Relaxed);
            self.state.attention.store(attention as u32, SeqCst);
        }
        fence(SeqCst);
    }

    /// Makes sure that the agent looks at its ranks' notes soon.
    pub fn ring(&self) {
        fence(SeqCst);
        let awake = Attention::Awake as u32;
        if self.attention() != Attention::Awake && self.state.attention.swap(awake, SeqCst) != awake {
            let _ = rustix::io::write(self.eventfd, &1u64.to_ne_bytes());
        }
    }

    /// As [`Self::ring`], but lets an agent doze on.
    pub fn leave_word(&self) {
        let (dozing, wanted) = (Attention::Dozing as u32, Attention::Wanted as u32);
        if self.state.attention.compare_exchange(dozing, wanted, SeqCst, SeqCst) == Err(Attention::Asleep as u32) {
            self.ring();
        }
    }

    /// Rings if word has been left.
    #[inline]
    pub fn ring_if_wanted(&self) {
        if self.attention() == Attention::Wanted {
            self.ring();
        }
    }

    /// Rings unless a packet would be noticed anyway, and no word has been left.
    #[inline]
    pub fn ring_if_dozing(&self) {
        if self.attention().dozes() {
            self.ring();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::event::{EventfdFlags, eventfd};
    use std::os::fd::AsFd;

    #[test]
    fn word_wakes_a_sleeping_agent_at_once_and_a_dozing_one_when_a_rank_waits() {
        let (state, file) = (
            DoorbellState { attention: AtomicU32::new(0), core: AtomicU32::new(0) },
            eventfd(0, EventfdFlags::NONBLOCK).unwrap(),
        );
        let bell = Doorbell { state: &state, eventfd: file.as_fd() };
        let rang = || rustix::io::read(&file, &mut [0; 8]).is_ok();
        let rings = |attention| {
            bell.set(attention, 0);
            [Doorbell::ring_if_wanted, Doorbell::leave_word, Doorbell::ring_if_wanted].map(|act| {
                act(&bell);
                rang()
            })
        };
        assert_eq!(rings(Attention::Awake), [false, false, false]);
        assert_eq!(rings(Attention::Asleep), [false, true, false]);
        assert_eq!(rings(Attention::Dozing), [false, false, true]);
    }
}
