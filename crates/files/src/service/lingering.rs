//! Staying awake for the next step of a command that makes one logged call after another.
//!
//! Each call passes through three threads and back, and waking an idle core takes longer than the work of any of them.

use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_micros(500);
/// Each wait earns a credit, and one that stays awake in vain costs so many. So a command that makes few calls keeps nobody awake,
/// and little is lost where its calls are sparse, or the awaited thread needs this core.
const PRICE: u32 = 64;
const CREDIT_MAX: u32 = 4 * PRICE;

/// For one place that waits. It neither allocates nor locks.
#[derive(Default)]
pub(super) struct Lingering {
    credit: u32,
}

impl Lingering {
    /// Repeats the look for a moment, as long as that tends to pay. If this gives false, the caller is to sleep.
    pub fn until(&mut self, mut has_come: impl FnMut() -> bool) -> bool {
        self.credit = CREDIT_MAX.min(self.credit + 1);
        if self.credit < PRICE {
            return false;
        }
        let began = Instant::now();
        while !has_come() {
            if began.elapsed() >= WINDOW {
                self.credit -= PRICE;
                return false;
            }
        }
        true
    }
}

#[test]
fn staying_awake_is_rare_while_it_is_in_vain_and_comes_back_when_it_pays() {
    let mut lingering = Lingering::default();
    let mut tries = |pays: bool| {
        let has_tried = |_: &u32| {
            let mut has_looked = false;
            lingering.until(|| {
                has_looked = true;
                pays
            });
            has_looked
        };
        (0..10 * PRICE).filter(has_tried).count() as u32
    };
    assert_eq!(tries(false), 10);
    assert!(tries(true) > 9 * PRICE);
}
