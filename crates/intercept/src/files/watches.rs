//! Tells the launcher of the rank's watches by `inotify`, which may not hear what that does for the rank.

use std::ffi::CStr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use holdfast_files::wire::Request;
use libc::{c_char, c_int};
use rustix::io::{Errno, Result};

use super::names::{Name, shown};
use crate::kernel::{interpose, returned};

/// The [`bit`] of each queue that has such a watch.
static QUEUES: AtomicU64 = AtomicU64::new(0);

fn bit(queue: c_int) -> u64 {
    1 << (queue as u32 % u64::BITS)
}

interpose! {
    fn inotify_add_watch(queue: c_int, name: *const c_char, events: u32) -> c_int = |real| {
        match (!name.is_null() && events != 0).then(|| before_watch(queue, CStr::from_ptr(name).to_bytes(), events)) {
            Some(Err(error)) => returned(Err(error)) as c_int,
            _ => real(queue, name, events),
        }
    };

    fn inotify_rm_watch(queue: c_int, watch: c_int) -> c_int = |real| {
        let result = real(queue, watch);
        if result == 0 {
            after_removal(queue);
        }
        result
    };
}

fn before_watch(queue: c_int, text: &[u8], events: u32) -> Result<()> {
    let name = Name { folder: libc::AT_FDCWD, text, argument: 0 };
    let Some(given) = super::order::enter_out_of_turn().and_then(|files| files.job_path(name).ok()) else {
        return Ok(());
    };
    crate::unrecorded::before(
        "watches the job's files by inotify, whose events are not recorded",
        "poll with stat instead",
    );
    let Some(mut files) = super::enter() else { return Ok(()) };
    let path = files.launchers_name(&given);
    let (Ok(theirs), Ok(own)) = (files.client.status_at(&path, true), holdfast_rank::marked::stat(text)) else {
        return Ok(());
    };
    // After a restart the launcher may show a file by the number that it had before.
    let is_same = own.st_ino == theirs.id.inode || (own.st_ctime, own.st_ctime_nsec as i64) == theirs.changed;
    let boot = is_same.then(holdfast_files::boot_id);
    if let Err(error) = files.client.request(&Request::Watch { path: &path, boot: boot.as_deref(), events }) {
        files.report(format!(
            "cannot watch {} by inotify, since the launcher cannot: {error}; poll with stat",
            shown(&given)
        ));
        return Err(Errno::OPNOTSUPP);
    }
    QUEUES.fetch_or(bit(queue), Relaxed);
    files.client.await_each_change();
    Ok(())
}

/// For a descriptor that has been closed, or has lost a watch.
#[inline]
pub(crate) fn after_removal(queue: c_int) {
    if QUEUES.load(Relaxed) & bit(queue) != 0 && crate::from_program() {
        tell_if_none_is_left();
    }
}

#[cold]
fn tell_if_none_is_left() {
    let Some(mut files) = super::enter() else { return };
    let Ok(descriptors) = std::fs::read_dir("/proc/self/fdinfo") else { return };
    let mut descriptions = descriptors.flatten().filter_map(|it| std::fs::read_to_string(it.path()).ok());
    if !descriptions.any(|it| it.contains("inotify wd:")) {
        QUEUES.store(0, Relaxed);
        files.client.request(&Request::Watch { path: &[], boot: None, events: 0 }).ok();
    }
}
