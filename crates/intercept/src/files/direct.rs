//! This process's part in direct writes: whether a grant is its own, and the file that it has open for one.

use std::fs::File;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use holdfast_files::client::{Direct, LEASE};
use holdfast_files::wire::Grant;
use rustix::time::{ClockId, clock_gettime};

use crate::Kind;

/// Above the numbers that the program is given, which must not depend on whether this is a replay.
const DESCRIPTORS_FROM: i32 = 1010;

/// None of this is replayed or restored.
struct Own {
    /// This very process has asked for the last grant.
    is_claimed: bool,
    /// When it did, by [`uptime`].
    claimed_at: Duration,
    file: Option<File>,
}

fn own() -> MutexGuard<'static, Own> {
    static OWN: Mutex<Own> = Mutex::new(Own { is_claimed: false, claimed_at: Duration::ZERO, file: None });
    OWN.lock().expect("a panic aborts")
}

/// Goes on while the computer sleeps.
fn uptime() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}

/// The determinant is stable before the request leaves. So if this process records it, no earlier one got the grant.
pub(super) fn claim() {
    own().is_claimed = false;
    holdfast_rank::outcome(Kind::DirectWrite as u8, || {
        let mut own = own();
        (own.is_claimed, own.claimed_at) = (true, uptime());
        []
    });
}

pub(super) fn write(grant: &Grant, offset: u64, bytes: &[u8]) -> Direct {
    let [done] = holdfast_rank::outcome(Kind::DirectWrite as u8, || [attempt(grant, offset, bytes) as u8]);
    [Direct::Written, Direct::Declined, Direct::Inherited, Direct::Expired]
        .into_iter()
        .find(|it| *it as u8 == done)
        .expect("we made it")
}

fn attempt(grant: &Grant, offset: u64, bytes: &[u8]) -> Direct {
    let mut own = own();
    if !own.is_claimed {
        return Direct::Inherited;
    }
    own.file = own.file.take().or_else(|| open(grant));
    if own.file.is_some() && uptime() >= own.claimed_at + LEASE {
        return Direct::Expired;
    }
    match own.file.as_ref().map(|file| grant.write(file, offset, bytes)) {
        Some(Ok(())) => Direct::Written,
        _ => Direct::Declined,
    }
}

fn open(grant: &Grant) -> Option<File> {
    let is_beside_launcher = !grant.boot_id.is_empty() && grant.boot_id == holdfast_files::boot_id();
    let is_shared = std::env::var_os(VARIABLE).is_some_and(|value| value == "shared");
    // Another kernel's cache may be lost with its machine, and the launcher does not see it.
    let file = (is_beside_launcher || is_shared).then(|| grant.open(!is_beside_launcher))?.ok()?;
    rustix::io::fcntl_dupfd_cloexec(file, DESCRIPTORS_FROM).ok().map(File::from)
}

/// Off unless it is `local` or `shared`. Direct writes go at the speed of each rank's own `pwrite`, where the launcher carries
/// 0.4 to 0.7 GB/s in all. They are off because a rank that stands still as it begins one can make it after its job's end,
/// if nobody has fenced the file. Turn them on for large output whose names no later run uses. See
/// journal/direct-writes.md and journal/bugs/l17-nobody-fences.md.
const VARIABLE: &str = "HOLDFAST_DIRECT_WRITES";

pub(super) fn is_wanted() -> bool {
    static IS_WANTED: std::sync::OnceLock<bool> = std::sync::OnceLock::new();
    *IS_WANTED.get_or_init(|| std::env::var_os(VARIABLE).is_some_and(|value| value == "local" || value == "shared"))
}

/// Also runs before a snapshot, which must hold no descriptor of a job's file.
pub(crate) fn close() {
    own().file = None;
}

pub(crate) fn after_snapshot(restored: bool) {
    own().is_claimed &= !restored;
}
