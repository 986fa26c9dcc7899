//! Proves that it was the job which has made, removed or renamed a name. Another program's like call leaves the same behind.
//!
//! Right after the call, a file among the job's records gets a time of modification that stands for the request. That receipt
//! is metadata like the name, so a journal takes both at once. A process of their own makes the two calls, so that a kill of the
//! launcher cannot fall between them (journal/proof-or-refusal.md).

#![expect(unsafe_code, reason = "no crate runs a closure in a process that shares this one's memory")]

use std::ffi::{c_int, c_void};
use std::fs::File;
use std::mem::MaybeUninit;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::fs::OFlags;
use rustix::io::Result;

use crate::service::paths::Place;

/// Among the job's records. One is enough, since a commit lies between any two such requests.
const RECEIPT: &str = "receipt";
const STACK: usize = 64 << 10;

/// Runs its argument, but ends the calling process instead once the launcher may no longer write. It neither allocates nor locks.
pub type Fence = fn(&mut dyn FnMut());

/// Any file system can store these times, even one that counts in twos of seconds.
pub(super) fn time_of(key: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_secs((1 << 29) + key % (1 << 29) * 2)
}

/// The file that has the last one.
pub(super) struct Receipts(Arc<File>);

impl Receipts {
    pub fn open(records: &Path) -> Result<Receipts> {
        Ok(Receipts(Place::of(&records.join(RECEIPT))?.open_plain(OFlags::RDWR | OFlags::CREATE)?.into()))
    }

    pub fn has(&self, key: u64) -> bool {
        self.0.metadata().and_then(|it| it.modified()).is_ok_and(|it| it == time_of(key))
    }

    /// Without a `fence`, the launcher makes the call itself.
    pub fn prepare(&self, key: u64, fence: Option<Fence>) -> Receipt {
        Receipt { file: self.0.clone(), time: time_of(key), fence, is_given: false }
    }

    /// For before the commit syncs the change itself. If this fails, a successor may refuse.
    pub fn sync(&self) {
        self.0.sync_all().ok();
    }
}

/// That of the request which is being carried out.
pub(in crate::service) struct Receipt {
    file: Arc<File>,
    time: SystemTime,
    fence: Option<Fence>,
    is_given: bool,
}

impl Receipt {
    /// If this fails, a successor refuses.
    pub fn give(&mut self) {
        self.is_given = self.is_given || self.file.set_modified(self.time).is_ok();
    }

    /// Makes the `call`, which must not lock, and gives the receipt if that works.
    pub fn give_for<T>(&mut self, call: impl FnOnce() -> Result<T>) -> Result<T> {
        let (fence, mut call, mut outcome) = (self.fence, Some(call), None);
        let mut once = || {
            if let Some(call) = call.take() {
                outcome = Some(call().inspect(|_| self.give()));
            }
        };
        match fence {
            Some(fence) => {
                if !run_apart(&mut || fence(&mut once)) {
                    fence(&mut once);
                }
            }
            None => once(),
        }
        outcome.expect("the process that was changing a name has been killed, so only another launcher can go on")
    }
}

/// Runs `work` in a process that outlives a kill of this one or of its group, while this thread waits. The two share their memory
/// and descriptors, and so the lock on the job's records, for which a successor waits. False if the work may not be done.
fn run_apart(mut work: &mut dyn FnMut()) -> bool {
    extern "C" fn start(work: *mut c_void) -> c_int {
        rustix::process::setpgid(None, None).ok();
        // SAFETY: it points to the closure of a thread that is suspended until this process ends.
        unsafe { (*work.cast::<&mut dyn FnMut()>())() };
        0
    }
    let mut stack = Box::<[u128]>::new_uninit_slice(STACK / size_of::<u128>());
    let (mut all, mut before, mut status) = (MaybeUninit::uninit(), MaybeUninit::uninit(), -1);
    let flags = libc::CLONE_VM | libc::CLONE_VFORK | libc::CLONE_FILES | libc::CLONE_FS;
    // SAFETY: each set is filled before it is read, and the stack and the closure outlive the process. That starts with all
    // signals blocked, so none that is meant for the launcher is handled twice.
    unsafe {
        libc::sigfillset(all.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, all.as_ptr(), before.as_mut_ptr());
        let process = libc::clone(start, stack.as_mut_ptr_range().end.cast(), flags, (&raw mut work).cast());
        if process > 0 {
            libc::waitpid(process, &raw mut status, libc::__WCLONE);
        }
        libc::pthread_sigmask(libc::SIG_SETMASK, before.as_ptr(), std::ptr::null_mut());
    }
    status == 0
}
