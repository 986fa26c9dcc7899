# H42: after a power cut, a job that lacks one rank's copies names all ranks

**How it shows.** `make independent-check` emptied both holders of two ranks, and the job waited "for a machine with a copy of ranks 0-9". That breaks P19.

**Cause.** `Job::why_stranded` names all stranded ranks. [H12](h12-names-order-and-memory.md) mended only the error that follows `--wait-for-copies`.

**Fix.** Both name the ranks that have no disk in the pool, if there are any (`Job::name_lost_ranks`).

**Test.** `tests/bugs/histories/pause-names-every-rank.py`. It also deletes the records of the rank's own machine, since [the job would go on from those](s11-last-checkpoint.md#the-restart).

**Attacked** by reading. If every rank has a disk and some prove too old, all stranded ranks are still named.
