//! The cycle counter never gives a thread one value twice, since programs divide by differences.

use std::cell::Cell;

use crate::Clock;

thread_local!(static LAST: Cell<i64> = const { Cell::new(0) });

/// Raises a counter's reading if it must, and notes it. Any other clock's stays as it is.
#[inline]
pub(crate) fn above_last(clock: Clock, value: [u8; 8]) -> [u8; 8] {
    if clock.is_counter { exactly(i64::from_le_bytes(value).max(LAST.get() + 1).to_le_bytes()) } else { value }
}

/// Notes a reading that was raised before it was recorded.
pub(crate) fn exactly(value: [u8; 8]) -> [u8; 8] {
    LAST.set(i64::from_le_bytes(value));
    value
}
