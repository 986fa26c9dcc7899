//! `longjmp` and its kin, by which a callback or a signal's handler may leave the library's stack.

use holdfast_rank::stack::{self, EntryPoint};

use crate::kernel::hidden;

macro_rules! jumps {
    ($($name:literal),*) => {$(const _: () = {
        static LIBCS: EntryPoint = holdfast_rank::entry_point!(|_none: usize| {
            // SAFETY: only its address is used.
            unsafe { hidden!($name, EntryPoint) as usize }
        });

        /// # Safety
        /// As for libc's.
        #[unsafe(naked)]
        #[unsafe(export_name = $name)]
        unsafe extern "C" fn jump() {
            std::arch::naked_asm!(
                "push rdi; push rsi; push 0; call [rip + {}]; pop rsi; pop rsi; pop rdi; jmp {}",
                sym LIBCS,
                sym stack::jump_out,
            )
        }
    };)*};
}

jumps!("longjmp", "_longjmp", "siglongjmp", "__longjmp_chk");
