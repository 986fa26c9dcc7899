# I1: on glibc 2.41 a checkpoint ended other threads' waits

**Found** by independent testing of replay and process images.

**How it showed.** A thread's `sleep(3600)` returned at the first checkpoint, and the job ended early with code 0.

**Cause.** The kernel does not tell a handler which call it has interrupted, so we read a `mov eax, NUMBER` before the instruction.
Since 2.41 all cancellable calls share two `syscall` instructions, which get the number as an argument.

**Fix.** One of them loads the number from the stack, where it still is. The other is in a stub that is written in assembly, and that
stores an argument in a dead stack slot. `cancellable.rs` changes one byte, so that it stores the number. A rank whose
glibc is that new and lacks the stub stops, and names the version.

**Rejected, untried.** `/proc/self/task/*/syscall` needs no knowledge of code, but a thread can lie down between the look and the signal.
The frame of the stub's caller has the number too, but its layout differs even between Debian's 2.41 and 2.43.

**Test.** `tests/bugs/process/checkpoint-cuts-threads-sleep.py`, with Debian's 2.41 and 2.43. CI runs it on 2.41.

**Cost.** On such a glibc, a process searches libc's code as it starts. The fix still depends on the shape of code: a wait in a
program's own stub is not resumed, and the first of the two shapes is the compiler's choice and is not checked at the start.
