# I123: some times and signals' moments are not recorded

- **Found by** a review of what the journal admits.
- **How it shows.** One loss ends the job as not deterministic, if a result depends on one of these. The scripts are in `tests/bugs/process`, and are expected to fail.

| What | Why | Script |
| --- | --- | --- |
| `rdtsc` in code that is made at run time | Only [loaded objects](../cycle-counter.md#not-recorded) are patched. | `generated-code-reads-cycle-counter.py` |
| How far a computation has come at a signal | It has [no point](../signal-moments.md) to count. | `alarm-amid-computation-replays-elsewhere.py` |

- **Without a script.** A time that is printed in LLVM's or Intel's `single`, a signal that another thread takes, and padding that a handler has touched.
- **Open.** No fix was tried for those.
- **Narrowed.** A linked library's constructor now runs [after the process has joined](../joining-before-constructors.md), so its clocks and random bytes are recorded (`constructors-clock-is-not-replayed.py`).
