//! A call of ours from a place where the program's compiler has expected none.

use std::arch::naked_asm;
use std::arch::x86_64::{__cpuid, __cpuid_count, _xgetbv};
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

/// The width of the vector registers, on the poorest processor that this process has had.
static VECTOR_BYTES: AtomicU8 = AtomicU8::new(64);

/// Must come before [`switch`], and again on each new processor.
pub fn note_processor() {
    const OSXSAVE: u32 = 1 << 27;
    const AVX512BW: u32 = 1 << 30;
    // SAFETY: that flag says that the instruction exists.
    let enabled = if __cpuid(1).ecx & OSXSAVE == 0 { 0 } else { unsafe { _xgetbv(0) } };
    let width = match enabled & 0xe6 {
        0xe6 if __cpuid_count(7, 0).ebx & AVX512BW != 0 => 64,
        0xe6 | 6 => 32,
        _ => 16,
    };
    VECTOR_BYTES.fetch_min(width, Relaxed);
}

/// As [`crate::stack::switch`], in the middle of the program's code: calls the function in `rax`, and keeps the flags and every register
/// but `rax` and `rdx`, which have its result.
///
/// # Safety
/// The function must take no arguments beyond `rdi` and `rsi`, and use no x87 register, and the caller must have stepped over the red zone.
#[unsafe(naked)]
pub unsafe extern "C" fn switch() {
    naked_asm!(
        "pushfq; push rbp; mov rbp, rsp; cld",
        "mov rdx, [rip + holdfast_second_stack@GOTTPOFF]",
        "cmp qword ptr fs:[rdx], 0",
        "jz 2f",
        "push [rbp + 16]; pop qword ptr fs:[rdx + 8]",
        "2:",
        "push qword ptr fs:[rdx]; mov qword ptr fs:[rdx], 0",
        "cmp qword ptr [rsp], 0; cmovnz rsp, [rsp]",
        "sub rsp, {room}; and rsp, -64",
        ".irp name, rcx, rsi, rdi, r8, r9, r10, r11, rbx; push \\name; .endr",
        "mov r11, rax",
        // `xsave` and `xrstor` would take three times as long as all the rest of a clock's reading.
        "lea rbx, [rsp + 64]; stmxcsr [rbx + {control}]; ldmxcsr [rip + {default}]",
        "cmp byte ptr [rip + {width}], 32; ja 4f; je 3f",
        ".irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15; movaps [rbx + 64 * \\n], xmm\\n; .endr; jmp 5f",
        "3: .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15; vmovaps [rbx + 64 * \\n], ymm\\n; .endr; jmp 5f",
        "4: .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15; vmovaps [rbx + 64 * \\n], zmm\\n; .endr",
        ".irp n, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31; vmovaps [rbx + 64 * \\n], zmm\\n; .endr",
        ".irp n, 0, 1, 2, 3, 4, 5, 6, 7; kmovq [rbx + {masks} + 8 * \\n], k\\n; .endr",
        "5: call r11",
        "cmp byte ptr [rip + {width}], 32; jae 6f",
        ".irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15; movaps xmm\\n, [rbx + 64 * \\n]; .endr; jmp 9f",
        "6: vxorps xmm0, xmm0, xmm0",
        ".irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15; vorps xmm0, xmm0, [rbx + 64 * \\n + 16]; .endr; ja 7f",
        "vptest ymm0, ymm0",
        ".irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15; vmovaps ymm\\n, [rbx + 64 * \\n]; .endr; jmp 8f",
        "7: .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15; vorps ymm0, ymm0, [rbx + 64 * \\n + 32]; .endr",
        "vptest ymm0, ymm0",
        ".irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15; vmovaps zmm\\n, [rbx + 64 * \\n]; .endr",
        ".irp n, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31; vmovaps zmm\\n, [rbx + 64 * \\n]; .endr",
        ".irp n, 0, 1, 2, 3, 4, 5, 6, 7; kmovq k\\n, [rbx + {masks} + 8 * \\n]; .endr",
        // SSE code is slow while the processor takes the upper halves to be in use.
        "8: jnz 9f; vzeroupper",
        "9: ldmxcsr [rbx + {control}]",
        ".irp name, rbx, r11, r10, r9, r8, rdi, rsi, rcx; pop \\name; .endr",
        "lea rsp, [rbp - 8]",
        "mov rbp, [rip + holdfast_second_stack@GOTTPOFF]; pop qword ptr fs:[rbp]",
        "pop rbp; popfq",
        "ret",
        masks = const 32 * 64,
        control = const 33 * 64,
        room = const 34 * 64,
        width = sym VECTOR_BYTES,
        default = sym DEFAULT_MXCSR,
    )
}

/// Rounds to the nearest, and traps nothing.
static DEFAULT_MXCSR: u32 = 0x1f80;
