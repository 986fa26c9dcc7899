//! Passes a rank's place on: through an `exec`, or to another of its processes.

use holdfast_shm::{ExecState, Note, Ticket, descriptors};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::FdFlags;
use std::os::fd::IntoRawFd;

use crate::FILES;
use crate::link::inherited;
use crate::runtime::{Runtime, detach, enter, visit};

/// What the program before this one left, if there was one.
pub(crate) fn exec_state() -> Option<ExecState> {
    let file = inherited(descriptors::EXEC_STATE);
    let mut bytes = vec![0; rustix::fs::fstat(file).ok()?.st_size as usize];
    crate::marked::pread(file, &mut bytes[..], 0).ok()?;
    ExecState::decode(&bytes)
}

/// What was given to [`prepare_exec`], until this process has attached.
pub fn caller_state() -> Option<Vec<u8>> {
    exec_state().map(|exec_state| exec_state.caller_state)
}

/// Leaves the streams, and `caller_state`, to the next program of this process. No outcome may have been recorded.
pub fn prepare_exec(caller_state: Vec<u8>) {
    leave_exec_state(&enter().bequeath(false, caller_state));
    keep_descriptors_on_exec();
}

/// How many determinants the rank has had, and how many bytes it has sent to the launcher's file service.
pub type Position = (u64, u64);

/// Where the rank stands. Any thread may ask.
pub fn position() -> Position {
    let runtime = visit();
    (runtime.journal.index, runtime.ports.logs.find(FILES).map_or(0, |end| end.offset))
}

/// Whether an earlier process of the rank has had determinants beyond this point.
pub fn has_more_to_replay() -> bool {
    visit().has_more_to_replay()
}

/// Tells the agent that this process was not the MPI program.
pub fn note_vacancy() {
    visit().link.note(&Note::Vacated);
}

/// Leaves the job, and gives the exec state for the next process. That must begin by recording an outcome.
pub fn resign(kind: u8, caller_state: Vec<u8>) -> Vec<u8> {
    let mut runtime = visit();
    runtime.record_repetitions();
    // A replay so passes all of this process's records that have no index.
    match runtime.replayed(kind) {
        Some(_) => runtime.read_replayed(&mut []),
        None => runtime.record(kind, &[]),
    }
    let exec_state = runtime.bequeath(true, caller_state);
    detach();
    // No other thread may touch the tapes again.
    std::mem::forget(runtime);
    exec_state
}

/// Puts it where the next process looks for it.
pub fn leave_exec_state(exec_state: &[u8]) {
    let leave = || -> std::io::Result<()> {
        let file = memfd_create("holdfast-bequest", MemfdFlags::CLOEXEC)?;
        assert_eq!(rustix::io::write(&file, exec_state)?, exec_state.len(), "a file in memory takes all at once");
        let placed = rustix::io::fcntl_dupfd_cloexec(&file, descriptors::EXEC_STATE)?.into_raw_fd();
        assert_eq!(placed, descriptors::EXEC_STATE, "nothing has run that could take the number");
        Ok(())
    };
    leave().expect("a new process has room for one more small file");
}

/// Those that the next process needs, with the exec state last.
pub fn descriptors_to_pass_on() -> impl Iterator<Item = i32> {
    let all = descriptors::ALL.into_iter().chain([descriptors::STAGED, descriptors::EXEC_STATE]);
    all.filter(|it| rustix::io::fcntl_getfd(inherited(*it)).is_ok())
}

/// Lets those outlast an `exec`.
pub fn keep_descriptors_on_exec() {
    descriptors_to_pass_on()
        .try_for_each(|it| rustix::io::fcntl_setfd(inherited(it), FdFlags::empty()))
        .expect("they are open");
}

impl Runtime {
    fn bequeath(&self, has_recorded: bool, caller_state: Vec<u8>) -> Vec<u8> {
        self.link.process_slot().interruptions.bar();
        let replay = if has_recorded { self.link.ticket.replay } else { self.link.replay_start };
        let exec_state = ExecState {
            // Otherwise the next process counts its place in the journal from the start, and needs what this one has set aside.
            ticket: Ticket { replay, ..self.link.ticket.clone() },
            journal: has_recorded.then_some((self.journal.index, self.journal.offset, self.journal.early)),
            logs: self.ports.logs.places(),
            sources: self.ports.sources.places(),
            snapshot_wanted: self.snapshot_wanted,
            installed: crate::installed::seen().bequeath(),
            signal_stamps: crate::signals::relayed::stamps_had(),
            caller_state,
        };
        exec_state.encode()
    }

    pub fn inherit(&mut self, exec_state: &ExecState) {
        self.ports.logs.resume(&exec_state.logs);
        self.ports.sources.resume(&exec_state.sources);
        if let Some(place) = exec_state.journal {
            (self.journal.index, self.journal.offset, self.journal.early) = place;
        }
        self.snapshot_wanted = exec_state.snapshot_wanted;
        crate::installed::seen().inherit(&exec_state.installed);
        crate::signals::relayed::inherit_stamps(exec_state.signal_stamps);
    }
}

/// For a process that has taken its exec state, or passed it on.
pub fn close_exec_state() {
    // SAFETY: nothing else uses the descriptor.
    unsafe { rustix::io::close(descriptors::EXEC_STATE) }
}
