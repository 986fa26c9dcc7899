//! What the kernel keeps for the process as a whole, apart from memory and descriptors.
//!
//! It is noted on the capturing thread's stack, so it reaches a restored process as part of its memory.

use std::ffi::CStr;
use std::os::fd::AsRawFd;
use std::sync::OnceLock;

use holdfast_image_format::syscall;
use rustix::fs::Mode;
use rustix::io::Errno;
use rustix::process::{WaitId, WaitIdOptions};

use crate::error::{Context, Error, Failure};
use crate::procfs::{self, PATH_MAX};
use crate::{inheritance, limits};

/// Each registers for the command of half its value.
const BARRIERS: [u64; 3] = [1 << 4, 1 << 6, 1 << 8];
const ARCH_GET_XCOMP_PERM: u64 = 0x1022;
const ARCH_REQ_XCOMP_PERM: u64 = 0x1023;
/// AMX's component of the processor's state.
const TILE_DATA: u64 = 18;

/// The kernel's `struct sigaction`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Action {
    pub handler: usize,
    pub flags: u64,
    pub restorer: usize,
    pub mask: u64,
}

impl Action {
    pub fn get(signal: i32) -> Action {
        let mut action = Action::default();
        // SAFETY: the kernel writes one action.
        let _ = unsafe { syscall!(libc::SYS_rt_sigaction, signal, 0, &raw mut action, 8) };
        action
    }

    /// # Safety
    /// The handler must be fit to handle the signal.
    pub unsafe fn set(&self, signal: i32) {
        // SAFETY: the kernel reads one action. It refuses only SIGKILL and SIGSTOP, which have none.
        let _ = unsafe { syscall!(libc::SYS_rt_sigaction, signal, &raw const *self, 0, 8) };
    }
}

/// `struct prctl_mm_map`: where the kernel thinks the heap, the stack and the command line are.
#[repr(C)]
#[derive(Clone, Copy)]
struct Landmarks {
    code_and_data: [u64; 4],
    heap: [u64; 2],
    stack: u64,
    arguments_and_environment: [u64; 4],
    auxiliary_vector: u64,
    auxiliary_vector_length: u32,
    program: i32,
}

/// The program's path. Without privileges `/proc/self/exe` names the restorer after a restore, so it is read once.
static PROGRAM: OnceLock<[u8; PATH_MAX]> = OnceLock::new();

pub struct Attributes {
    actions: [Action; 64],
    /// `struct itimerval` for each of the three interval timers.
    timers: [[u64; 4]; 3],
    limits: limits::Saved,
    umask: Mode,
    is_subreaper: bool,
    refuses_huge_pages: bool,
    /// The commands that have registered it for `membarrier`.
    barriers: u64,
    may_use_tiles: bool,
    folder: [u8; PATH_MAX],
    is_in_first_folder: bool,
    landmarks: Landmarks,
    auxiliary_vector: [u8; 512],
}

impl Attributes {
    pub fn save() -> Result<Attributes, Failure> {
        refuse_children_and_timers()?;
        PROGRAM.get_or_init(|| link(c"/proc/self/exe"));
        let umask = rustix::process::umask(Mode::empty());
        rustix::process::umask(umask);
        let mut auxiliary_vector = [0; _];
        let vector_length = procfs::read(c"/proc/self/auxv", &mut auxiliary_vector).to("read /proc/self/auxv")?.len();
        Ok(Attributes {
            actions: std::array::from_fn(|index| Action::get(index as i32 + 1)),
            timers: std::array::from_fn(|which| {
                let mut timer = [0u64; 4];
                // SAFETY: the kernel writes four words.
                let _ = unsafe { syscall!(libc::SYS_getitimer, which, timer.as_mut_ptr()) };
                timer
            }),
            limits: limits::Saved::save(),
            umask,
            is_subreaper: rustix::process::child_subreaper().is_ok_and(|it| it.is_some()),
            refuses_huge_pages: rustix::thread::transparent_huge_pages_are_disabled().unwrap_or(false),
            barriers: registered_barriers(),
            may_use_tiles: may_use_tiles(),
            folder: link(c"/proc/self/cwd"),
            is_in_first_folder: inheritance::is_in_first_folder(),
            landmarks: Landmarks { auxiliary_vector_length: vector_length as u32, ..Landmarks::read()? },
            auxiliary_vector,
        })
    }

    pub fn restore(&self) -> Result<(), Failure> {
        self.restore_landmarks()?;
        if self.is_in_first_folder {
            // Like the standard streams, it was the starter's choice, and this machine may not have it.
            inheritance::renew_folder();
        } else {
            // A rank's folder is the launcher's, and this machine may not have it; its file calls do not need it.
            rustix::process::chdir(path(&self.folder)).ok();
        }
        rustix::process::umask(self.umask);
        if self.is_subreaper {
            rustix::process::set_child_subreaper(Some(rustix::process::getpid())).ok();
        }
        if self.refuses_huge_pages {
            rustix::thread::disable_transparent_huge_pages(true).ok();
        }
        for command in BARRIERS.into_iter().filter(|command| self.barriers & command != 0) {
            // SAFETY: touches no memory.
            unsafe { syscall!(libc::SYS_membarrier, command) }.to("register for membarrier")?;
        }
        if self.may_use_tiles {
            // SAFETY: touches no memory. Libraries ask as they start, and may never use them, so a refusal is no failure.
            let _ = unsafe { syscall!(libc::SYS_arch_prctl, ARCH_REQ_XCOMP_PERM, TILE_DATA) };
        }
        self.limits.restore().to("set a resource limit")?;
        for (action, signal) in self.actions.iter().zip(1..) {
            // SAFETY: it was this signal's action, and its code is mapped again.
            unsafe { action.set(signal) };
        }
        for (timer, which) in self.timers.iter().zip(0..) {
            // SAFETY: the kernel reads four words.
            unsafe { syscall!(libc::SYS_setitimer, which, timer.as_ptr(), 0) }.to("set an interval timer")?;
        }
        Ok(())
    }

    fn restore_landmarks(&self) -> Result<(), Failure> {
        let set = |program| {
            let auxiliary_vector = self.auxiliary_vector.as_ptr() as u64;
            let landmarks = Landmarks { auxiliary_vector, program, ..self.landmarks };
            let (option, size) = (libc::PR_SET_MM_MAP, size_of::<Landmarks>());
            // SAFETY: these are the landmarks of the memory that is now in place.
            unsafe { syscall!(libc::SYS_prctl, libc::PR_SET_MM, option, &raw const landmarks, size, 0) }
        };
        // Changing /proc/self/exe takes privileges; the rest does not.
        let program = PROGRAM.get().and_then(|program| procfs::open(path(program)).ok());
        if program.is_none_or(|program| set(program.as_raw_fd()).is_err()) {
            set(-1).to("tell the kernel where the heap is (it needs CONFIG_CHECKPOINT_RESTORE)")?;
        }
        Ok(())
    }
}

impl Landmarks {
    fn read() -> Result<Landmarks, Failure> {
        let mut buffer = [0; 2048];
        let line = procfs::read(c"/proc/self/stat", &mut buffer).to("read /proc/self/stat")?;
        // The second field is the command's name, in brackets, and may hold anything.
        let after_name = line.rsplit(|&byte| byte == b')').next().and_then(|rest| str::from_utf8(rest).ok());
        let field = |number: usize| {
            let text = after_name.and_then(|rest| rest.split_ascii_whitespace().nth(number - 3));
            text.and_then(|text| text.parse().ok()).ok_or(Errno::INVAL).to("understand /proc/self/stat")
        };
        // SAFETY: an impossible address moves nothing, and gets the present one in reply.
        let heap_end = unsafe { syscall!(libc::SYS_brk, 0) }.to("find the heap")?;
        Ok(Landmarks {
            code_and_data: [field(26)?, field(27)?, field(45)?, field(46)?],
            heap: [field(47)?, heap_end],
            stack: field(28)?,
            arguments_and_environment: [field(48)?, field(49)?, field(50)?, field(51)?],
            auxiliary_vector: 0,
            auxiliary_vector_length: 0,
            program: -1,
        })
    }
}

/// Before Linux 6.3 only a try tells.
fn registered_barriers() -> u64 {
    // SAFETY: touches no memory.
    BARRIERS.into_iter().filter(|command| unsafe { syscall!(libc::SYS_membarrier, command / 2) }.is_ok()).sum()
}

fn may_use_tiles() -> bool {
    let mut components = 0_u64;
    // SAFETY: the kernel writes one word.
    let _ = unsafe { syscall!(libc::SYS_arch_prctl, ARCH_GET_XCOMP_PERM, &raw mut components) };
    components >> TILE_DATA & 1 == 1
}

/// A child that has ended counts too, until the program has collected its status.
pub fn has_children() -> bool {
    let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    rustix::process::waitid(WaitId::All, peek).is_ok()
}

/// Fails as a snapshot would for a child.
pub fn refuse_children() -> Result<(), Error> {
    if has_children() { Err(Failure::Child.into()) } else { Ok(()) }
}

fn refuse_children_and_timers() -> Result<(), Failure> {
    if has_children() {
        return Err(Failure::Child);
    }
    if procfs::read(c"/proc/self/timers", &mut [0]).is_ok_and(|timers| !timers.is_empty()) {
        return Err(Failure::Timer);
    }
    Ok(())
}

/// The target of a link, or nothing if it has none that can be named.
fn link(link: &CStr) -> [u8; PATH_MAX] {
    let mut target = [0; PATH_MAX];
    if procfs::read_link(link, &mut target).is_ok() { target } else { [0; PATH_MAX] }
}

fn path(buffer: &[u8; PATH_MAX]) -> &CStr {
    CStr::from_bytes_until_nul(buffer).unwrap_or_default()
}
