# The unlanded work that followed 36260a08

Commit 5ccab066 is in the history, and only some of its fixes are in the tree (O1, O2, S841 to S843, L840 to L842, M420, H802, C13, the grace under strain): it failed CI, and mixes fixes with features and speed work in 589 files.
`git show 5ccab066:PATH` reads a file of it. Its notes describe that commit only.

| It holds | In its `journal/` |
| --- | --- |
| A fix that was left out, since by its own note it can stop fit programs with threads: output that waits for a replay's check (W2) | `replay-checksums.md` |
| [The run of 16,000 ranks on 1,000 machines](largest-run.md), whose bytes after the first loss were not compared | `largest-run.md` |
| Features | `queue.md`, `releases.md`, `debugging.md`, `fleet-size.md` |
| Speed work | `followers.md`, `leases.md`, `direct-piggybacks.md`, `collective-buffering.md`, `regrouping.md` |

Its last CI run failed in `shapes::a_deep_multigrid_keeps_its_bytes_through_a_loss_and_all_of_its_time_is_accounted_for` alone.
The bytes were right: the assertion that failed comes after their comparison, and says that the healthy machine `m5` was given up.
That is [T12](bugs/t12-healthy-machine-given-up.md).
Memory and disk were not flat in a run of four minutes on one host, which is also still to be tried without it.
T10 has no short script, since its growth, from 48 to 70 MB, took 28 minutes of churn.
