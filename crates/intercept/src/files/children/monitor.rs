//! A process beside a child that gathers its output and serves its guard, whatever the rank is busy with.
//!
//! It shares the rank's memory, but is no thread: it has descriptors of its own, and neither a snapshot nor the program's `wait`
//! sees it. It has no thread-local storage of its own, so it must not call libc, not even by dropping a descriptor.

use libc::{c_int, c_void, pid_t, pollfd};
use rustix::fs::{Mode, OFlags};
use rustix::io::{Errno, Result};
use std::cell::UnsafeCell;
use std::ffi::CString;
use std::os::fd::{IntoRawFd, OwnedFd, RawFd};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};

use super::guard::{self, Guard};
use super::inheritance::RUNTIME;
use super::refusals::has_pipe_refused;
use super::transcript::BYTES_MAX;
use crate::files::descriptors::on_placeholder;
use crate::files::{borrowed, write_all};
use crate::interruptions::mask;
use crate::kernel;

const STACK: usize = 256 << 10;
/// Asks the monitor to empty the pipes, which takes no more than so many reads of so many bytes.
const EMPTY: c_int = libc::SIGUSR1;
const READS: usize = 16;
const READ: usize = 64 << 10;

static IS_TAKEN: AtomicBool = AtomicBool::new(false);

/// A restored process has no monitors, but one may have been at work when it was captured.
pub(crate) fn after_snapshot(restored: bool) {
    IS_TAKEN.fetch_and(!restored, SeqCst);
    if restored {
        super::with_children(|it| {
            it.pipes = it.saved_pipes.drain(..).filter_map(super::inheritance::pipe_at).collect()
        });
        super::expect_offers();
    }
}

/// Keeps the monitors from their bytes and from the heap, whose lock a forked child must not find taken.
pub(super) fn exclusively<T>(act: impl FnOnce() -> T) -> T {
    while IS_TAKEN.swap(true, SeqCst) {
        pause();
    }
    let result = act();
    IS_TAKEN.store(false, SeqCst);
    result
}

pub(super) fn pause() {
    let _ = rustix::thread::nanosleep(&rustix::thread::Timespec { tv_sec: 0, tv_nsec: 200_000 });
}

pub(super) fn close(descriptor: RawFd) {
    on_placeholder(libc::SYS_close, [descriptor, 0, 0]).ok();
}

/// A pipe from the child.
pub(super) struct Output {
    pipe: RawFd,
    /// This machine's file that its bytes are for, only as a path.
    pub file: Option<RawFd>,
    is_stream: bool,
    /// Then its bytes are passed on at once.
    is_stderr: bool,
    /// Likewise once the rank has been handed over, to the stream at this path.
    relay: OnceLock<CString>,
    is_open: AtomicBool,
    has_refused: AtomicBool,
    /// Reached only [`exclusively`].
    bytes: UnsafeCell<Vec<u8>>,
}

impl Output {
    pub fn new(pipe: RawFd, is_stream: bool, is_stderr: bool) -> Output {
        let (is_open, has_refused) = (true.into(), false.into());
        Output {
            pipe,
            file: None,
            is_stream,
            is_stderr,
            relay: OnceLock::new(),
            is_open,
            has_refused,
            bytes: UnsafeCell::default(),
        }
    }

    fn with_bytes<T>(&self, act: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        // SAFETY: nobody else has them meanwhile.
        exclusively(|| act(unsafe { &mut *self.bytes.get() }))
    }

    fn gather(&self, buffer: &mut [u8]) {
        for _ in (0..READS).take_while(|_| self.is_open.load(SeqCst)) {
            match borrowed(self.pipe).and_then(|pipe| rustix::io::read(pipe, &mut *buffer)) {
                Err(Errno::AGAIN) => break,
                Ok(0) | Err(_) => self.is_open.store(false, SeqCst),
                Ok(length) => {
                    if self.is_stderr {
                        borrowed(2).and_then(|stderr| write_all(stderr, &buffer[..length])).ok();
                    }
                    let is_wanted = |bytes: &[u8]| !self.is_stderr || bytes.len() <= BYTES_MAX;
                    self.with_bytes(|bytes| is_wanted(bytes).then(|| bytes.extend_from_slice(&buffer[..length])));
                }
            }
        }
        if let Some(Ok(stream)) =
            self.relay.get().map(|path| holdfast_rank::open(&**path, OFlags::WRONLY, Mode::empty()))
        {
            self.with_bytes(|bytes| write_all(&stream, &std::mem::take(bytes))).ok();
            close(stream.into_raw_fd());
        }
        self.has_refused.fetch_or(!self.is_stream && has_pipe_refused(self.pipe), SeqCst);
    }
}

/// An [`Output`] whose monitor has ended.
pub(super) struct Left {
    pub pipe: Result<OwnedFd>,
    /// For appending.
    pub file: Option<Result<OwnedFd>>,
}

struct Shared {
    outputs: Vec<Output>,
    /// How often the monitor has emptied the pipes on request.
    emptied: AtomicU32,
    /// It is to end at the next request.
    is_dismissed: AtomicBool,
    own: UnsafeCell<Own>,
}

/// What only the monitor uses.
struct Own {
    /// With the socket on which the child sends its listener, or then that.
    guard: Option<(Guard, RawFd)>,
    /// In rising order.
    kept: Vec<RawFd>,
    watched: Vec<pollfd>,
}

/// The rank's side of it. It may be dropped only when it [is spent](Self::is_spent).
pub(super) struct Monitor {
    pub pid: pid_t,
    has_ended: bool,
    has_guard: bool,
    shared: Box<Shared>,
    _stack: Vec<u128>,
}

impl Monitor {
    /// It gets copies of these descriptors, which the caller must then close.
    pub fn start(outputs: Vec<Output>, guard: Option<(Guard, RawFd)>) -> Result<Monitor> {
        let mut kept = Vec::from_iter(outputs.iter().map(|output| output.pipe));
        kept.extend(outputs.iter().filter_map(|output| output.file));
        kept.extend(outputs.iter().any(|output| output.is_stderr).then_some(2));
        kept.extend(guard.iter().flat_map(|(_, socket)| RUNTIME.chain([*socket])));
        kept.sort_unstable();
        let has_guard = guard.is_some();
        let own = Own { guard, kept, watched: Vec::with_capacity(outputs.len() + 2) }.into();
        let shared = Box::new(Shared { outputs, emptied: 0.into(), is_dismissed: false.into(), own });
        let mut stack = Vec::<u128>::with_capacity(STACK / size_of::<u128>());
        let (top, signals) = (stack.spare_capacity_mut().as_mut_ptr_range().end, mask(libc::SIG_BLOCK, !0));
        // SAFETY: the stack and the argument outlast the process, which takes no signal.
        let pid = unsafe { libc::clone(run, top.cast(), libc::CLONE_VM, (&raw const *shared).cast_mut().cast()) };
        let started = if pid < 0 { Err(kernel::last_error()) } else { Ok(pid) };
        mask(libc::SIG_SETMASK, signals);
        Ok(Monitor { pid: started?, has_ended: false, has_guard, shared, _stack: stack })
    }

    /// After a restore it has.
    fn has_ended(&mut self) -> bool {
        let options = libc::__WCLONE | libc::WNOHANG;
        self.has_ended = self.has_ended || on_placeholder(libc::SYS_wait4, [self.pid, 0, options]) != Ok(0);
        self.has_ended
    }

    /// Waits until these have gathered all that has been written so far.
    pub fn empty_pipes<'a>(monitors: impl IntoIterator<Item = &'a mut Monitor>) {
        let ask = |monitor: &'a mut Monitor| {
            let emptied = monitor.shared.emptied.load(SeqCst);
            if !monitor.has_ended() {
                on_placeholder(libc::SYS_kill, [monitor.pid, EMPTY, 0]).ok();
            }
            (monitor, emptied)
        };
        for (monitor, emptied) in Vec::from_iter(monitors.into_iter().map(ask)) {
            while monitor.shared.emptied.load(SeqCst) == emptied && !monitor.has_ended() {
                pause();
            }
        }
    }

    /// All that has been written so far, for each output.
    pub fn take_output(&mut self) -> Vec<Vec<u8>> {
        Monitor::empty_pipes([&mut *self]);
        self.shared.outputs.iter().map(|output| output.with_bytes(std::mem::take)).collect()
    }

    /// How many bytes of this output it has gathered, and whether more may come.
    pub fn progress(&mut self, index: usize) -> (usize, bool) {
        let is_open = !self.has_ended() && self.shared.outputs[index].is_open.load(SeqCst);
        (self.shared.outputs[index].with_bytes(|bytes| bytes.len()), is_open)
    }

    /// The first `length` of them. None while there are fewer, and more may come.
    pub fn take_start(&mut self, index: usize, length: usize) -> Option<Vec<u8>> {
        let (gathered, is_open) = self.progress(index);
        let take = |bytes: &mut Vec<u8>| bytes.drain(..length.min(gathered)).collect();
        (gathered >= length || !is_open).then(|| self.shared.outputs[index].with_bytes(take))
    }

    /// Those from this position on, which it keeps.
    pub fn copy(&self, index: usize, from: usize) -> Vec<u8> {
        self.shared.outputs[index].with_bytes(|bytes| bytes.get(from..).unwrap_or_default().to_vec())
    }

    /// That of this output's pipe, while some process may write to it.
    pub fn inode_of(&mut self, index: usize) -> Option<u64> {
        let link = format!("/proc/{}/fd/{}", self.pid, self.shared.outputs[index].pipe);
        holdfast_rank::marked::stat(link).ok().filter(|_| self.progress(index).1).map(|status| status.st_ino)
    }

    /// Has this output go to the `stream` as it comes.
    pub fn relay(&mut self, index: usize, stream: OwnedFd) {
        let path = format!("/proc/{}/fd/{}", rustix::process::getpid().as_raw_pid(), stream.into_raw_fd());
        self.shared.outputs[index].relay.get_or_init(|| CString::new(path).expect("it has no null byte"));
        Monitor::empty_pipes([self]);
    }

    pub fn may_have(&self, index: usize) -> bool {
        let output = &self.shared.outputs[index];
        output.is_open.load(SeqCst) || output.with_bytes(|bytes| !bytes.is_empty())
    }

    pub fn may_have_more(&self) -> bool {
        (0..self.shared.outputs.len()).any(|index| self.may_have(index))
    }

    /// Whether some process still has its pipe for stdout or stderr.
    pub fn has_printers(&mut self) -> bool {
        self.shared.outputs.iter().any(|output| output.is_stream && output.is_open.load(SeqCst)) && !self.has_ended()
    }

    pub fn is_guarding(&mut self) -> bool {
        self.has_guard && !self.has_ended()
    }

    /// Whether it has this machine's file for this output.
    pub fn holds_file(&self, index: usize) -> bool {
        self.shared.outputs[index].file.is_some()
    }

    /// Ends it, and gives the pipes that some process may still write to, with their indices.
    pub fn dismiss(&mut self) -> Vec<(usize, Left)> {
        Monitor::empty_pipes([&mut *self]);
        if self.has_ended() {
            return Vec::new();
        }
        let (files, pid) = (crate::files::order::enter_out_of_turn(), self.pid);
        let open = |number, flags| holdfast_rank::open(format!("/proc/{pid}/fd/{number}"), flags, Mode::empty());
        let reopen = |it: &Output| Left {
            pipe: open(it.pipe, OFlags::CLOEXEC),
            file: it.file.map(|file| open(file, OFlags::WRONLY | OFlags::APPEND | OFlags::CLOEXEC)),
        };
        let open = self.shared.outputs.iter().enumerate().filter(|(_, output)| output.is_open.load(SeqCst));
        let mut pipes = Vec::from_iter(open.map(|(index, output)| (index, reopen(output))));
        drop(files);
        self.shared.is_dismissed.store(true, SeqCst);
        on_placeholder(libc::SYS_kill, [pid, EMPTY, 0]).ok();
        while !self.has_ended() {
            pause();
        }
        pipes.retain(|(index, _)| self.shared.outputs[*index].is_open.load(SeqCst));
        pipes
    }

    /// The index of an output on which a call has failed that would work on its file.
    pub fn refusing_pipe(&self) -> Option<usize> {
        self.shared.outputs.iter().position(|output| output.has_refused.load(SeqCst))
    }

    pub fn is_spent(&mut self) -> bool {
        self.has_ended()
            && self.refusing_pipe().is_none()
            && self.shared.outputs.iter().all(|output| output.with_bytes(|bytes| bytes.is_empty()))
    }
}

extern "C" fn run(shared: *mut c_void) -> c_int {
    // SAFETY: it is what `start` gave, and no other process uses the second part.
    let (shared, own) = unsafe { (&*shared.cast::<Shared>(), &mut *(*shared.cast::<Shared>()).own.get()) };
    let Own { guard, kept, watched } = own;
    close_all_but(kept);
    let (signal, mut buffer, mut is_listening) = (1u64 << (EMPTY - 1), [0; READ], false);
    // SAFETY: the set is eight bytes long.
    let requests = unsafe { kernel::call(libc::SYS_signalfd4, [usize::MAX, &raw const signal as usize, 8, 0, 0, 0]) };
    let requests = requests.map_or(-1, |descriptor| descriptor as RawFd);
    loop {
        let pipes = shared.outputs.iter().filter(|output| output.is_open.load(SeqCst)).map(|output| output.pipe);
        let all = [requests, guard.as_ref().map_or(-1, |(_, descriptor)| *descriptor)].into_iter().chain(pipes);
        watched.clear();
        watched.extend(all.map(|fd| pollfd { fd, events: libc::POLLIN, revents: 0 }));
        if watched[1..].iter().all(|it| it.fd < 0) {
            return 0;
        }
        // SAFETY: the list is that long.
        unsafe { kernel::call(libc::SYS_poll, [watched.as_mut_ptr() as usize, watched.len(), usize::MAX, 0, 0, 0]) }
            .ok();
        let is_asked = watched[0].revents != 0;
        if is_asked {
            borrowed(requests).and_then(|requests| rustix::io::read(requests, &mut buffer[..])).ok();
        }
        if is_asked || watched[2..].iter().any(|it| it.revents != 0) {
            shared.outputs.iter().for_each(|output| output.gather(&mut buffer));
        }
        if is_asked && shared.is_dismissed.load(SeqCst) {
            return 0;
        }
        shared.emptied.fetch_add(is_asked.into(), SeqCst);
        match guard {
            _ if watched[1].revents == 0 => {}
            Some((guard, socket)) if !std::mem::replace(&mut is_listening, true) => *socket = guard.accept(*socket),
            Some((guard, listener)) if watched[1].revents & libc::POLLIN != 0 => {
                *listener = if guard::serve(guard, *listener) { *listener } else { -1 };
            }
            _ => guard.iter_mut().for_each(|(_, listener)| *listener = -1),
        }
    }
}

fn close_all_but(kept: &[RawFd]) {
    let mut first = 0;
    for &next in kept.iter().chain(&[RawFd::MAX]) {
        // The call needs Linux 5.9.
        if first < next && on_placeholder(libc::SYS_close_range, [first, next - 1, 0]).is_err() {
            (first..next.min(4096)).for_each(close);
        }
        first = next.saturating_add(1);
    }
}
