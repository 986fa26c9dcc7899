//! The advisory locks that ranks hold on one file, by Linux's rules. Nobody waits here: a rank that is refused asks again.

use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};

use super::open_files::Key;
use crate::wire::{Lock, LockFamily, LockMode};

/// Each with the handle through which it was taken.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Locks(Vec<(Key, Lock)>);

fn is_owned((holder, held): &(Key, Lock), key: Key) -> bool {
    *holder == key || held.family == LockFamily::Process && holder.0 == key.0
}

impl Locks {
    pub fn all(&self) -> impl Iterator<Item = Lock> {
        self.0.iter().map(|(_, held)| *held)
    }

    pub fn in_the_way(&self, key: Key, lock: Lock) -> impl Iterator<Item = (Key, Lock)> {
        let others = self.0.iter().filter(move |it| !(it.1.family == lock.family && is_owned(it, key)));
        others.copied().filter(move |(_, held)| {
            (held.family == LockFamily::Flock) == (lock.family == LockFamily::Flock)
                && held.start < lock.end
                && lock.start < held.end
                && lock.mode != LockMode::Unlocked
                && [held.mode, lock.mode].contains(&LockMode::Exclusive)
        })
    }

    pub fn set(&mut self, key: Key, lock: Lock) -> Result<()> {
        let is_free = self.in_the_way(key, lock).next().is_none();
        // `flock` gives up the old lock in any case, or two that convert theirs would wait for each other.
        if is_free || lock.family == LockFamily::Flock {
            let own: Vec<_> = self.0.extract_if(.., |it| it.1.family == lock.family && is_owned(it, key)).collect();
            for (holder, held) in own {
                let rests =
                    [Lock { end: held.end.min(lock.start), ..held }, Lock { start: held.start.max(lock.end), ..held }];
                self.0.extend(rests.into_iter().filter(|rest| rest.start < rest.end).map(|rest| (holder, rest)));
            }
        }
        if is_free && lock.mode != LockMode::Unlocked {
            self.0.push((key, lock));
        }
        if is_free { Ok(()) } else { Err(Errno::AGAIN) }
    }

    pub fn release(&mut self, key: Key) {
        self.0.retain(|it| !is_owned(it, key));
    }
}
