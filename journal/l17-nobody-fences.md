# L17: a process wrote after the end of a job whose files nobody had fenced

**How it showed.** As [R5](r5-old-writer-after-the-end.md), but the job had no launcher and was cancelled from a computer without the user's records of it. A job that ends by itself has nobody to fence either.

**Cause.** A grant lasted for as long as its run of writes did.

**Partly fixed.** A grant is also a lease: no direct write begins later than 4 s after the rank asked for it, by a clock that counts a suspended computer's sleep. The rank then asks again.
A `cancel` that lacks the records returns only after that long.

**Still open.** A lease does not stop a process that stands still between its look at the clock and its write, nor a write that a frozen kernel has begun. That is one write, where nobody has fenced.
And a launcher that stands still with requests in hand carries those out when it wakes, unless [`cancel` has fenced it](l19-stopped-launcher-wakes.md).

**Tests.** `tests/bugs/power/stale-writer-never-fenced.py`. `stopped-launcher-never-fenced.sh` is expected to fail.

**Cost.** A long run of direct writes waits for the launcher every 4 s, and so pauses without one. Such a `cancel` takes 4 s.

**Not taken.** A fence by a later `attach`: by then another job may have the file open, and would lose its writes to the copy. Nor should every launcher that has stood still give up, since that would end Ctrl-Z and `fg`.
