# S7: `drain` succeeded for machines that had the only copies

**How it showed.** Machines that were back with their disks, while the job waited for others, left at once. So did draining machines that
had been given up for a second. `drain` exited with 0 both times.

**Cause.** A machine was idle if no roster had its id, and one that returns has a new id.

**Fix.** One test, `Pool::counts_on`, goes by the disk: whether any rank runs there, lists it as a holder, or last ran there. The fold, the agent
and `drain` all use it. A draining machine that is given up rejoins if it is counted on. `drain` follows it to its new id, and fails if the time
runs out while a job needs the disk of a lost one. `status` counts such copies.

**Tests.** `operations/drain-lets-last-copies-go.py`, `operations/drain-and-short-cut.py`, and
`pauses::draining_machines_that_are_given_up_with_the_only_copies_come_back`.

**Cost.** A holder of a rank that runs nowhere cannot leave until that rank runs again. Its copy is [duplicated](s2-paused-job-loses-copies.md)
meanwhile, so that a machine which must go after SIGTERM takes nothing with it but its memory.

**Attacked** by reading only, which found nothing.

On a busy host `drain-and-short-cut.py` twice could not tell: the copies had moved before its cut. It now sets up a new pool after such a miss.
Every job must still give the right bytes, and the script passes only once a cut has come in time.
