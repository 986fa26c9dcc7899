# M7: a restore wrote below a signal stack, and a mapped input turned to zeros

**How it showed.** Wrong sums with exit code 0: after a restore, in a thread with a signal stack of 8 KiB; and after
`MADV_DONTNEED` on a mapped file, at once for a job's file and after a move for a local one.

**Cause.** The stop signal's handler ran on whichever stack the program had given to `sigaltstack`, and needs 12 KB in a restored
process. Copies of mapped files were anonymous memory.

**Fix.** The handler changes to the thread's own signal stack at once (`stack::on_signal_stack`). A copy is a mapping of a nameless
file, both when it is made (`intercept/src/files/mapping.rs`) and when it is restored. `mprotect` now refuses to make a shared
mapping of a job's file writable, and `mremap` beyond the copy gives `SIGBUS` in place of zeros.

**Tests.** `restore-overruns-signal-stack.py` and `mapped-input-turns-to-zeros.py` in `tests/bugs/process`; `memory.c` of `crates/image`.

**Cost.** A page of such a mapping that the program writes is in memory, and in each image, twice.

**Written pages.** A snapshot finds the file's bytes behind them with `MREMAP_DONTUNMAP` (`discarded-page-keeps-its-bytes.py`). Before Linux 5.13 it
copies them aside, discards them, reads what is behind and puts them back (`discarded-page-on-old-kernel.py`, with a seccomp filter for the kernel's age). That costs
four more copies of each at every snapshot. Such a kernel cannot discard locked pages, which therefore count as the file's.

**Attacked** by running a mapping that is far longer than its file: [M31](m31-oversized-mapping.md).
The path for old kernels was read, and nothing found.
