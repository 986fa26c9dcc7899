//! What a service makes of its predecessor's commits.

use super::*;
use crate::wire::Handle;

#[test]
fn claims_outlast_their_launcher() {
    let service = || FileService::new(crate::Policy::uniform(crate::Access::Write), || {});
    let (mut first, mut second) = (service(), service());
    let records = tempfile::tempdir().unwrap();
    first.set_witness(records.path().into(), false, |_| Ok(()));
    let claim = |name: &'static [u8]| Request::Claim { name };
    let requests = [claim(b"kept"), claim(b"gone"), Request::Unclaim { name: b"gone" }];
    let commits = requests.map(|request| {
        first.feed(0, &wire::frame(&request));
        first.commit(false).files
    });
    second.restore(&commits, &[]).unwrap();
    assert!(second.files.carry_out(1, &claim(b"kept")).is_err());
    assert!(second.files.carry_out(1, &claim(b"gone")).is_ok());
}

#[test]
fn a_file_that_has_never_had_a_byte_is_made_again_if_it_was_lost_with_its_launcher() {
    let service = || FileService::new(crate::Policy::uniform(crate::Access::Write), || {});
    let (folder, mut first) = (tempfile::tempdir().unwrap(), service());
    let (name, flags) = (folder.path().join("scratch"), (OFlags::RDWR | OFlags::CREATE | OFlags::EXCL).bits());
    let path = name.as_os_str().as_encoded_bytes();
    first.feed(0, &wire::frame(&Request::Open { handle: Handle(1), path, flags, mode: 0o600, prefetch: 4096 }));
    let commit = first.commit(true).files;
    std::fs::remove_file(&name).unwrap();
    assert_eq!(service().restore(&[commit], &[]), Ok(()));
}

#[test]
fn golden_encodings_hold() {
    holdfast_format::golden::check_encoding::<Snapshot>("open-files");
}

/// What a successor says, without and with `--force`, after a rank has opened a file and `meanwhile` has been at it.
fn take_over(meanwhile: impl Fn(&Path)) -> [Result<(), String>; 2] {
    take_over_with(wire::LockMode::Unlocked, meanwhile)
}

/// Likewise, if the rank has a lock of this `mode` on it.
fn take_over_with(mode: wire::LockMode, meanwhile: impl Fn(&Path)) -> [Result<(), String>; 2] {
    let root = tempfile::tempdir().unwrap();
    let (name, records) = (root.path().join("job/file"), root.path().join("job/records"));
    std::fs::create_dir_all(&records).and_then(|()| std::fs::write(&name, "old")).unwrap();
    let service = |is_forced| {
        let mut service = FileService::new(crate::Policy::uniform(crate::Access::Write), || {});
        service.set_witness(records.clone(), false, |_| Ok(()));
        service.set_forced(is_forced);
        service
    };
    let (mut first, handle, path) = (service(false), Handle(1), name.as_os_str().as_encoded_bytes());
    let lock = wire::Lock { family: wire::LockFamily::Flock, mode, start: 0, end: u64::MAX };
    first.feed(0, &wire::frame(&Request::Open { handle, path, flags: OFlags::RDWR.bits(), mode: 0, prefetch: 0 }));
    first.files.lock((0, handle), lock, false).unwrap();
    let whole = first.commit(true).files;
    first.feed(0, &wire::frame(&Request::Write { handle, offset: Some(3), bytes: b" own" }));
    let commits = [whole, first.commit(false).files];
    drop(first);
    meanwhile(&name);
    [false, true].map(|is_forced| service(is_forced).restore(&commits, &[]))
}

#[test]
fn a_file_that_is_as_it_was_is_taken_over_under_any_name() {
    assert_eq!(take_over(|_| ()), [Ok(()), Ok(())]);
    let rotate =
        |name: &Path| std::fs::rename(name, name.with_extension("1")).and_then(|()| std::fs::write(name, "new"));
    assert_eq!(take_over(|name| rotate(name).unwrap()), [Ok(()), Ok(())]);
}

#[test]
fn a_lock_that_has_lapsed_takes_force_whether_or_not_its_file_has_changed() {
    for mode in [wire::LockMode::Shared, wire::LockMode::Exclusive] {
        let changed = take_over_with(mode, |name| std::fs::write(name, "another's update").unwrap());
        for [plain, forced] in [take_over_with(mode, |_| ()), changed] {
            assert!(plain.unwrap_err().contains("file has lapsed") && forced.is_ok());
        }
    }
}

#[test]
fn a_file_that_was_replaced_takes_force() {
    let [plain, forced] = take_over(|name| {
        let away = name.parent().unwrap().with_file_name("away");
        std::fs::rename(name, away).and_then(|()| std::fs::write(name, "new")).unwrap();
    });
    assert!(plain.unwrap_err().contains("file is not the") && forced.is_ok());
}

/// Two ranks have the file "log" open. A launcher carries out their `requests` and is killed before its commit. After
/// `meanwhile`, which gets the ledger's path, a successor gets them in the other order. Returns its last reply, or its refusal.
fn repeat(folder: &Path, requests: [&[Request]; 2], meanwhile: impl FnOnce(&Path)) -> Result<Option<Reply>, String> {
    let (records, doubts) = (tempfile::tempdir().unwrap(), std::rc::Rc::new(std::cell::RefCell::new(Vec::new())));
    let service = || {
        let (mut service, doubts) =
            (FileService::new(crate::Policy::uniform(crate::Access::Write), || {}), doubts.clone());
        service.set_witness(records.path().into(), false, move |doubt| {
            doubts.borrow_mut().extend(doubt);
            Ok(())
        });
        service
    };
    let serve = |service: &mut FileService, ranks: [u32; 2]| {
        ranks
            .into_iter()
            .for_each(|rank| service.feed(rank, &Vec::from_iter(requests[rank as usize].iter().flat_map(wire::frame))));
        let mut reply = None;
        while let Some(action) = service.poll() {
            match action {
                Action::Flush { rank } => service.flushed(rank),
                Action::Reply { bytes, .. } => reply = postcard::from_bytes(wire::first_frame(&bytes).unwrap()).ok(),
                Action::Failed(reason) => return Err(reason),
                other => assert_eq!(other, Action::Commit),
            }
        }
        Ok(reply)
    };
    let (mut first, log, flags) = (service(), folder.join("log"), (OFlags::WRONLY | OFlags::CREATE).bits());
    let open =
        Request::Open { handle: Handle(1), path: log.as_os_str().as_encoded_bytes(), flags, mode: 0o600, prefetch: 0 };
    let look = Request::Read { handle: Handle(1), offset: 0, length: 0, if_changed: true };
    [(0, &open), (1, &open)].iter().for_each(|(rank, request)| first.feed(*rank, &wire::frame(request)));
    first.flushed(0);
    first.feed(0, &wire::frame(&look));
    let commit = first.commit(true).files;
    doubts.take();
    serve(&mut first, [0, 1]).unwrap();
    drop(first);
    meanwhile(&records.path().join(ledger::LEDGER));
    let mut second = service();
    let mut doubts = doubts.take();
    Doubt::resolve(&mut doubts, records.path(), false)?;
    second.restore(&[commit], &doubts)?;
    serve(&mut second, [1, 0])
}

/// What the log ends with if the `requests` meet its `old` contents, and the successor finds what is `left`. None for a refusal.
fn outcome(requests: [&[Request]; 2], [old, left]: [&str; 2], loses_power: bool) -> Option<String> {
    let folder = tempfile::tempdir().unwrap();
    let log = folder.path().join("log");
    std::fs::write(&log, old).unwrap();
    let repeated = repeat(folder.path(), requests, |ledger| {
        if loses_power {
            std::fs::remove_file(ledger).unwrap();
        }
        std::fs::write(&log, left).unwrap();
    });
    let found = std::fs::read_to_string(&log).unwrap();
    assert!(repeated.is_ok() || found == left, "a refusal has changed the file");
    repeated.ok().map(|_| found)
}

#[test]
fn appends_in_doubt_are_made_once_and_no_other_byte_goes() {
    let append = |bytes| Request::Write { handle: Handle(1), offset: None, bytes };
    let requests: [&[Request]; 2] = [&[append(b"a1 "), append(b"a2 ")], &[append(b"1 ")]];
    for (left, loses_power, expected) in [
        ("a1 a2 1 ", false, Some("a1 a2 1 ")),
        ("a1 a2 1 other ", false, Some("a1 a2 1 other ")),
        ("a1 a2 other 1 more ", false, Some("a1 a2 other 1 more ")),
        ("a\0\0\0\0\0\0\0other ", false, Some("a1 a2 1 other ")),
        ("", false, None),
        ("other ", false, None),
        ("a1 a", false, None),
        ("a1 a2 1 ", true, Some("a1 a2 1 ")),
        ("other ", true, Some("other 1 a1 a2 ")),
        ("a1 a", true, Some("a1 a2 1 ")),
        ("a\0\0\0\0\0\0\0", true, Some("a1 a2 1 ")),
        ("a1 a2 1 other ", true, None),
    ] {
        assert_eq!(outcome(requests, ["", left], loses_power).as_deref(), expected, "from {left:?}, {loses_power}");
    }
}

#[test]
fn an_append_is_not_sought_within_another_programs_after_a_power_cut() {
    let appends = [&b"1\n"[..], b"and more\n"].map(|bytes| Request::Write { handle: Handle(1), offset: None, bytes });
    assert_eq!(outcome([&appends, &[]], ["", "other 1\n"], true), None);
}

#[test]
fn another_programs_lock_is_not_taken_for_the_jobs_after_a_power_cut() {
    let folder = tempfile::tempdir().unwrap();
    let [own, theirs, locks @ ..] = ["own", "theirs", "a", "b", "c"].map(|name| folder.path().join(name));
    let [from, a, b, c] = [&own, &locks[0], &locks[1], &locks[2]].map(|it| it.as_os_str().as_encoded_bytes());
    std::fs::write(&own, "1").and_then(|()| std::fs::write(&theirs, "2")).unwrap();
    let remove = |lock: &Path| std::fs::remove_file(lock).or_else(|_| std::fs::remove_dir(lock));
    type Take<'a> = &'a dyn Fn(&Path) -> io::Result<()>;
    let cases: [(Request, Take); 3] = [
        (Request::Link { from, to: a, flags: 0 }, &|lock| std::fs::hard_link(&theirs, lock)),
        (Request::Symlink { text: b"1", path: b }, &|lock| std::os::unix::fs::symlink("2", lock)),
        (Request::MakeFolder { path: c, mode: 0o700 }, &|lock| std::fs::create_dir_all(lock.join("2"))),
    ];
    for ((request, take), lock) in cases.into_iter().zip(&locks) {
        let requests: [&[Request]; 2] = [&[request], &[]];
        let alone = repeat(folder.path(), requests, |ledger| std::fs::remove_file(ledger).unwrap());
        assert!(matches!(alone, Ok(Some(Ok(_)))));
        remove(lock).unwrap();
        let contested = repeat(folder.path(), requests, |ledger| {
            std::fs::remove_file(ledger).and_then(|()| remove(lock)).and_then(|()| take(lock)).unwrap();
        });
        assert!(contested.unwrap_err().contains("was making"));
    }
}

#[test]
fn a_task_that_another_program_has_taken_is_not_the_jobs_after_a_power_cut() {
    let folder = tempfile::tempdir().unwrap();
    let [task, own, theirs] = ["task", "own", "theirs"].map(|name| folder.path().join(name));
    let [from, to] = [&task, &own].map(|it| it.as_os_str().as_encoded_bytes());
    for taker in [&own, &theirs] {
        std::fs::write(&task, "task").unwrap();
        let repeated = repeat(folder.path(), [&[Request::Rename { from, to, flags: 0 }], &[]], |ledger| {
            std::fs::remove_file(ledger).and_then(|()| std::fs::rename(&own, taker)).unwrap();
        });
        assert_eq!(repeated.is_ok(), *taker == own);
    }
}

#[test]
fn a_write_by_position_is_repeated_only_where_no_other_program_can_have_been() {
    let write = |offset, bytes| Request::Write { handle: Handle(1), offset: Some(offset), bytes };
    let requests: [&[Request]; 2] = [&[write(0, b"aaaa"), write(2, b"bbcc")], &[]];
    // What the successor finds; and what it leaves after a kill, and after a power cut.
    for (left, expected) in [
        ("aabbcc", [Some("aabbcc"), Some("aabbcc")]),
        ("aXXbcY", [Some("aXXbcY"), None]),
        ("other, and more", [Some("other, and more"), None]),
        ("\0\0\0\0\0\0", [Some("\0\0\0\0\0\0"), None]),
        ("old", [None, Some("aabbcc")]),
        ("aaaa", [None, Some("aabbcc")]),
        ("aab", [None, Some("aabbcc")]),
    ] {
        let found = [false, true].map(|loses_power| outcome(requests, ["old", left], loses_power));
        assert_eq!(found.each_ref().map(Option::as_deref), expected, "from {left:?}");
    }
}

#[test]
fn a_request_that_has_failed_is_not_taken_for_done_when_another_program_changes_the_name() {
    let folder = tempfile::tempdir().unwrap();
    let lock = folder.path().join("lock");
    std::fs::create_dir(&lock).unwrap();
    let make = Request::MakeFolder { path: lock.as_os_str().as_encoded_bytes(), mode: 0o700 };
    let reply = repeat(folder.path(), [&[make], &[]], |_| std::fs::remove_dir(&lock).unwrap());
    assert!(matches!(reply, Ok(Some(Ok(_)))) && lock.exists());
}

#[test]
fn a_name_that_another_program_has_removed_is_not_made_again() {
    for (flags, loses_power) in [OFlags::EXCL, OFlags::TRUNC].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let folder = tempfile::tempdir().unwrap();
        let (flag, flags) = (folder.path().join("flag"), (OFlags::WRONLY | OFlags::CREATE | flags).bits());
        let path = flag.as_os_str().as_encoded_bytes();
        let open = Request::Open { handle: Handle(2), path, flags, mode: 0o600, prefetch: 0 };
        let repeated = repeat(folder.path(), [&[open], &[]], |ledger| {
            if loses_power {
                std::fs::remove_file(ledger).unwrap();
            }
            // Before Linux 6.13 a folder's time moves only at the clock's ticks.
            std::thread::sleep(Duration::from_millis(20));
            std::fs::remove_file(&flag).unwrap();
        });
        assert!(repeated.unwrap_err().contains("was making") && !flag.exists());
    }
}

#[test]
fn a_truncation_is_not_repeated_on_what_another_program_has_written_since() {
    let cut = [Request::Resize { handle: Handle(1), size: 0, grow_only: false }];
    assert_eq!(outcome([&cut, &[]], ["the first input", "the next"], false).unwrap(), "the next");
    assert_eq!(outcome([&cut, &[]], ["the first input", "the next"], true), None);
    assert_eq!(outcome([&cut, &[]], ["", "the next"], false).unwrap(), "the next");
    let folder = tempfile::tempdir().unwrap();
    let (log, flags) = (folder.path().join("log"), (OFlags::WRONLY | OFlags::TRUNC).bits());
    let open =
        Request::Open { handle: Handle(2), path: log.as_os_str().as_encoded_bytes(), flags, mode: 0, prefetch: 0 };
    std::fs::write(&log, "the first input").unwrap();
    repeat(folder.path(), [&[open], &[]], |_| std::fs::write(&log, "the next").unwrap()).unwrap();
    assert_eq!(std::fs::read_to_string(&log).unwrap(), "the next");
}

#[test]
fn a_change_of_a_name_is_not_the_jobs_without_its_receipt() {
    let folder = tempfile::tempdir().unwrap();
    let names = ["folder", "symlink", "link", "file", "renamed"].map(|name| folder.path().join(name));
    let [made, symlink, link, file, renamed] = names.each_ref().map(|it| it.as_os_str().as_encoded_bytes());
    let flags = (OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL).bits();
    for request in [
        Request::MakeFolder { path: made, mode: 0o700 },
        Request::Symlink { text: b"1", path: symlink },
        Request::Open { handle: Handle(2), path: file, flags, mode: 0o600, prefetch: 0 },
        Request::Link { from: file, to: link, flags: 0 },
        Request::Rename { from: file, to: renamed, flags: 0 },
        Request::Remove { path: link, folder: false },
    ] {
        let repeated = repeat(folder.path(), [&[request], &[]], |ledger| {
            std::fs::remove_file(ledger).unwrap();
            std::fs::remove_file(ledger.with_file_name("receipt")).ok();
        });
        assert!(repeated.unwrap_err().contains("another program may have used"));
    }
}

#[test]
fn a_new_file_does_not_hide_the_removal_of_another_after_a_power_cut() {
    let folder = tempfile::tempdir().unwrap();
    let (names, flags) = (["a", "b"].map(|name| folder.path().join(name)), (OFlags::WRONLY | OFlags::CREATE).bits());
    let paths = names.each_ref().map(|it| it.as_os_str().as_encoded_bytes());
    let [a, b] = paths.map(|path| [Request::Open { handle: Handle(2), path, flags, mode: 0o600, prefetch: 0 }]);
    let repeated = repeat(folder.path(), [&a, &b], |ledger| {
        std::fs::remove_file(ledger).and_then(|()| std::fs::remove_file(&names[1])).unwrap();
    });
    assert!(repeated.unwrap_err().contains("was making") && !names[1].exists());
}

#[test]
fn a_mode_or_time_that_another_program_has_set_stays() {
    use std::os::unix::fs::{MetadataExt, PermissionsExt};
    let (target, time) = (|| wire::Target::Open(Handle(1)), (1000, 0));
    for (loses_power, is_changed) in [(false, false), (false, true), (true, false), (true, true)] {
        let set_times = Request::SetTimes { target: target(), accessed: time, modified: time };
        for request in [Request::SetMode { target: target(), mode: 0o640 }, set_times] {
            let folder = tempfile::tempdir().unwrap();
            let (log, mut left) = (folder.path().join("log"), None);
            let status = || log.metadata().map(|it| (it.mode(), it.mtime())).ok();
            let repeated = repeat(folder.path(), [&[request], &[]], |ledger| {
                if loses_power {
                    std::fs::remove_file(ledger).unwrap();
                }
                if is_changed {
                    std::fs::set_permissions(&log, PermissionsExt::from_mode(0o604)).unwrap();
                    std::fs::write(&log, "new").unwrap();
                }
                left = status();
            });
            assert_eq!((repeated.is_err(), status()), (loses_power && is_changed, left));
        }
    }
}
