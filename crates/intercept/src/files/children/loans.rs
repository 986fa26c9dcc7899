//! Lets the supervisor see how much of a child's output to a job file the launcher has yet to get. Nothing here calls libc.

use holdfast_files::wire::FileId;
use holdfast_files::wire::supervisor::{LEND, LOAN_WORDS, LoanWord, SHOWN};
use libc::pid_t;
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use super::offers::Name;
use super::with_children;
use crate::files::borrowed;
use crate::supervisor::request;

#[derive(Default)]
pub(super) struct Loan {
    words: [AtomicU64; LOAN_WORDS],
    /// How many bytes the rank has fetched, to write or offer them.
    fetched: AtomicU64,
}

impl Loan {
    pub fn new(file: FileId, pipe: RawFd) -> Loan {
        let loan = Loan::default();
        for (word, value) in
            [(LoanWord::Device, file.device), (LoanWord::Inode, file.inode), (LoanWord::Pipe, pipe as u64)]
        {
            loan.word(word).store(value, SeqCst);
        }
        loan
    }

    fn word(&self, word: LoanWord) -> &AtomicU64 {
        &self.words[word as usize]
    }

    /// It must not move from now on.
    pub fn declare(&self, monitor: pid_t) {
        self.word(LoanWord::Monitor).store(monitor as u64, SeqCst);
        request(LEND, self.words.as_ptr() as u64).ok();
    }

    pub fn before_gathering(&self) {
        let waiting = borrowed(self.word(LoanWord::Pipe).load(SeqCst) as RawFd).and_then(rustix::io::ioctl_fionread);
        self.word(LoanWord::Announced).store(self.word(LoanWord::Gathered).load(SeqCst) + waiting.unwrap_or(0), SeqCst);
    }

    /// How many bytes the monitor may read, lest any be on their way unannounced.
    pub fn announced(&self) -> usize {
        (self.word(LoanWord::Announced).load(SeqCst) - self.word(LoanWord::Gathered).load(SeqCst)) as usize
    }

    pub fn note_gathered(&self, length: usize) {
        self.word(LoanWord::Gathered).fetch_add(length as u64, SeqCst);
    }

    /// The rank has fetched all but so many.
    pub fn note_fetched(&self, left: usize) {
        self.fetched.fetch_max(self.word(LoanWord::Gathered).load(SeqCst) - left as u64, SeqCst);
    }

    /// It has written or offered what it had fetched.
    pub fn note_shown(&self) {
        let fetched = self.fetched.load(SeqCst);
        if self.word(LoanWord::Shown).fetch_max(fetched, SeqCst) < fetched {
            request(SHOWN, 0).ok();
        }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        // SAFETY: it is ours. A plain store would be left out, since only another process reads it.
        unsafe { self.word(LoanWord::Monitor).as_ptr().write_volatile(0) };
    }
}

/// As [`Loan::note_shown`].
pub(super) fn note_shown(name: Name) {
    with_children(|children| {
        let child = children.all.iter().find(|child| child.key == name.0)?;
        child.monitor.as_ref()?.loan(child.index_of(name)?).map(Loan::note_shown)
    });
}
