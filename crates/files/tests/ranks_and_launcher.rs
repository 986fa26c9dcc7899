//! Clients against the service, over links that deliver as late as they are allowed to.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::os::unix::ffi::OsStrExt;
use std::rc::Rc;

use holdfast_files::client::{Client, Link};
use holdfast_files::wire::{Answer, Handle, Request};
use holdfast_files::{Access, Action, FileService, Policy};
use proptest::prelude::*;
use rustix::fs::OFlags;
use rustix::io::Errno;

const RANKS: usize = 3;

struct Launcher {
    service: FileService,
    unfed: [Vec<u8>; RANKS],
    replies: [VecDeque<u8>; RANKS],
    heard: [u64; RANKS],
    round_trips: usize,
    told: Vec<Action>,
}

impl Launcher {
    fn deliver(&mut self, rank: usize) {
        for piece in std::mem::take(&mut self.unfed[rank]).chunks(40_001) {
            self.service.feed(rank as u32, piece);
        }
    }

    fn act(&mut self) {
        while let Some(action) = self.service.poll() {
            match action {
                Action::Reply { rank, bytes } => {
                    self.round_trips += 1;
                    self.replies[rank as usize].extend(bytes);
                }
                Action::Flush { rank } => {
                    self.deliver(rank as usize);
                    self.service.flushed(rank);
                }
                other => self.told.push(other),
            }
        }
    }
}

struct LazyLink(usize, Rc<RefCell<Launcher>>);

impl Link for LazyLink {
    fn send(&mut self, bytes: &[u8]) {
        self.1.borrow_mut().unfed[self.0].extend_from_slice(bytes);
    }

    fn diverge(&mut self) -> ! {
        panic!("a reply answers another request")
    }

    fn receive(&mut self, into: &mut [u8]) {
        let mut launcher = self.1.borrow_mut();
        launcher.deliver(self.0);
        while launcher.replies[self.0].len() < into.len() {
            launcher.act();
        }
        std::io::Read::read_exact(&mut launcher.replies[self.0], into).unwrap();
    }

    fn heard(&self) -> u64 {
        self.1.borrow().heard[self.0]
    }
}

struct Job {
    folder: tempfile::TempDir,
    launcher: Rc<RefCell<Launcher>>,
    ranks: Vec<Client<LazyLink>>,
}

impl Job {
    fn new() -> Self {
        let launcher = Rc::new(RefCell::new(Launcher {
            service: FileService::new(Policy::uniform(Access::Write), || {}),
            unfed: Default::default(),
            replies: Default::default(),
            heard: [0; RANKS],
            round_trips: 0,
            told: Vec::new(),
        }));
        let ranks = (0..RANKS).map(|rank| Client::new(LazyLink(rank, launcher.clone()))).collect();
        Self { folder: tempfile::tempdir().unwrap(), launcher, ranks }
    }

    fn path(&self, name: &str) -> Vec<u8> {
        self.folder.path().join(name).as_os_str().as_bytes().to_vec()
    }

    fn open(&mut self, rank: usize, name: &str, flags: OFlags) -> Handle {
        let path = self.path(name);
        self.ranks[rank].open(&path, (flags | OFlags::CREATE).bits(), 0o644).unwrap()
    }

    fn message(&mut self, from: usize, to: usize) {
        self.ranks[from].settle();
        self.launcher.borrow_mut().heard[to] += 1;
    }

    fn finish(&self) {
        let mut launcher = self.launcher.borrow_mut();
        (0..RANKS).rev().for_each(|rank| launcher.deliver(rank));
        launcher.act();
        assert!(launcher.service.is_idle());
    }
}

#[derive(Clone, Debug)]
enum Step {
    PassTo(usize),
    Open { append: bool, truncate: bool },
    Close,
    Write(u64, usize),
    Read(u64, usize),
    Resize(u64),
    Size,
}

fn step() -> impl Strategy<Value = Step> {
    let offset = || prop_oneof![0..100u64, 0..400_000u64];
    let length = || prop_oneof![1..100usize, 1..150_000usize];
    prop_oneof![
        4 => (0..RANKS).prop_map(Step::PassTo),
        3 => (any::<bool>(), 0..5).prop_map(|(append, dice)| Step::Open { append, truncate: dice == 0 }),
        2 => Just(Step::Close),
        5 => (offset(), length()).prop_map(|(offset, length)| Step::Write(offset, length)),
        5 => (offset(), length()).prop_map(|(offset, length)| Step::Read(offset, length)),
        1 => offset().prop_map(Step::Resize),
        1 => Just(Step::Size),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 400, failure_persistence: None, ..Default::default() })]

    #[test]
    fn ranks_that_take_turns_see_one_ordinary_file(steps in prop::collection::vec(step(), 1..80)) {
        let mut job = Job::new();
        let mut open: [Vec<(Handle, bool)>; RANKS] = Default::default();
        let mut model = Vec::new();
        let mut rank = 0;
        std::fs::write(job.folder.path().join("file"), []).unwrap();
        for (number, step) in steps.into_iter().enumerate() {
            match (step, open[rank].last().copied()) {
                (Step::PassTo(next), _) => {
                    job.message(rank, next);
                    rank = next;
                }
                (Step::Open { append, truncate }, _) => {
                    let mut flags = OFlags::RDWR;
                    flags.set(OFlags::APPEND, append);
                    flags.set(OFlags::TRUNC, truncate);
                    open[rank].push((job.open(rank, "file", flags), append));
                    model.truncate(if truncate { 0 } else { model.len() });
                }
                (Step::Size, None) => {
                    let path = job.path("file");
                    prop_assert_eq!(job.ranks[rank].status_at(&path, true).unwrap().size, model.len() as u64);
                }
                (_, None) => {}
                (Step::Size, Some((handle, _))) => {
                    prop_assert_eq!(job.ranks[rank].status(handle).unwrap().size, model.len() as u64);
                }
                (Step::Close, Some(_)) => job.ranks[rank].close(open[rank].pop().unwrap().0),
                (Step::Write(offset, length), Some((handle, append))) => {
                    let bytes: Vec<u8> = (0..length).map(|index| (index % 251 + number) as u8).collect();
                    job.ranks[rank].write(handle, (!append).then_some(offset), &bytes).unwrap();
                    let start = if append { model.len() } else { offset as usize };
                    model.resize(model.len().max(start + length), 0);
                    model[start..start + length].copy_from_slice(&bytes);
                }
                (Step::Read(offset, length), Some((handle, _))) => {
                    let mut bytes = vec![9; length];
                    let count = job.ranks[rank].read(handle, offset, &mut bytes).unwrap();
                    let rest = model.get(offset as usize..).unwrap_or_default();
                    prop_assert!(bytes[..count] == rest[..rest.len().min(length)], "step {} read other bytes", number);
                }
                (Step::Resize(size), Some((handle, _))) => {
                    job.ranks[rank].resize(handle, size, false).unwrap();
                    model.resize(size as usize, 0);
                }
            }
        }
        job.finish();
        prop_assert!(std::fs::read(job.folder.path().join("file")).unwrap() == model);
        prop_assert_eq!(&job.launcher.borrow().told, &[]);
    }
}

#[test]
fn a_log_of_ones_own_costs_a_round_trip_to_open_and_one_to_close_however_long_it_is_kept() {
    let mut job = Job::new();
    let log = job.open(0, "log", OFlags::WRONLY | OFlags::APPEND);
    for _ in 0..100 {
        job.ranks[0].write(log, None, b"step\n").unwrap();
        job.message(0, 1);
        job.message(1, 0);
    }
    assert_eq!(job.launcher.borrow().round_trips, 1);
    job.ranks[0].close(log);
    assert_eq!(job.launcher.borrow().round_trips, 2);
    assert_eq!(std::fs::read(job.folder.path().join("log")).unwrap(), b"step\n".repeat(100));
}

#[test]
fn reading_a_large_file_in_small_pieces_takes_few_round_trips() {
    let mut job = Job::new();
    let contents: Vec<u8> = (0..20_000_000u32).map(|index| (index % 253) as u8).collect();
    std::fs::write(job.folder.path().join("input"), &contents).unwrap();
    let input = job.open(0, "input", OFlags::RDONLY);
    let mut read = vec![0; contents.len()];
    for (index, piece) in read.chunks_mut(4096).enumerate() {
        assert_eq!(job.ranks[0].read(input, index as u64 * 4096, piece), Ok(piece.len()));
    }
    assert!(read == contents);
    assert!(job.launcher.borrow().round_trips <= 6);
}

#[test]
fn a_rank_that_polls_for_a_file_sees_it_without_a_message() {
    let mut job = Job::new();
    let path = job.path("stop");
    assert_eq!(job.ranks[0].status_at(&path, true), Err(Errno::NOENT));
    std::fs::write(job.folder.path().join("stop"), []).unwrap();
    assert!((0..4).any(|_| job.ranks[0].status_at(&path, true).is_ok()));
}

fn first_byte(job: &mut Job, rank: usize, file: Handle) -> u8 {
    let mut byte = [0];
    job.ranks[rank].read(file, 0, &mut byte).unwrap();
    byte[0]
}

fn write_and_settle(job: &mut Job, rank: usize, file: Handle, at: Option<u64>, bytes: &[u8]) {
    job.ranks[rank].write(file, at, bytes).unwrap();
    job.ranks[rank].settle();
}

#[test]
fn a_rank_that_polls_an_open_file_sees_it_change_and_then_what_was_written_before() {
    let mut job = Job::new();
    let [[data, flag], [own_data, own_flag]] =
        [0, 1].map(|rank| ["data", "flag"].map(|name| job.open(rank, name, OFlags::RDWR)));
    for byte in 1..4 {
        write_and_settle(&mut job, 1, own_data, Some(0), &[byte]);
        write_and_settle(&mut job, 1, own_flag, Some(0), &[byte]);
        assert!((0..5).any(|_| first_byte(&mut job, 0, flag) == byte));
        assert_eq!(first_byte(&mut job, 0, data), byte);
    }
    write_and_settle(&mut job, 1, own_data, None, b"more");
    assert!((0..5).any(|_| job.ranks[0].status(data).unwrap().size == 5));
}

#[test]
fn an_append_ends_where_the_launcher_made_it_whatever_came_before_or_after() {
    let mut job = Job::new();
    let [first, second] = [0, 1].map(|rank| job.open(rank, "log", OFlags::WRONLY | OFlags::APPEND));
    write_and_settle(&mut job, 1, second, None, b"one");
    job.ranks[0].write(first, None, b"two").unwrap();
    job.message(0, 1);
    write_and_settle(&mut job, 1, second, None, b"three");
    assert_eq!((job.ranks[0].appended_to(first), job.ranks[1].appended_to(second)), (Ok(6), Ok(11)));
}

#[test]
fn a_change_from_outside_that_keeps_the_size_is_seen_after_a_message() {
    let mut job = Job::new();
    let path = job.folder.path().join("input");
    std::fs::write(&path, [1]).unwrap();
    std::fs::File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    let input = job.open(0, "input", OFlags::RDONLY);
    assert_eq!(first_byte(&mut job, 0, input), 1);
    std::fs::write(&path, [2]).unwrap();
    job.message(1, 0);
    assert_eq!(first_byte(&mut job, 0, input), 2);
}

#[test]
fn a_command_sees_what_other_ranks_wrote_before_it() {
    let mut job = Job::new();
    let part = job.open(1, "part", OFlags::WRONLY);
    job.ranks[1].write(part, Some(0), b"from one").unwrap();
    job.message(1, 0);
    let folder = job.path("");
    let answer = job.ranks[0]
        .request(&Request::Run {
            input: Default::default(),
            setup: Default::default(),
            command: b"cat part; exit 3",
            folder: &folder,
            variables: Vec::new(),
        })
        .unwrap();
    assert!(matches!(answer, Answer::Ran { wait_status: 0x300, stdout, .. } if stdout == b"from one"));
}

#[test]
fn a_write_that_fails_at_the_launcher_stops_it_and_names_the_file() {
    let mut job = Job::new();
    let log = job.open(0, "log", OFlags::WRONLY);
    job.launcher.borrow_mut().unfed[0] =
        holdfast_files::wire::frame(&Request::Write { handle: log, offset: Some(u64::MAX - 9), bytes: b"x" });
    job.finish();
    assert!(matches!(&job.launcher.borrow().told[..], [Action::Failed(text)] if text.contains("/log for rank 0")));
}

#[test]
fn a_named_pipe_is_refused_by_name() {
    let mut job = Job::new();
    let path = job.path("pipe");
    rustix::fs::mkfifoat(rustix::fs::CWD, &path[..], rustix::fs::Mode::RWXU).unwrap();
    assert_eq!(job.ranks[0].open(&path, 0, 0), Err(Errno::NXIO));
    assert!(matches!(&job.launcher.borrow().told[..], [Action::Notice(text)] if text.contains("/pipe")));
}

/// Bug V4.
#[test]
fn a_change_of_a_name_is_seen_at_the_next_look() {
    let mut job = Job::new();
    let path = job.path("pending");
    assert_eq!(job.ranks[0].status_at(&path, true), Err(Errno::NOENT));
    std::fs::create_dir(job.folder.path().join("pending")).unwrap();
    assert!(job.ranks[0].status_at(&path, true).is_ok());
    std::fs::remove_dir(job.folder.path().join("pending")).unwrap();
    assert_eq!(job.ranks[0].status_at(&path, true), Err(Errno::NOENT));
}

/// Bugs V2 and V22.
#[test]
fn a_new_name_waits_for_another_ranks_writes_only_after_a_message() {
    let mut job = Job::new();
    job.open(0, "first", OFlags::WRONLY);
    let log = job.open(1, "log", OFlags::WRONLY);
    job.ranks[1].write(log, Some(0), b"step").unwrap();
    job.open(0, "second", OFlags::WRONLY);
    assert_eq!(std::fs::read(job.folder.path().join("log")).unwrap(), b"");
    job.message(1, 0);
    job.open(0, "third", OFlags::WRONLY);
    assert_eq!(std::fs::read(job.folder.path().join("log")).unwrap(), b"step");
}
