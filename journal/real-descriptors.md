# A command gets its rank's real descriptors

## The problem

A command wrote to two pipes, and its rank printed their bytes afterwards. Each property of a file that this lacked became a bug: [V102](bugs/v102-command-misses-its-own-output.md),
[E42](bugs/e42-background-output-misses-log.md), [E44](bugs/e44-command-lacks-ranks-descriptors.md) and [E200](bugs/e200-commands-output-is-reordered.md). Each fix of the imitation brought the next
([E140](bugs/e140-late-output-spoils-rewritten-file.md), [E141](bugs/e141-late-stderr-goes-to-stdout.md)).

## The rule

A command gets a real open file description for each job file that an `exec` would keep, and the real pipe of a script or of another command. Output is captured only where the rank's descriptor is its machine's.

- The description is the script's own, if that waits, and else a new one at the rank's position. The answer to the command says where it has left each.
- While a process of the command lives, each read, write or seek of the rank first takes a turn at that description. A write at the end is an append through it, so no reader finds a gap, and the usual search for appends makes it once.
- The command's waiter has the descriptions too, and hands them to the next launcher. As it ends, it notes their positions.
- The job still waits for work that has a log as its stdout or stderr. The launcher looks for such a process in `/proc`, at the job's end.
- The undo log treats each writable file as a loan. A set waits for a command that has written through one. If a command leaves a log's size alone, that log's end is known again afterwards, so another program's appends are still told from the job's.

`command-shares-ranks-descriptors.py` compares 29 scripts with MPICH, on a local and a named pool.

## What was tried or rejected

| Option | Why not |
| --- | --- |
| Log the file as the command's own open | Plain `./model > log` with `system()` made `restart` need `--force`. |
| Append mode for the command, and for the rank from then on | It was the first draft. A tool that seeks in its stdout, or a rank that rewinds, would write to the wrong place, and it cannot serve a file that is open for update. |
| Tell from the position whether the last launcher has taken a turn | The first test with `attach` failed: the background had read exactly as many bytes as the rank wanted. Each turn that moves is now noted, without a sync. |
| A lock on the description, to learn when its last holder has gone | It would be in the way of the program's own locks. |
| Save every inherited file whole | A large history file would be copied once for each set. Beyond 16 MiB, the command's filter picks the calls that could change its old bytes, and the first on that file saves it all. |
| The launcher's own descriptor for an input | It is on a writable mount, so a command could change the mode of a file that the job may only read. Such a file is opened again on a read-only mount. |

## What it costs

While a command's process lives, each read and seek at a shared position waits for the launcher, as does the first of a run of writes at the end.
The launcher has a second descriptor for each file that a command has had. A restart needs `--force` if a later command has inherited a file that work from before the set still had open, and that work has ended since.

## Attacked

Ten ordinary job scripts in C, Fortran and Python ran on a named pool: undisturbed, through two kills and `attach`, and through `restart`. Twelve more tried what the rule had left out. The machine was heavily loaded, so times are rough.

| Found | Mend |
| --- | --- |
| 10,000 lines of a log beside `system("monitor &")` did not end in 60 s; they had taken 0.2 s. Each line took a turn, and so its append had a sync to itself. | Appends follow each other without a turn until the rank hears from the launcher. The launcher stops the job if it finds the position moved back meanwhile. |
| A waiter's note of the last offset was trusted after `attach`, although the rank might have appended since (from reading the code). | For a rank at the end, the note counts only if the file is older. |
| Such a monitor made every `restart` need `--force` once another command had run. | Work that has been cut short is named at the job's end anyway, so only work that has ended needs it. |
| A rank overwrote what the background had written to a descriptor that its script had locked, with code 0. | The rank shares that position through its script. |
| A rank and the background read the same bytes of a file without a name, with code 0. | The job stops. |
| A command's lock on an inherited descriptor was in its rank's way. It would lapse at `attach`. | The job stops. |
| A rank's seek was ignored in a log that a child and the background both had, with code 0. | The job stops. |
| A limit that the script had raised was cut by a later launcher, as were five others (from reading the code). | That launcher leaves, as for the launch's own. |

[E201](bugs/e201-corners-of-inherited-files.md) has three more that were mended later.

**Slower.** A rank reads 15 MB by stdio, on a named pool. These are seconds, of runs that alternated on a busy host, so they are rough.

| Source | da218ec9 | With the rule | Mend | After it |
| --- | --- | --- | --- | --- |
| A file beside a background command | 0.31, 0.31, 0.32 | 5.2, 5.9, 5.6 | A turn that finds the position where the rank has left it tells nothing, so the cache stays. That spares one of two round trips. | 3.0, 3.9, 2.6 |
| A named pipe ([E100](bugs/e100-script-reads-programs-input-again.md)) | 1.4, 1.1, 1.3 | 14.2, 15.7, 12.5 | A read puts no doubt on record, since the script ends with its launcher anyway. | 11.9, 14.0, 9.9 |
| The same, later | 5.3, 1.4 | 40.1, 13.9 | Nor does it search the table of mounts, which `strace` showed. | 12.9, 9.0 |

So both remain six to twelve times slower. Each 4 KiB is still a round trip, whose reply is synced. Only reading ahead would end that, and it bets that no other process reads there meanwhile.
A lost bet could be noticed, but would stop a job that is now right. Open the file with `"e"`, or use a pipe without a name, which takes 1 s.

**A lock that outlasted its script.** The case `lock` of `command-shares-ranks-descriptors.py` failed once on a crowded host. The case was itself a race: in `sleep 5 9>&- &` the new process closes the descriptor, perhaps after the script has gone on.
Under load stock MPICH failed it in 2 of 40 runs, and Holdfast in none of 120. The command now closes it before it forks. Reading found a second way: the supervisor, a `fork` of the launcher, closed its copies only after the launcher had stopped waiting for it.
It now does so first. Which of the two had struck is not known.
