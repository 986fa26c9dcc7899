# M9: a thread that used files deadlocked, or ended the job at its first replay

**Cause.** A write held the lock of the files and wanted a turn in the library, while a send held the library and wanted the files. And whether a
thread's read asked the launcher depended on how many messages the other thread had received by then.

**Fix.** A thread whose outcomes are recorded takes its turn before the files, which also puts its requests in the recorded order. Any other
thread never trusts a cache, and waits itself for its writes to shared files, so that no send does so at a moment that scheduling chooses.

**Tests.** `write-and-send-deadlock.py` and `reader-thread-ends-job.py` in `tests/bugs/process`; `io-thread-deadlock.sh` and `io-thread-ends-job.sh` in `tests/bugs/histories`.

**Cost.** On a thread that does not use MPI, each read, `stat` and write to a shared file is a round trip to the launcher.
