//! A tracee's system calls, in the terms of x86-64 also if the program is a 32-bit one.

use std::os::unix::fs::FileTypeExt;

use holdfast_image_format::retrying::{self, Wait};
use libc::c_long;

use super::thread::{Registers, Thread};
use crate::service::system_calls::{I386, NATIVE};

/// Each 32-bit call that matters here, with the native one whose first arguments are alike. The tracer uses the first that fits.
#[rustfmt::skip]
const ON_I386: [(u64, c_long); 53] = {
    use libc::*;
    [
        (3, SYS_read), (4, SYS_write), (5, SYS_open), (8, SYS_creat), (9, SYS_link), (10, SYS_unlink), (11, SYS_execve),
        (14, SYS_mknod), (15, SYS_chmod), (19, SYS_lseek), (37, SYS_kill), (38, SYS_rename), (39, SYS_mkdir), (40, SYS_rmdir),
        (55, SYS_fcntl), (83, SYS_symlink), (92, SYS_truncate), (93, SYS_ftruncate), (119, SYS_rt_sigreturn),
        (140, SYS_lseek), (145, SYS_readv), (146, SYS_writev), (168, SYS_poll), (173, SYS_rt_sigreturn),
        (178, SYS_rt_sigqueueinfo), (180, SYS_pread64), (181, SYS_pwrite64), (187, SYS_sendfile), (192, SYS_mmap),
        (193, SYS_truncate), (194, SYS_ftruncate), (221, SYS_fcntl), (238, SYS_tkill), (239, SYS_sendfile), (270, SYS_tgkill),
        (295, SYS_openat), (296, SYS_mkdirat), (297, SYS_mknodat), (301, SYS_unlinkat), (302, SYS_renameat),
        (303, SYS_linkat), (304, SYS_symlinkat), (306, SYS_fchmodat), (313, SYS_splice), (334, SYS_pwritev),
        (335, SYS_rt_tgsigqueueinfo), (353, SYS_renameat2), (358, SYS_execveat), (377, SYS_copy_file_range),
        (379, SYS_pwritev2), (424, SYS_pidfd_send_signal), (437, SYS_openat2), (452, SYS_fchmodat2),
    ]
};
/// Both `syscall` and `int 0x80` have so many bytes.
const INSTRUCTION: u64 = 2;

/// The kernel's own result for a call that it would make again under `SA_RESTART`, and for one that it would unless a handler runs.
pub(super) const RESTART_BY_FLAG: i64 = -512;
pub(super) const RESTART_UNLESS_HANDLED: i64 = -514;

/// Whether this result means that a signal has come before the call was done.
pub(super) fn is_interruption(result: i64) -> bool {
    (-516..=RESTART_BY_FLAG).contains(&result)
}

pub(super) fn is_exec(number: c_long) -> bool {
    matches!(number, libc::SYS_execve | libc::SYS_execveat)
}

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Call {
    is_i386: bool,
    /// As the program has it.
    pub own_number: u64,
    pub arguments: [u64; 6],
}

impl Call {
    pub fn new(architecture: u32, own_number: u64, arguments: [u64; 6]) -> Call {
        Call { is_i386: architecture == I386, own_number, arguments }
    }

    /// The native one, or -1.
    pub fn number(&self) -> c_long {
        if !self.is_i386 {
            return self.own_number as c_long;
        }
        ON_I386.iter().find(|it| it.0 == self.own_number).map_or(-1, |it| it.1)
    }

    pub fn descriptor(&self, argument: usize) -> i32 {
        self.arguments[argument] as i32
    }

    /// Another call that the same program can make.
    pub fn other(&self, number: c_long, [a, b, c]: [u64; 3]) -> Call {
        let on_i386 = || ON_I386.iter().find(|it| it.1 == number).expect("the table has the tracer's calls").0;
        Call {
            own_number: if self.is_i386 { on_i386() } else { number as u64 },
            arguments: [a, b, c, 0, 0, 0],
            ..*self
        }
    }

    /// Whether it writes one buffer, of which this `count` is only a part.
    pub fn is_cut_at(&self, count: i64) -> bool {
        matches!(self.number(), libc::SYS_write | libc::SYS_pwrite64) && (1..self.arguments[2] as i64).contains(&count)
    }

    /// What is left of such a write.
    pub fn after(mut self, done: u64) -> Call {
        let is_positioned = self.number() == libc::SYS_pwrite64;
        let [_, bytes, length, offset, upper, _] = &mut self.arguments;
        (*bytes, *length) = (*bytes + done, *length - done);
        if is_positioned {
            *offset += done;
            if self.is_i386 {
                (*offset, *upper) = (*offset & u64::from(u32::MAX), *upper + (*offset >> 32));
            }
        }
        self
    }

    /// Whether only a supervisor can have made it wait, if it has ended with [`RESTART_BY_FLAG`].
    pub fn has_waited_for_supervisor(&self, thread: Thread) -> bool {
        let arch = if self.is_i386 { I386 } else { NATIVE };
        let data =
            libc::seccomp_data { nr: self.own_number as i32, arch, instruction_pointer: 0, args: self.arguments };
        match retrying::wait_of(self.number(), self.arguments.map(|it| it as usize)) {
            Wait::ForSupervisor => true,
            Wait::OfOpen { folder, name } => {
                let path = thread.name_at(name as u64).map(|name| thread.path_to(folder, &name));
                !path.and_then(|it| it.metadata().ok()).is_some_and(|it| it.file_type().is_fifo())
            }
            // Their own waits end with other results.
            Wait::Other => holdfast_sandbox::SystemV::picks(&data),
        }
    }

    /// Puts its arguments where the program had them.
    pub fn load(&self, it: &mut Registers) {
        match self.is_i386 {
            true => [it.rbx, it.rcx, it.rdx, it.rsi, it.rdi, it.rbp] = self.arguments,
            false => [it.rdi, it.rsi, it.rdx, it.r10, it.r8, it.r9] = self.arguments,
        }
    }

    /// Has a thread that is leaving a call with these `registers` make this one by the same instruction.
    pub fn make(&self, thread: Thread, mut registers: Registers) -> rustix::io::Result<()> {
        self.load(&mut registers);
        (registers.rip, registers.rax, registers.orig_rax) = (registers.rip - INSTRUCTION, self.own_number, u64::MAX);
        thread.set_registers(&registers)
    }
}
