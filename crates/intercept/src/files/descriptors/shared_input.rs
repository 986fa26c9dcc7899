//! The position that a rank shares with its children in what it only reads.
//!
//! They have one open file on this machine. The rank looks at that before it uses its own position, and sets it afterwards.

use holdfast_rank::marked::seek;
use rustix::fs::SeekFrom;
use rustix::io::Result;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex};

use crate::interruptions::mask;

#[derive(Default)]
struct State {
    /// The children's, with the input's position at its start.
    file: Option<(OwnedFd, u64)>,
    children: usize,
    /// The position when it was last seen or set.
    known: u64,
    /// A child has moved it there, which the rank has yet to learn.
    has_moved: bool,
}

impl State {
    /// Moves on by `step` in the same call, so that no child comes between.
    fn look(&mut self, step: i64) {
        if let Some(now) =
            self.file.as_ref().and_then(|(file, first)| Some(first + seek(file, SeekFrom::Current(step)).ok()?))
        {
            self.has_moved |= std::mem::replace(&mut self.known, now).wrapping_add_signed(step) != now;
        } else {
            self.known = self.known.saturating_add_signed(step);
        }
    }

    fn apply(&self) {
        self.file.iter().for_each(|(file, first)| _ = seek(file, SeekFrom::Start(self.known.saturating_sub(*first))));
    }
}

#[derive(Clone, Default)]
pub(in crate::files) struct SharedInput(Arc<Mutex<State>>);

/// One child's part in it. The file is closed with the last.
pub(in crate::files) struct Share(pub SharedInput);

impl SharedInput {
    /// No handler runs meanwhile, since it might want that too.
    fn with<T>(&self, act: impl FnOnce(&mut State) -> T) -> T {
        let signals = mask(libc::SIG_BLOCK, !0);
        let result = act(&mut self.0.lock().expect("a panic aborts"));
        mask(libc::SIG_SETMASK, signals);
        result
    }

    pub fn add_child(&self, position: u64) -> Share {
        self.with(|state| {
            state.children += 1;
            // A child can go back in its copy of a stream, where the rank does not follow.
            if state.children == 1 || state.known < position {
                state.known = position;
                state.apply();
            }
        });
        Share(self.clone())
    }

    pub fn has_children(&self) -> bool {
        self.with(|state| state.children > 0)
    }

    /// Where children have moved since the rank last asked or moved. They then leave the next `claimed` bytes to the rank.
    pub fn take_move(&self, claimed: u64) -> Option<u64> {
        self.with(|state| {
            state.look(claimed as i64);
            std::mem::take(&mut state.has_moved).then(|| state.known - claimed)
        })
    }

    /// For bytes that the rank has claimed, but not got.
    pub fn give_back(&self, length: u64) {
        self.with(|state| state.look(-(length as i64)));
    }

    pub fn move_to(&self, position: u64) {
        self.with(|state| {
            (state.known, state.has_moved) = (position, false);
            state.apply();
        });
    }
}

impl Share {
    /// A `duplicate` of the file that other children still have, or else of the `fresh` one, which begins at the position `first`.
    pub fn open(&self, fresh: OwnedFd, first: u64, duplicate: fn(&OwnedFd) -> Result<OwnedFd>) -> Result<OwnedFd> {
        let mut fresh = Some((fresh, first));
        self.0.with(|state| {
            if state.file.is_none() {
                state.file = fresh.take();
                state.apply();
            }
            duplicate(&state.file.as_ref().expect("just set").0)
        })
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.0.with(|state| {
            state.look(0);
            state.children -= 1;
            state.file.take_if(|_| state.children == 0)
        });
    }
}
