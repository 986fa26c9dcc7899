//! Tells the launcher which files lack bytes that a child has written through its rank's descriptor, and may have told others of.
//!
//! A child tells by changing a file or by a signal, and both wait for the supervisor. [`super::withheld`] is the launcher's side.

use std::collections::BTreeMap;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use rustix::fs::{Mode, OFlags};

use super::children::ChildNews;
use super::supervised_rank::SupervisedRank;
use crate::wire::FileId;
use crate::wire::supervisor::{LOAN_WORDS, LoanWord};

/// A pipe that a child has in place of a file.
struct Loan {
    process: u32,
    address: u64,
    /// As they were at first.
    words: [u64; LOAN_WORDS],
    /// How many bytes had been written when a child could last tell anybody.
    told_of: u64,
}

fn read_words(process: u32, address: u64) -> Option<[u64; LOAN_WORDS]> {
    let mut bytes = [[0; 8]; LOAN_WORDS];
    std::fs::File::open(format!("/proc/{process}/mem")).ok()?.read_exact_at(bytes.as_flattened_mut(), address).ok()?;
    Some(bytes.map(u64::from_ne_bytes))
}

impl Loan {
    /// None once the rank has dropped it.
    fn now(&self, word: LoanWord) -> Option<u64> {
        let fixed = ..LoanWord::Gathered as usize;
        read_words(self.process, self.address).filter(|it| it[fixed] == self.words[fixed]).map(|it| it[word as usize])
    }

    fn file(&self) -> FileId {
        FileId { device: self.words[LoanWord::Device as usize], inode: self.words[LoanWord::Inode as usize] }
    }

    fn written(&self) -> Option<u64> {
        let [monitor, number] = [LoanWord::Monitor, LoanWord::Pipe].map(|it| self.words[it as usize]);
        let gathered = self.now(LoanWord::Gathered)?;
        let pipe = rustix::fs::open(format!("/proc/{monitor}/fd/{number}"), OFlags::PATH, Mode::empty());
        let waiting = pipe.and_then(|pipe| {
            let is_pipe = rustix::fs::FileType::from_raw_mode(rustix::fs::fstat(&pipe)?.st_mode).is_fifo();
            let link = format!("/proc/thread-self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&pipe));
            if is_pipe {
                rustix::io::ioctl_fionread(rustix::fs::open(link, OFlags::NONBLOCK, Mode::empty())?)
            } else {
                Ok(0)
            }
        });
        Some(self.now(LoanWord::Announced)?.max(gathered.saturating_add(waiting.unwrap_or(0))))
    }
}

pub(super) struct Loans {
    all: Vec<Loan>,
    /// What the launcher has heard. None if that may be from an earlier process of the rank.
    heard: Option<BTreeMap<FileId, bool>>,
}

impl Loans {
    pub fn new(is_first_process: bool) -> Loans {
        Loans { all: Vec::new(), heard: is_first_process.then(BTreeMap::new) }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn add(&mut self, process: u32, address: u64) {
        self.all.retain(|it| it.address != address && it.now(LoanWord::Shown).is_some());
        self.all.extend(read_words(process, address).map(|words| Loan { process, address, words, told_of: 0 }));
    }

    /// A child is about to do what others may notice.
    pub fn before_notice(&mut self, rank: &impl SupervisedRank) {
        if !self.all.is_empty() {
            // A wrapper that has handed the rank over passes nothing on through the launcher.
            self.all.retain(|it| rank.process().is_some_and(|(process, _)| process == it.process));
            self.all.retain_mut(|it| it.written().map(|count| it.told_of = count).is_some());
            self.report(rank);
        }
    }

    /// A child is about to open this file of the job for reading. To ask about any but its own rank's would slow down all reads.
    pub fn before_read(&mut self, rank: &impl SupervisedRank, path: &Path) {
        let Some(inode) = path.metadata().ok().filter(|it| it.is_file()).map(|it| it.ino()) else { return };
        if self.all.iter().any(|it| it.file().inode == inode) {
            self.before_notice(rank);
            tell(rank, &ChildNews::Reads(path.as_os_str().as_encoded_bytes().into(), inode));
        }
    }

    pub fn report(&mut self, rank: &impl SupervisedRank) {
        let mut files = BTreeMap::new();
        for loan in self.all.iter().filter(|it| it.told_of > 0) {
            *files.entry(loan.file()).or_default() |= loan.now(LoanWord::Shown).is_some_and(|it| it < loan.told_of);
        }
        if self.heard.replace(files.clone()).as_ref() != Some(&files) {
            tell(rank, &ChildNews::Withholds(files));
        }
    }
}

fn tell(rank: &impl SupervisedRank, news: &ChildNews) {
    rank.tell_launcher(postcard::to_allocvec(news).expect("plain data"));
}
