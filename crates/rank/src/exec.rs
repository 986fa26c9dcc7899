//! Keeps a rank's place through an `exec`, for a shell that asks the launcher which program to become.

use holdfast_shm::{Bequest, descriptors};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::FdFlags;
use std::io::Write;
use std::os::fd::IntoRawFd;

use crate::link::inherited;
use crate::runtime::{Runtime, enter};

/// What the program before this one left, if there was one.
pub(crate) fn bequest() -> Option<Bequest> {
    let file = inherited(descriptors::BEQUEST);
    let mut bytes = vec![0; rustix::fs::fstat(file).ok()?.st_size as usize];
    rustix::io::pread(file, &mut bytes[..], 0).ok()?;
    Bequest::decode(&bytes)
}

/// What was given to [`prepare_exec`], until this process has attached.
pub fn luggage() -> Option<Vec<u8>> {
    bequest().map(|bequest| bequest.luggage)
}

/// Leaves the streams, and `luggage`, to the next program of this process. No outcome may have been recorded.
pub fn prepare_exec(luggage: Vec<u8>) {
    let runtime = enter();
    let bequest = Bequest {
        ticket: runtime.link.ticket.clone(),
        logs: runtime.ports.logs.places(),
        sources: runtime.ports.sources.places(),
        snapshot_wanted: runtime.snapshot_wanted,
        luggage,
    };
    let leave = || -> std::io::Result<()> {
        let mut file = std::fs::File::from(memfd_create("holdfast-bequest", MemfdFlags::CLOEXEC)?);
        file.write_all(&bequest.encode())?;
        let placed = rustix::io::fcntl_dupfd_cloexec(&file, descriptors::BEQUEST)?.into_raw_fd();
        assert_eq!(placed, descriptors::BEQUEST, "nothing has run that could take the number");
        let mut all = descriptors::ALL.into_iter().chain([placed]);
        Ok(all.try_for_each(|descriptor| rustix::io::fcntl_setfd(inherited(descriptor), FdFlags::empty()))?)
    };
    leave().expect("a new process has room for one more small file");
}

impl Runtime {
    pub fn inherit(&mut self, bequest: &Bequest) {
        self.ports.logs.resume(&bequest.logs);
        self.ports.sources.resume(&bequest.sources);
        self.snapshot_wanted = bequest.snapshot_wanted;
    }
}

pub(crate) fn close_bequest() {
    // SAFETY: nothing else uses the descriptor.
    unsafe { rustix::io::close(descriptors::BEQUEST) }
}
