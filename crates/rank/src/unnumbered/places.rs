//! Where in the program a clock is read. That takes in the callers, since one timer may serve a wait and a time that is sent.

use super::Key;
use crate::hooks;
use crate::runtime::Runtime;

/// The call's address within its page, and a page more in a parallel region; and a hash of the calls that have led there.
pub(crate) type Place = (u16, u16);

impl Runtime {
    /// Inside the runtime no snapshot finds the thread in the unwinder, and no clock that this reads is recorded.
    pub fn callers(&mut self) -> u16 {
        let mut callers = 0;
        hooks::run(|hooks| callers = (hooks.callers)());
        callers
    }

    /// Timing may decide from where a function that times itself is called. So the first reading of callers that have none
    /// on record is the next one, if that is of the same call. It stays on record, since its own callers may yet come.
    pub(super) fn reading_of_other_callers(&mut self, key: Key, last: i64) -> Option<i64> {
        let call = |(thread, messages, (.., (address, _)), _): Key| (thread, messages, address);
        let next = (key.3 == 0).then(|| self.first_due(key, last.saturating_add(1)..i64::MAX, |_| true))??;
        (call(next.1) == call(key)).then_some(next.0)
    }
}
