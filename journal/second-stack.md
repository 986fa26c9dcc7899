# Uninitialised bytes, and a second stack

**Decision.** Every entry point of the library changes to a stack of its own and clears the scratch registers when it returns
(`crates/image/src/stack.rs`, 5d17c62). The program's stack then holds only what the program put there, so its uninitialised
bytes repeat, and the replay check stays as strict as it was.

## The problem

A C structure sent as `MPI_BYTE` carries its padding, which holds whatever was last on the stack. That was often a frame of
ours, which depends on timing and on whether the call was replayed. The first replay then ended the job as not deterministic.
`tests/programs/padding.c` makes this certain: after every kind of call it sends all 32 KiB below its frame, blocks fresh from
`malloc`, another thread's stack, and the padding of a reduction of its own. It failed within its first four messages.

## Options

| Option | Cost | Covers |
| --- | --- | --- |
| Forgive a difference | None | Nothing can tell padding from data in bytes, so a true divergence would pass. Not built. |
| Zero the stack after each call | It grows with the depth, and a call does not know how deep it went | Only down to a guessed depth. Not built. |
| A second stack | 3.4 ns a call; 1.00 times the latency of a message | Any depth |

## What else differed

| Source | Remedy |
| --- | --- |
| Scratch registers, which compilers push to align the stack | Cleared on the way out |
| The signal that stops other threads for a snapshot | A stack for signals in every thread |
| The loader and our constructor, in a replay from the start | `__libc_start_main` is interposed, and clears 128 KiB |
| The stack protector's canary, which is random in each process | Derived from the job's launch time, until [X42](bugs/x42-canary-from-launch-time.md). This made it guessable; addresses were not random already. |
| Paths of this machine in the environment, which shift the whole stack | `HOLDFAST_PADDING` evens out their length |
| Lazy binding | `LD_BIND_NOW` was set already |
| A reduction of the program's, which runs on our stack | 4 KiB are cleared before it |
| `fstat` of stdout, which stdio leaves on the stack with the pipe's inode and times | Those fields are made constant |

The last was not foreseen: with all the others in place, the test still failed after the first `printf`. The heap needed nothing,
since the library had its own already. [What remains](../docs/supported-mpi.md#uninitialised-bytes) is the program's own signal
handlers and the inode numbers of system files.

glibc's pointer guard was at first left alone, on the guess that few programs call `setjmp`. But `dlsym` and `dlopen` do, and the layer for Open MPI looks each call up
as it is first made. Quantum ESPRESSO broadcasts a line of 512 uninitialised characters, of which one word differed in a replay; unscrambled with `AT_RANDOM`, it was a stack address.
The guard is now the job's too. It can change only before the first constructor, since `atexit` scrambles with it, and [`libholdfast_first.so`](replaced-libraries.md) runs then.

## Appendix: runs

Two ranks on one machine, the best of 100 times 2,000 exchanges of 8 bytes, alternately. The host was shared.

| | Five runs, ns | Median |
| --- | --- | --- |
| One way, before | 457, 457, 447, 426, 423 | 447 |
| One way, after | 427, 429, 456, 445, 818 | 445 |
| `MPI_Comm_rank`, before | 3.6, 4.6, 4.1, 3.6, 4.7 | 4.1 |
| `MPI_Comm_rank`, after | 8.0, 8.2, 7.5, 7.4, 6.3 | 7.5 |
