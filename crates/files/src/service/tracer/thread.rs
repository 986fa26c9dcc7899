//! Another process's thread, as `ptrace` and `/proc` show it.

use std::ffi::{CStr, OsStr};
use std::fs::File;
use std::mem::zeroed;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use libc::{c_int, c_uint, ptrace_syscall_info, siginfo_t, user_regs_struct};
use rustix::io::Result;

use crate::service::paths::errno;

pub(super) type Registers = user_regs_struct;

/// By its id. Any request fails once it has been killed.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Thread(pub i32);

/// A signal's bit in a mask.
pub(super) fn bit(signal: c_int) -> u64 {
    1 << (signal - 1)
}

impl Thread {
    pub fn file(self, name: &str) -> PathBuf {
        format!("/proc/{}/{name}", self.0).into()
    }

    fn status(self, field: &str) -> Option<String> {
        let text = std::fs::read(self.file("status")).ok()?;
        String::from_utf8_lossy(&text).lines().find_map(|line| Some(line.strip_prefix(field)?.trim().into()))
    }

    pub fn tracer(self) -> Option<i32> {
        self.status("TracerPid:")?.parse().ok().filter(|id| *id != 0)
    }

    pub fn has_handler(self, signal: c_int) -> bool {
        let caught = self.status("SigCgt:").and_then(|it| u64::from_str_radix(&it, 16).ok());
        caught.is_none_or(|it| it & bit(signal) != 0)
    }

    /// The one on which it has last run.
    pub fn core(self) -> Option<usize> {
        const AFTER_NAME: usize = 36;
        let text = std::fs::read(format!("/proc/{0}/task/{0}/stat", self.0)).ok()?;
        String::from_utf8_lossy(&text).rsplit(')').next()?.split_whitespace().nth(AFTER_NAME)?.parse().ok()
    }

    /// The name at this address of its memory.
    pub fn name_at(self, address: u64) -> Option<PathBuf> {
        let mut bytes = vec![0; libc::PATH_MAX as usize];
        File::open(self.file("mem")).ok()?.read_at(&mut bytes, address).ok()?;
        Some(OsStr::from_bytes(CStr::from_bytes_until_nul(&bytes).ok()?.to_bytes()).into())
    }

    /// How this process reaches what the thread calls by this `name`, in a `folder` that it has open.
    pub fn path_to(self, folder: c_int, name: &Path) -> PathBuf {
        let starts = [("/proc/self", "."), ("/proc/thread-self", "."), ("/dev/fd", "fd"), ("/", "root")];
        let absolute =
            starts.iter().find_map(|(start, link)| Some(self.file(link).join(name.strip_prefix(start).ok()?)));
        absolute.unwrap_or_else(|| match folder {
            libc::AT_FDCWD => self.file("cwd").join(name),
            _ if name.as_os_str().is_empty() => self.file(&format!("fd/{folder}")),
            _ => self.file(&format!("fd/{folder}")).join(name),
        })
    }

    /// # Safety
    /// The last two must be what the `request` takes.
    unsafe fn request(self, request: c_uint, address: usize, data: usize) -> Result<()> {
        // SAFETY: the caller says so.
        match unsafe { libc::ptrace(request, self.0, address, data) } {
            -1 => Err(errno(std::io::Error::last_os_error())),
            _ => Ok(()),
        }
    }

    /// # Safety
    /// The `request` must write no more than a `T`, of which any bytes are valid.
    unsafe fn read<T>(self, request: c_uint) -> Result<T> {
        // SAFETY: the caller says so.
        unsafe {
            let mut value = zeroed::<T>();
            self.request(request, size_of::<T>(), &raw mut value as usize).map(|()| value)
        }
    }

    /// Traces it and all that it starts. It stops soon, so that its calls can be traced.
    /// They die with the tracer, since one may be amid a call of the tracer's, and none would wait for room any more.
    pub fn seize(self) -> Result<()> {
        use libc::{PTRACE_O_TRACECLONE, PTRACE_O_TRACEEXEC, PTRACE_O_TRACEFORK, PTRACE_O_TRACEVFORK};
        let events = PTRACE_O_TRACEEXEC | PTRACE_O_TRACECLONE | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK;
        let options = events | libc::PTRACE_O_TRACESYSGOOD | libc::PTRACE_O_EXITKILL;
        // SAFETY: the request takes no pointer.
        unsafe { self.request(libc::PTRACE_SEIZE, 0, options as usize) }?;
        self.interrupt()
    }

    pub fn interrupt(self) -> Result<()> {
        // SAFETY: the request takes no pointer.
        unsafe { self.request(libc::PTRACE_INTERRUPT, 0, 0) }
    }

    /// Lets it run until it next enters or leaves a call. It gets this `signal`, unless that is 0.
    pub fn resume(self, signal: c_int) -> Result<()> {
        // SAFETY: the request takes no pointer.
        unsafe { self.request(libc::PTRACE_SYSCALL, 0, signal as usize) }
    }

    /// Leaves it stopped until `SIGCONT`.
    pub fn listen(self) -> Result<()> {
        // SAFETY: the request takes no pointer.
        unsafe { self.request(libc::PTRACE_LISTEN, 0, 0) }
    }

    pub fn detach(self) -> Result<()> {
        // SAFETY: the request takes no pointer.
        unsafe { self.request(libc::PTRACE_DETACH, 0, 0) }
    }

    /// After an `execve`, by which a thread gets its process's id.
    pub fn former_self(self) -> Result<Thread> {
        // SAFETY: the request writes one integer.
        unsafe { self.read::<u64>(libc::PTRACE_GETEVENTMSG) }.map(|id| Thread(id as i32))
    }

    pub fn call_info(self) -> Result<ptrace_syscall_info> {
        // SAFETY: the request is told the size of this structure of integers.
        unsafe { self.read(libc::PTRACE_GET_SYSCALL_INFO) }
    }

    pub fn signal_info(self) -> Result<siginfo_t> {
        // SAFETY: the request writes one such structure of integers.
        unsafe { self.read(libc::PTRACE_GETSIGINFO) }
    }

    pub fn registers(self) -> Result<Registers> {
        // SAFETY: the request writes one such structure of integers.
        unsafe { self.read(libc::PTRACE_GETREGS) }
    }

    pub fn set_registers(self, registers: &Registers) -> Result<()> {
        // SAFETY: the request reads one such structure.
        unsafe { self.request(libc::PTRACE_SETREGS, 0, std::ptr::from_ref(registers) as usize) }
    }

    /// The signals that it blocks.
    pub fn mask(self) -> Result<u64> {
        // SAFETY: the request is told the size of the mask.
        unsafe { self.read(libc::PTRACE_GETSIGMASK) }
    }

    pub fn set_mask(self, mask: u64) -> Result<()> {
        // SAFETY: the request is told the size of the mask.
        unsafe { self.request(libc::PTRACE_SETSIGMASK, size_of_val(&mask), &raw const mask as usize) }
    }
}
