//! What the determinant log has of each start of a child, and what a replay may conclude from that.

use holdfast_files::wire::supervisor::{NEW_CHILD, Progress};
use holdfast_files::wire::{frame, script};
use holdfast_rank::tree::{Process, Tree, processes};
use holdfast_rank::{earlier_record, leave_record};
use rustix::fs::FileType;
use rustix::io::Errno;
use rustix::process::{Pid, Signal, getpid, kill_process, test_kill_process_group};
use rustix::time::{ClockId, clock_gettime};
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use super::guard::{Guard, Standing, monitor_name};
use super::monitor::pause;
use super::second_run::FirstRun;
use crate::files::Files;
use crate::files::mapping::overlay::Run;
use crate::files::order::enter_out_of_turn;

/// Each start has so many keys: for a [`Start`], for the fact that the rank has gone on to use files, for a transcript, and for
/// the fact that all children have ended. For an episode's first start, that has the [`super::checksums`].
pub(super) const KEYS: u64 = 4;
const WENT_ON: u64 = 1;
pub(super) const TRANSCRIPT: u64 = 2;
pub(super) const ENDED: u64 = 3;

/// On a busy computer each scan of its processes is slow, and the job stands still meanwhile.
const SCANS_TIME: Duration = Duration::from_secs(10);

/// The time, and the rank's tree with the kernel and namespace that give its ids a meaning.
type Start = (u64, Option<Tree>, (Vec<u8>, u64));

/// The key of the last start, until the next request to the launcher.
static LAST_START: AtomicU64 = AtomicU64::new(0);
/// With it, that of the first of those which have followed each other while a child lived, as a pool's workers do.
static FIRST_START: AtomicU64 = AtomicU64::new(0);
static IS_UNDER_WAY: AtomicBool = AtomicBool::new(false);

/// Whether a child is about to start. Another thread may collect the last one meanwhile, which must not end the loans and the
/// supervision that the new one counts on.
pub(super) fn is_under_way() -> bool {
    IS_UNDER_WAY.load(Relaxed)
}

pub(super) fn nanoseconds(clock: ClockId) -> u64 {
    Duration::try_from(clock_gettime(clock)).unwrap_or_default().as_nanos() as u64
}

/// Waits until the coarse clock, from which files get their times, has passed this one, unless that is far ahead.
pub(super) fn await_tick_after(time: u64) {
    while (1..20_000_000).contains(&time.wrapping_add(1).wrapping_sub(nanoseconds(ClockId::RealtimeCoarse))) {
        pause();
    }
}

fn here() -> (Vec<u8>, u64) {
    (holdfast_files::boot_id(), holdfast_rank::marked::stat(c"/proc/self/ns/pid").map_or(0, |status| status.st_ino))
}

/// For a [`super::successor`].
pub(super) fn announce_exec(key: u64) {
    let now = nanoseconds(ClockId::Realtime);
    leave_record(key, &frame(&(now, Tree::own(), here())));
    crate::supervisor::request(NEW_CHILD, now).ok();
    await_tick_after(now);
}

/// Other threads may start their children in another order, so a replay's records tell nothing of those.
fn is_unsure() -> bool {
    !holdfast_rank::recording() && holdfast_rank::may_be_repeating()
}

fn progress(went_on: bool, has_ended: bool) -> Progress {
    match () {
        _ if has_ended || is_unsure() => Progress::Ended,
        _ if went_on => Progress::WentOn,
        _ => Progress::None,
    }
}

/// Makes sure that a replay will know of the start. If an earlier process may have made it, this gives a guard, and any transcript.
pub(super) fn announce(
    files: &mut Files,
    key: u64,
    is_input: impl Fn(i32) -> bool,
) -> (Option<Guard>, Option<Vec<u8>>) {
    IS_UNDER_WAY.store(true, Relaxed);
    let [first, went_on, transcript, ended] = [0, WENT_ON, TRANSCRIPT, ENDED].map(|part| earlier_record(key + part));
    // A replay that has a transcript runs no child, and must not need the launcher.
    let runs =
        transcript.is_none() && !super::with_children(|it| it.transcript.as_ref().is_some_and(|it| it.is_replay()));
    if runs {
        crate::supervisor::before_child(!super::has_real_children(), progress(went_on.is_some(), ended.is_some()));
    }
    let first = first.map(|record| script::receive::<Start>(&record[..]).expect("we made it"));
    let (now, here) = (nanoseconds(ClockId::Realtime), here());
    if first.is_none() {
        leave_record(key, &frame(&(now, Tree::own(), &here)));
        crate::supervisor::request(NEW_CHILD, now).ok();
    }
    if !super::has_real_children() || LAST_START.swap(0, Relaxed) == 0 {
        note_going_on();
        FIRST_START.store(key, Relaxed);
    }
    let is_unsure = is_unsure();
    let is_last_act = first.is_some() && went_on.is_none() && transcript.is_none() && !is_unsure;
    let is_done = ended.is_some() && !is_unsure;
    let processes = first
        .as_ref()
        .map(|(time, tree, there)| tree.zip(Some(*time)).filter(|_| *there == here && !here.0.is_empty()));
    let is_gone = std::cell::LazyCell::new(|| processes.flatten().is_some_and(|(tree, time)| have_ended(tree, time)));
    let rank = files.rank;
    let first_run = || FirstRun {
        rank,
        start: first.as_ref().map_or(0, |it| it.0),
        is_last_act,
        is_done: ended.is_some(),
        may_live: ended.is_none() && !*is_gone,
        ..Default::default()
    };
    let sights = super::sights::before_start((!is_unsure).then_some(key), first.is_some() || is_unsure);
    files.lend_outputs(is_input, runs, || first.is_some().then(first_run));
    files.reenter_working_folder();
    files.before_process();
    files.client.set_has_children(true);
    super::telling::note_start(key, first.as_ref().map_or(now, |it| it.0), first.is_some() || is_unsure);
    // A record is stable before the next request leaves.
    files.client.request(&holdfast_files::wire::Request::BeforeChild).ok();
    files.refresh_after_reply();
    if !super::has_real_children() {
        super::mapped_files::forget();
    }
    let run = match (runs, first.is_some() || is_unsure) {
        (false, _) => Run::Transcribed,
        (true, true) => Run::Second,
        (true, false) => Run::First,
    };
    files.expose_mappings(0, run);
    if runs {
        super::checksums::before_start(!super::HAS_UNENDED.load(Relaxed), ended.as_deref());
    }
    let is_alone = is_last_act && *is_gone;
    LAST_START.store(key, Relaxed);
    // The guard tells by files' times what the child has changed.
    await_tick_after(now);
    let standing = match (is_alone, is_last_act) {
        (true, _) => Standing::Alone,
        (_, true) => Standing::LastAct,
        _ => Standing::Overtaken,
    };
    let first_start = first.map(|(time, ..)| time).or(is_unsure.then_some(now));
    IS_UNDER_WAY.store(false, Relaxed);
    (first_start.map(|time| Guard::new(files, time, standing, is_done, sights)), transcript)
}

/// Whether anything besides the rank and these `monitors` lives in its tree.
pub(super) fn has_left_running(monitors: &[i32]) -> bool {
    let rank = getpid().as_raw_pid();
    processes().any(|it| it.parent == rank && !it.is_zombie && !monitors.contains(&it.id))
        || Tree::own_orphan().is_some()
}

/// Kills all else in the tree of which the rank is the root, which the agent does only before `MPI_Finalize`. One of the `monitors` might have the heap's lock.
pub(super) fn kill_left_running(monitors: &[i32]) {
    let Some(_files) = enter_out_of_turn() else { return };
    let (rank, mut seen) = (getpid().as_raw_pid(), BTreeSet::from_iter(monitors.iter().copied()));
    let Some(tree) = Tree::own().filter(|tree| tree.root() == rank) else { return };
    // Any of them may have started another meanwhile.
    loop {
        let new = Vec::from_iter(processes().filter(|it| tree.has_living(it) && it.id != rank && seen.insert(it.id)));
        if new.is_empty() {
            return;
        }
        new.iter().filter_map(|it| Pid::from_raw(it.id)).for_each(|pid| _ = kill_process(pid, Signal::KILL));
    }
}

/// Whether a child other than these `monitors` has the rank's stdout or stderr for one of its own.
pub(super) fn has_printing_child(monitors: &[i32]) -> bool {
    let pipes = |id: i32| {
        let inode = move |number| holdfast_rank::marked::stat(format!("/proc/{id}/fd/{number}")).ok();
        [1, 2]
            .into_iter()
            .filter_map(inode)
            .filter(|it| FileType::from_raw_mode(it.st_mode).is_fifo())
            .map(|it| it.st_ino)
    };
    let (_files, rank) = (enter_out_of_turn(), getpid().as_raw_pid());
    let mut children = processes().filter(|it| it.parent == rank && !monitors.contains(&it.id));
    children.any(|child| pipes(child.id).any(|pipe| pipes(rank).any(|own| own == pipe)))
}

/// Whether only zombies are left of the first run's tree, and of the monitors of any later runs. That may take a moment.
pub(super) fn have_ended(tree: Tree, first_start: u64) -> bool {
    let (monitor, group) = (monitor_name(first_start), tree.root());
    let is_zombie =
        |it: Process| (it.group == group || it.name == monitor || tree.has_living(&it)).then_some(it.is_zombie);
    let deadline = nanoseconds(ClockId::Monotonic) + SCANS_TIME.as_nanos() as u64;
    (0..100).take_while(|scan| *scan == 0 || nanoseconds(ClockId::Monotonic) < deadline).any(|_| {
        std::thread::sleep(Duration::from_millis(50));
        let found = Vec::from_iter(processes().filter_map(is_zombie));
        let is_empty = Pid::from_raw(group).is_some_and(|group| test_kill_process_group(group) == Err(Errno::SRCH));
        !found.contains(&false) && (is_empty || !found.is_empty())
    })
}

pub(super) fn note_going_on() {
    if let last @ 1.. = LAST_START.swap(0, Relaxed) {
        (FIRST_START.load(Relaxed)..=last).step_by(KEYS as usize).for_each(|key| leave_record(key + WENT_ON, &[]));
    }
}
