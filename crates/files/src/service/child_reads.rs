//! What a rank's children have looked at, until the rank asks. It then knows which installed files it depends on.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;

use libc::seccomp_notif;
use rustix::io::{Errno, Result};

use super::making::Maker;
use super::relay::leave_reads;
use super::system_calls::name_read_by;
use crate::wire::supervisor::{OPENED, READ_LINK, READS_BYTES, SOUGHT};

fn entry(how: u8, path: &[u8]) -> Vec<u8> {
    [&[how], path, &[0]].concat()
}

/// As the rank will get it.
pub(super) fn read_by(call: &seccomp_notif) -> Option<Vec<u8>> {
    let (path, opens) = name_read_by(call)?;
    let is_link = matches!(call.data.nr.into(), libc::SYS_readlink | libc::SYS_readlinkat);
    let look = if is_link { READ_LINK } else { SOUGHT };
    Some(entry(if opens { OPENED } else { look }, &path))
}

#[derive(Default)]
pub(super) struct ChildReads {
    /// As the rank will get them.
    untold: BTreeSet<Vec<u8>>,
    /// The relay answers some thread's.
    are_relays: bool,
}

impl ChildReads {
    /// False if the call has no name that counts.
    pub fn note(&mut self, call: &seccomp_notif) -> bool {
        let Some(read) = read_by(call) else { return false };
        // The kernel opens a script's interpreter by itself.
        let program = std::fs::read_link(format!("/proc/{}/exe", call.pid));
        // The answer to a lookup is recorded, so no machine need have the files that it came from.
        if program.as_ref().is_ok_and(|it| it.ends_with(holdfast_names::PROGRAM)) {
            return false;
        }
        self.untold.extend(program.map(|it| entry(OPENED, it.as_os_str().as_bytes())).into_iter().chain([read]));
        true
    }

    /// As [`leave_reads`].
    pub fn leave_to(&mut self, relay: &std::os::fd::OwnedFd, thread: Option<u32>) {
        if std::mem::replace(&mut self.are_relays, thread.is_some()) || thread.is_some() {
            leave_reads(relay, thread);
        }
    }

    /// Takes those that the relay has gathered.
    pub fn extend(&mut self, reads: &[u8]) {
        self.untold.extend(reads.split_inclusive(|byte| *byte == 0).map(Vec::from));
    }

    pub fn add(&mut self, entry: &[u8]) {
        self.untold.insert([entry, &[0]].concat());
    }

    /// Answers [`READS`](crate::wire::supervisor::READS).
    pub fn tell(&mut self, call: &seccomp_notif, maker: &Maker, address: u64) -> Result<i32> {
        let memory = File::options().read(true).write(true).open(format!("/proc/{}/mem", call.pid));
        let (memory, mut bytes) = (memory.or(Err(Errno::ACCESS))?, vec![0; READS_BYTES]);
        if memory.read_exact_at(&mut bytes, address).is_err() || !maker.is_waiting(call) {
            return Err(Errno::FAULT);
        }
        bytes
            .split_inclusive(|byte| *byte == 0)
            .take_while(|it| it.len() > 1)
            .for_each(|it| _ = self.untold.remove(it));
        bytes.clear();
        for read in &self.untold {
            if bytes.len() + read.len() >= READS_BYTES {
                break;
            }
            bytes.extend(read);
        }
        memory.write_all_at(&bytes, address + READS_BYTES as u64).or(Err(Errno::FAULT)).map(|()| bytes.len() as i32)
    }
}
