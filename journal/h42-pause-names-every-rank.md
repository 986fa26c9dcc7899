# H42: after a power cut, a job that lacks one rank's copies names all ranks

**How it shows.** `make independent-check` emptied both holders of two ranks, and the job waited "for a machine with a copy of ranks 0-9". That breaks P19.

**Cause.** `Job::why_stranded` names all stranded ranks. [H12](h12-names-order-and-memory.md) mended only the error that follows `--wait-for-copies`.

**Open.** No fix has been tried. Name the same ranks in both.

**Test.** `tests/bugs/histories/pause-names-every-rank.py` is expected to fail.
