# R12: a replay could differ unnoticed, beyond the first 2 MiB of a log on disk

**How it showed.** A program that sends the cycle counter to a rank on its own machine was killed and replayed, and the job ended with code 0 instead of naming it.

**Cause.** A receiver on the same machine keeps no checksums, so they are made from the log when its writer crashes. Reading gigabytes back would have stopped the agent, so the disk was skipped.

**Fix.** Since [R4](r4-logs-on-disk-unchecked.md) each block on disk has a CRC in memory. Those are combined into the digests, and nothing is skipped (`shm/src/checksums.rs`).

**Test.** `tests/bugs/replay/difference-on-disk.py`.

**Cost.** None beyond that of [H9](h9-long-logs-stop-the-agent.md).

**Still open.** What a program makes of `cpuid`, of `-march=native` or of approximate reciprocals is not seen, nor is a module that it loads later compared for a rank that starts from the beginning
([mixed machines](mixed-machines.md#limits)). A replay on another make of processor is stopped if it sends or prints other bytes than were seen, but from there on it may compute other last bits unnoticed.
No fix was tried. `tests/bugs/process/module-differs-between-machines.py` shows the case of the module, and is expected to fail. The rest has no test, since that needs processors of two makes.

**Attacked** by running `difference-on-disk.py` again once the check had been [bounded for each turn](h9-long-logs-stop-the-agent.md). It held.
