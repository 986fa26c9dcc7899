# The unlanded work that followed 36260a08

Commit 5ccab066 failed CI, and mixed fixes with features and speed work in 589 files. Most of it has since been merged. `git show 5ccab066:PATH` reads a file of it.

| What is still left out | In its `journal/` |
| --- | --- |
| A fix that was left out, since by its own note it can stop fit programs with threads: output that waits for a replay's check (W2) | `replay-checksums.md` |
| [The run of 16,000 ranks on 1,000 machines](largest-run.md), whose bytes after the first loss were not compared | `largest-run.md` |
| [Followers](followers.md), [regrouping](regrouping.md) and [another schedule of checkpoints](cost-of-a-loss.md), which showed no gain | `followers.md`, `regrouping.md`, `cost-of-a-loss.md` |
| File leases, which allow a stale size; and eager commits | `leases.md`, `commits.md` |
| Staging down a tree, and cheaper bulk files, which must be written anew | `scale.md`, `bulk-files.md` |

Its last CI run failed in `shapes::a_deep_multigrid_keeps_its_bytes_through_a_loss_and_all_of_its_time_is_accounted_for` alone.
The bytes were right: the assertion that failed comes after their comparison, and says that the healthy machine `m5` was given up.
That is [T12](bugs/t12-healthy-machine-given-up.md).
Memory and disk were not flat in a run of four minutes on one host, which is also still to be tried without it.
T10 has no short script, since its growth, from 48 to 70 MB, took 28 minutes of churn.
