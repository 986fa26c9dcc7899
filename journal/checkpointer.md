# The checkpointer

**Problem.** A rank must be saved whole, without privileges and without help from the program, and come back on another
machine. Debian 12 has no DMTCP, and its CRIU fails on current kernels and needs privileges anyway. Every capture stalls
the job at its next reduction, and every restore is part of the stall after a loss, so both must run at memory speed.

## Shape

The restorer (`crates/restore`) has to unmap everything but itself, so it has no C library and no heap. Code like that is
unpleasant, so it does only what must precede the process's own code: descriptors and memory. Signal handlers, limits,
threads and the rest are noted on a stack, travel as ordinary memory, and are put back by `crates/image` after the jump,
with `save` and `restore` side by side. The format (`crates/image-format`) therefore has four tables and no more.

Stopped threads may hold the allocator's lock, so a capture allocates nothing. Its tables live in a reserved window, and an
error is a small value that is put into words after the threads run again.

## Speed

Milliseconds on a 32-core Xeon virtual machine with a load average of 33, so trust the ratios. Each size is eight
`malloc` blocks; restore is from `exec` to the return of `capture`, median of five.

| State | First capture | Second | Later | Restore, huge pages | Restore, small pages |
| --- | --- | --- | --- | --- | --- |
| none | 0.5 | 0.3 | 0.2 | 0.5 | 0.4 |
| 16 MiB | 8.7 | 5.1 | 2.1 | 8.3 | 9.9 |
| 256 MiB | 128 | 55 | 36 | 105 | 144 |
| 2 GiB | 966 | 402 | 264 | 879 | 1,257 |

- A blocking copy beats `fork`, whose copy-on-write faults cost an earlier probe 420 ms for 256 MiB.
- Pages that the buffer lacks are written with `pwrite`; faulting them in through a mapping took that probe 271 ms.
- `PAGEMAP_SCAN` finds written pages without walking untouched reservations. Before Linux 6.7 `pagemap` is read instead.
- Memory is read back, not mapped from the image, since `mremap` and `MADV_DONTNEED` must behave as before.
- Huge pages are asked for only where half of one will be filled. That advice splits a mapping, after which the
  program's `mremap` fails with `EFAULT`. The pieces join again if all get the same advice afterwards, but only if the
  mapping had a page before it was split. Leaving out either step fails the memory test.

## Decisions

**Which signal stops a thread.** A real-time signal can be blocked, and interposing `pthread_sigmask` misses `sigwait`,
`ppoll` and handlers' masks. glibc already keeps signal 33 out of every mask, for `setuid`. We share it, and pass glibc's
own signals on.

**Sleeps.** A handler makes `nanosleep` and `poll` fail with `EINTR`. Starting them afresh would keep a sleep longer than
the checkpoint interval from ever ending. The kernel remembers the deadline until `sigreturn`, so the handler leaves
without one and calls `restart_syscall`. The first version passed its test and was wrong: a second capture that reached a
thread on its way out lost the deadline. A test with bursts of captures showed it, and a capture now waits for the last
one's threads to leave.

**Thread ids.** glibc caches them, as lock owners and as names for the kernel. Patching the cache strands any recursive
mutex that is held, and such locks cannot be found safely. A pid namespace would keep the ids, but needs user namespaces,
which many sites forbid. So the cache stays, and four calls that hand it to the kernel are interposed. That leaves one
silent hazard: a new thread can be given a restored thread's old id, and would own its locks. Freshly started machines
count ids alike, so it is not remote. `pthread_create` gives such a thread an alias.

**Another processor.** The capturing thread is in a function call, so it has only integer registers and floating-point
modes. Other threads have an `xsave` frame, whose layout differs between AMD and Intel; it is rebuilt component by
component for the processor at hand, on every restore.

**Another kernel.** With the same vDSO, by build id, the new one is moved to the old address. Otherwise the image's copy
is mapped with each function turned into its system call. Clock reads are then slower, and no machine is refused.

**Files.** Programs, libraries and system files are mapped again, checked by size and build id, or by content where there
is no build id. Any other mapped file is saved by value, since it may be gone or changed. An open input file is checked by
size and its first 64 KiB.

**The decoder** checks every index and address before the restorer acts on any. Its fuzz target
(`crates/image-format/fuzz`) ran 23 million inputs in ten minutes on one core, and found nothing.

## Limits

- Refused by name: sockets other than a pair of the process's own, devices, `timerfd` and like objects, pipes to other processes, children (ended ones too, until
  waited for), `timer_create` timers, System V memory, writable shared mappings of named files, and [some kinds of mapping](bugs/i16-state-after-restore.md).
- Not saved: file locks and memfd seals.
- A named file open for writing is reopened at its offset with whatever it now holds. Making writes happen once is
  `crates/intercept`'s work.
- A sleep begins again after a restore. A deadline on the monotonic clock is read against the new machine's.
- After a restore `pthread_cancel`, the scheduling calls, `setuid` with threads, naming another thread, and robust or
  priority-inheriting mutexes use the old thread id.
- Without privileges `/proc/self/exe` names the restorer.
