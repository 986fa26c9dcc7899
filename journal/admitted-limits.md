# What became of the limits that were admitted before

At dcc7773 the journal and the documents admitted 59 defects and limits, and an outside review suspected more by reading. Somebody who wrote none of the code
judged each at dc71865. A number without "open" is the [bug](bugs/README.md) whose fix covers it, going by that note, its test and the code. Those numbered from 40 were found open here,
and each was reproduced. Many have been fixed since: the [known issues](../docs/known-issues/README.md) say which are open now.

| # | What | Verdict |
| --- | --- | --- |
| 1 | No progress, and `running` | Fixed: H4, H5, H6 |
| 2, 5, 14, 15, 33 | Halts with all three disks back | Fixed: H1, H2 |
| 3 | A wait for copies for good | Fixed: S3 |
| 4, 31, 32 | A holder that was given up no longer counts | Fixed: S10 |
| 6 | The launcher leaves as the last machine returns | Fixed: H3 |
| 7, 8 | A power cut, and both holders come back empty | **Open**: S11. The check that does this is right, and met it again |
| 9 | Ranks are named that were not lost | Fixed for the error: H12. **Open** for the pause: H42 |
| 10, 20 | The order of `caught_up`; an agent's memory | Fixed: H12 |
| 11 | A rank replays if its destination dies just after the handover | No bug: its only process was on the lost machine |
| 12, 13, 24 | SIGHUP to frozen agents; 104 s without a save; runs at scale that went away | Never seen again, so not judged. The kernel sends SIGHUP to a stopped, orphaned group. A save that fails is now reported (H6) |
| 16, 35 | Old disks end the job | Fixed: S13 |
| 17 | Three images of a rank | Fixed: H8 |
| 18 | Paused for good, though a library is back | Fixed: S12 |
| 19 | A holder's folder is emptied | Fixed: S8 |
| 21 | A restored owner is asked too early | No bug: R11 |
| 22 | A long log arrives in memory | Fixed: H9 |
| 23, 40 | Healthy machines are given up; a pause comes within 15 s | No bug: silence cannot be told from death, and P6 allows that time. Standstills of our own are H9 |
| 25 | A replay with threads waits for ever | The hang is fixed: M17. The job is lost instead; **open**: R42 |
| 26 | A fetch after `MPI_Win_start` hangs | Fixed: M2 |
| 27 | MPICH's tests | No bug: erroneous programs, and slow ones |
| 28 | A full quota has a seat wiped | Fixed: a seat waits until a trial write succeeds (`seat/mending.rs`), and H7 moves it. No test has a quota |
| 29 | `check` excuses wildcards | Narrowed; **open**: H10 |
| 30 | Fixes that no script guards | No defect is known there |
| 34 | A job that syncs needs the rank's own disk | No bug: determinants may then be gone, and P17 allows the halt |
| 36 | A local pool's halt, or ten kills, end the job | Fixed: S1, S13 |
| 37 | No disk has room; fewer than three machines | No bug: there is nowhere to put a copy, and nothing is called saved (P20, P54) |
| 38 | Cached messages of a replaced process | No bug: they were accepted before the fence |
| 39, 51 | Differences that a replay misses | Logs on disk are fixed. **Open** for processors and modules: R12 |
| 41 | Rolled-back coordinators | R9 is fixed. Narrowed; **open**: R6, R10, S5 |
| 42 | Two seats need each other; etcd is not relayed | The first is what a majority means. **Open** for drains: H40 |
| 43 | A power cut at the launcher | Fixed: L1 |
| 44, 45 | `attach`: 4 KiB twice, late writes, scripts | **Open**: L14, L17. Repeating a command takes `--force`. Standard input is **open** too: L41 |
| 46 | Locks; mappings; calls that bypass libc; changes from outside | **Open**: M11, M40, R41. No promise covers changes from outside the job |
| 47 | Children; files from before joining | **Open**: M12, M13, R41, S40 |
| 48 | Other threads' clocks, `rdtsc`, thread ids | No bug if they reach the output: the program is not deterministic (P27). Otherwise fixed: M8 |
| 49 | The launcher's disk refuses | Narrowed; **open**: L4 |
| 50 | Signals, locks, `madvise`, old thread ids, `EINTR` | Fixed: M6, M7, M11, M14. **Open** for mutexes: M43. Linux gives that `EINTR` after any stop. Lost `madvise` settings were not tried |
| 52 | Code that is loaded later | `dlopen` is narrowed: M13. **Open** for a script's program: R40 |
| 53 | What `restart` repeats or cannot undo | Stdout is narrowed: L11. **Open** for commands: L40. A swap of folders is said, and the restart refused. See also L42 |
| 54 | Eager sends, the order of sums, shared windows | No bug: MPI allows them |
| 55 | A hostile archive | Narrowed by X5; **open**: X15 |
| 56 | Keys, the environment, `.bash_login`, the network | Keys are fixed: X6. Ranks need the environment and commands the network. The login file is fixed: X40 |
| 57 | Later private files; other data folders; old kernels | **Open**: X41, X19. A kernel's lack is said |
| 58 | `--plain-bulk`, `--metrics`, a site's etcd | No bug: each is the user's choice. X7 bounds the port |
| 59 | The canary and Python's seeds | Children are fixed: X14. **Open**: X42 |

## Suspected by reading, or seen without a script

| What | Verdict |
| --- | --- |
| Atomic mode's lock under `--wdir`; an independent write before a collective one; names of types and windows, and `MPI_Cart_sub`, for Open MPI | Fixed: M1, M10, M18 |
| Open MPI's extensions and `MPI_LOGICAL1` | No bug: what is unsupported is refused |
| A wait for room holds the library | Fixed for sends; **open** in a collective: M16 |
| Any early end leaves an old writer unfenced | Narrowed by R5; **open**: L17 |
| Damage in an owed log; SIGBUS from a spill file | Fixed: R4 |
| A crash loses the last output | Fixed: L16 |
| A thread's file call waits for the MPI thread | Fixed: M44 |
| No repairs in other pauses and halts; SIGTERM to the last copies; kills in a paused job | Fixed: S2, S7, S1. **Open**: S16, and S2 without a majority |
| Other jobs' ranks are reckoned at this job's size; `EIO` on a parcel; a holder with a shorter log | Fixed: S9, S8, S3 |
| Nothing times a fetch or a roll call; `suspend` does nothing; `check` excuses polls | Fixed: H5, H6, H11, H10 |
| A failed sync ends the job; no sync at the end without records; removed files on other file systems | Fixed: L4, L2, L5 |
| Sets after `attach`, commands' files and mounts are not synced | Fixed: L6, L8 |
| The launcher's records have no checksums | Narrowed; **open**: L10 |
| Two `attach` commands at once give 138 | **Open**: H41 |
| Two agents with one name and disk displace each other | No promise covers that, and the job goes on |
| Names in notices, `wait_for` and `__pycache__` stop a replay; a linked directory does; MPI-IO deadlocks with `write` | Fixed: M8, M5, M9 |
| A snapshot's signal cuts another thread's write; `mremap` and `mprotect` of a mapping | Fixed: R7, M7 |
| A thread that waits for stdin holds up MPI | Fixed: M20 |
| A log from before joining voids a checkpoint | **Open**: S40 |
| `freopen`, `openat`, `linkat`, `umask` and the like | **Open**: M41 |
| `setenv`, a child's stdin, `execv` | **Open**: M42 |
| `OMP_PROC_BIND` after a move | **Open**, by reading only: M43 |
| `tmpfile` without `O_TMPFILE` | **Open**: R43 |
| `LD_AUDIT`; further links in the undo log; forged undo folders; keys at a restart; records deeper down; a planted `staged/` | Fixed: X3, X5, X6, X12, X11. **Open** on another computer: X15 |
| The secret in user data | **Open**: X18 |
| etcd's certificate lets a stranger test guesses of the secret | No bug with a random secret, which the documents ask for |
