# I123: some times and signals' moments are not recorded

- **Found by** a review of what the journal admits.
- **How it shows.** One loss ends the job as not deterministic, if a result depends on one of these. The scripts are in `tests/bugs/process`, and are expected to fail.

| What | Why | Script |
| --- | --- | --- |
| `rdtsc` in code that is made at run time | Only [loaded objects](../cycle-counter.md#not-recorded) are patched. | `generated-code-reads-cycle-counter.py` |
| How far a computation has come at a signal | It has [no point](../signal-moments.md) to count. | `alarm-amid-computation-replays-elsewhere.py` |

- **Without a script.** A time that is printed in LLVM's or Intel's `single`, a signal that another thread takes, and padding that a handler has touched.
- **Open.** No fix was tried for those.
- **Narrowed:** a clock or random bytes in a linked library's constructor, which runs before the process joins. It then waits for a checkpoint (`constructors-clock-is-not-replayed.py`).
  Left are a rank that cannot be saved; a wrapper's descendant, whose checkpoint would lose the wrapper; and `clock`, `rdtsc` and `/dev/urandom` there.
  That costs one checkpoint: a program that was linked against Debian's HDF5, curl and hwloc took it, and one with OpenBLAS, OpenMP and C++ did not.
  Joining at the reading was rejected, untried: allocators read clocks as they start.
