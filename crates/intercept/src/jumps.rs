//! `longjmp` and its kin, by which a callback or a signal's handler may leave the library's stack.

use holdfast_rank::stack::{self, EntryPoint};

use crate::kernel::hidden;

macro_rules! jumps {
    ($($libcs:ident = $name:literal),*) => {
        /// A later search would clear `dlerror`, and might be made in a handler. Where libc comes first, its own are called.
        pub(crate) fn find_libcs() {
            if crate::loaded::libc_comes_later() {
                $($libcs();)*
            }
        }

        $(fn $libcs() -> usize {
            // SAFETY: only its address is used.
            unsafe { hidden!($name, EntryPoint) as usize }
        }

        const _: () = {
            static LIBCS: EntryPoint = holdfast_rank::entry_point!(|_none: usize| $libcs());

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
        };)*
    };
}

jumps!(plain = "longjmp", without_mask = "_longjmp", with_mask = "siglongjmp", checked = "__longjmp_chk");
