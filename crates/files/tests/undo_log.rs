//! Whatever requests have been carried out, rolling the logs back gives the files as they were when each was begun.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use holdfast_files::wire::{Handle, Request, Target, frame};
use holdfast_files::{Access, Copies, DryRun, FileService, Policy, UndoLog};
use proptest::prelude::*;
use rustix::fs::OFlags;

const NAMES: [&str; 6] = ["a", "b", "c", "d", "d/a", "c/b"];
/// Around the ends of the blocks that are saved.
const OFFSETS: [u64; 5] = [0, 3, (1 << 20) - 2, 1 << 20, (2 << 20) + 1];

/// Each name's mode, and a checksum of its contents or of its link's text.
fn tree(folder: &Path) -> BTreeMap<PathBuf, (u32, u32)> {
    let mut found = BTreeMap::new();
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        let metadata = path.symlink_metadata().unwrap();
        let bytes = fs::read_link(&path).map(|text| text.as_os_str().as_bytes().into()).or_else(|_| fs::read(&path));
        found.extend(if metadata.is_dir() { tree(&path) } else { BTreeMap::new() });
        found.insert(path, (metadata.mode(), crc32fast::hash(&bytes.unwrap_or_default())));
    }
    found
}

/// Makes a request of one `kind`. Those on files use one of the last handles, whether it is open or not.
fn carry_out(service: &mut FileService, work: &Path, serial: u64, (kind, one, other): (u8, usize, usize)) {
    let [path, to] = [one, other].map(|index| work.join(NAMES[index]));
    let (path, to) = (path.as_os_str().as_bytes(), to.as_os_str().as_bytes());
    let (handle, offset) = (Handle(serial.saturating_sub(one as u64)), OFFSETS[other % OFFSETS.len()]);
    let open = |flags: OFlags| Request::Open {
        handle: Handle(serial),
        path,
        flags: (flags | OFlags::RDWR).bits(),
        mode: 0o600,
        prefetch: 0,
    };
    let bytes = &serial.to_le_bytes();
    let request = match kind {
        0..3 => open(OFlags::CREATE),
        3 => open(OFlags::CREATE | OFlags::TRUNC),
        4..7 => Request::Write { handle, offset: Some(offset), bytes },
        7 => Request::Write { handle, offset: None, bytes },
        8 => Request::Resize { handle, size: offset, grow_only: other == 0 },
        9 => Request::Close { handle },
        10 => Request::MakeFolder { path, mode: 0o700 },
        11 => Request::Remove { path, folder: other < 2 },
        12 | 13 => Request::Rename { from: path, to, flags: if kind == 12 { 0 } else { serial as u32 % 3 } },
        14 => Request::Symlink { text: to, path },
        15 => Request::Link { from: path, to, flags: 0 },
        17 => Request::Open { handle: Handle(serial), path, flags: 0, mode: 0, prefetch: 0 },
        18 => Request::SetMode { target: Target::Open(handle), mode: 0o700 + other as u32 },
        _ => Request::SetMode { target: Target::Path { path, follow: true }, mode: 0o700 + other as u32 },
    };
    service.feed(0, &frame(&request));
    while service.poll().is_some() {}
}

/// A service for a job that may write only in `work`.
fn service_in(work: &Path) -> FileService {
    let mut policy = Policy::uniform(Access::Read);
    policy.allow(work, Access::Write);
    FileService::new(policy, || {})
}

#[test]
fn a_checkpoint_is_refused_while_an_open_file_has_only_an_unknown_name() {
    let root = tempfile::tempdir_in("/dev/shm").unwrap();
    let work = root.path().join("work");
    fs::create_dir(&work).unwrap();
    fs::write(work.join("a"), "").unwrap();
    fs::hard_link(work.join("a"), work.join("b")).unwrap();
    fs::hard_link(work.join("a"), root.path().join("beside")).unwrap();
    let mut service = service_in(&work);
    // Opens `a`, removes it, removes `b`, and closes the file.
    let steps = [((0, 0, 0), false), ((11, 0, 2), false), ((11, 1, 2), true), ((9, 3, 0), false)];
    for (serial, (step, is_refused)) in (1..).zip(steps) {
        carry_out(&mut service, &work, serial, step);
        service.log_changes(UndoLog::create(&root.path().join(serial.to_string()), &[]).unwrap());
        assert_eq!(service.checkpoint().is_err(), is_refused);
    }
}

#[test]
fn a_name_that_the_job_has_left_free_is_left_to_others() {
    // Of `c`: a failed link; a file, a link and a folder that are removed again; and a file that is moved away.
    let cases: [&[_]; 5] = [
        &[(15, 1, 2)],
        &[(0, 2, 0), (11, 2, 2)],
        &[(14, 2, 0), (11, 2, 2)],
        &[(10, 2, 0), (16, 2, 0), (0, 5, 0), (11, 5, 2), (11, 2, 0)],
        &[(0, 2, 0), (12, 2, 0)],
    ];
    for steps in cases {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let (work, log) = (root.path().join("work"), root.path().join("log"));
        fs::create_dir(&work).and_then(|()| fs::write(work.join("a"), "old")).unwrap();
        let mut service = service_in(&work);
        service.log_changes(UndoLog::create(&log, &[]).unwrap());
        let (checkpoint, mut expected) = (service.checkpoint().unwrap(), tree(&work));
        (1..).zip(steps).for_each(|(serial, step)| carry_out(&mut service, &work, serial, *step));
        drop(service);
        fs::write(work.join("c"), "the user's").unwrap();
        expected.extend(tree(&work).remove_entry(&work.join("c")));
        assert_eq!(dry_run(std::slice::from_ref(&log), &checkpoint), Ok(()));
        roll_back(&log);
        assert_eq!(tree(&work), expected, "{steps:?}");
    }
}

/// Carries out the `steps` on the old file `a`, after `before` and before `after`. That must all be undone.
fn is_undone(before: fn(&Path), steps: &[(u8, usize, usize)], after: fn(&Path)) {
    let root = tempfile::tempdir_in("/dev/shm").unwrap();
    let (work, log) = (root.path().join("work"), root.path().join("log"));
    fs::create_dir(&work).and_then(|()| fs::write(work.join("a"), "old")).unwrap();
    before(&work);
    // The one writable folder is then on another file system.
    let mut service = FileService::new(Policy::uniform(Access::Write), || {});
    carry_out(&mut service, &work, 0, (0, 0, 0));
    service.log_changes(UndoLog::create(&log, &[]).unwrap());
    let (checkpoint, expected) = (service.checkpoint().unwrap(), tree(&work));
    steps.iter().for_each(|step| carry_out(&mut service, &work, 0, *step));
    drop(service);
    after(&work);
    assert_eq!(dry_run(std::slice::from_ref(&log), &checkpoint), Ok(()));
    roll_back(&log);
    assert_eq!(tree(&work), expected);
}

#[test]
fn a_renamed_file_counts_as_replaced_unless_a_faithful_copy_has_its_place() {
    for (text, is_replaced) in [("old", false), ("other", true)] {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let [log, old, new, draft] = ["log", "a", "b", "draft"].map(|name| root.path().join(name));
        fs::write(&old, "old").and_then(|()| fs::write(&draft, text)).unwrap();
        fs::File::open(&draft).and_then(|file| file.set_modified(old.metadata()?.modified()?)).unwrap();
        let (mut service, mut dry_run) = (service_in(root.path()), DryRun::default());
        service.log_changes(UndoLog::create(&log, &[]).unwrap());
        carry_out(&mut service, root.path(), 0, (12, 0, 1));
        fs::rename(draft, new).and_then(|()| dry_run.roll_back(&log, &Policy::uniform(Access::Write))).unwrap();
        assert_eq!(!dry_run.replaced.is_empty(), is_replaced);
    }
}

#[test]
fn a_file_that_was_renamed_onto_itself_is_in_nobodys_way() {
    let touch_later = |work: &Path| {
        std::thread::sleep(std::time::Duration::from_millis(50));
        fs::write(work.join("a"), "old").unwrap();
    };
    is_undone(|_| (), &[(12, 0, 0)], touch_later);
}

#[test]
fn a_write_to_a_file_that_has_lost_one_of_its_names_is_undone() {
    is_undone(|work| fs::hard_link(work.join("a"), work.join("b")).unwrap(), &[(11, 0, 2), (4, 0, 0)], |_| ());
}

#[test]
fn a_mode_that_is_set_through_a_reader_of_a_removed_file_is_undone() {
    let steps = [(9, 0, 0), (17, 0, 0), (11, 0, 2), (18, 0, 0)];
    is_undone(|_| (), &steps, |_| ());
    is_undone(|work| fs::hard_link(work.join("a"), work.join("b")).unwrap(), &steps, |_| ());
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 150, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn files_return_to_the_start_of_each_log(
        stretches in prop::collection::vec(prop::collection::vec((0..17u8, 0..6usize, 0..6usize), 0..40), 3),
        has_records: bool,
    ) {
        // Memory makes the syncs cheap.
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let (work, mut serial, mut moments) = (root.path().join("work"), 0, Vec::new());
        fs::create_dir(&work).unwrap();
        let mut service = service_in(&work);
        if has_records {
            fs::create_dir(root.path().join("records")).unwrap();
            service.set_witness(root.path().join("records"), false, |_| Ok(()));
        }
        for (number, stretch) in stretches.into_iter().enumerate() {
            let log = root.path().join(number.to_string());
            service.log_changes(UndoLog::create(&log, &[]).unwrap());
            let checkpoint = service.checkpoint().map_err(|error| error.to_string());
            prop_assert_eq!(checkpoint.as_ref().err(), None);
            moments.push((log, tree(&work), checkpoint.unwrap()));
            for step in stretch {
                serial += 1;
                carry_out(&mut service, &work, serial, step);
            }
        }
        drop(service);
        // Swapping folders gives the log up.
        let whole = moments.iter().rev().take_while(|(log, ..)| UndoLog::check(log).is_ok()).count();
        let logs = Vec::from_iter(moments.iter().rev().map(|(log, ..)| log.clone()));
        for (count, (.., checkpoint)) in (1..=whole).zip(moments.iter().rev()) {
            prop_assert_eq!(dry_run(&logs[..count], checkpoint), Ok(()));
        }
        for (log, expected, checkpoint) in moments.into_iter().rev() {
            prop_assume!(UndoLog::check(&log).is_ok());
            roll_back(&log);
            prop_assert_eq!(tree(&work), expected);
            let mut service = FileService::new(Policy::uniform(Access::Write), || {});
            prop_assert_eq!(service.restore(&[checkpoint], &[]), Ok(()));
        }
    }
}

#[test]
fn names_are_linked_again_by_rollbacks_that_take_one_log_each() {
    let root = tempfile::tempdir().unwrap();
    let (work, mut logs) = (root.path().join("work"), Vec::new());
    fs::create_dir(&work).unwrap();
    fs::write(work.join("a"), "old").and_then(|()| fs::hard_link(work.join("a"), work.join("b"))).unwrap();
    let mut service = service_in(&work);
    // `a` is removed, and then `b` while it is open.
    for steps in [&[(11, 0, 2)][..], &[(17, 1, 0), (11, 1, 2)]] {
        let log = root.path().join(logs.len().to_string());
        service.log_changes(UndoLog::create(&log, &logs).unwrap());
        logs.push(log);
        steps.iter().for_each(|step| carry_out(&mut service, &work, 1, *step));
    }
    drop(service);
    logs.iter().rev().for_each(|log| roll_back(log));
    fs::write(work.join("a"), "new").unwrap();
    assert_eq!(fs::read(work.join("b")).unwrap(), b"new");
}

fn roll_back(log: &Path) {
    let (mut dry_run, mut copies) = (DryRun::default(), Copies::new(log.with_extension("copies")));
    dry_run.roll_back(log, &Policy::uniform(Access::Write)).unwrap();
    assert!(dry_run.plan.roll_back(log, &mut copies, |_| ()).unwrap());
}

fn dry_run(logs: &[PathBuf], checkpoint: &[u8]) -> Result<(), String> {
    let mut dry_run = DryRun::default();
    let tried = logs.iter().try_for_each(|log| dry_run.roll_back(log, &Policy::uniform(Access::Write)));
    tried
        .and_then(|()| FileService::check_rollback(&mut dry_run, &[checkpoint]).map(drop))
        .map_err(|error| error.to_string())
}

/// Overwrites the start of the old file `d/a` and makes `c/b`, runs a `command`, does `harm`, and makes a dry run.
fn dry_run_after(command: Option<&str>, harm: impl FnOnce(&Path)) -> Result<(), String> {
    let root = tempfile::tempdir_in("/dev/shm").unwrap();
    let (work, log) = (root.path(), root.path().join("log"));
    ["c", "d"].iter().for_each(|name| fs::create_dir(work.join(name)).unwrap());
    fs::write(work.join("d/a"), vec![7; 3 << 20]).unwrap();
    let (wake, woken) = std::sync::mpsc::channel();
    let mut service = FileService::new(Policy::uniform(Access::Write), move || _ = wake.send(()));
    service.log_changes(UndoLog::create(&log, &[]).unwrap());
    let checkpoint = service.checkpoint().unwrap();
    for (serial, step) in [(0, (0, 4, 0)), (0, (4, 0, 0)), (1, (0, 5, 0))] {
        carry_out(&mut service, work, serial, step);
    }
    if let Some(command) = command {
        service.feed(
            0,
            &frame(&Request::Run {
                input: Default::default(),
                setup: Default::default(),
                command: command.as_bytes(),
                folder: work.as_os_str().as_bytes(),
                variables: Vec::new(),
            }),
        );
        while !service.is_idle() {
            service.poll().is_none().then(|| service.is_idle() || woken.recv().is_ok());
        }
    }
    harm(work);
    dry_run(&[log], &checkpoint)
}

#[test]
fn a_dry_run_misses_whatever_no_command_has_removed() {
    let refusal = |command, harm: fn(&Path)| dry_run_after(command, harm).unwrap_err();
    assert_eq!(dry_run_after(None, |_| ()), Ok(()));
    assert_eq!(dry_run_after(Some(": > d/a"), |_| ()), Ok(()));
    assert_eq!(dry_run_after(Some("rm -r c d"), |_| ()), Ok(()));
    assert!(refusal(None, |work| fs::remove_file(work.join("d/a")).unwrap()).contains("d/a is missing"));
    assert!(refusal(Some("true"), |work| fs::remove_dir_all(work.join("c")).unwrap()).contains("c is missing"));
    assert!(refusal(Some("true"), |work| fs::write(work.join("d/a"), "").unwrap()).contains("has only 1048576 of"));
    assert!(refusal(None, |work| fs::write(work.join("log/data"), vec![6; 1 << 20]).unwrap()).contains("damaged"));
}

/// Removes the old file `a`, and has had the open `b` without a name at the checkpoint. Does `harm` to the log's folder, and makes a dry run.
fn dry_run_of_copies(harm: impl FnOnce(&Path)) -> Result<(), String> {
    let root = tempfile::tempdir_in("/dev/shm").unwrap();
    let (work, log) = (root.path(), root.path().join("log"));
    ["a", "b"].iter().for_each(|name| fs::write(work.join(name), "old").unwrap());
    let mut service = FileService::new(Policy::uniform(Access::Write), || {});
    [(0, 1, 0), (11, 1, 2)].into_iter().for_each(|step| carry_out(&mut service, work, 0, step));
    service.log_changes(UndoLog::create(&log, &[]).unwrap());
    let checkpoint = service.checkpoint().unwrap();
    carry_out(&mut service, work, 1, (11, 0, 2));
    harm(&log);
    dry_run(&[log], &checkpoint)
}

#[test]
fn a_dry_run_finds_lost_records_and_damaged_copies() {
    let refusal = |prefix: &str, contents: &str| {
        let is_meant = |path: &PathBuf| path.file_name().unwrap().as_bytes().starts_with(prefix.as_bytes());
        let harm = |log: &Path| {
            let mut paths = fs::read_dir(log).unwrap().map(|entry| entry.unwrap().path());
            fs::write(paths.find(|path| is_meant(path) && path.extension().is_none()).unwrap(), contents).unwrap();
        };
        dry_run_of_copies(harm).unwrap_err()
    };
    assert_eq!(dry_run_of_copies(|_| ()), Ok(()));
    let lose_records = |log: &Path| {
        let copy = fs::read(log.join("length")).unwrap();
        fs::write(log.join("log"), "").and(fs::write(log.join("length"), &copy[..copy.len() - 1])).unwrap();
    };
    assert!(dry_run_of_copies(lose_records).unwrap_err().contains("damaged"));
    for (prefix, contents) in [("length", ""), ("kept-", "odd"), ("kept-", "ol"), ("unnamed-", "odd")] {
        assert!(refusal(prefix, contents).contains("damaged"), "{prefix}");
    }
}

/// Makes `a` and `d/a`. A log keeps a file by a link only if it finds no other name for it.
fn link_from_another_folder(work: &Path) {
    fs::create_dir_all(work.join("d")).and_then(|()| fs::write(work.join("a"), "old")).unwrap();
    fs::hard_link(work.join("a"), work.join("d/a")).unwrap();
}

#[test]
fn a_file_gets_a_checksum_as_it_loses_the_last_of_its_names() {
    for is_in_later_log in [false, true] {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let (work, mut logs) = (root.path(), vec![root.path().join("first")]);
        link_from_another_folder(work);
        let mut service = FileService::new(Policy::uniform(Access::Write), || {});
        service.log_changes(UndoLog::create(&logs[0], &[]).unwrap());
        let checkpoint = service.checkpoint().unwrap();
        carry_out(&mut service, work, 0, (11, 0, 2));
        // Under its other name it is still the user's to change.
        fs::write(work.join("d/a"), "new").unwrap();
        assert_eq!(dry_run(&logs, &checkpoint), Ok(()));
        if is_in_later_log {
            service.log_changes(UndoLog::create(&work.join("second"), &logs).unwrap());
            logs.insert(0, work.join("second"));
        }
        carry_out(&mut service, work, 1, (11, 4, 2));
        assert_eq!(dry_run(&logs, &checkpoint), Ok(()));
        fs::write(work.join("first/kept-0"), "odd").unwrap();
        assert!(dry_run(&logs, &checkpoint).unwrap_err().contains("damaged"));
    }
}

#[test]
fn damage_to_a_file_with_hard_links_is_found_and_is_repaired_unless_somebody_has_a_name_for_it() {
    let (open, remove_a, remove_b) = ((0, 0, 0), (11, 0, 2), (11, 4, 2));
    for requests in [&[remove_a][..], &[remove_a, remove_b], &[open, remove_a, remove_b]] {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let (work, logs) = (root.path().join("work"), [root.path().join("undo/1")]);
        link_from_another_folder(&work);
        let mut service = service_in(&work);
        service.log_changes(UndoLog::create(&logs[0], &[]).unwrap());
        let (checkpoint, kept) = (service.checkpoint().unwrap(), logs[0].join("kept-0"));
        (0..).zip(requests).for_each(|(serial, request)| carry_out(&mut service, &work, serial, *request));
        let time = kept.metadata().unwrap().modified().unwrap();
        fs::write(&kept, "odd").and_then(|()| fs::File::open(&kept)?.set_modified(time)).unwrap();
        assert!(dry_run(&logs, &checkpoint).unwrap_err().contains("damaged"), "{requests:?}");
        assert_eq!(UndoLog::repair(&logs[0]), requests.contains(&remove_b));
        assert_eq!(
            dry_run(&logs, &checkpoint).is_ok() && fs::read(&kept).unwrap() == b"old",
            requests.contains(&remove_b)
        );
    }
}

#[test]
fn a_file_with_a_link_beside_it_is_linked_again_or_else_comes_from_a_copy_that_is_checked_and_repaired() {
    for remover in ["nobody", "the user", "the job"] {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let (work, logs) = (root.path().join("work"), [root.path().join("undo/1")]);
        let (a, b) = (work.join("a"), work.join("b"));
        fs::create_dir(&work).and_then(|()| fs::write(&a, "old")).and_then(|()| fs::hard_link(&a, &b)).unwrap();
        let mut service = service_in(&work);
        service.log_changes(UndoLog::create(&logs[0], &[]).unwrap());
        let checkpoint = service.checkpoint().unwrap();
        carry_out(&mut service, &work, 0, (11, 0, 2));
        // Under its other name it is still the user's to change.
        fs::write(&b, "new").unwrap();
        match remover {
            "the user" => fs::remove_file(&b).unwrap(),
            "the job" => carry_out(&mut service, &work, 1, (11, 1, 2)),
            _ => {}
        }
        assert_eq!(dry_run(&logs, &checkpoint), Ok(()));
        let all = fs::read_dir(&logs[0]).unwrap().map(Result::unwrap);
        for kept in all.filter(|it| it.file_name().as_bytes().starts_with(b"kept-")) {
            fs::write(kept.path(), "odd").unwrap();
        }
        if remover != "nobody" {
            assert!(dry_run(&logs, &checkpoint).unwrap_err().contains("damaged"), "{remover}");
            assert!(UndoLog::repair(&logs[0]), "{remover}");
        }
        roll_back(&logs[0]);
        let expected = if remover == "the user" { ("old".into(), 1) } else { ("new".into(), 2) };
        assert_eq!((fs::read_to_string(&a).unwrap(), a.metadata().unwrap().nlink()), expected, "{remover}");
    }
}

#[test]
fn what_another_program_has_appended_to_a_lent_file_is_kept() {
    let root = tempfile::tempdir_in("/dev/shm").unwrap();
    let (work, log, mut dry_run) = (root.path(), root.path().join("log"), DryRun::default());
    let mut service = service_in(work);
    carry_out(&mut service, work, 1, (0, 0, 0));
    service.log_changes(UndoLog::create(&log, &[]).unwrap());
    service.feed(0, &frame(&Request::Lend { handle: Handle(1), logged_from: Some(u64::MAX) }));
    fs::write(work.join("a"), "another's line").unwrap();
    carry_out(&mut service, work, 1, (7, 0, 0));
    dry_run.roll_back(&log, &Policy::uniform(Access::Write)).unwrap();
    assert_eq!(dry_run.keep_appended(&work.join("copies")).unwrap(), [work.join("a")]);
}
