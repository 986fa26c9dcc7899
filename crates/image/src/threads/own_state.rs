//! What the kernel keeps for one thread, apart from the registers in a signal's frame. Each thread saves and restores its own.

use holdfast_image_format::syscall;

use super::{scheduling, tids};
use crate::context::thread_pointer;
use crate::error::{Context, Failure};

const ARCH_SET_GS: u64 = 0x1001;
const ARCH_GET_GS: u64 = 0x1004;
const ONLY_ASKING: u64 = 0xffff_ffff;

pub struct OwnState {
    gs_base: u64,
    name: [u8; 16],
    cleared_word: u64,
    robust_list: u64,
    robust_list_length: u64,
    alternate_stack: libc::stack_t,
    timer_slack: u64,
    personality: u64,
    niceness: i32,
    policy: scheduling::Policy,
}

impl OwnState {
    pub fn save() -> OwnState {
        // SAFETY: all zeros are a valid value, and each call writes no more than the field that it is given.
        unsafe {
            let mut state: OwnState = std::mem::zeroed();
            let _ = syscall!(libc::SYS_arch_prctl, ARCH_GET_GS, &raw mut state.gs_base);
            let _ = syscall!(libc::SYS_prctl, libc::PR_GET_NAME, &raw mut state.name);
            state.cleared_word = tids::cleared_word();
            let _ =
                syscall!(libc::SYS_get_robust_list, 0, &raw mut state.robust_list, &raw mut state.robust_list_length);
            let _ = syscall!(libc::SYS_sigaltstack, 0, &raw mut state.alternate_stack);
            state.timer_slack = syscall!(libc::SYS_prctl, libc::PR_GET_TIMERSLACK).unwrap_or(0);
            state.personality = syscall!(libc::SYS_personality, ONLY_ASKING).unwrap_or(ONLY_ASKING);
            OwnState { niceness: scheduling::niceness(), policy: scheduling::policy(), ..state }
        }
    }

    pub fn restore(&self) -> Result<(), Failure> {
        const RSEQ_SIGNATURE: u64 = 0x5305_3053;
        const RSEQ_SIZE_MIN: u32 = 32;
        let flags = self.alternate_stack.ss_flags & !libc::SS_ONSTACK;
        let alternate_stack = libc::stack_t { ss_flags: flags, ..self.alternate_stack };
        // SAFETY: the kernel is given the addresses that it had for this thread, and the same memory is there.
        unsafe {
            syscall!(libc::SYS_prctl, libc::PR_SET_NAME, self.name.as_ptr()).to("name a thread")?;
            syscall!(libc::SYS_set_tid_address, self.cleared_word).to("make a thread joinable")?;
            syscall!(libc::SYS_sigaltstack, &raw const alternate_stack, 0).to("set a signal stack")?;
            let _ = syscall!(libc::SYS_prctl, libc::PR_SET_TIMERSLACK, self.timer_slack);
            let _ = syscall!(libc::SYS_personality, self.personality);
            if self.gs_base != 0 {
                syscall!(libc::SYS_arch_prctl, ARCH_SET_GS, self.gs_base).to("set the base of gs")?;
            }
            if self.robust_list != 0 {
                syscall!(libc::SYS_set_robust_list, self.robust_list, self.robust_list_length)
                    .to("set a robust list")?;
            }
            if let Some((offset, size)) = holdfast_glibc::rseq_area() {
                let area = thread_pointer().wrapping_add_signed(offset as i64);
                // Without it `sched_getcpu` is stale, which is all that glibc uses it for.
                let _ = syscall!(libc::SYS_rseq, area, size.max(RSEQ_SIZE_MIN), 0, RSEQ_SIGNATURE);
            }
        }
        tids::note_revived();
        scheduling::restore(self.niceness, self.policy);
        Ok(())
    }
}
