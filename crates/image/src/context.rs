//! Marking a point in a thread that a restored process can go on from.
//!
//! Unlike `setjmp`, a mark is an ordinary call that returns once in any one process, so the compiler needs no warning.

use holdfast_image_format::Resume;

/// Runs `body` with the means to resume from this call. While it runs, the stack above it does not change.
///
/// Returns what `body` did, or `None` in a restored process, where all that `body` had on its stack is forgotten.
pub fn mark<T>(mut body: impl FnMut(Resume) -> T) -> Option<T> {
    let mut result = None;
    let mut run = |resume| result = Some(body(resume));
    // SAFETY: `enter` takes the closure that is passed here.
    let resumed = unsafe { push_registers_and_call(&mut (&mut run as &mut dyn FnMut(Resume)), enter) };
    if resumed {
        // The image may have caught it half written.
        std::mem::forget(result);
        return None;
    }
    result
}

extern "C" fn enter(body: &mut &mut dyn FnMut(Resume), stack_pointer: u64, instruction_pointer: u64) {
    body(Resume { stack_pointer, instruction_pointer, thread_pointer: thread_pointer() });
}

/// The base of `fs`, which glibc also uses as the thread's `pthread_t`.
pub fn thread_pointer() -> u64 {
    let pointer;
    // SAFETY: the ABI keeps the thread pointer in the first word that it points to.
    unsafe { std::arch::asm!("mov {}, fs:0", out(reg) pointer, options(nostack, readonly, preserves_flags)) };
    pointer
}

/// Pushes all that the ABI has a callee preserve, the floating-point modes and flags among them, and calls `enter`.
/// Returns true if it was resumed, and false if `enter` returned.
///
/// # Safety
/// It returns a second time, so whoever resumes it must have put back the stack as `enter` found it.
#[unsafe(naked)]
unsafe extern "C" fn push_registers_and_call(
    body: &mut &mut dyn FnMut(Resume),
    enter: extern "C" fn(&mut &mut dyn FnMut(Resume), u64, u64),
) -> bool {
    std::arch::naked_asm!(
        "push rbp; push rbx; push r12; push r13; push r14; push r15",
        "sub rsp, 40",
        "stmxcsr [rsp]",
        // Storing the x87 environment masks its exceptions, so it is loaded again at once.
        "fnstenv [rsp + 8]",
        "fldenv [rsp + 8]",
        "mov rax, rsi",
        "mov rsi, rsp",
        "lea rdx, [rip + 2f]",
        "call rax",
        "xor eax, eax",
        "jmp 3f",
        "2:",
        "ldmxcsr [rsp]",
        "fldenv [rsp + 8]",
        "mov eax, 1",
        "3:",
        "add rsp, 40",
        "pop r15; pop r14; pop r13; pop r12; pop rbx; pop rbp",
        "ret",
    )
}
