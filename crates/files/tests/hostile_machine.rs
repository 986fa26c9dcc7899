//! A machine in the wrong hands sends whatever requests it likes, without a rank's client to tidy them.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use holdfast_files::wire::{self, Answer, Handle, Reply, Request, Target};
use holdfast_files::{Access, Action, FileService, Policy};
use proptest::prelude::*;
use rustix::fs::{CWD, OFlags, RenameFlags, renameat_with};

const KEY: &[u8] = b"private key";

/// The job's `work`, with a token in it; a readable `data`; and a hidden `private`.
struct Account {
    root: tempfile::TempDir,
    service: FileService,
}

impl Account {
    fn new() -> Account {
        let root = tempfile::tempdir().unwrap();
        let at = |name: &str| root.path().join(name);
        ["work/keys", "data", "private"].iter().for_each(|folder| fs::create_dir_all(at(folder)).unwrap());
        fs::write(at("data/file"), "input").unwrap();
        ["private/file", "work/keys/file"].iter().for_each(|file| fs::write(at(file), KEY).unwrap());
        let mut policy = Policy::uniform(Access::Read);
        policy.allow(&at("work"), Access::Write);
        policy.restrict(&at("private"), Access::Hidden);
        policy.hide_secret(&at("work/keys/file"));
        Account { root, service: FileService::new(policy, || {}) }
    }

    fn at(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn ask(&mut self, request: &Request) -> Option<Reply> {
        self.service.feed(0, &wire::frame(request));
        let actions: Vec<_> = std::iter::from_fn(|| self.service.poll()).collect();
        actions.into_iter().find_map(|action| {
            let Action::Reply { bytes, .. } = action else { return None };
            assert!(!bytes.windows(KEY.len()).any(|it| it == KEY), "{request:?} has read the key");
            postcard::from_bytes(&bytes[wire::HEADER..]).ok()
        })
    }

    fn open(&mut self, path: &Path, flags: OFlags) -> Reply {
        let (handle, path) = (Handle(1), path.as_os_str().as_bytes());
        self.ask(&Request::Open { handle, path, flags: flags.bits(), mode: 0o644, prefetch: 99 }).unwrap()
    }

    /// All that the job must not change.
    fn outside(&self) -> Vec<(PathBuf, u32, u64, i64)> {
        let listed = ["", "data", "private"].into_iter().flat_map(|folder| fs::read_dir(self.at(folder)).unwrap());
        let paths = listed.map(|entry| entry.unwrap().path()).filter(|path| !path.ends_with("work"));
        let describe = |path: PathBuf| path.metadata().map(|it| (path, it.mode(), it.size() + it.nlink(), it.mtime()));
        paths.chain([self.at("work/keys/file")]).map(|path| describe(path).unwrap()).collect()
    }
}

#[test]
fn the_launchers_own_memory_environment_and_descriptors_are_refused() {
    let mut account = Account::new();
    let key = fs::File::open(account.at("private/file")).unwrap();
    let by_descriptor = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&key));
    let by_root = format!("/proc/self/root{}", account.at("private/file").display());
    for path in
        ["/proc/self/mem", "/proc/self/environ", "/proc/thread-self/maps", "/dev/zero", &by_descriptor, &by_root]
    {
        assert!(account.open(path.as_ref(), OFlags::RDONLY).is_err(), "{path}");
    }
}

#[test]
fn a_link_that_is_swapped_in_during_a_request_leads_nowhere() {
    let mut account = Account::new();
    fs::create_dir(account.at("work/folder")).unwrap();
    fs::write(account.at("work/folder/file"), "mine").unwrap();
    symlink(account.at("private"), account.at("work/link")).unwrap();
    let (folder, link, done) = (account.at("work/folder"), account.at("work/link"), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let asking = scope.spawn(|| {
            while !done.load(Relaxed) {
                renameat_with(CWD, &folder, CWD, &link, RenameFlags::EXCHANGE).unwrap();
            }
        });
        let attempts = std::panic::AssertUnwindSafe(|| {
            (0..20_000)
                .filter(|_| matches!(account.open(&folder.join("file"), OFlags::RDWR), Ok(Answer::View(_))))
                .count()
        });
        let opened = std::panic::catch_unwind(attempts);
        done.store(true, Relaxed);
        asking.join().unwrap();
        assert!((1..20_000).contains(&opened.unwrap()), "the link was never swapped");
    });
}

fn name() -> impl Strategy<Value = String> {
    let parts = ["a", "b", "a", "b", "keys", "file", "file", "..", ".", "../data", "../private", ""];
    prop::collection::vec(prop::sample::select(parts.to_vec()), 1..3).prop_map(|parts| parts.join("/"))
}

proptest! {
    #[test]
    fn no_sequence_of_requests_reads_what_is_hidden_or_changes_what_is_outside(
        steps in prop::collection::vec((0..12, name(), name(), 0..8u32, any::<bool>()), 1..150),
    ) {
        let mut account = Account::new();
        let (before, handle) = (account.outside(), Handle(1));
        for (kind, one, other, choice, follow) in steps {
            let [path, to] = [&one, &other].map(|name| format!("{}/{name}", account.at("work").display()));
            let (path, to) = (path.as_bytes(), to.as_bytes());
            let extra = [OFlags::TRUNC, OFlags::CREATE, OFlags::PATH, OFlags::NOFOLLOW][choice as usize / 2];
            let flags = (extra | if follow { OFlags::RDONLY } else { OFlags::RDWR }).bits();
            let target = if choice % 2 == 0 { Target::Path { path, follow } } else { Target::Open(handle) };
            account.ask(&match kind {
                0..3 => Request::Open { handle, path, flags, mode: 0o644, prefetch: 99 },
                3 => Request::Write { handle, offset: None, bytes: b"planted" },
                4 => Request::Remove { path, folder: follow },
                5 => Request::Rename { from: path, to, flags: choice % 3 },
                6 => Request::Link { from: path, to, flags: if follow { 0x400 } else { 0 } },
                7 | 8 => Request::Symlink { text: one.as_bytes(), path: to },
                9 => Request::MakeFolder { path, mode: 0o755 },
                10 => Request::SetMode { target, mode: 0o777 },
                _ => Request::SetTimes { target, accessed: (1, 0), modified: (1, 0) },
            });
        }
        prop_assert_eq!(account.outside(), before);
    }
}
