# I1: on glibc 2.41 a checkpoint ended other threads' waits

**Found** by independent testing of replay and process images.

**How it showed.** A thread's `sleep(3600)` returned at the first checkpoint, and the job ended early with code 0.

**Cause.** The kernel does not tell a handler which call it has interrupted, so we read a `mov eax, NUMBER` before the instruction.
Since 2.41 all cancellable calls share two `syscall` instructions, which get the number as an argument.

**Fix.** One of them loads the number from the stack, where it still is. The other is in a stub that is written in assembly, and that
stores an argument in a dead stack slot. `cancellable.rs` changes one byte, so that it stores the number. A rank whose
glibc is that new and lacks the stub stops, and names the version.

That left a wait by the program's own instruction. So the sender now reads `/proc/self/task/*/syscall` just before the signal, which carries the number
and a digest of the registers. The code is read only for a thread that has lain down since. Failing that, it is taken to be in its last wait if all its registers are as then.
That left a race of microseconds, in which the call failed with `EINTR`, and [replaying the rank instead](i74-checkpoint-kills-rank.md) did more harm.

Only a stopped thread can be looked at without a race. So a helper now [traces each thread](../tracer.md#a-checkpoint-traces-threads-for-a-moment) as it takes the signal (`checkpoint-cuts-wait-just-begun.py`).
The look remains for where that is refused, as under a debugger. A call that is then still unknown stops the job (`untraced-wait-is-cut-in-silence.sh`).

The signal by which a program asks its wrapper for the rank's place carries such a look too. The handover sleeps, which makes the kernel forget the deadline of the wrapper's wait, so that wait then begins again (`program-cuts-wrappers-wait.py`).

Waits whose limit the kernel forgets (`sigtimedwait`, `epoll_wait`, `semtimedop`, `io_getevents`) were cut short even through libc, as were `semop`, `msgrcv` and `msgsnd`.
They are resumed too: the first kind from a stub of ours, with the time that is left.

**Tried.** While that replayed the rank, with one look and no memory of the last wait, a thread that sleeps for 1 µs at a time cost 15 replays for 38 saved checkpoints, and one with sleeps of 1 ms cost 2 for 77.
**Rejected, untried.** The frame of the stub's caller has the number too, but its layout differs even between Debian's 2.41 and 2.43. A timer on the thread's processor time would
never interrupt a call, but adds a scheduler's tick to each snapshot.

**Tests.** `tests/bugs/process/checkpoint-cuts-threads-sleep.py`, which CI runs on glibc 2.41; `checkpoint-cuts-wait-without-libc.py`; and `crates/image/tests/programs/sleep.c`.

**Cost.** On such a glibc, a process searches libc's code as it starts. A snapshot of a rank with threads starts a helper, and stops each thread once more. A forgotten limit counts from the
wait's first checkpoint, so the wait may last up to twice as long. A timed wait without libc that `SIGSTOP` has met before any checkpoint bars snapshots, by name, until it ends.
