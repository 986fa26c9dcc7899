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

## Limits that stock MPICH shares, and the queue of tests

| Test | Verdict |
| --- | --- |
| `f08-component.py` | **Justified** (B18): it shows stock MPICH losing the same receive, and demands that the manual's way works. |
| `f08-start-of-extended-type.py` | **Justified** (B21): it takes the right bytes, or a failure that names the way out before anything is printed. |
| `open-mpi-partial-read.py` | **Stricter:** it adds writes and the shared pointer. Open MPI 5.0.11 prints its line. |
| `line-precedes-data.py`, `views.c`, `views.py` | **Justified** (V2): stock MPICH comes short on two mounts with a write-back cache, and closed or synced writes must be whole under both. The ways that left `views.c` had no other user. A child that is told by shared memory is not run; it reads as any program on its node does. |
| `watched-mapping-stays-stale.py` | **Justified** (M40, M473). It has no writer outside the job. By hand, on `bindfs`, stock MPICH missed such a write after a message too. It saw it at the next `open`, and Holdfast only once the mount's cached times had lapsed. |
| `orphaned-command-shares-tmp.py` | **Justified** (M32). The command now calls `setsid`, by which it also outlives stock `mpiexec`. |
| The unit test in `mpiexec/src/options.rs` | **As strict.** Its second program needs `-n`, as under Open MPI. |
| `caught-signal-ends-job.py` | **As strict.** It only waits for the new process. If that has left before the signal, code 0 is still demanded, and a whole run follows on a new pool. |
| `simulate.sh`, `tests/src/programs.rs` | **As strict.** They share a build and the oracle's answers within one run. |

The queue finds every script, crate binary, suite and documentation test that `make test` ran at da218ec9, but for three scripts that went with direct writes. That was judged by their headers and by reading.
The cheaper passes over `/proc` were read too, and cover the same folders in the same namespaces.

## What is not recorded

These were judged by reading.

| Test | Verdict |
| --- | --- |
| `replay-repeats-shared-stores.py`, `inotify-is-not-replayed.py`, `constructors-socket-differs-in-replay.py`, `second-libc-is-unprotected.py` | **Justified.** Each now accepts a stop, but only with code 1, its cause, and no output from after the loss. Limits and workloads are the same, and the last has one more case. |
| `replay-meets-raw-files.py` | **Justified.** An undeclared log must now stop the job with one line, where it had two. The declared one must still go on. |
| `second_look.py` | **As strict.** Only a new case gets the added file. |
| `table-in-var-differs-after-move.py` | **Unchanged,** but weak now that it holds: it passes on any code but 0, and does not look for the pause or the file's name. |

## The tracer

| Test | Verdict |
| --- | --- |
| `checkpoint-cuts-wait-just-begun.py` | **As strict.** Only its new way, without `ptrace`, accepts a named stop. |
| `command-calls-amid-signals.sh` | It now needs idle cores, with the same limit and workload. A tenth of that took 7 to 20 s on shared cores, and 10 to 19 s at da218ec9, when each script had its cores nearly to itself. The whole took 92 and 121 s on a loaded host, and 85 s at da218ec9, so its limit of 120 s is near. |

## The tests that proofs for `attach` changed

| Test | Verdict |
| --- | --- |
| `attach-cuts-others-appends.py` | It accepts a named refusal that A1 allows, since another program has appended to the file. The final checks are the same, and also hold after `--force`. It **lost** any bound: a system that refused at each turn passed. **Restored** in part: at most 5 of its 20 kills may lead to one. |
| `rescues.py`, the cause "was making" | **Justified.** The stranger does change that folder, the refusal is named, and the files must be unchanged. Seeds without power cuts still allow none. |
| `rescues.py`, code 1 | **Justified,** and seed 6 had shown the old test to be wrong: it let a stranger's lines leave the log for a copy with code 0, which is L40. Code 1 passes only if the named copy has such lines, and no byte may go. Seeds, timing and workload are the same. |
| `handover/tests.rs` | The old tables could not tell a kill from a power cut. Each old row is kept under the fault that can leave it, and a refusal must change nothing. It **lost** two rows for a kill, where another program has cut the file. They are **restored,** as refusals. Zeros over a made write now stay after a kill, which is right: only another program can have put them there. |

## Commands' descriptors and limits

| Test | Verdict |
| --- | --- |
| `attach-changes-commands-file-limit.py` | **Justified.** The old one demanded that a lowered hard limit be raised again, which the kernel refuses without `CAP_SYS_RESOURCE`. The new one keeps that workload, and accepts only a named refusal with the command not run. For soft limits it is **stricter.** |
| `late-output-spoils-rewritten-file.py` | **Justified.** The old one demanded late output on stdout, where MPICH never puts it. The new one demands MPICH's code, files and stdout. |
| `script-lacks-rest-of-pipe.py` | **Stricter,** by two cases. |

## The end of direct writes

| Test | Verdict |
| --- | --- |
| `fence-copy-loses-old-data.py` | **Lost** by its deletion, since a silent child's fence makes the same copy. **Restored** with such a child, but not yet seen to fail. |
| `direct_writes.rs`, `stale-writer-stops-before-write.py`, `bulk-by-launcher`, and the controls without direct writes | **Justified:** they tested only what is deleted, or now equal another case. |
| `rank-has-no-descriptor-of-output.py` | **Stricter:** no value of the variable gives a descriptor. |
| The replaced rank in `takeover.rs` | **Justified,** by reading. It still wakes the rank, and compares the files. |

## The rest since da218ec9

This covers up to ee0346c6, by reading.

| Test | Verdict |
| --- | --- |
| `lookups-under-tools-replay.py` | **Lost** its case under Valgrind, where a replay stops (I223). The test was not wrong. `valgrind-bars-replay.py` is expected to fail but makes no lookup, so nothing tested lookups under Valgrind. The case is **restored** with its checks, and with Valgrind's temporary files in a folder that counts as its machine's. |
| `command-calls-amid-signals.sh` | **Not justified.** Its limit and workload are the same, but it now has the whole machine, where at da218ec9 it ran beside other scripts. It took 85 s then, and 92 and 121 s since, on a loaded host. A slowdown has not been ruled out. |
| `user-lookup-loses-job.py` | **Justified** for the replay, which read a file of `/var/cache` that differs, as R12 now forbids. It **lost** the restore of a rank that has such a file open, since nscd's is exempt from the comparison. |
| The tests of priorities in `blob_store.rs` | **Justified,** as `give_way` and `press` are gone. A held pull still outlasts its patience, now at both ends. They **lost** a little: none has a restore pass a server that holds others back, and the pull that passes four others has 60 s instead of 10, which is **not justified.** A plain repair no longer goes first, by design. |
| The simulator's links | **Justified,** but another model: links are shared by priority and not in order of arrival, and a cancelled transfer frees its link. Rates and seeds are the same, but those of `Scenario::large` give other runs. The mark for kept output is **stricter.** |
| `TOO_RARE` in `seeds.rs` | **Justified.** The mark is new, and `notices.rs` demands the decree that only it leads to. |
| `proxy.rs` | **The old proxy was wrong:** it closed both directions at a half-close, which no network does. Its faults are the same. |
| The harnesses that parse `status` | **As strict.** They take the answers that had code 0 before T101, and drop the one that had code 1. They no longer notice a wrong code. |
| `three-images.py`, and the other scripts that now need idle cores | **As strict.** They had their cores nearly to themselves at da218ec9. The first still looks for own copies without waiting for them. |
| `pools-end-drops-output.py` | **The old test was wrong:** it could end the launcher amid the rank's `fclose`, which rightly waits for one. Its checks are the same. |
| `constructors-files-named-by-pid-collide.py` | **Justified.** It awaited two equal ids, which `getpid` no longer gives, so it now asks the kernel. No rank may read another's data, as before. |
| `first-run-of-any-program-takes-input.py` | **Justified.** Only the way with `child`, which was expected to fail, accepts a named stop without output. It **lost** a little: both ways now start a child first. |
| `thread-aborts-after-exec.py` | **As strict.** The thread is now stopped before it can abort, so the old wait could not end. One that is not stopped still crashes the job. |
| `attach-changes-commands-file-limit.py`, 09ddff83 | **Stricter,** by a limit that the script has raised. |
| `thread-stores-after-exec.py`, `command-lacks-wrappers-input.py`, `constructors-clock-is-not-replayed.py`, `wrappers-null-reads-jobs-input.py`, `upgrade-keeps-*.py` | **Stricter.** Each keeps its cases, and adds some. |

## Since ab7a58b1

This covers up to 4327a381, by reading.

| Test | Verdict |
| --- | --- |
| `Scenario::notices` | **Lost** a fifth of its 60 runs with logs, whose seeds now draw `Protect::Global`. They are **restored,** and those that draw it run as well. |
| `undo-folder-loses-the-job.py` | **The old test was wrong:** if the folder went while old lines were repeated, the launcher left with a message, as it does at da218ec9, and the wait ran out. The fault now comes later, and its checks are the same. It **lost** that earlier moment, which it met only by chance. |
| `last-output-outlives-agent.py` | **As strict.** Other machines now keep copies, so it removes those too before it makes the same checks. |
| `inotify-is-deaf-elsewhere.py` | **Justified.** The watch is no longer refused, so it demands a named stop without output. A missed event with code 0 fails as before. |
| `command-seeks-beside-child.py` | **Justified.** It was expected to fail. Its one case now accepts a named stop in place of the right log, and five are new. |
| `lock`, in `command-shares-ranks-descriptors.py` | **The old case was wrong:** its background process held the lock until it had closed its own copy. A copy that Holdfast keeps still fails it. |
| `cut-off-launcher-writes-on.py` | **As strict.** It injects the same error into the call that the launcher now makes, too. |
| `lookups-under-tools-replay.py`, the pull that passes four others in `blob_store.rs` | **Restored,** with the old checks and the limit of 10 s. |
| The older etcd in `cold_start.rs` | **The old test was wrong:** a late seat rightly waited for a roster that never came. All three now resume before they get one. Other tests there still resume with a roster. |
| `etcdctl` in the cluster log's tests | **Justified.** A question is asked again for up to 60 s, where one slow answer failed the test, or passed as an empty list. They no longer notice one slow answer. The stranger is still asked once. |
| `cut-host-is-last-copy.py`, `io-thread-*.sh`, `vouch-ahead.py`, and the timed stage of the queue | **As strict.** They get idle cores, as the scripts nearly had at da218ec9. No limit, workload or seed differs. |

## With the queue of jobs

By reading.

| Test | Verdict |
| --- | --- |
| The harnesses that set `HOLDFAST_OVERSUBSCRIBE`, and `elasticity.rs` | **As strict.** Their jobs overlap as before. So those scripts do not exercise the default, which queues. |
| `restart-ignores-release-of-one-format.py` | **Justified.** An archive now has its own release, so that is removed first. The checks are the same. |
| `stored_format.rs` | **Justified** by the new rule that no upgrade folds an earlier job's entries. It **lost** the comparison of folds for formats 2 to 6: their logs need only decode to the last byte, so fields of one type could change places unseen. |
| The marks that `seeds.rs` leaves out | **As strict.** All four are new, and `bursts.rs`, `queue.rs` and `large_pools.rs` demand them. |
| The unit tests of compression, `idle_time.rs` and `plan` | **Justified.** They follow new costs, a longer list and another model. `plan`'s risk is now checked at exact values, but no longer at 0 and 1. |
| The unit tests of the archive, `sealing.rs` and `accounting.rs` | **As strict.** They have moved, or follow a new argument or part. |
| `monitoring.rs`, `metadata.py`, `checking.rs`, `halos.c`, `flood.c`, `ticker.c`, `planted.rs`, `upgrade-refuses-ended-job.py` | **Stricter,** or the same. Each keeps its cases and their workload. |

## A restart awaits the lines that it cuts

This covers 9fa4e480, by reading.

| Test | Verdict |
| --- | --- |
| `restart-beside-old-command.py`, `restart-cuts-others-appends.py` | **Justified** by the fix of L40, though the old tests were not wrong. Each has a command whose second run leaves out what the first appended, and that now ends with 1 by design. They demand that code and the file's name, and compare the same contents, with the same faults and limits. They **lost** the check of code 0. And since only one file is named, the second would not notice a needless complaint about another. |

## From 70a007a3 to be9c8399

This also covers 77cff03e. All is by reading.

| Test | Verdict |
| --- | --- |
| `counts.rs`: `a_timed_step_of_a_large_job` | **Weaker, though unchanged.** Its clocks may now tick, which saves the syncs and writes that it bounds. So a dearer exact reading could pass. It should pass `--exact-clocks`. |
| `launcher-leaves-as-the-halt-ends.py` | **As strict in what it asserts.** Its ring reads a clock at each step, so a slow disk may make that tick, and it then has fewer records. `--exact-clocks` would fix its workload. |
| The other tests that sync | **As strict.** `stopwatches.c` reads each clock thousands of times between messages, which keeps it exact. The programs of `usual-order.py` and `short-log-leaves-replay-waiting.py` read none, that of `slow-thread-halts-replay.py` has threads, and the rest have wildcards. |
| The two marks that went to `TOO_RARE` | **Looser.** Both were there before, but only generations in memory reach them, which the usual seeds lack. No test demands that a generation waits for room, or that a parked rank's journal is cut. Each needs a scenario. |
| The other marks that `seeds.rs` leaves out | **As strict.** `in_memory.rs`, `placement.rs` and `stragglers.rs` demand each of them. |
| "a generation has lost all of its ranks" (77cff03e) | **As strict for that branch,** which the large seeds must now reach under the same checker. It is no longer demanded with the usual seeds' programs and faults, and the commit does not say which change took it from those. |
| The model in `host/wing.rs` | **Justified.** An agent reports a load only if its log is still open (`handle_loaded`). The model drops **somewhat more**: with logs on disk, also a queued report of an ordinary write to the closed log. Scenarios without such a disk keep those. |
| `many_ranks.rs` | **Justified, and stricter.** The old test asserted that a folder's new files are synced one by one, which has changed by design. The new one cuts after each of three files, still demands no `--force`, and adds six cases that must be refused. |
| The unit tests of `child_starts.rs` | **As strict.** They have the same cases and expectations, with new arguments. A third is new. |
| The unit tests of `accounting.rs` and `idle_meter.rs` | **As strict.** They follow a new part and a new argument. |
| `system/in_memory.rs`, which gained `--no-balancing` | **Justified.** It is new since 70a007a3, and its faults need pairs of ranks that stay together. So it has no loan amid a deferred replay. |
| `checker.py`, `history.py` | **Stricter,** or the same. They follow a parked rank's processes, and one that is unparked may repeat no round. An interval is replaced only if the caller names one. |
| The simulator's `in_memory.rs`; the scripts of V210 to V212; the two `upgrade-keeps-*` scripts | **Stricter:** 200 seeds for 60, no longer expected to fail, and format 7 too. |
| `operations/lab.py`, `proxy.rs`, `tests/src` | **The same** by default. They have only new options and events. |

The simulator's scenarios take no rest between generations unless they ask for it, while real jobs with `--checkpoint-every` do. One test of 300 seeds covers that.

The first two now pass `--exact-clocks`, which gives them their old workloads. The two marks still have no scenario.

## After dcca5e22

All is by reading. [The reasons](rare-failures.md) are those of whoever made the changes.

| Test | Verdict |
| --- | --- |
| Six scripts of E1, whose rank now calls `getpid` before its cue | **As strict.** That call waits for the launcher, as the manual says, so the old ones could hang by their own doing. |
| Six scripts of `attach`, which wait for the cue's whole line | **As strict.** They no longer take a launcher away amid a line, which was never their subject. |
| `own-restart-file.c`, `security/probe.c` | **As strict.** The first now is what its test assumes, a rank that cannot be saved. The second prints the same lines. |
| The harnesses and scripts that list processes or parcels which may vanish | **As strict,** but that `blocked-stdout-says-running.py` counts a parcel as empty if it is renamed at that instant. It crashed then. |
| `cuts-amid-gaps.py`, `power-cut-after-rotation-voids-archive.py`, `unprotected-loss-drops-output.py`, `no-majority-repairs-nothing.py` | **The same assertions and limits, in milder conditions.** Each now has idle cores, so it no longer meets another script's load. |
| `fenced-result-leaves-no-list.py` | **As strict** for A109: the same assertion, and only the job's end can make the copy. The second run that rewrote the file is now in `child-lives-beside-second-run.py`. |
| `alarm-bars-deferred-replay.py` | **Stricter.** It has the same faults and limits, and is no longer expected to fail. |
| `lent-log-goes-wrong.py`, `epochs.rs`, `planted-links-in-options.py` | **As strict.** Each now waits for, or marks, the state that its unchanged assertion assumes. |
| `counts.rs`: the two tests of a checkpoint | **As strict,** and the old ones were wrong: they could pay for a generation that they did not count. One limit is halved. They **lost** the check of code 0, since the job is cancelled. |
| `seats-restart-beside-a-learner.py` | **As strict.** Idle cores make its fault likelier to land. |
| `orphan-escapes-undo-log.py` | **Stricter.** It has a second rank and a second case. |
| The simulator's `a_loss_before_the_first_save_has_the_first_generation_go_to_memory` | **Looser,** after a change by design: the second generation may be the one that is saved. It allows that even where no rank stood by the program's start. A new test demands that branch, and a save under each seed. It has since been tightened to allow the second only where a rank stood by, which has had no second reader. |
| `history.py`, `harness.py` | **As strict,** in the view of somebody who did not make the change. It consents to a halt only if it has itself destroyed the disk that is away, which it now also knows [if it has put back a predecessor's](promise-check.md#seed-703161). |
| The simulator's `every_promise_holds_under_faults_amid_a_batch` | **As strict, together with the new test beside it.** It is unchanged, but four of its seeds no longer reach their fault. The new one has the same seeds, faults, delay and checker, and demands that all five reach theirs. Its first loss comes 14 s sooner, so its batches **may carry shorter logs.** |

## Changes for the races that crowded cores showed

Each verdict is by somebody who did not make the change, from reading it.

| Test | Verdict |
| --- | --- |
| `planted-links.py`, `cold_start.rs` | **As strict.** The first waits for a set from after the planting. The second needs all three seats that it resumes. |
| `damaged-copy-blocks-the-good-one.py` | **As strict.** It makes a new pool only if its fault has missed, and never after a verdict. |
| The two tests that kill a launcher before `finish_historian` | **Weaker** as first changed, since any two copies were allowed. They now allow only those of one request, as the reader asked. |
| `computer-has-all-copies.py`, in place of its finder's script | **Stricter** on placement, but it destroyed no computer. It now does, and compares the output, as the reader asked. It does not use the Slurm template. |
| Scripts that have gained a lane, the disk or the machine | **The same assertions and limits, in milder conditions.** |
| `burst-needs-nobody.py`, `crashed-job-says-where.py`, the recipes | Their parts on [options that were held back](held-back.md) are gone. |
| `a_job_that_is_stopped_is_saved_from_memory_…` | **As strict.** It now stops its job by SIGTERM, since the command `stop` is gone, and demands code 85. |

## With format 9

Each verdict is by a model that did not make the change. *The release* is 8c2eb46b.

| Test | Verdict |
| --- | --- |
| `forwarded-sigterm-cuts-job-short.py` | **Stricter** in all. It was expected to fail, and waited for a restore that a dropped signal never causes. It keeps the demand for code 0 and complete output in six cases, all of which the release fails, and adds three in which the job's own signal must arrive. It runs one rank for two, and has **lost** the manual `--control`. The nested case waits only for the outer wrapper, so it could miss a fault now and then. |
| `lazy-plug-in.py` | **Stricter.** The old case is kept, and five are added. |
| `other-link-in-opt.py` | **Stricter.** A stopped job no longer passes. |
| `threads-clock-behind.py` | **Stricter.** The old case and limit are kept, and a thread that reads the clock is added. The manual control without a thread is gone. |
| `all-to-all-fakes-dead-links.py` | **Looser** on pings, with a patience of 5 s for 0.8 and a smaller exchange, and **stricter** on memory. Accepted: the release still fails it on both counts, and the old script held in one run of the new build. |
| `idle-streams-slow-the-job.py` | It has 300 ranks for 618, and compares processor time with a control's where it counted steps. **Accepted:** the release takes 11 times the control's, where 4 are allowed. |
| `fast-sender-stops-job-for-good.py`, removed | **Accepted.** `senders-keep-near.py` checks the cause more strictly, but no test now runs that program on small disks to its end. It was expected to fail, so no passing check is lost. |
| `spill-damage.c`, `spill-damage-later.c`, `spill-unreadable.c` | **As strict,** by reading. They use `MPI_Bsend` for `MPI_Send`, with the same bytes and assertions. That they had to change shows a cost: a sender to a rank that waits for a file now stalls for 15 s a lead. |
| `writes_after_polls.c`, `process/harness.py`, and five scripts' headers | **As strict.** The first two only gain a case and a parameter. |
| `a_short_message_climbs_from_16000_ranks_in_five_hops` | **Stricter,** after a change by design. It now demands three, and is named so. |
| `upgrade-keeps-archives.py`, `upgrade-keeps-data-folders.py` | **Stricter,** by reading. Formats 1 to 7 keep their checks, and format 8 is added. |
| The test of parents in `Tiers` (5d3b4df5) | **As strict.** `descend` became `descent`. |
| The test of an answer's silent break (3f71e4eb) | It keeps the second proxy open. The test is new with format 9, so **no check of the release is loosened.** |
| The simulator's test of the message cache (9ab384af) | **Looser** than its first version, which is also new with format 9. Moved ranks needed over 3/4 of the unmoved ones' deliveries in 20 seeds, and now need over half in 10. It now demands that there are some. |
| `split-temporary-file-stops-job.py` (Z2) | **As strict.** It gives its file the mode 0644, so that it is not filled, and checks its three stops as before. `child-fills-ranks-temporary-file.py` demands the right result of "up" and "open" at 0600. "down" and "harmless" at first no longer ran at 0600, and the reader put them back. |
| `idle-streams-slow-the-job.py` again (8e670a10) | **As strict,** by reading. It measures 20 steps for 6, against the same limit. |
| `ssend-behind-many.py`, `ahead.c`, `starts.c` | **As strict** as their first versions, which are also new with format 9. The first allows 100 ms a message for 125. |
| `stall-for-each-receiver.py` | It was expected to fail, so **no passing check is lost.** It now shows that non-blocking calls do not wait. No passing test guards the shorter stall of `MPI_Send` (654f6d48, a630fdbf). |
