# T7: a zarr 3 program was never saved, and did not end after a loss

- **Found by** independent testing of packaged codes.
- **Causes.** zarr runs an `asyncio` loop, whose `epoll` set and pair of sockets barred snapshots. And its pool of threads writes each chunk under a name from `uuid4`, which is not recorded there.
  So a replay waited for a file call that never came, and the loop's `epoll_wait` kept it from seeing that all threads were stuck.
- **Fix.** `epoll` sets, `eventfd`s and a process's own pairs of stream sockets are saved, so such a rank is checkpointed and can move. An idle loop counts as blocked.
- **Tests.** `tests/bugs/process/event-loop-is-never-saved.py` and `crates/image/tests/programs/events.c`.
- **Cost.** A restored set may report an edge once more.
- **Open.** The replay of zarr 3.1.6 still draws other names, so a loss now stops the job as not deterministic: `tests/bugs/process/pool-names-files-at-random.py`.
  Recording the pool's random bytes was not built. It would not be enough, since a race decides which chunk gets which.
