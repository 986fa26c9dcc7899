//! Loses no signal while one launcher executes the next (journal/bugs/a61-ctrl-c-between-launchers.md).

use std::ffi::{c_int, c_void};
use std::io;
use std::mem::MaybeUninit;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use rustix::fs::{Mode, OFlags, RawDir};
use signal_hook::iterator::SignalsInfo;
use signal_hook::iterator::exfiltrator::WithRawSiginfo;

use crate::job_folder::MAKES_WAY_AT_ONCE;
use crate::signal_relay::PASSED_ON;

const STOPPING: [c_int; 2] = [libc::SIGINT, libc::SIGTERM];
/// Those that must not end a launcher between two sessions. The last is one only on a named pool.
const HELD: [c_int; PASSED_ON.len() + 1] = {
    let mut all = [libc::SIGHUP; _];
    all.split_at_mut(PASSED_ON.len()).0.copy_from_slice(&PASSED_ON);
    all
};
/// A thread that takes no signal for so long, as on a mount that hangs, is left to the `exec`.
const PATIENCE: Duration = Duration::from_secs(5);

/// The last that has come since the session began, or 0.
static RECEIVED: LazyLock<Arc<AtomicUsize>> = LazyLock::new(Arc::default);
/// Collects signals while no session heeds them.
static HOLDER: Mutex<Option<SignalsInfo<WithRawSiginfo>>> = Mutex::new(None);

/// For the start of a session. One may come too late to stop that, and must then prevent the next.
pub fn remember() -> io::Result<()> {
    for signal in STOPPING {
        signal_hook::flag::register_usize(signal, RECEIVED.clone(), signal as usize)?;
    }
    change_actions(&[&STOPPING[..], &HELD].concat(), |action| action.sa_mask = set_of(&STOPPING));
    Ok(())
}

/// For the end of a session. [`exec`] passes on what they collect from then on.
pub fn hold(signals: SignalsInfo<WithRawSiginfo>) {
    *HOLDER.lock().expect("a panic aborts") = Some(signals);
}

pub fn are_held() -> bool {
    HOLDER.lock().expect("a panic aborts").is_some()
}

/// Those that have come since [`heed_blocked`]. None is held any more.
pub fn take_held() -> Vec<libc::siginfo_t> {
    HOLDER.lock().expect("a panic aborts").take().map(|mut it| it.pending().collect()).unwrap_or_default()
}

/// To the process, since a `SIGABRT` to one thread is taken for the launcher's own.
pub fn send_again(details: &libc::siginfo_t) {
    // SAFETY: the call takes no pointer.
    unsafe { libc::kill(libc::getpid(), details.si_signo) };
}

/// The launcher's, if one has come.
pub fn exit_code() -> Option<i32> {
    Some(RECEIVED.load(SeqCst) as i32).filter(|signal| *signal > 0).map(|signal| 128 + signal)
}

/// For the next launcher. Until its session begins, the signals that [`exec`] has blocked end it, or are held.
pub fn heed_blocked() -> io::Result<()> {
    let blocked = mask(libc::SIG_BLOCK, &[]);
    // SAFETY: the set is valid.
    let is_blocked = |signal: &c_int| unsafe { libc::sigismember(&blocked, *signal) } == 1;
    for signal in STOPPING.into_iter().filter(is_blocked) {
        signal_hook::flag::register_conditional_shutdown(signal, 128 + signal, MAKES_WAY_AT_ONCE.clone())?;
    }
    let held = Vec::from_iter(HELD.into_iter().filter(is_blocked));
    *HOLDER.lock().expect("a panic aborts") = (!held.is_empty()).then(|| SignalsInfo::new(&held)).transpose()?;
    mask(libc::SIG_UNBLOCK, &[&STOPPING[..], &held].concat());
    Ok(())
}

/// A blocked signal stays pending across an `exec`, unless another thread takes it first. So those end beforehand.
pub fn exec(command: &mut Command, owns_pool: bool) -> io::Error {
    mask(libc::SIG_BLOCK, &HELD[..HELD.len() - usize::from(owns_pool)]);
    let mut holder = HOLDER.lock().expect("a panic aborts").take();
    let prepare = move || {
        mask(libc::SIG_BLOCK, &STOPPING);
        change_actions(&STOPPING, |action| {
            (action.sa_sigaction, action.sa_flags) = (end as *const () as usize, libc::SA_SIGINFO)
        });
        let began = Instant::now();
        while signal_other_threads()? && began.elapsed() < PATIENCE {
            std::thread::sleep(Duration::from_millis(1));
        }
        if let Some(code) = exit_code() {
            signal_hook::low_level::exit(code);
        }
        for details in holder.iter_mut().flat_map(SignalsInfo::pending).filter(crate::heeding::is_for_ranks) {
            send_again(&details);
        }
        Ok(())
    };
    // SAFETY: the closure neither allocates nor locks, so it needs nothing that an ended thread has held.
    unsafe { command.pre_exec(prepare) }.exec()
}

/// Ends this thread at the word of [`signal_other_threads`], and the process at anybody else's.
extern "C" fn end(signal: c_int, details: &libc::siginfo_t, _: *mut c_void) {
    // SAFETY: such a signal has a sender, and nothing uses the thread's memory again.
    unsafe {
        let is_own = details.si_code == libc::SI_TKILL && details.si_pid() == libc::getpid();
        libc::syscall(if is_own { libc::SYS_exit } else { libc::SYS_exit_group }, 128 + signal);
    }
}

/// False if there is none. One that is in one of the session's handlers finishes that first, since those block this signal.
fn signal_other_threads() -> io::Result<bool> {
    let folder = rustix::fs::open(c"/proc/self/task", OFlags::CLOEXEC, Mode::empty())?;
    let (mut room, mut is_any, own) = ([MaybeUninit::uninit(); 1024], false, std::process::id());
    let mut threads = RawDir::new(folder, &mut room);
    while let Some(entry) = threads.next() {
        if let Some(thread) =
            entry?.file_name().to_str().ok().and_then(|it| it.parse::<u32>().ok()).filter(|it| *it != own)
        {
            // SAFETY: the call takes no pointer.
            unsafe { libc::syscall(libc::SYS_tgkill, own, thread, libc::SIGINT) };
            is_any = true;
        }
    }
    Ok(is_any)
}

fn change_actions(signals: &[c_int], change: impl Fn(&mut libc::sigaction)) {
    for &signal in signals {
        // SAFETY: an action consists of integers, and the only new handler is `end`, which only makes system calls.
        unsafe {
            let mut action = std::mem::zeroed();
            libc::sigaction(signal, std::ptr::null(), &mut action);
            change(&mut action);
            libc::sigaction(signal, &action, std::ptr::null_mut());
        }
    }
}

fn set_of(signals: &[c_int]) -> libc::sigset_t {
    // SAFETY: a set of zeros is empty.
    unsafe {
        let mut set = std::mem::zeroed();
        signals.iter().for_each(|signal| _ = libc::sigaddset(&mut set, *signal));
        set
    }
}

/// Returns this thread's earlier mask.
fn mask(how: c_int, signals: &[c_int]) -> libc::sigset_t {
    let mut earlier = set_of(&[]);
    // SAFETY: both sets outlive the call.
    unsafe { libc::pthread_sigmask(how, &set_of(signals), &mut earlier) };
    earlier
}
