# M9: a thread that used files deadlocked, or ended the job at its first replay

**Cause.** A write held the lock of the files and wanted a turn in the library, while a send held the library and wanted the files. And whether a
thread's read asked the launcher depended on how many messages the other thread had received by then.

**Fix.** A thread whose outcomes are recorded takes its turn before the files, which also puts its requests in the recorded order. Any other
thread never trusts a cache, and waits itself for its writes to shared files, so that no send does so at a moment that scheduling chooses.

The order of all threads' calls is recorded too (`rank/src/file_order.rs`), for a main thread that keeps a log beside a writer thread. Calls are known by
file and operation, not by thread, since a pool gives work to whichever thread is free. A first version waited for its place with the library's lock held,
and stalled behind a writer that asked `MPI_Comm_rank` for its file's name.

**Tests.** `threads-share-files.py`, `write-and-send-deadlock.py` and `reader-thread-ends-job.py` in `tests/bugs/process`; `io-thread-deadlock.sh` and `io-thread-ends-job.sh` in `tests/bugs/histories`.

**Cost.** On a thread that does not use MPI, each read, `stat` and write to a shared file is a round trip to the launcher.
Where threads alternate on files, each call is a determinant, so each that needs a reply waits until that is stable.

**Two threads on one file.** Each write of a thread without MPI is recorded, known by its offset or its first bytes, and so are 64 calls after each change of thread on a file (`two-threads-one-file.py`).
That makes a determinant of each such write, and threads that take turns to read a file wait for stability at each read. While only one started thread lives, only its first call counts as a turn;
otherwise `reader-thread-ends-job.py`, which starts a reader for each step, overran its limit.

**What remains.** A thread whose number of calls depends on timing (`watcher-thread-ends-job.py`, expected to fail), and one that begins to read a file after another has read it 64 times.
Such a replay stops the job, or waits for a call that never comes.

**Attacked** with a thread that makes hundreds of writes, which need no reply and leave no record. On a replay the main thread's next, new call came between them,
and stopped the job. A change of source that the journal lacks now waits until the roll call has found every replay at its end (`log-overtakes-replayed-writer.py`).

On a host with two tests on each core, the undisturbed run of `reader-thread-ends-job.py` once overran its 40 s, since each of its 8,000 reads waits for the launcher.
Most of that was spent on determinants: the two threads took turns, each wait for a message is one, and the next request waited until it was stable. A thread that is about to wait
now lets such a thread finish its requests first, for up to 25 ms (`rank/src/bursts.rs`). On a busy host that run took over 45 s before, and 10 s after; the run of `io-thread-ends-job.sh`, whose limit is 50 s, took 13 s and 11 s.
The price is that a thread which never stops asking slows the other's waits to about 25 a second, from 70. Trusting the cache for files that nobody writes was rejected, since another rank may begin to.

A later overrun of that control was timed again, with five jobs on four cores: its undisturbed run took 13 to 18 s of its 40, and 33 s or more without the wait for bursts.

`io-thread-deadlock.sh` once reported two hangs on a loaded host. It counts its 10 s from the launch, and a local pool's start takes 2 s of processor time, with tens of thousands of looks at the home folder and `/proc`.
Beside 14 busy loops on three cores, the first byte came after 9 and 12 s, and no later gap reached a second.
