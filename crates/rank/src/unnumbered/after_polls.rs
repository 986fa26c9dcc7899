//! Readings that follow a loop of polls which a replay leaves sooner or later than the first run.
//!
//! If sooner, the first run knew them by a count that includes the messages of the remaining polls. A replay counts those only when it
//! next sends or waits ([`crate::poll_runs`]), since until then it may still be in the loop.

use super::{Key, MPI_THREAD, Unnumbered, Value, series};
use crate::runtime::Runtime;

impl Unnumbered {
    fn put(&mut self, key: Key, reading: (Value, u16)) {
        self.take(key);
        self.order.insert((series(key), i64::from_le_bytes(reading.0), key));
        self.unread.insert(key, reading);
    }

    /// The thread is back at this site after more messages, so it may not have left its loop when it was given those readings.
    fn move_back(&mut self, (thread, messages, site, _): Key) {
        let moved = Vec::from_iter(self.moved.extract_if(.., |old, _| (old.0, old.2) == (thread, site)));
        moved.into_iter().filter(|(old, _)| old.1 >= messages).for_each(|(old, reading)| self.put(old, reading));
    }
}

impl Runtime {
    /// Whether an earlier process made a reading before the caller's next message, which somebody may have seen. A poll
    /// that the replay makes afresh must then take none, or that reading would be sought under another count.
    pub fn has_reading_to_repeat(&mut self) -> bool {
        self.may_be_repeating()
            && self.with_own_reader(|runtime, thread, messages, _| runtime.unnumbered.has_unread(thread, messages))
    }

    /// If the first run made no reading at this site before its next message, moves those to `key` that it made there
    /// after one of those messages.
    pub(super) fn bring_readings_forward(&mut self, key @ (thread, messages, site, made): Key) {
        let is_polling_thread = thread == MPI_THREAD || self.journal.last_turn.is_some_and(|it| it.thread == thread);
        if made > 0 || !is_polling_thread || self.unnumbered.unread.contains_key(&key) {
            return;
        }
        self.unnumbered.move_back(key);
        if self.unnumbered.unread.contains_key(&key) {
            return;
        }
        let last = messages + self.messages_left_in_run();
        self.search_journal(|known| known.has_unread(thread, last + 1));
        let known = &mut self.unnumbered;
        let Some(count) = (messages + 1..=last).find(|&count| known.unread.contains_key(&(thread, count, site, 0)))
        else {
            return;
        };
        while let Some((&old, _)) = known.unread.range((thread, count, site, 0)..(thread, count, site, u64::MAX)).next()
        {
            let reading = known.take(old).expect("it has just been found");
            known.moved.insert(old, reading);
            known.put((thread, messages, site, old.3), reading);
        }
    }
}
