//! A launcher is killed at each step of a run of requests, and its successor must finish exactly that run.

use std::collections::BTreeMap;
use std::os::unix::ffi::OsStrExt;

use holdfast_files::wire::{self, Handle, Reply, Request, frame};
use holdfast_files::{Access, Action, Policy};
use holdfast_protocol::Rank;

use super::*;
use crate::diary::take_served;

const REQUESTS: Stream = Stream::file_requests(Rank(0));
const REPLIES: Stream = Stream { from: Rank::LAUNCHER, to: Rank(0), lane: Lane::Files };
const CREATE: u32 = 0o102;
const EXCLUSIVE: u32 = 0o200;

struct Launcher {
    files: FileService,
    tapes: MemoryTapes,
    diary: Diary,
    /// It is killed instead of making the commit after so many more.
    commits_left: usize,
}

impl Launcher {
    fn start(folder: &Path, commits_left: usize) -> Result<Launcher, TakeoverError> {
        let (path, mut files) = (folder.join("diary"), FileService::new(Policy::uniform(Access::Write), || {}));
        let mut legacy = if path.exists() { Legacy::read(&path, false)? } else { Legacy::default() };
        let place = DiaryPlace { path, syncs: false };
        let diary = legacy.open_diary(place, &mut files).unwrap();
        legacy.restore_files(&mut files)?;
        Ok(Launcher { files, tapes: legacy.tapes, diary, commits_left })
    }

    fn commit(&mut self) -> Option<()> {
        self.commits_left = self.commits_left.checked_sub(1)?;
        let served = take_served(&mut self.files, &self.tapes);
        self.diary.commit(&served, &mut self.files, &mut self.tapes, &|_| None).ok()
    }

    /// Takes what it lacks of the rank's `batches`, each in two parts. None if it is killed.
    fn serve(&mut self, batches: &[Vec<u8>]) -> Option<()> {
        let (all, mut end) = (batches.concat(), 0);
        for part in batches.iter().flat_map(|batch| batch.chunks(batch.len() - 3)) {
            end += part.len();
            let Some(new) = all.get(self.tapes.published(REQUESTS) as usize..end) else { continue };
            self.files.feed(0, new);
            self.tapes.publish(REQUESTS, new.len() as u64);
            while let Some(action) = self.files.poll() {
                match action {
                    Action::Reply { bytes, .. } => self.diary.note_reply(self.tapes.append(REPLIES, bytes.into())),
                    Action::Commit => self.commit()?,
                    Action::Notice(_) => {}
                    other => panic!("{other:?}"),
                }
            }
            self.commit()?;
        }
        Some(())
    }
}

/// What a rank sends between two replies.
fn batches(work: &Path) -> Vec<Vec<u8>> {
    let [log, old, scratch, folder, moved] = ["log", "old", "scratch", "a", "b"].map(|name| work.join(name));
    let [log, old, scratch, folder, moved] =
        [&log, &old, &scratch, &folder, &moved].map(|it| it.as_os_str().as_bytes());
    let open = |handle, path, flags| Request::Open { handle: Handle(handle), path, flags, mode: 0o600, prefetch: 0 };
    let append = |handle, bytes| Request::Write { handle: Handle(handle), offset: None, bytes };
    let read = Request::Read { handle: Handle(2), offset: 0, length: 1 << 20, if_changed: false };
    let all = [
        vec![open(1, log, CREATE)],
        vec![append(1, b"one\n"), append(1, b"two\n"), open(2, scratch, CREATE | EXCLUSIVE)],
        vec![append(2, &[7; 9000]), Request::Remove { path: scratch, folder: false }],
        vec![append(1, b"three\n"), Request::Rename { from: log, to: old, flags: 0 }],
        vec![append(1, b"four\n"), open(3, log, CREATE | EXCLUSIVE)],
        vec![append(3, b"new\n"), Request::MakeFolder { path: folder, mode: 0o700 }],
        vec![append(2, b"end"), read],
        vec![
            append(2, b"!"),
            Request::Close { handle: Handle(2) },
            Request::Rename { from: folder, to: moved, flags: 0 },
        ],
    ];
    all.iter().map(|batch| batch.iter().flat_map(frame).collect()).collect()
}

#[test]
fn appends_renames_and_removals_happen_once_wherever_two_launchers_in_a_row_are_killed() {
    for (first, second) in (1..32).flat_map(|first| (0..4).map(move |second| (first, second))) {
        let (records, work) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let batches = batches(work.path());
        for commits in [first, second] {
            Launcher::start(records.path(), commits).unwrap().serve(&batches);
        }
        let mut last = Launcher::start(records.path(), usize::MAX).unwrap();
        last.serve(&batches).unwrap();

        let entries = work.path().read_dir().unwrap().map(|entry| entry.unwrap());
        let found: BTreeMap<_, _> = entries.map(|it| (it.file_name(), fs::read_to_string(it.path()).ok())).collect();
        let expected = [("b", None), ("log", Some("new\n")), ("old", Some("one\ntwo\nthree\nfour\n"))];
        let expected = expected.map(|(name, text)| (name.into(), text.map(String::from)));
        assert_eq!(found, expected.into(), "killed after {first} and {second} commits");
        let end = last.tapes.log_end(REPLIES);
        let (log, mut replies) = (last.tapes.read_log(REPLIES, 0..end), Vec::<Reply>::new());
        let mut rest = &log[..];
        while let Some(body) = wire::first_frame(rest) {
            replies.push(postcard::from_bytes(body).unwrap());
            rest = &rest[wire::HEADER + body.len()..];
        }
        assert!(replies.len() == batches.len() && replies.iter().all(Result::is_ok), "{first}, {second}: {replies:?}");
        assert!(matches!(&replies[6], Ok(wire::Answer::View(view)) if view.bytes.len() == 9003));
    }
}

#[test]
fn appends_between_overwrites_and_truncations_happen_once_wherever_a_launcher_is_killed() {
    for commits in 1..24 {
        let (records, work, handle) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap(), Handle(1));
        let (path, write) = (work.path().join("file"), |offset, bytes| Request::Write { handle, offset, bytes });
        let open = Request::Open { handle, path: path.as_os_str().as_bytes(), flags: CREATE, mode: 0o600, prefetch: 0 };
        let cut = Request::Resize { handle, size: 2, grow_only: false };
        let changes = [
            write(None, b"ab"),
            write(Some(0), b"A"),
            write(None, b"cd"),
            write(Some(2), b"C"),
            cut,
            write(None, b"Cde"),
            Request::Settle,
        ];
        for commits in [commits, usize::MAX] {
            Launcher::start(records.path(), commits)
                .unwrap()
                .serve(&[frame(&open), changes.iter().flat_map(frame).collect()]);
        }
        assert_eq!(fs::read_to_string(&path).unwrap(), "AbCde", "killed after {commits} commits");
    }
}

#[test]
fn a_restarted_job_can_be_taken_over_before_its_first_commit() {
    let (records, mut files) = (tempfile::tempdir().unwrap(), FileService::new(Policy::uniform(Access::Write), || {}));
    let mut legacy = Legacy { files: vec![files.commit(true).files.into()], ..Legacy::default() };
    legacy.set_published(REQUESTS, 70);
    legacy.open_diary(DiaryPlace { path: records.path().join("diary"), syncs: false }, &mut files).unwrap();
    assert_eq!(Launcher::start(records.path(), 0).unwrap().tapes.published(REQUESTS), 70);
}

#[test]
#[should_panic(expected = "damaged")]
fn a_stored_reply_with_a_flipped_bit_is_not_sent() {
    let records = tempfile::tempdir().unwrap();
    let mut launcher = Launcher::start(records.path(), usize::MAX).unwrap();
    launcher.diary.note_reply(launcher.tapes.append(REPLIES, vec![0; 8192].into()));
    launcher.commit();
    fs::write(records.path().join("replies"), [&[0; 8191][..], &[1]].concat()).unwrap();
    Launcher::start(records.path(), 0).unwrap().tapes.read_log(REPLIES, 100..8192);
}

#[test]
fn a_command_that_may_have_run_is_left_to_the_user() {
    let (records, work) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let until = |holds: &dyn Fn() -> bool| {
        assert!((0..6000).any(|_| {
            std::thread::sleep(std::time::Duration::from_millis(10));
            holds()
        }));
    };
    let (command, stay) = ("touch stay; while test -e stay; do sleep 0.01; done; kill -9 $$", work.path().join("stay"));
    let (folder, mut first) = (work.path().as_os_str().as_bytes(), Launcher::start(records.path(), 9).unwrap());
    first.serve(&[frame(&Request::Run {
        input: Default::default(),
        setup: Default::default(),
        command: command.as_bytes(),
        folder,
        variables: Vec::new(),
    })]);
    until(&|| stay.exists());
    drop(first);
    fs::remove_file(&stay).unwrap();
    // Until its parent has seen it killed, a launcher would wait for it.
    until(&|| Legacy::read(&records.path().join("diary"), false).is_err());
    let refusal = Launcher::start(records.path(), 9).err().unwrap();
    assert!(refusal.to_string().contains(&format!("rank 0 was running {command}")), "{refusal}");
    assert!(Legacy::read(&records.path().join("diary"), true).is_ok());
}

#[test]
fn the_space_of_trimmed_replies_is_used_again_and_equal_ones_are_stored_once() {
    let records = tempfile::tempdir().unwrap();
    let size = || records.path().join("replies").metadata().unwrap().len();
    let mut launcher = Launcher::start(records.path(), usize::MAX).unwrap();
    for (byte, trims) in [(1, false), (1, false), (2, true), (3, false)] {
        launcher.diary.note_reply(launcher.tapes.append(REPLIES, vec![byte; 8192].into()));
        launcher.commit();
        assert_eq!(size(), if trims { 2 * 8192 } else { 8192 });
        if trims {
            launcher.tapes.trim_log(REPLIES, 3 * 8192);
            launcher.commit();
            launcher.tapes.store.free();
        }
    }
    let mut next = Launcher::start(records.path(), 0).unwrap();
    assert_eq!(next.tapes.log_ranges(), [(REPLIES, 3 * 8192..4 * 8192)]);
    assert_eq!(next.tapes.read_log(REPLIES, 3 * 8192..4 * 8192), vec![3; 8192]);
}
