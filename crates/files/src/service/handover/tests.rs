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
/// `meanwhile`, a successor gets them in the other order. Returns its last reply.
fn repeat(folder: &Path, requests: [&[Request]; 2], meanwhile: impl FnOnce()) -> Option<Reply> {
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
                Action::Reply { bytes, .. } => reply = postcard::from_bytes(wire::first_frame(&bytes)?).ok(),
                other => assert_eq!(other, Action::Commit),
            }
        }
        reply
    };
    let (mut first, log, flags) = (service(), folder.join("log"), (OFlags::WRONLY | OFlags::CREATE).bits());
    let open =
        Request::Open { handle: Handle(1), path: log.as_os_str().as_encoded_bytes(), flags, mode: 0o600, prefetch: 0 };
    let look = Request::Read { handle: Handle(1), offset: 0, length: 0, if_changed: true };
    [(0, &open), (1, &open)].iter().for_each(|(rank, request)| first.feed(*rank, &wire::frame(request)));
    first.flushed(0);
    first.feed(0, &wire::frame(&look));
    let commit = first.commit(true).files;
    serve(&mut first, [0, 1]);
    drop(first);
    meanwhile();
    let mut second = service();
    second.restore(&[commit], &doubts.take()).unwrap();
    serve(&mut second, [1, 0])
}

#[test]
fn appends_in_doubt_are_made_once_and_no_other_byte_goes() {
    let append = |bytes| Request::Write { handle: Handle(1), offset: None, bytes };
    for (left, expected) in [
        ("a1 a2 1 ", "a1 a2 1 "),
        ("a1 a2 1 other ", "a1 a2 1 other "),
        ("other ", "other 1 a1 a2 "),
        ("a1 a2 other 1 more ", "a1 a2 other 1 more "),
        ("a1 a", "a1 a2 1 "),
        ("a\0\0\0\0\0\0\0other ", "a1 a2 1 other "),
    ] {
        let folder = tempfile::tempdir().unwrap();
        let log = folder.path().join("log");
        repeat(folder.path(), [&[append(b"a1 "), append(b"a2 ")], &[append(b"1 ")]], || {
            std::fs::write(&log, left).unwrap()
        });
        assert_eq!(std::fs::read_to_string(&log).unwrap(), expected, "from {left:?}");
    }
}

#[test]
fn a_write_by_position_is_repeated_only_where_it_may_be_lost() {
    let write = |offset, bytes| Request::Write { handle: Handle(1), offset: Some(offset), bytes };
    for (left, expected) in [
        ("aabbcc", "aabbcc"),
        ("aXXbcY", "aXXbcY"),
        ("other, and more", "other, and more"),
        ("old", "aabbcc"),
        ("aaaa", "aabbcc"),
        ("\0\0\0\0\0\0", "aabbcc"),
    ] {
        let folder = tempfile::tempdir().unwrap();
        let log = folder.path().join("log");
        std::fs::write(&log, "old").unwrap();
        repeat(folder.path(), [&[write(0, b"aaaa"), write(2, b"bbcc")], &[]], || std::fs::write(&log, left).unwrap());
        assert_eq!(std::fs::read_to_string(&log).unwrap(), expected, "from {left:?}");
    }
}

#[test]
fn a_request_that_has_failed_is_not_taken_for_done_when_another_program_changes_the_name() {
    let folder = tempfile::tempdir().unwrap();
    let lock = folder.path().join("lock");
    std::fs::create_dir(&lock).unwrap();
    let make = Request::MakeFolder { path: lock.as_os_str().as_encoded_bytes(), mode: 0o700 };
    let reply = repeat(folder.path(), [&[make], &[]], || std::fs::remove_dir(&lock).unwrap());
    assert!(matches!(reply, Some(Ok(_))) && lock.exists());
}

#[test]
fn a_truncation_is_not_repeated_on_what_another_program_has_written_since() {
    let folder = tempfile::tempdir().unwrap();
    let (log, flags) = (folder.path().join("log"), (OFlags::WRONLY | OFlags::TRUNC).bits());
    let open =
        Request::Open { handle: Handle(2), path: log.as_os_str().as_encoded_bytes(), flags, mode: 0, prefetch: 0 };
    for request in [open, Request::Resize { handle: Handle(1), size: 0, grow_only: false }] {
        std::fs::write(&log, "the first input").unwrap();
        repeat(folder.path(), [&[request], &[]], || std::fs::write(&log, "the next").unwrap());
        assert_eq!(std::fs::read_to_string(&log).unwrap(), "the next");
    }
}
