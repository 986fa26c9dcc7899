//! Running one scenario, or many seeds on several threads.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, Once};

use crate::check::{Promise, Violation};
use crate::scenario::Scenario;
use crate::world::{Outcome, World};

thread_local! {
    /// Set while this thread simulates, and then to what a panic said.
    static PANIC: Cell<Option<String>> = const { Cell::new(None) };
}

/// Plays a scenario to its end, or to the first broken promise.
pub fn run(scenario: &Scenario, tracing: bool) -> Outcome {
    static QUIET: Once = Once::new();
    QUIET.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| match PANIC.take() {
            Some(_) => PANIC.set(Some(panic.to_string().replace('\n', " "))),
            None => usual(panic),
        }));
    });
    let mut outcome = Outcome::default();
    holdfast_protocol::marks::take();
    PANIC.set(Some(String::new()));
    let result = panic::catch_unwind(AssertUnwindSafe(|| World::new(scenario, tracing, &mut outcome).run()));
    if let (Some(what), Err(_)) = (PANIC.take(), result) {
        outcome.violation.get_or_insert(Violation { promise: Promise::Invariant, what });
    }
    outcome
}

/// What many seeds showed.
#[derive(Debug, Default)]
pub struct Campaign {
    pub failures: BTreeMap<u64, Violation>,
    /// In how many seeds each mark was reached.
    pub marks: BTreeMap<&'static str, u64>,
    /// The seeds in which a job has halted or taken survivors back, and those in which one has failed, however rightly.
    pub halted: BTreeSet<u64>,
    pub lost: BTreeSet<u64>,
    pub simulated: u64,
    pub events: u64,
}

/// Runs the scenario of each seed.
pub fn run_seeds(seeds: Range<u64>, threads: usize, scenario: impl Fn(u64) -> Scenario + Sync) -> Campaign {
    let (next, campaign) = (AtomicU64::new(seeds.start), Mutex::new(Campaign::default()));
    let work = || {
        while let Some(seed) = Some(next.fetch_add(1, Relaxed)).filter(|seed| seeds.contains(seed)) {
            let outcome = run(&scenario(seed), false);
            let mut campaign = campaign.lock().expect("panics are caught");
            campaign.failures.extend(outcome.violation.map(|violation| (seed, violation)));
            campaign.halted.extend(outcome.has_halted.then_some(seed));
            campaign.lost.extend(outcome.endings.iter().any(|ending| ending.code != 0).then_some(seed));
            outcome.marks.into_keys().for_each(|mark| *campaign.marks.entry(mark).or_default() += 1);
            campaign.simulated += outcome.duration;
            campaign.events += outcome.events;
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    campaign.into_inner().expect("panics are caught")
}
