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
    /// It is at work, or looking for some.
    Awake,
    /// It must be rung for.
    Asleep,
    /// It hears no packets, but will look at those and the notes within a few milliseconds, rung for or not.
    Dozing,
    /// It dozes, and a note is waiting.
    Wanted,
    /// It is awake or has been woken, and must read the notes before it dozes again.
    Called,
}

impl Attention {
    #[inline]
    fn numbered(number: u32) -> Attention {
        use Attention::*;
        [Awake, Asleep, Dozing, Wanted, Called][number.min(Called as u32) as usize]
    }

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
        Attention::numbered(self.state.attention.load(Relaxed))
    }

    /// The core that the agent was last on. Only a hint.
    #[inline]
    pub fn core(&self) -> u32 {
        self.state.core.load(Relaxed)
    }

    /// For the agent, as it stops looking. It must look at the notes once more, and go on if this says that it is called.
    pub fn rest(&self, attention: Attention, core: u32) -> bool {
        if self.core() != core {
            self.state.core.store(core, Relaxed);
        }
        let is_called = self.change(Attention::Awake, attention).is_err();
        fence(SeqCst);
        is_called
    }

    /// For the agent, as it looks again. A call stands until it is [taken](Self::take_call).
    pub fn wake(&self) {
        while let attention @ (Attention::Asleep | Attention::Dozing | Attention::Wanted) = self.attention()
            && self.change(attention, Attention::Awake).is_err()
        {}
    }

    /// For the agent, which must read the notes if this is true.
    pub fn take_call(&self) -> bool {
        self.attention() == Attention::Called && self.change(Attention::Called, Attention::Awake).is_ok()
    }

    fn change(&self, from: Attention, to: Attention) -> Result<u32, u32> {
        self.state.attention.compare_exchange(from as u32, to as u32, SeqCst, SeqCst)
    }

    fn interrupt(&self) {
        let _ = rustix::io::write(self.eventfd, &1u64.to_ne_bytes());
    }

    /// Makes sure that the agent reads its ranks' notes soon.
    pub fn ring(&self) {
        fence(SeqCst);
        if self.attention() != Attention::Called {
            let before = Attention::numbered(self.state.attention.swap(Attention::Called as u32, SeqCst));
            if !matches!(before, Attention::Awake | Attention::Called) {
                self.interrupt();
            }
        }
    }

    /// As [`Self::ring`], but lets an agent doze on.
    pub fn leave_word(&self) {
        fence(SeqCst);
        let attention = match self.attention() {
            Attention::Dozing => self.change(Attention::Dozing, Attention::Wanted).err().map(Attention::numbered),
            attention => Some(attention),
        };
        if attention == Some(Attention::Asleep) {
            self.ring();
        }
    }

    /// Has an agent that dozes look for packets. It reads the notes when the rank on its core can spare the time.
    #[inline]
    pub fn rouse(&self) {
        while let attention @ (Attention::Dozing | Attention::Wanted) = self.attention() {
            if self.change(attention, Attention::Awake).is_ok() {
                return self.interrupt();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::event::{EventfdFlags, eventfd};
    use std::os::fd::AsFd;

    /// Whether each of `acts` interrupts an agent that has begun to rest in this way, and whether it is called at the end.
    fn interrupts<const N: usize>(how: Attention, acts: [fn(&Doorbell); N]) -> ([bool; N], bool) {
        let state = DoorbellState { attention: AtomicU32::new(0), core: AtomicU32::new(0) };
        let file = eventfd(0, EventfdFlags::NONBLOCK).unwrap();
        let bell = Doorbell { state: &state, eventfd: file.as_fd() };
        assert!(!bell.rest(how, 0));
        let rang = acts.map(|act| {
            act(&bell);
            rustix::io::read(&file, &mut [0; 8]).is_ok()
        });
        bell.wake();
        (rang, bell.take_call())
    }

    #[test]
    fn word_wakes_a_sleeping_agent_at_once_and_a_dozing_one_when_a_rank_waits() {
        let acts: [fn(&Doorbell); 2] = [|bell| bell.leave_word(), |bell| bell.rouse()];
        assert_eq!(interrupts(Attention::Awake, acts), ([false, false], false));
        assert_eq!(interrupts(Attention::Asleep, acts), ([true, false], true));
        assert_eq!(interrupts(Attention::Dozing, acts), ([false, true], false));
    }

    #[test]
    fn an_agent_that_was_rung_for_while_awake_does_not_doze_before_it_has_taken_the_call() {
        let acts: [fn(&Doorbell); 2] = [|bell| bell.ring(), |bell| assert!(bell.rest(Attention::Dozing, 0))];
        assert_eq!(interrupts(Attention::Awake, acts), ([false, false], true));
        assert_eq!(interrupts(Attention::Dozing, acts), ([true, false], true));
    }
}
