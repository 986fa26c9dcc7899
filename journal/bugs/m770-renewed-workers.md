# M770: a pool that renews its workers makes a replay hang

**How it shows.** After `multiprocessing.Pool(maxtasksperchild=…)`, some replays never end. An older build stopped half of them with an error.

**Cause.** It is a case of [M9](m9-threads-and-files.md). A thread of the pool replaces each worker that ends, until the pool is closed, so timing decides how often it forks. Each start has its place among the file calls.
A start too many waits for a place that it never had, while the main thread waits for that thread. Another of the pool's threads reads a pipe, so the replay cannot tell that all are stuck.

**Test.** `tests/bugs/process/renewed-workers-hang-replay.py`.

**Fix.** Such a pool is [followed by a checkpoint](../episodes.md), so no replay goes through it.

**Open** for a loss amid the pool, as a part of M12. Each start is a request to the launcher, which a replay must repeat, and its number is the key of its records. To let the extra one go ahead would only turn the hang into a stop.
