# M20: polling stdin hung, so did `single nowait`, and the count of cores changed

**Standard input.** `poll` saw the placeholder, which is always readable, and the `read` then waited. `poll`, `select` and a read with `O_NONBLOCK` now ask the
launcher, whose answer replays (`polled-stdin-hangs.py`). That is a new request, and a round trip for each poll. A script's pipes still see the placeholder.

**Cores.** Each answer of `sched_getaffinity` was recorded afresh. A thread now keeps its first, until the program binds it (`core-count-changes.py`).

**`single`.** It always went to the first thread, so that its clocks and MPI calls are on the thread that is recorded, and a first thread that polled MPI until the `single` had run waited for ever.
The team's last thread now waits there for the first, and after 10 s, or 2 s of polls, takes it over (`intercept/src/singles.rs`). A first thread may also be late for other reasons, such as a peer's restore.
So a takeover is recorded, a replay gives that `single` to the same thread (`rank/src/takeovers.rs`), and both threads' clocks are recorded from then on. The tests are `omp-single-hangs.py` and `omp-single-taken-over.py`.

**Cost.** One thread of a team cannot pass a `single nowait` before the first has come, and may have to be woken. A program that needs the takeover stands still for those seconds, once for each such place.
Random bytes that are drawn in a `single` that was taken over are not recorded. With `OMP_CANCELLATION`, threads may pass different singles, so all still go to the first ([M78](m78-single-with-cancellation.md)). The journal has a new kind of record.

**Attacked** with `ppoll`, `pselect`, the `poll` of `_FORTIFY_SOURCE`, and a thread that blocks in `read`. All four hung. The first three now ask the launcher too, and where there are threads a `read` polls
every 50 ms until there is input (`awaited-stdin-hangs.py`, which also loses the rank). `epoll_ctl` refuses stdin with `EPERM`, as it does under any MPI for `< file`.
The takeover was read for nested teams, teams of changing size and a `single` that the compiler has duplicated, and none lets it run twice. One race was seen and not provoked: a restored process's
other threads run just before the takeovers are read, so a first thread that is not the one in MPI could miss one.
