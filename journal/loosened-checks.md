# Tests that were changed, and what each change lost

A test may be replaced only if it was itself wrong, and by one as strict. These verdicts come from an independent check by a model that made none of the changes.
**Each is by reading only, unless its row names runs.** The runs were at 77150cef, on two cores of a loaded host. No Rust test was run, and no restored check was run against a build that has its bug.

## Up to 60c7a512

| Commit | Test | Verdict |
| --- | --- | --- |
| 19e66dea | The simulator's checker of output | **Justified,** by promise 1: the bytes must still be those of one whole undisturbed run. The exception is wider than its cause, since any harmed disk opens it and only a rerun from old disks needs it. 1e64adb0 lost nothing: it skips, for a new kind of program, a check that presumes a single possible output. |
| 9b8ca9d3 | `amid_child.py` | **Lost** the check of P82. **Restored:** a set that is published amid the child must restart from before it. The first check was wrong, as it took the time of publication for that of the snapshots. Its three scripts passed five runs each; whether a set came early in any is not known. |
| 5cee41fb | `asides`, in `history.py` | **Justified then,** as a new workload with documented stops. But since 6afb920e P68 promises that a timer's signal replays, and a stop was still excused. **That excuse is now gone:** seeds 260499, 268886, 558699, 263981 and 846300 held. `children,often` stopped in two of them, as P69 allows; that is the open M12. |
| 97d5a7de | `child-after-a-move.py` | **Lost** its moment. The old test was wrong to demand anything of other ranks on the machine, but while it waits for them, rank 0 may be saved, which hides the bug. **Restored** as `child-after-a-move-and-a-kill.sh`, which kills rank 0 alone at the old moment. It passed ten runs of ten. |
| 770f9590 | `power_cuts.rs`, `seeds.rs` | **As strict:** the old programs keep their seeds and assertions. A gap remains: with held sends, the default, nothing shows that the repair is reached or that `OutOfTurn` is caught. |
| 9fd4addf | `child-renames-jobs-directory.py` | Code 0 is **justified** by `docs/security.md`: the call fails, and the folder stays. It **lost** the cause, so any failure passed. **Restored** for the four cases that run `mv`; five runs passed. P94 in `tests/PROMISES.md` still speaks of a stop. |
| 847ce306 | `tmp-name-not-truncated.py`, `two-jobs-share-tmp.py` | **Lost** the demand for the right answer without an option. The stop is documented, but MPICH runs these programs. `tmp-name-appended-fails.py` is expected to fail for the ranks of one job; no script is for two jobs. |
| 847ce306 | Three scripts that got `--tmp shared` | **Lost** likewise: programs that ran now stop. The same script shows it. |
| 3da2d541 | `undo-copy-lost.sh` | **Justified** by the limit in `docs/promises.md`. The only copy is deleted, and the test demands code 1, the cause, and unchanged files. |
| 20bb8b87 | `home-job-reaches-later-file.py` | **Lost** the case, while the hole stayed. **Restored** as [H850](bugs/h850-writable-home-shows-later-file.md), expected to fail. It showed in three runs of three. |
| 5243b34c | The two scripts of `rebuild` | **Justified** by P44. The same steps now end in a refusal and the right bytes. `rebuild-splices-output.py` still reaches the old case, by a false declaration, and forbids wrong output there. |
| 5243b34c | `coordinators.rs` | **Justified** by P75. The old test runs under `--trust-disks`, and a new one covers the default. |
| 7fb07399 | `library-first-loaded-elsewhere.py` | **Justified:** no living machine has the library, so P9 asks for a pause that names it. The right result is still demanded. |
| bdd89b2e | The simulator's liveness and forks | **Justified:** no speed is promised, and jobs without a log on disk must advance every 10 s. It **lost** a little: that clock is shared by all jobs, and a slowdown of such jobs goes unseen. The check of forks is as strict. |
| 3ddbac50 | `stopwatches.c` | **As strict.** The old test demanded that a differing replay go unnoticed, against P27. |
| 634fce5b | `three-images.py`, `planted.rs`, `power_cuts.rs` | **Justified** by P76: the mode without own copies is gone, with its script and its planted run. The bound of two images a rank stays, and `NoWriteNumbers` is still caught. The two scenarios now test only a job that has saved nothing. |
| 634fce5b, 0655915d | `budget.rs` | **Justified** by P53: the bound is the sum of documented parts, and images got a bound of their own. The checks of growth and memory are unchanged. 0655915d did raise a limit after a failure. |
| b08637cf | `lock-outlasts-launchers.py` | **Stricter.** It first demands the refusal of P77, and then all that it did before. |
| 857da3c6 | `archives.py` | **As strict.** The old check looked for a line that rightly never came. The new one shows that its round was not reached. |

## Since 60c7a512

Tests that only gained cases, or followed a renamed function, are not listed.

| Test | Verdict |
| --- | --- |
| `rescues.rs`, `the_only_holder_left_*` | **As strict.** All 60 runs at the old time must complete, and all 60 at a new time must reach the mark. At the old time 57 must reach it. |
| The simulator's launcher, and its retries of a replay | **As strict.** A retry in a repeatable program is a violation. |
| `full-seats-not-named.py` | **As strict.** The seats' new reserve kept the fault from landing, so the test uses it up. Its assertions and limits are the same. |
| `head-agent-ignores-hide.py` | **As strict.** Its control ran in a directory that the fix of I18 refuses. It fails without `--hide`, and shows X65 if the `hidden` links are deleted. |
| Scripts whose child tells a replay by `__pycache__/replay` | **As strict.** The old marker relied on V6. |
| The three `tmp-name-*` scripts of M47 | **As strict** since 4ffe768a, which put back the control under MPICH, the checks of what is left, and two cases. The old ones demanded the guess that was M47, as did a deleted unit test. More cases now need `--tmp rank`, which is the open part of M47. |
| Two tests of hard links in `undo_log.rs` | **As strict** since 4730c526, which put back a link in the same folder. |
| The unit test in `undo/notes.rs` | **As strict.** Its case of a longer file is covered by `restart-cuts-others-appends.py`. |
| `every_symbol_that_a_program_or_binding_may_need_exists` | **As strict** since 76bcef62, which put `libmpichfort.so.12` back. |
| `readers_that_start_only_when_the_ranks_have_ended_get_every_line` | A limit was raised, but **the old test was wrong:** it wanted ranks to end with 72.5 MB unread, over the documented budget of 64 MiB. In one run each with a slowed program, they stood still at 36260a08 as they do now, and ended under `--output-budget 128M`. Its assertions are the same. |
| `power/rescues.py` | **As strict** since 8e60d585. For a while it accepted a refusal that blames another program for a file which only the job has written. |

## Since d2729961

Tests that only gained cases or a new field, or are no longer expected to fail, are not listed. The runs were on a build with the first of these fixes.

| Test | Verdict |
| --- | --- |
| `file-oracle.py`, f512f6a5 | **Lost** every kill in a plan where a lasting child calls `flock`, and that hides a failure. With kills put back, seed 134 stopped as "not deterministic" in three runs of three; without them it held. No script is expected to fail for it. |
| `file_plans.py`, 1be6c3ed | **Lost** the calls that show V64 and the rest of V65. V64 has a script that is expected to fail, but a child that sets times again has none. Seed 440 got 7 other calls of 95, and whether it would still show V1 was not checked. |
| `file_runs.py`, 9d7c0040 | **Lost** a little: after a drain, a kill that misses passes unseen. The results are compared as before. |
| `large_ranks_are_archived_between_losses_*`, 4f3d75df | **Lost** three of its four runs, with no reason given: the restarts from the first and second set, and the job that is not cancelled. **Restored** since, and it passes. |
| `sleep.c` | **Lost** the first checkpoint that meets threads as they lie down, since it waited until each slept. **Restored** for the three old sleeps, but not run. |
| `command-loses-lines-on-a-full-disk.py` | It has more writers, but **lost** its 2 s of a full disk, so only one had to meet that. **Restored;** three runs passed. |
| `crash-awaits-script-for-ever.py`, now `crash-cuts-long-script-short.py` | **Justified:** it demanded the kill that was E9. So E31 is back. In one run each, two scripts that await each other after a crash ended at d2729961, but not within 60 s now, nor under MPICH. |
| `move-splits-nameless-memory.py`, 278b0066 | **Justified:** a save before the memory is mapped is right. Both ranks must now be refused. It **lost** a little, as saves beside the refusals are not judged. |
| `replay-differs-unseen.py`, `replay-exits-unchecked.py`, `uncommitted-write-unchecked.py` | **As strict.** The code is 69 instead of 1, as `differing-replay-keeps-checkpoints.py` already demanded. The blame and the bytes are checked as before. |
| The simulator's checkers of progress and liveness | **As strict** for all old scenarios. Only the new `Scenario::large` may be silent for 60 s instead of 30, and only a new test may retry a halted replay. |
| `child-finds-its-own-removal.py`, `scripts-timeout-misses-program.py`, `differing-replay-keeps-checkpoints.py`, `replay-meets-raw-files.py`, `counts_its_cores.c`, `large_ranks_are_committed_between_losses` | **Stricter.** Each keeps its case, and demands more of it. |
| `failed-write-seen-by-another.py` | **Stricter:** the other program now syncs the file too. |
| `maps_input_beside_child.c` | **As strict.** The old test's kill comes before the new wait. |
| `unsaveable.c` | **Justified:** an `epoll` set is now saved, which `events.c` tests. A `timerfd` meets the same refusal. |
| `confinement.rs`, `local-pool-open.py`, `sandbox-switched-off.py` | **As strict.** They follow the secret to its new folder. `--allow-unconfined` is justified by G2, and `unconfined-needs-consent.py` covers the default. |
| `upgrade-keeps-archives.py` | **Justified** by G3. A release in its old place must now be refused. |
| `notices-without-majority-lose-job.py`, 18ff7496 | **Lost** the job's going on: it now only sees that the copies arrive. The whole old test is `notices-to-newcomers-lose-job.py`, expected to fail. |
| `paused-rank-loses-both-holders.py` | **Justified.** Its last wait is always 60 s. The 15 s only cut short a run that was sure to fail before K1's fix. It demands the same bytes. |
| `auto-restart-needs-named-agent.py` | **Justified.** Its line has a fixed width, since a shorter replay shows only at the next output, which the test withheld. Its assertions are the same. |

## Since 1c47e1a8

This covers up to c05d3870. Tests that only gained cases or a new field, or are no longer expected to fail, are not listed. Each restored check passed five runs of five at 8ca83078, on three cores of a heavily loaded host.

| Test | Verdict |
| --- | --- |
| `dead-link-after-blackout.py` | **Lost** its limit: 20 s became 60 s, with no reason given. **Restored.** The pool resumed after 8.7 to 15.7 s. The new wait for three seats is justified, as the fault presumes them. |
| `notices-to-newcomers-lose-job.py` | **Lost** the launcher that lives through the second notices, which it had when it failed for an unknown cause. **Restored** for the old case. |
| `child-loses-lines-on-a-full-disk.py` | It has more writers, but **lost** the case where the job's own directory is on the full disk. **Restored.** |
| `command-races-write-with-id.py` | **Lost** the `WAIT` without an `ID`. **Restored.** |
| `reader-of-shm-file-stays-stale.py`, `shares_memory.c` | It has more ways, but **lost** the file that is removed while it is mapped. **Restored.** |
| `removed-file-is-split.py`, `removed-name-still-counts-as-link.py` | **Lost** the rank that has the file open only to read. Both old plans are **restored.** |
| `scripts-kill-misses-program.py` | It demands the code too, but **lost** the script that ends without `wait`. **Restored.** The program slept for 30 s instead of 3, so a late kill passed. **Restored** too; eight runs passed. |
| `ctrl-c-after-auto-restart-leaves-job.py`, `ctrl-c-between-launchers.sh` | **Justified:** the old job could give up before the signal, which now lands at the `exec` every time. It **lost** a little: no signal comes between the notice and the `exec`, and the restart could take 60 s instead of 25. The limit is **restored;** each passed eight runs. |
| `unused-memory-is-saved.py` | **Justified:** the first checkpoint may rightly have the live field. The bound is the same. It **lost** a little, as scratch that went within two more checkpoints passed. They now count from the first step, so the one that is judged is the first that is sure to begin after that. |
| `command-calls-interrupted.py`, `command-calls-amid-signals.sh` | The first is **as strict.** The storm has the same command, which now gets the library back, so it no longer tests one that lacks it. |
| `slurm-agent-keeps-ended-pool.py` | **As strict.** The new wait ends at once if the pool answered as the agent began. |
| `checker.py`, `history.py`, `file_runs.py`, `child-finds-its-own-removal.py` | **As strict.** On a named pool a refused replay has code 69 instead of 1, by T4. Each cause still has a single code. |
| `static-child-is-seen.py`, `restart-in-copy-knows-its-files.py`, `waits_in_threads.c`, `second-run-sets-mode-again.py` | **Stricter.** Each keeps its cases, and demands more. |
| `file_plans.py` | **Stricter:** the calls that were left out for V64 and V65 are back. Old seeds give other plans. |
| The simulator's checker of progress | **Stricter:** `Scenario::large` is back at 30 s. |
| The unit test in `config_file.rs` | **Justified.** The old one was wrong: in a run, MPICH cut `x#y` to `x`. |
| The golden files of format 5 | **Justified** only while that format is unreleased. Nothing checks any longer that the logs of 1c47e1a8 fold to the same states. |

`attach-trusts-forged-records.py` was judged by reading. **The old test was wrong** since A103: it demanded that a link be removed, which a copy by `O_TMPFILE` never touches. Its verdict is as strict.
Its control now sees the original being read. It **lost** the named draft, which is used only where `O_TMPFILE` fails. That is **restored** by `attach-copies-through-a-link.sh`.

`event_loop.py` was judged likewise. **The old test was wrong:** one rank could enter the barrier while the other finalized. The new one is **as strict.** The old failed 6 of 183 runs, and the new none of 300.

## Since 94dbe78d

Those who tested the fixes judged the changed tests, mostly by reading, and found each **as strict** or stricter.
`scripts-lock-is-dropped.py` rightly expects code 1 for a script that waits, but does not check the reason.
