//! What a C library would otherwise provide: the entry point, a stack, and the routines that the compiler calls.

use crate::failure::fail;

const STACK_SIZE: usize = 256 << 10;

// The stack that the kernel gave us probably lies where the image's must go.
core::arch::global_asm!(
    ".local restorer_stack",
    ".comm restorer_stack, {size}, 16",
    ".globl _start",
    "_start:",
    "    mov rdi, rsp",
    "    lea rsp, [rip + restorer_stack + {size}]",
    "    call {restore}",
    size = const STACK_SIZE,
    restore = sym crate::restore,
);

// Written in Rust, each of these would be compiled into a call to itself.
core::arch::global_asm!(
    ".globl memcpy, memset, memcmp, bcmp, strlen, rust_eh_personality, _Unwind_Resume",
    "memcpy:",
    "    mov rax, rdi",
    "    mov rcx, rdx",
    "    rep movsb",
    "    ret",
    "memset:",
    "    mov r8, rdi",
    "    mov eax, esi",
    "    mov rcx, rdx",
    "    rep stosb",
    "    mov rax, r8",
    "    ret",
    "memcmp:",
    "bcmp:",
    "    mov rcx, rdx",
    "    xor eax, eax",
    "    repe cmpsb",
    "    je 2f",
    "    movzx eax, byte ptr [rsi - 1]",
    "    movzx ecx, byte ptr [rdi - 1]",
    "    sub ecx, eax",
    "    mov eax, ecx",
    "2:  ret",
    "strlen:",
    "    xor eax, eax",
    "    mov rcx, -1",
    "    repne scasb",
    "    not rcx",
    "    lea rax, [rcx - 1]",
    "    ret",
    // The precompiled `core` names these two, though nothing here unwinds.
    "rust_eh_personality:",
    "_Unwind_Resume:",
    "    ud2",
);

#[panic_handler]
fn panic(info: &core::panic::PanicInfo) -> ! {
    fail!("internal error: {}", info.message())
}
