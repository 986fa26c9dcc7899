//! Memory that a spare touches ahead of time, for the ranks that it will restore while the whole job waits. A virtual
//! machine gets each fresh page from its host, which takes longer than all the rest of a restore (journal/large-ranks.md).

use memmap2::{Advice, MmapMut};
use rustix::fs::{MemfdFlags, memfd_create};
use std::fs::File;
use std::io::{self, Read};
use std::sync::{Mutex, MutexGuard};

#[derive(Default)]
pub(super) struct WarmMemory(Mutex<Stock>);

/// Each item is as large as an image.
#[derive(Default)]
struct Stock {
    for_images: Vec<File>,
    for_processes: Vec<MmapMut>,
}

impl WarmMemory {
    fn lock(&self) -> MutexGuard<'_, Stock> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// Makes up enough for so many ranks, as far as it can. This takes a while.
    pub fn fill(&self, ranks: usize, image_bytes: u64) {
        let present = self.lock().for_images.len();
        for _ in present..ranks {
            let (Ok(file), Ok(pages)) = (touched_file(image_bytes), touched_pages(image_bytes)) else { return };
            let mut stock = self.lock();
            stock.for_images.push(file);
            stock.for_processes.push(pages);
        }
    }

    pub fn take_for_image(&self) -> Option<File> {
        self.lock().for_images.pop()
    }

    /// To be called just before a process is restored: the kernel hands out first the pages that were freed last.
    pub fn release_for_process(&self) {
        if let Some(pages) = self.lock().for_processes.pop() {
            holdfast_net::spawn(c"release", move || drop(pages));
        }
    }
}

fn touched_file(length: u64) -> io::Result<File> {
    let file = File::from(memfd_create("holdfast-parcel", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
    io::copy(&mut io::repeat(0).take(length), &mut &file)?;
    Ok(file)
}

fn touched_pages(length: u64) -> io::Result<MmapMut> {
    let mut pages = MmapMut::map_anon(length as usize)?;
    pages.advise(Advice::DontFork)?;
    // The restorer asks for huge pages too. A kernel without them refuses both.
    let _ = pages.advise(Advice::HugePage);
    // One fault at a time, since populating all of it would keep the event loop from mapping anything meanwhile.
    pages.iter_mut().step_by(4096).for_each(|byte| *byte = std::hint::black_box(0));
    Ok(pages)
}
