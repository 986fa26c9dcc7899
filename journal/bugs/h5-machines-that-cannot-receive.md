# H5: a machine that could not receive stopped the job, which said `running`

**How it showed.** One machine dropped packets of over 1,400 bytes, or heard nothing while it could still send.

**Cause.** Any bytes from a peer counted as its answer, both for giving it up and for reporting a stall. A deaf machine was given up only if its
accusations reached a coordinator and named a live machine.

**Fix.**

- A link stalls when no *pong* has come for 8 s. Pings queue behind the bytes that are stuck, so this measures whether they advance.
- Checkpoints travel on other connections. Saves and restores that keep failing are [reported too](h6-stalls-say-running.md).
- Whoever is accused for 6 s by a machine that answers no ping, or is sent its accusations of others, takes it for silent from then on.

**Tests.** The three scripts of H5; `stalls::a_deaf_machine_is_given_up_though_all_that_it_knows_but_one_have_restarted`.

**Attacked** with the simulator's script as first written. 6 of its 200 timings still failed: a founder whose seat served before it had read its own `Found` asked
to join as well, so the fault that is aimed at the first `Join` deafened the pool's only machine. A founder no longer enters that needless decree, and all 200 hold.
That change at first hung every local pool, whose embedded ledger has no founder; such agents now say so (`Machine::expect_no_founder`).

**Cost.** A machine that receives only small packets is given up only if it comes to accuse others that long. Otherwise it is named, and the job pauses until it
is mended or stopped. A relay does not help, since the last hop is the same.
