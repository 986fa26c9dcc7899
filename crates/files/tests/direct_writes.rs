//! Direct writes against the real service and disk, with processes that are replaced at any write and wake at any time.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::rc::Rc;

use holdfast_files::client::{Client, Direct, Link};
use holdfast_files::wire::{Grant, Handle};
use holdfast_files::{Access, Action, FileService, Policy};
use proptest::prelude::*;

const RANKS: usize = 3;
const PIECE: usize = 1 << 20;
const PIECES: usize = 3;

/// A write that a replaced process was about to make.
type Zombie = Box<dyn FnOnce()>;

struct World {
    service: FileService,
    replies: [VecDeque<u8>; RANKS],
    heard: u64,
    /// So many direct writes from now, the writer turns out to have been replaced.
    replaced_after: Option<usize>,
    zombies: Vec<Zombie>,
    written_directly: usize,
}

struct Rank {
    number: usize,
    world: Rc<RefCell<World>>,
    file: Option<File>,
}

impl Link for Rank {
    fn send(&mut self, bytes: &[u8]) {
        let world = &mut *self.world.borrow_mut();
        world.service.feed(self.number as u32, bytes);
        while let Some(action) = world.service.poll() {
            match action {
                Action::Reply { rank, bytes } => world.replies[rank as usize].extend(bytes),
                Action::Flush { rank } => world.service.flushed(rank),
                other => panic!("{other:?}"),
            }
        }
    }

    fn receive(&mut self, into: &mut [u8]) {
        std::io::Read::read_exact(&mut self.world.borrow_mut().replies[self.number], into).unwrap();
    }

    fn heard(&self) -> u64 {
        self.world.borrow().heard
    }

    fn events(&self) -> Option<u64> {
        Some(self.heard())
    }

    fn claim_next_grant(&mut self) {}

    fn write_directly(&mut self, grant: &Grant, offset: u64, bytes: &[u8]) -> Direct {
        let world = &mut *self.world.borrow_mut();
        self.file = self.file.take().or_else(|| grant.open(false).ok());
        if world.replaced_after.take_if(|left| std::mem::replace(left, left.saturating_sub(1)) == 0).is_some() {
            let (grant, file, bytes) = (grant.clone(), self.file.take(), bytes.to_vec());
            world.zombies.push(Box::new(move || _ = file.map(|file| grant.write(&file, offset, &bytes))));
            return Direct::Inherited;
        }
        let is_written = self.file.as_ref().is_some_and(|file| grant.write(file, offset, bytes).is_ok());
        world.written_directly += usize::from(is_written);
        if is_written { Direct::Written } else { Direct::Declined }
    }

    fn end_grant(&mut self) {
        self.file = None;
    }
}

fn open(world: &Rc<RefCell<World>>, number: usize, path: &Path) -> (Client<Rank>, Handle) {
    let mut client = Client::new(Rank { number, world: world.clone(), file: None });
    let handle = client.open(path.as_os_str().as_bytes(), 0o102, 0o640).unwrap();
    (client, handle)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]
    #[test]
    fn ranks_that_overwrite_one_file_see_each_others_bytes_and_never_a_replaced_processs(
        steps in prop::collection::vec((prop::option::of(0..RANKS * PIECES), any::<bool>()), 1..4),
    ) {
        let folder = tempfile::tempdir().unwrap();
        let (path, service) = (folder.path().join("state"), FileService::new(Policy::uniform(Access::Write), || {}));
        let replies = Default::default();
        let world = World { service, replies, heard: 0, replaced_after: None, zombies: Vec::new(), written_directly: 0 };
        let world = Rc::new(RefCell::new(world));
        let mut ranks: Vec<_> = (0..RANKS).map(|number| open(&world, number, &path)).collect();
        let mut expected = vec![0; RANKS * PIECES * PIECE];
        for (step, (replaced_after, wakes)) in steps.into_iter().chain([(None, true)]).enumerate() {
            let earlier = if wakes { std::mem::take(&mut world.borrow_mut().zombies) } else { Vec::new() };
            world.borrow_mut().replaced_after = replaced_after;
            // In turns, so that a fence comes while others have grants.
            for (index, piece) in expected.chunks_mut(PIECE).enumerate() {
                piece.fill((step * 16 + index + 1) as u8);
                let (client, handle) = &mut ranks[index % RANKS];
                client.write(*handle, Some((index * PIECE) as u64), piece).unwrap();
            }
            ranks.iter_mut().for_each(|(client, _)| client.settle());
            world.borrow_mut().heard += 1;
            earlier.into_iter().for_each(|zombie| zombie());
            let ((reader, handle), mut found) = (&mut ranks[step % RANKS], vec![0; expected.len()]);
            reader.read(*handle, 0, &mut found).unwrap();
            prop_assert!(found == expected && std::fs::read(&path).unwrap() == expected, "step {}", step);
        }
        let mode = std::os::unix::fs::MetadataExt::mode(&path.metadata().unwrap());
        prop_assert_eq!((mode & 0o7700, folder.path().read_dir().unwrap().count()), (0o600, 1));
        prop_assert!(world.borrow().written_directly > 0);
    }
}
