//! Finishing a few system calls even if this process is killed between them.

use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::ptr::null_mut;

const STACK: usize = 128 << 10;

/// Runs `errand` in a process that shares this one's memory and descriptors, but neither its id nor its group, and
/// waits for it. Our file locks last until both have ended. If no process can be had, it runs here.
///
/// `errand` must neither allocate nor take a lock: a thread that was killed may hold it.
pub fn sheltered(mut errand: &mut dyn FnMut()) {
    extern "C" fn run(errand: *mut c_void) -> c_int {
        // A signal to the old group has either come by now, with nothing begun, or never will.
        rustix::process::setpgid(None, None).ok();
        // SAFETY: it points to the argument of `sheltered`, whose thread stands still or is dead.
        unsafe { (*errand.cast::<&mut dyn FnMut()>())() };
        0
    }
    let mut stack = Vec::<u128>::with_capacity(STACK / size_of::<u128>());
    let top = stack.spare_capacity_mut().as_mut_ptr_range().end;
    let (mut all, mut before) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: the child has a stack of its own and borrows this thread's other state, which `CLONE_VFORK` leaves
    // untouched until the child has ended. With all signals blocked, no handler runs in it.
    let child = unsafe {
        libc::sigfillset(all.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, all.as_ptr(), before.as_mut_ptr());
        let flags = libc::CLONE_VM | libc::CLONE_FILES | libc::CLONE_VFORK;
        let child = libc::clone(run, top.cast(), flags, (&raw mut errand).cast());
        if child > 0 {
            libc::waitpid(child, null_mut(), libc::__WCLONE);
        }
        libc::pthread_sigmask(libc::SIG_SETMASK, before.as_ptr(), null_mut());
        child
    };
    if child < 0 {
        errand();
    }
}
