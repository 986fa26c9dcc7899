# M50: a rank that has used Python's forkserver does not replay

**How it shows.** After `multiprocessing.get_context("forkserver").Pool`, a replay of the rank is found "not deterministic", or crashes each time, and the job ends. The methods `fork` and `spawn` replay.

**Cause.** The replay makes other file requests than the first run, and may get an answer of the wrong kind. Probably it fails to bind the server's socket: that name is made on the machine, and is still there.

**Open.** No fix has been tried.

**Test.** `tests/bugs/process/forkserver-ends-job.py` is expected to fail.
