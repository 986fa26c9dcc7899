//! Valgrind's client requests, which a real processor passes over.

use rustix::process::{Resource, getrlimit};

fn request(words: [usize; 6]) -> usize {
    let mut answer = 0;
    // SAFETY: the rotations add up to two whole turns, so without Valgrind nothing changes. It only reads the words.
    unsafe {
        std::arch::asm!(
            "rol rdi, 3; rol rdi, 13; rol rdi, 61; rol rdi, 51; xchg rbx, rbx",
            in("rax") words.as_ptr(),
            inout("rdx") answer,
            options(nostack),
        );
    }
    answer
}

/// Whether Valgrind runs this process.
pub fn is_running() -> bool {
    request([0x1001, 0, 0, 0, 0, 0]) != 0
}

/// Tells it that so many bytes of code have changed.
pub fn discard_translations(start: usize, length: usize) {
    request([0x1002, start, length, 0, 0, 0]);
}

/// It keeps its own descriptors above the limit that it shows the program.
pub fn owns(descriptor: i32) -> bool {
    is_running() && getrlimit(Resource::Nofile).current.is_some_and(|limit| descriptor as u64 >= limit)
}
