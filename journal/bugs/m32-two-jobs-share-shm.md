# M32: two jobs share scratch files in /dev/shm

**How it showed.** M14's two scripts ran side by side, and one job printed 1636 for 10100 with code 0. Both use `/dev/shm/integrals.0`.

**Cause.** The fix of [M14](m14-lost-in-a-restore.md) keeps those files at the launcher, as those in `/tmp` always were. So jobs of one launcher's computer share
them, although they run on machines of their own. The fix stays: without it a single job had a wrong answer after any move.

**Fix.** A job holds each name that it makes in `/dev/shm`, until it removes it, by a lock on one byte of that folder (`sandbox/src/name_locks.rs`). A job that makes a name which another
holds uses `NAME.job-XXXXXXXX`, on all its ranks, and says so. The launcher's records keep both, so `attach` and `restart` go on with them. A command that names such a file stops the job.
Process ids are claimed in the same way, so `/tmp/scratch.<pid>` differs between jobs too.

**Rejected.** A folder for each job: inputs that are in `/dev/shm` already, results that are left there and a job's directory there would all need exceptions, and commands a mount namespace.
The same rule for `/tmp`: jobs pass files to each other there, and commands use them. Fixed names there collide under any MPI when two jobs share a node.

**Tried, and taken out.** With that rule for `/tmp`, `two-jobs-share-tmp.py` passed. But a job that wrote a question to a file there, which a second job overwrote with the answer, then read its own
question, with code 0. Both pairs of jobs make the same calls in the same order, and want opposite results. So no rule on calls can serve both, and one on placement would let results depend on it.

**Why no rule serves both.** Job 1 writes `1` to `/tmp/f`, waits, and prints the file. Meanwhile job 2 writes `2` to it. If the file is scratch, job 1 must print 1; if job 2 answers by it, 2.
Those are not even two programs, but one with two intentions, so an error for the first ends the second too. `mpiexec` on one computer prints 2, and so does Holdfast.

**Cost.** Each call on a name in `/dev/shm` waits once more for the launcher. A new request.

**Tests.** `two-jobs-share-shm.py` and `two-jobs-share-pids.py` in `tests/bugs/process`, and a unit test for the change of launcher.

**Open.** Commands and scripts take no part, and the locks end with their launcher. `tests/bugs/process/two-jobs-share-tmp.py` shows a fixed name in `/tmp`, and is expected to fail.

**Attacked** only by reading, which found nothing. The archive's tests, which use `/dev/shm`, pass.

**Closed** by [`--tmp`](../declared.md). Without it the second job stops, also if a command or script writes, or the first has no launcher. `two-jobs-share-tmp.py` now holds.

**Left.** Only a launcher holds names, so a file that a command first writes after its launcher's death is nobody's (`orphaned-command-shares-tmp.py`, expected to fail).
