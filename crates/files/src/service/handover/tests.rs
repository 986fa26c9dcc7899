//! What a service makes of its predecessor's commits.

use super::*;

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
