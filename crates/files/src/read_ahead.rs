//! Reading a pipe to its end before anybody has asked, for a child process that may want it.

use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;

/// Each start of a child copies the bytes, whether or not it reads them.
pub(crate) const BYTES_MAX: usize = 16 << 20;
/// A pipe that nobody writes or closes, such as that of `ssh`, delays the first child by this.
const PATIENCE: Duration = Duration::from_secs(1);

/// Adds to `bytes`. False if the end is too far off, or does not come soon.
pub fn read_ahead(pipe: BorrowedFd, bytes: &mut Vec<u8>) -> bool {
    let mut patience = PATIENCE;
    while bytes.len() <= BYTES_MAX {
        let (began, limit) = (Instant::now(), Timespec::try_from(patience).expect("it is short"));
        if retry_on_intr(|| poll(&mut [PollFd::from_borrowed_fd(pipe, PollFlags::IN)], Some(&limit))) != Ok(1) {
            return false;
        }
        patience = patience.saturating_sub(began.elapsed());
        bytes.reserve(1 << 16);
        match retry_on_intr(|| rustix::io::read(pipe, rustix::buffer::spare_capacity(bytes))) {
            Ok(1..) => {}
            end => return end.is_ok(),
        }
    }
    false
}
