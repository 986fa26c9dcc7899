//! Whatever requests have been carried out, rolling the logs back gives the files as they were when each was begun.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use holdfast_files::wire::{Handle, Request, Target, frame};
use holdfast_files::{Access, FileService, Policy, UndoLog, roll_back};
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
        _ => Request::SetMode { target: Target::Path { path, follow: true }, mode: 0o700 + other as u32 },
    };
    service.feed(0, &frame(&request));
    while service.poll().is_some() {}
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 150, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn files_return_to_the_start_of_each_log(
        stretches in prop::collection::vec(prop::collection::vec((0..17u8, 0..6usize, 0..6usize), 0..40), 3)
    ) {
        // Memory makes the syncs cheap.
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let (work, mut serial, mut moments) = (root.path().join("work"), 0, Vec::new());
        fs::create_dir(&work).unwrap();
        let mut service = FileService::new(Policy::uniform(Access::Write), || {});
        for (number, stretch) in stretches.into_iter().enumerate() {
            let log = root.path().join(number.to_string());
            service.log_changes(UndoLog::create(&log).unwrap());
            moments.push((log, tree(&work), service.checkpoint().unwrap()));
            for step in stretch {
                serial += 1;
                carry_out(&mut service, &work, serial, step);
            }
        }
        drop(service);
        for (log, expected, checkpoint) in moments.into_iter().rev() {
            // Swapping folders, or writing under a name that is gone to a file with another, gives the log up.
            prop_assume!(UndoLog::is_whole(&log));
            roll_back(&log, &Policy::uniform(Access::Write), |_| ()).unwrap();
            prop_assert_eq!(tree(&work), expected);
            prop_assert_eq!(FileService::new(Policy::uniform(Access::Write), || {}).restore(&[checkpoint], &[]), Ok(()));
        }
    }
}
