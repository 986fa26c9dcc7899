//! Where the code that stands in for libc's clocks and files meets the runtime.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use crate::runtime::World;

/// What the runtime calls.
#[derive(Clone, Copy)]
pub struct Hooks {
    /// Runs when a process is about to join a job.
    pub before_attach: fn(),
    /// Runs once, when the process has joined a job under an agent.
    pub after_attach: fn(World),
    /// Runs at the end of every [`attach`](crate::attach), and so in `MPI_Init` even if the process joined earlier.
    pub when_attached: fn(),
    /// Runs inside the runtime, and must not call it.
    pub before_snapshot: fn(),
    /// Likewise. It runs in the process that goes on and in any that is restored, and is told which.
    pub after_snapshot: fn(restored: bool),
    /// Runs before the first message that is sent after [`arm_before_send`].
    pub before_send: fn(),
    /// Runs before a thread waits for another's MPI call, to release a lock that the other may need. Unless it gives 0,
    /// the next runs with what it gave, when the thread's own call is over.
    pub before_blocking: fn() -> usize,
    /// Takes that lock again.
    pub after_blocking: fn(usize),
    /// Whether the calling thread shares work with others, so that scheduling may decide how often it reads a clock.
    pub shares_work: fn() -> bool,
}

static HOOKS: OnceLock<Hooks> = OnceLock::new();
static ARMED: AtomicBool = AtomicBool::new(false);
static TOLD_ALONE: AtomicBool = AtomicBool::new(false);
static HEARD: AtomicU64 = AtomicU64::new(0);

/// Sets the hooks, once and before attaching.
pub fn set_hooks(hooks: Hooks) {
    assert!(HOOKS.set(hooks).is_ok(), "hooks are set once");
}

/// Asks for one call of [`Hooks::before_send`].
pub fn arm_before_send() {
    ARMED.store(true, Relaxed);
}

/// How many messages this rank has received.
pub fn heard() -> u64 {
    HEARD.load(Relaxed)
}

/// The program has asked which ranks share its machine, and has been told that none does.
pub fn note_told_alone() {
    TOLD_ALONE.store(true, Relaxed);
}

/// Whether [`note_told_alone`] has been called.
pub fn is_told_alone() -> bool {
    TOLD_ALONE.load(Relaxed)
}

pub(crate) fn run(hook: impl FnOnce(&Hooks)) {
    HOOKS.get().map(hook);
}

#[inline]
pub(crate) fn before_send() {
    if ARMED.load(Relaxed) {
        ARMED.store(false, Relaxed);
        run(|hooks| (hooks.before_send)());
    }
}

/// One thread receives at a time, so this needs no locked instruction.
#[inline]
pub(crate) fn count_message() {
    HEARD.store(heard() + 1, Relaxed);
}
