//! The list of threads in a snapshot, shared with their signal handlers and so made of atomics alone.

use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use holdfast_image_format::Resume;
use rustix::thread::futex::{self, Flags, Timespec};

pub const THREADS_MAX: usize = 4096;
const STAGE_BITS: u32 = 3;

#[derive(Clone, Copy)]
pub enum Stage {
    /// It is to be sent the signal, or has been.
    Asked,
    /// It is in the handler.
    Stopping,
    /// It has marked its place.
    Stopped,
    /// It runs in a restored process.
    Revived,
    /// It ended without stopping, or we gave up on it.
    Gone,
}

pub struct Entry {
    /// The round, then the stage. The round keeps a signal that comes too late from claiming another's entry.
    state: AtomicU32,
    tid: AtomicI32,
    resume: [AtomicU64; 3],
    /// The signals that wait for this thread.
    pub pending: AtomicU64,
    pub is_signalled: AtomicBool,
}

pub struct Attendance {
    /// Counts snapshots. Stopped threads wait for it to change.
    round: AtomicU32,
    count: AtomicUsize,
    main: AtomicUsize,
    entries: [Entry; THREADS_MAX],
}

pub static ATTENDANCE: Attendance = Attendance {
    round: AtomicU32::new(0),
    count: AtomicUsize::new(0),
    main: AtomicUsize::new(0),
    entries: [const {
        Entry {
            state: AtomicU32::new(0),
            tid: AtomicI32::new(0),
            resume: [const { AtomicU64::new(0) }; 3],
            pending: AtomicU64::new(0),
            is_signalled: AtomicBool::new(false),
        }
    }; THREADS_MAX],
};

fn state(round: u32, stage: Stage) -> u32 {
    round << STAGE_BITS | stage as u32
}

fn this_round(stage: Stage) -> u32 {
    state(ATTENDANCE.round.load(SeqCst), stage)
}

impl Attendance {
    /// Empties the attendance but for the capturing thread, whose entry it returns.
    pub fn begin_round(&self, tid: i32) -> &Entry {
        self.count.store(0, SeqCst);
        self.add(tid);
        &self.entries[0]
    }

    pub fn end_round(&self) {
        // Whoever has been asked in a round that failed must have signed in, or never will, before entries are reused.
        for entry in self.present().skip(1).filter(|entry| !entry.withdraw()) {
            while entry.state.load(SeqCst) == this_round(Stage::Stopping) {
                rustix::thread::sched_yield();
            }
        }
        self.round.fetch_add(1, SeqCst);
        let _ = futex::wake(&self.round, Flags::PRIVATE, i32::MAX as u32);
    }

    pub fn wait_for_end_of(&self, round: u32) {
        while self.round.load(SeqCst) == round {
            let _ = futex::wait(&self.round, Flags::PRIVATE, round, None);
        }
    }

    /// Gives a thread an entry, if there is room.
    pub fn add(&self, tid: i32) -> Option<()> {
        let index = self.count.load(SeqCst);
        let entry = self.entries.get(index)?;
        entry.tid.store(tid, SeqCst);
        entry.is_signalled.store(false, SeqCst);
        entry.state.store(this_round(Stage::Asked), SeqCst);
        self.count.store(index + 1, SeqCst);
        Some(())
    }

    /// The other threads that have yet to be sent the signal, each with the index and round with which to claim its entry.
    pub fn unsignalled(&self) -> impl Iterator<Item = (&Entry, u32, u32)> {
        let others = self.entries[..self.count.load(SeqCst)].iter().zip(0..).skip(1);
        others.filter(|(it, _)| !it.is_signalled.load(SeqCst)).map(|(it, index)| (it, index, self.round.load(SeqCst)))
    }

    pub fn claim(&self, index: u32, round: u32) -> Option<&Entry> {
        let (asked, stopping) = (state(round, Stage::Asked), state(round, Stage::Stopping));
        self.entries
            .get(index as usize)
            .filter(|entry| entry.state.compare_exchange(asked, stopping, SeqCst, SeqCst).is_ok())
    }

    /// The entries of threads that have not ended.
    pub fn present(&self) -> impl Iterator<Item = &Entry> {
        self.entries[..self.count.load(SeqCst)]
            .iter()
            .filter(|entry| entry.state.load(SeqCst) != this_round(Stage::Gone))
    }

    /// The main thread's entry, once all have stopped.
    pub fn main(&self) -> &Entry {
        &self.entries[self.main.load(SeqCst)]
    }
}

impl Entry {
    /// The thread's id when it was asked to stop, or revived.
    pub fn tid(&self) -> i32 {
        self.tid.load(SeqCst)
    }

    pub fn resume(&self) -> Resume {
        let [stack_pointer, instruction_pointer, thread_pointer] = self.resume.each_ref().map(|word| word.load(SeqCst));
        Resume { stack_pointer, instruction_pointer, thread_pointer }
    }

    pub fn stop_at(&self, resume: Resume, is_main: bool) {
        let words = [resume.stack_pointer, resume.instruction_pointer, resume.thread_pointer];
        self.resume.iter().zip(words).for_each(|(word, value)| word.store(value, SeqCst));
        if is_main {
            ATTENDANCE
                .main
                .store(ATTENDANCE.entries.element_offset(self).expect("every entry is in the attendance"), SeqCst);
        }
        self.advance(Stage::Stopped);
    }

    pub fn revive(&self, tid: i32) {
        self.tid.store(tid, SeqCst);
        self.advance(Stage::Revived);
    }

    pub fn advance(&self, stage: Stage) {
        self.state.store(this_round(stage), SeqCst);
        let _ = futex::wake(&self.state, Flags::PRIVATE, 1);
    }

    /// Takes back the request to stop, unless the thread has begun to.
    pub fn withdraw(&self) -> bool {
        self.state.compare_exchange(this_round(Stage::Asked), this_round(Stage::Gone), SeqCst, SeqCst).is_ok()
    }

    /// Waits once, for at most `limit`, and says whether the entry is then at `stage`.
    pub fn wait_for(&self, stage: Stage, limit: Duration) -> bool {
        let seen = self.state.load(SeqCst);
        if seen != this_round(stage) {
            let limit = Timespec { tv_sec: limit.as_secs() as i64, tv_nsec: limit.subsec_nanos().into() };
            let _ = futex::wait(&self.state, Flags::PRIVATE, seen, Some(&limit));
        }
        self.state.load(SeqCst) == this_round(stage)
    }
}
