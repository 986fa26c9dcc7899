//! What a rank's children have looked at, until the rank asks. It then knows which installed files it depends on.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;

use libc::seccomp_notif;
use rustix::io::{Errno, Result};

use super::making::Maker;
use super::system_calls::name_read_by;
use crate::wire::supervisor::{OPENED, READ_LINK, READS_BYTES, SOUGHT};

#[derive(Default)]
pub(super) struct ChildReads {
    /// As the rank will get them.
    untold: BTreeSet<Vec<u8>>,
}

impl ChildReads {
    pub fn note(&mut self, call: &seccomp_notif) {
        let Some((path, opens)) = name_read_by(call) else { return };
        let is_link = matches!(call.data.nr.into(), libc::SYS_readlink | libc::SYS_readlinkat);
        let mut add = |how, path: &[u8]| self.untold.insert([&[how], path, &[0]].concat());
        let look = if is_link { READ_LINK } else { SOUGHT };
        add(if opens { OPENED } else { look }, &path);
        // The kernel opens a script's interpreter by itself.
        std::fs::read_link(format!("/proc/{}/exe", call.pid)).map(|it| add(OPENED, it.as_os_str().as_bytes())).ok();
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
