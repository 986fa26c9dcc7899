//! The file `history` in format 1. These types never change.
//!
//! The encoding says nothing of itself, so all of a value must be spelled out to find its end. What a migration only
//! skips is given by its shape: a struct as a tuple, and a map as a list of pairs.
#![expect(dead_code, reason = "most of it is only skipped")]

use holdfast_wire::format_1::JobSpec;
use serde::Deserialize;

/// Any unsigned integer but a byte, or an enum without fields.
type N = u64;
type Pairs = Vec<(N, N)>;
type Mark = [N; 4];
type Piggyback = ([N; 4], Vec<u8>, N);
type Journal = (N, Vec<Vec<u8>>, Vec<Mark>);
type Slacks = (Vec<(u8, N)>, N, N);
type ReplicaReport = (N, Vec<N>, bool, N);
type LogEnd = (Mark, bool);
type UnsyncedTail = ([N; 3], Option<Journal>, Option<Mark>);
type Claim = (N, Option<(N, N)>, N, Mark, N, N);
type Account = (N, N, Pairs, Vec<[N; 3]>, Pairs, Pairs, N, Vec<Piggyback>, Pairs, N);
type DeterminantRecovery = (Vec<N>, Vec<(N, ReplicaReport)>, Vec<(N, N, LogEnd)>);
type UnsyncedTails = (Vec<([N; 3], UnsyncedTail)>, Vec<(N, Vec<(N, N, Journal)>)>);
type GlobalRollback = (N, Vec<(N, Vec<Claim>)>, Vec<N>, Vec<N>, Pairs);
type CollectedPiggybacks = (Vec<[N; 4]>, bool, Vec<(N, Piggyback)>, N);
type DiskRecovery = (GlobalRollback, Vec<N>, Vec<(N, Account)>, CollectedPiggybacks, Vec<[N; 3]>, bool, bool);
type Copies = (Vec<(N, bool, bool)>, Vec<N>, Vec<N>, Pairs);
type Restore = (Option<Option<(N, N)>>, Option<Mark>, Option<N>, bool, Option<N>, bool, bool);
type Post = (N, Place, N, Option<N>, Copies, [N; 4], Restore, (N, u8, u8), Vec<(N, bool)>);
type Troubles = (Vec<N>, [Vec<(N, String)>; 2], Option<(N, Stall)>);
type Determinants =
    (Vec<(N, DeterminantRecovery)>, Option<N>, Vec<(N, Piggyback)>, Option<N>, Vec<N>, Option<N>, N, UnsyncedTails);
type Recovery =
    (Option<DiskRecovery>, Option<GlobalRollback>, Option<(Vec<N>, N, N)>, Option<Failure>, Option<Halt>, Pairs, Pairs);
type Departed = (Vec<(N, MachineSpec)>, Pairs, Pairs);

/// A code and a reason.
pub type Ending = (i32, Option<String>);
/// The pool, the number and the lot.
pub type Era = [u32; 3];

#[derive(Deserialize)]
pub enum Entry {
    LogSnapshot(LogSnapshot),
    LogEntry(LogEntry),
}

#[derive(Deserialize)]
pub struct LogSnapshot {
    pub view: N,
    digest: N,
    /// With whether each is draining, has a full disk, has a vote, and has resigned.
    pub live: Vec<(N, MachineSpec, [bool; 4])>,
    pub seats: Vec<N>,
    departed: Departed,
    pub jobs: Vec<(u32, Job)>,
    length_and_digest: (N, N),
    pub foundings: Vec<(N, Era)>,
    recent: Vec<LogEntry>,
}

#[derive(Deserialize)]
pub struct MachineSpec {
    pub id: N,
    pub disk: N,
    volume: N,
    process: N,
    pub name: String,
    pub address: String,
    pub zone: Option<String>,
    pub slots: u32,
    pub cores: u32,
    pub memory: N,
    pub processor: Vec<u8>,
}

#[derive(Deserialize)]
pub struct Job {
    pub spec: JobSpec,
    launcher: (N, N, LauncherState, N, bool),
    placement: (Vec<Post>, N, N, Pairs, Vec<N>),
    checkpoints: [N; 4],
    balance: (N, Slacks, Pairs),
    stamps: ([N; 3], Option<N>),
    pub losses: u32,
    switches: N,
    troubles: Troubles,
    pub ending: Option<Ending>,
    ended_before: Option<N>,
    determinants: Determinants,
    recovery: Recovery,
}

#[derive(Deserialize)]
pub enum LogEntry {
    Found(Era, MachineSpec),
    Join(MachineSpec),
    Seated(N),
    Resign(N),
    Drain(N),
    DiskFull(N, bool),
    Lost(N),
    Left(N),
    Submit(JobSpec),
    Job(u32, JobLogEntry),
}

#[derive(Deserialize)]
pub enum JobLogEntry {
    Attach(N, N),
    Launcher(N, LauncherState),
    ReportReplica(N, N, ReplicaReport, Vec<Piggyback>, Vec<(N, LogEnd)>),
    LastCheckpoint(N, N, N),
    OwnCopies(N, Pairs),
    UnsyncedTail(N, Vec<UnsyncedTail>),
    PiggybacksCollected(N, Vec<Piggyback>),
    Stable(N, N),
    Crashed { rank: N, epoch: N, signal: i32, is_from_outside: bool, progress: N, description: String, depends: N },
    Moved(Pairs, N, N),
    Secured(Vec<[N; 3]>),
    Repair,
    Repaired(N, Vec<(N, N, bool)>),
    Unrestorable(N, N),
    Unfit(N, Option<(N, N)>, String),
    Fit(N),
    Commit([N; 5]),
    Rebalance(N, Slacks, bool),
    DiskRecovery(N),
    Revive(N),
    Halt(N),
    Verified(N),
    ReplayFailed(N, Failure),
    GoBack(N),
    Inventory(N, N, Vec<Claim>, Box<Account>),
    Recollect(N, N, Piggyback, N),
    Relied(N),
    GiveUp(N),
    Counted(N),
    NoRoom(N, Option<String>),
    SyncDeterminants,
    Stalled(N, Option<Stall>),
    End(Ending),
    Switch(N, bool),
    Unread(N, bool),
}

#[derive(Deserialize)]
pub enum LauncherState {
    Heard,
    Silent,
    AwaitedBy(N),
    OverBudget,
}

#[derive(Deserialize)]
pub enum Stall {
    Link(N),
    Disk,
    Launcher,
    Archive,
    Stopped(N),
    Restore(N),
    Save(N),
    Reader,
    RollCall(Option<N>),
}

#[derive(Deserialize)]
pub enum Failure {
    Differs(String),
    Outdated(Vec<N>),
}

#[derive(Deserialize)]
enum Place {
    Waiting,
    On(N),
    Lost(N),
    Unavailable,
}

#[derive(Deserialize)]
enum Halt {
    Since(N),
    Consented,
}
