# What is ambiguous is declared

## The problem

[M5](bugs/m5-wrong-files.md), [M47](bugs/m47-shared-name-with-a-zero.md), [M32](bugs/m32-two-jobs-share-shm.md) and [X643](bugs/x643-system-v-memory.md) each have two programs that make the same calls and need different answers.
Every guess that mended one broke the other, with code 0. So the user says which is meant, and a job that meets the question without an answer stops.
[X111](bugs/x111-later-hidden-file-in-home.md) and [L17](bugs/l17-nobody-fences.md) are risks that cannot be removed, and now take consent.

## What stock MPICH does

Four ranks on one computer, as 1, 2 or 4 nodes (`MPIR_CVAR_NUM_CLIQUES`) with a temporary folder each. All call `MPI_Comm_split_type`. The last four programs are in `tests/bugs/process/node_scratch.c`.

| Program | MPICH on 1, 2, 4 nodes | No option | `--tmp rank` |
| --- | --- | --- | --- |
| Each node's first rank appends a byte; the size | 1, 1, 1 | stops | 1 |
| Every rank does | 4, 2, 1 | stops | 1 |
| All write their rank at the start of `f.0` | 3, 2, 0 | 0 | 0 |
| All truncate `scratch.0` (`probed`) | 16, 14, 10 | 10 | 10 |
| All append to it (`appended`) | 40, 20, 10 | 10, code 1 | 10 |
| All make it exclusively (`elected`) | 1, 2, 4 | 4, code 1 | 4 |
| `mkdir` by the rank on the node (`folder`) | 10, 10, 10 | 10 | 10 |

So where the old guesses give each rank a file, the result is MPICH's with a node for each. That was first called a limit. The guesses have [since been deleted](bugs/m47-shared-name-with-a-zero.md#the-guess-is-deleted).
With four nodes and one folder, MPICH gave the first program 4: there too a rank finds what another node's has written. And when a shell appended to the file of a job under MPICH, that printed 2 for 1.

## Without an option

The launcher notes each rank's first write to a temporary name (`files/src/service/second_writers.rs`). It judges writes, not opens, since Fortran opens its inputs for update; and real paths, since links lead to `/tmp`.
Ranks tell it, without waiting, what the program has learnt of its node. Two ranks that were told one host name, or nothing, may be on one node for all they know, so they share.

- **Parts or appends.** Ranks that write their parts in turn each begin at the file's end, and so does Fortran's `position='append'`. The only difference is whether the program has asked for the size, so that decides.
  Fortran always asks, so its parts may stop needlessly. To let both pass would have left M5 open for Fortran.
- **Commands and scripts** now always have the supervisor that an archive gave them. An open for update counts if the file's time has moved when the rank gets the result.
  `inotify` does not say who wrote, and a preloaded library misses static programs.
- **Other jobs.** A job locks each temporary name that it has written, as it did in `/dev/shm`. `keep-locks` keeps those locks without a launcher, so each job has a byte of its own for a name, and no launcher meets its forerunner's.

**Cost.** A process for each running command or script, a wait for each call of theirs that changes a file, and [L112](bugs/l112-command-calls-interrupted.md) without an archive too. Only `--tmp` with `--allow-ipc` spares that.
On a host with three times as much load as cores, `system("true")` took 26 to 38 ms, against 27 to 32 before, and a shell's `: > f` 68 to 147 µs, against 27 to 42.
The supervisor first took two of the launcher's descriptors, which brought [M790](bugs/m790-filters-use-up-descriptors.md) back; its thread now has a table of its own.
The kernel searches the locks in a list, so a job that keeps tens of thousands of temporary files should take `--tmp rank`. A common log in `/tmp` needs `--tmp shared` once its writers have asked for their node.
Ranks' children are [judged too](seccomp-filter.md#attacked).

## `--tmp rank`

Each rank's folders are plain folders at the launcher (`files/src/service/rank_folders.rs`), so `attach` and the undo log need nothing new. Sandboxes mount them in place, after all covers (`sandbox/src/temporary.rs`).

Rejected without a trial: an overlay over the real `/tmp`, which would have shown ranks its files. The launcher would write its upper layer while a script has it mounted, which the kernel leaves undefined.
And translating paths in the rank, which cannot see that a link in the job's directory leads to `/tmp`.

## System V objects

Namespaces had [failed twice](bugs/x643-system-v-memory.md), since they turn another's key into a new, empty object without a word. Now the supervisors that ranks and commands have anyway judge these calls (`sandbox/src/system_v.rs`).
They carry out each `get` themselves, first with `IPC_EXCL`, which tells whether the job has made the object. Any other id that exists stops the job and names `--allow-ipc`. So both programs that the namespaces spoilt are right or loud.

The ids are kept in the agent's and the launcher's memory. Locks on `/dev/shm` would have joined those two, but a job can take such locks itself; and only segments name their maker.

**Cost.** Without the option each such call waits for the supervisor, and fails once the agent or launcher is gone. `shm_cpid` is the supervisor's.

## Attacked

Ten Python programs that use temporary names or System V objects ran under MPICH, f0bf633c and this rule. None gave a wrong answer. An election by `mkdir` after `MPI_Comm_split_type` has one winner, as under MPICH on two nodes that share the folder.
Four that used to work now stop, and name their option: a cache that each rank renames into place, a stamp that each one's command touches, a common SQLite file, and a command that removes its rank's segment.
A rank's `semctl` under a timer failed with `EINTR`, which is [mended](bugs/l112-command-calls-interrupted.md).

MPICH's results for `probed`, `appended` and `elected` on one and four nodes were found again (M47). And of two jobs under MPICH, the first found the byte that the second's child had appended to its temporary file (M32).
