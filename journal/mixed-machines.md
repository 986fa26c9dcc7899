# Mixed machines

**Problem.** Libraries pick code by processor when they start. A rank that starts again on another processor then computes
other bits, and an image holds pointers to code that the next processor may not run.

**What was seen.** On an AVX-512 Xeon and on QEMU's Nehalem, Haswell and EPYC models, libm, and numpy over OpenBLAS, each gave
differing bits. Under the environment of `crates/platform` they agree; the tests check both halves.

## Options

| Option | For | Against |
| --- | --- | --- |
| Trap `cpuid` and answer it ourselves | Reaches every library | Needs a processor feature that most AMD machines lack |
| Use one kind of processor only | Always right | Gives up much of a spot pool |
| Hold each library to the pool's common level by its own variable | Uses the whole pool | Reaches only libraries that have one |

The third was the rule, and the second the fallback for programs that were known to need it. But nothing shows whether a program asks `cpuid` itself, or a module that it
loads later does. So since [R12](bugs/r12-replay-unchecked-on-disk.md#processors) a job gets both, and with `--any-processor` the third alone.

- glibc: `glibc.cpu.hwcaps` masks all above the level, and always RTM, whose `xtest` is in the string functions.
- `LD_BIND_NOW`: lazy binding saves registers in as much stack as the first processor needed, with its instruction.
- OpenBLAS: the kernel by name, and a thread count that every machine has cores for, since it caps itself silently.
- numpy: one list with both its old and new feature names. Old versions warn of the unknown ones, so that is filtered.
- `OMP_NUM_THREADS` is 1 unless the user sets it; the default would be each machine's core count.
- glibc's cache-size tunables are left alone. They choose between copying loops, and change no result.

**A wrong guess** was that variables would be enough for Fortran. gfortran's `MATMUL` asks the processor for its vendor and
features itself, and gave four different results on the four processors. If a program imports it, or loads MKL, FFTW,
BLIS or libmvec (which uses the approximate reciprocals, where vendors differ), other machines are passed over with that
reason, in place of the hint at `--any-processor`. Only `MATMUL` was measured.

## The same program

The loader is asked what it would load under the job's environment, and those files, the program and a script's
interpreter are hashed whole. Names count and paths do not, because Holdfast may be installed elsewhere on each machine.

## When a machine is checked

Each agent checks as soon as it hears of a job, so that a spare has read the files before a recovery needs it. It says
that it is unfit only when a rank is sent to it. Two things went wrong on the way, and each has a system test:

- The check first ran only as a process was started. By then a moving rank had given up its old process, so it went back to
  its checkpoint with nothing having failed. The check is now part of receiving the rank.
- A machine that turned out unfit closed the rank's streams at once, while its epoch was still current. Frames in flight
  passed the fence, found no stream, and two agents stopped on an assertion. The streams now stay until the decree.

A restorer that gives up makes its machine unfit too, with its own line as the reason.

## From a real Intel machine to a real AMD one

A program of four ranks, each with three OpenMP threads that iterate `sin`, `cos`, `exp`, `log`, `pow` and `atan`
chaotically, ran on a Xeon with `--archive`, and its pool was killed after 54 of 300 lines. The archive was carried to an
EPYC, where `holdfast restart` restored the images (0740dea). The two outputs together equal an undisturbed run's on the
Xeon. The other direction, and a pool that has both at once, were not tried.

## Limits

- What a program loads later (Python modules), or a script starts, is not in the fingerprint. The restorer checks every
  mapped file, and a replay [those that it reads again](bugs/r12-replay-unchecked-on-disk.md#installed-files). A rank that is moved to such a machine
  goes back to its checkpoint.
- Under `--any-processor`, a program's own use of `cpuid`, of `-march=native`, or of approximate reciprocals under `-ffast-math`, is not detected.

## Our own libraries choose too

A rank checks spilled blocks with `crc32fast`, which has come to use AVX-512, and Rust remembers what it has found. So a rank that was restored on a lesser processor would have met an illegal instruction,
and the registers above the sixteenth, which the loader may save on the program's stack, kept bytes that a replay would not repeat. Both were found by reading, and neither was seen.
Now all of a rank's libraries choose as it starts, `shm/src/instructions.rs` says whether that still holds, and the registers are cleared. The restore has not been tried on a real lesser processor.
