//! What an output step of many ranks costs the launcher, in flushes and syncs, and what is left if it is lost amid one.
//!
//! As a benchmark: `RANKS=16000 cargo test --release -p holdfast-files --test many_ranks step -- --nocapture`.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Instant;

use holdfast_files::wire::{self, Handle, Reply, Request, frame};
use holdfast_files::{Access, Action, Doubt, FileService, Policy};
use rustix::fs::OFlags;

const LOG: Handle = Handle(1);
const FIELD: Handle = Handle(2);
/// So many ranks' requests come in one turn of the launcher's.
const AT_ONCE: usize = 100;

/// What each rank sends.
type Requests<'a> = &'a dyn Fn(u32) -> Vec<u8>;

#[derive(Default)]
struct Records {
    doubts: Vec<Doubt>,
    syncs: usize,
    /// The launcher is lost just after that sync.
    last_sync: Option<usize>,
    /// Or it is lost as it is about to make a change, once this file is there.
    last_file: Option<PathBuf>,
}

struct Launcher {
    service: FileService,
    records: Rc<RefCell<Records>>,
    unflushed: Vec<u32>,
    flushes: usize,
    answered: BTreeSet<u32>,
}

impl Launcher {
    fn new(root: &Path) -> Launcher {
        let (mut service, records) =
            (FileService::new(Policy::uniform(Access::Write), || {}), Rc::<RefCell<Records>>::default());
        fs::create_dir_all(root.join("records")).unwrap();
        let (seen, mut log) = (records.clone(), fs::File::create(root.join("records/log")).unwrap());
        service.set_witness(root.join("records"), true, move |doubts| {
            let mut seen = seen.borrow_mut();
            if seen.last_file.as_ref().is_some_and(|it| it.exists()) {
                return Err(std::io::ErrorKind::Other.into());
            }
            if seen.last_sync != Some(seen.syncs) && !doubts.is_empty() {
                log.write_all(&holdfast_format::to_stored(&doubts)).and_then(|()| log.sync_data())?;
                seen.doubts.extend(doubts);
                seen.syncs += 1;
            }
            if seen.last_sync == Some(seen.syncs) { Err(std::io::ErrorKind::Other.into()) } else { Ok(()) }
        });
        Launcher { service, records, unflushed: Vec::new(), flushes: 0, answered: BTreeSet::new() }
    }

    fn commit(&mut self, whole: bool) -> Vec<u8> {
        self.service.sync().unwrap();
        self.records.borrow_mut().doubts.clear();
        self.service.commit(whole).files
    }

    fn act(&mut self) {
        while let Some(action) = self.service.poll() {
            match action {
                Action::Flush { rank } => {
                    self.unflushed.push(rank);
                    self.flushes += 1;
                }
                Action::Reply { rank, bytes } => {
                    let reply: Reply = postcard::from_bytes(wire::first_frame(&bytes).unwrap()).unwrap();
                    assert!(reply.is_ok() && self.answered.insert(rank), "rank {rank} got {reply:?}");
                }
                other => panic!("{other:?}"),
            }
        }
    }

    fn answer_flushes(&mut self) {
        while !self.unflushed.is_empty() {
            std::mem::take(&mut self.unflushed).into_iter().for_each(|rank| self.service.flushed(rank));
            self.act();
        }
    }

    /// Each rank sends its `requests`, of which the last is answered. Gives the numbers of flushes and of syncs of doubts.
    fn serve(&mut self, ranks: u32, requests: impl Fn(u32) -> Vec<u8>) -> (usize, usize) {
        for some in Vec::from_iter(0..ranks).chunks(AT_ONCE) {
            some.iter().for_each(|rank| self.service.feed(*rank, &requests(*rank)));
            self.act();
            self.commit(false);
        }
        self.answer_flushes();
        self.commit(false);
        assert_eq!(std::mem::take(&mut self.answered).len(), ranks as usize);
        (std::mem::take(&mut self.flushes), std::mem::take(&mut self.records.borrow_mut().syncs))
    }
}

/// Each rank has a folder of its own.
fn path(root: &Path, rank: u32, name: &str) -> PathBuf {
    let folder = root.join(rank.to_string());
    fs::create_dir_all(&folder).unwrap();
    folder.join(name)
}

fn create(path: &Path, handle: Handle) -> Vec<u8> {
    let (path, flags) = (path.as_os_str().as_bytes(), (OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC).bits());
    [frame(&Request::AfterOthers), frame(&Request::Open { handle, path, flags, mode: 0o600, prefetch: 0 })].concat()
}

/// Odd ranks append.
fn write(rank: u32, handle: Handle) -> Vec<u8> {
    frame(&Request::Write { handle, offset: rank.is_multiple_of(2).then_some(0), bytes: &rank.to_le_bytes() })
}

fn assert_written(root: &Path, name: &str, ranks: u32) {
    for rank in 0..ranks {
        assert_eq!(fs::read(path(root, rank, name)).unwrap(), rank.to_le_bytes(), "{name}.{rank}");
    }
}

#[test]
fn an_output_step_takes_a_flush_of_each_rank_and_a_few_syncs() {
    let (root, ranks) = (tempfile::tempdir().unwrap(), std::env::var("RANKS").map_or(200, |it| it.parse().unwrap()));
    let (root, mut launcher) = (root.path(), Launcher::new(root.path()));
    let look = frame(&Request::Read { handle: FIELD, offset: 0, length: 0, if_changed: true });
    let phases: [(&str, Requests); 3] = [
        ("open a log", &|rank| create(&path(root, rank, "log"), LOG)),
        ("write it, and open a file", &|rank| [write(rank, LOG), create(&path(root, rank, "field"), FIELD)].concat()),
        ("write and close that", &|rank| {
            [write(rank, FIELD), look.clone(), frame(&Request::Close { handle: FIELD })].concat()
        }),
    ];
    let counts = phases.map(|(name, requests)| {
        let (began, (flushes, syncs)) = (Instant::now(), launcher.serve(ranks, requests));
        println!("{ranks} ranks {name}: {flushes} flushes, {syncs} syncs of doubts, {:.2?}", began.elapsed());
        (flushes, syncs)
    });
    let turns = (ranks as usize).div_ceil(AT_ONCE);
    assert!(counts.iter().all(|(flushes, syncs)| *flushes <= ranks as usize && *syncs <= 2 * turns), "{counts:?}");
    assert_written(root, "log", ranks);
    assert_written(root, "field", ranks);
}

#[test]
fn a_new_name_waits_for_an_owners_write_that_waits_for_its_group() {
    let root = tempfile::tempdir().unwrap();
    let (root, mut launcher) = (root.path(), Launcher::new(root.path()));
    launcher.serve(2, |rank| create(&path(root, rank, "log"), LOG));
    launcher.service.feed(2, &create(&root.join("done"), FIELD));
    launcher.act();
    for rank in std::mem::take(&mut launcher.unflushed) {
        launcher.service.feed(rank, &write(rank, LOG));
        launcher.service.flushed(rank);
    }
    launcher.act();
    let doubts = &launcher.records.borrow().doubts;
    assert!(matches!(doubts[..], [Doubt::Writes(_), Doubt::Appends(_), Doubt::Creation(_)]), "{doubts:?}");
    assert_eq!(launcher.records.borrow().syncs, 2);
}

#[test]
fn a_group_is_made_once_wherever_its_launcher_is_killed_or_loses_power() {
    const RANKS: u32 = 6;
    for (last_sync, loses_power) in (1..=4).flat_map(|sync| [(sync, false), (sync, true)]) {
        let root = tempfile::tempdir().unwrap();
        let (root, mut first) = (root.path(), Launcher::new(root.path()));
        let feed = |launcher: &mut Launcher, rank| {
            launcher.service.feed(rank, &[write(rank, LOG), create(&path(root, rank, "field"), FIELD)].concat());
        };
        first.serve(RANKS, |rank| create(&path(root, rank, "log"), LOG));
        let commit = first.commit(true);
        first.records.borrow_mut().last_sync = Some(last_sync);
        (0..RANKS).for_each(|rank| feed(&mut first, rank));
        first.act();
        if first.service.no_room().is_none() {
            first.answer_flushes();
        }
        let mut doubts = first.records.take().doubts;
        assert!(doubts.len() >= RANKS as usize && (last_sync < 3 || doubts.len() == 2 * RANKS as usize));
        drop(first);
        if loses_power {
            fs::remove_file(root.join("records/ledger")).unwrap();
        }
        Doubt::resolve(&mut doubts, &root.join("records"), false).unwrap();
        let mut second = Launcher::new(root);
        second.service.restore(&[commit], &doubts).unwrap();
        (0..RANKS).rev().for_each(|rank| feed(&mut second, rank));
        second.act();
        second.answer_flushes();
        assert_eq!(second.answered.len(), RANKS as usize);
        assert_written(root, "log", RANKS);
    }
}

/// Three ranks make a file each in one folder, and the power fails after `made` of those. What does a successor say after `meanwhile`?
fn cut_amid_new_files(made: usize, meanwhile: impl FnOnce(&[PathBuf])) -> Result<(), String> {
    let root = tempfile::tempdir().unwrap();
    let (root, mut first) = (root.path(), Launcher::new(root.path()));
    let paths = ["a", "b", "c"].map(|name| path(root, 0, name));
    first.records.borrow_mut().last_file = Some(paths[made - 1].clone());
    (0..).zip(&paths).for_each(|(rank, path)| first.service.feed(rank, &create(path, FIELD)));
    first.act();
    assert_eq!(paths.each_ref().map(|it| it.exists()), [0, 1, 2].map(|index| index < made));
    let mut doubts = first.records.take().doubts;
    drop(first);
    fs::remove_file(root.join("records/ledger")).unwrap();
    meanwhile(&paths);
    Doubt::resolve(&mut doubts, &root.join("records"), false)
}

#[test]
fn a_power_cut_that_keeps_the_first_new_files_in_a_folder_needs_no_force() {
    assert_eq!([1, 2, 3].map(|made| cut_amid_new_files(made, |_| ())), [Ok(()), Ok(()), Ok(())]);
}

#[test]
fn a_new_file_that_another_program_has_removed_is_not_made_again() {
    for (made, removed) in [(1, 0), (2, 0), (2, 1), (3, 0), (3, 1), (3, 2)] {
        assert!(
            cut_amid_new_files(made, |paths| fs::remove_file(&paths[removed]).unwrap()).is_err(),
            "{made} {removed}"
        );
    }
}

#[test]
fn new_files_in_one_local_folder_share_their_syncs() {
    let root = tempfile::tempdir_in("/dev/shm").unwrap();
    let (root, mut launcher) = (root.path(), Launcher::new(root.path()));
    let (_, syncs) = launcher.serve(20, |rank| create(&path(root, 0, &rank.to_string()), FIELD));
    assert!(syncs <= 2, "{syncs}");
}
