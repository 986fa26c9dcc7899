# M20: polling stdin hung, so does `single nowait`, and the count of cores changed

**Standard input.** `poll` saw the placeholder, which is always readable, and the `read` then waited. `poll`, `select` and a read with `O_NONBLOCK` now ask the
launcher, whose answer replays (`polled-stdin-hangs.py`). That is a new request, and a round trip for each poll. `ppoll`, `pselect` and a script's pipes still see the placeholder.

**Cores.** Each answer of `sched_getaffinity` was recorded afresh. A thread now keeps its first, until the program binds it (`core-count-changes.py`).

**`single` is still open** (`omp-single-hangs.py`). It always goes to the first thread, so that its clocks and MPI calls are on the thread that is recorded, and a first
thread that polls MPI until the `single` has run waits for ever. Letting another thread take it after a while was considered and not built: a first thread also polls for long while
a peer is restored, so programs that replay today would stop doing so, just after a fault. A fix must record which thread won, and that thread's outcomes.
