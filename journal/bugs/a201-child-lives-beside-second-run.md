# A201: a lost child wrote beside its own second run

**How it showed.** In one run of the suite, `woken-child-appends-to-result.py` found its line twice, with code 0. It had passed in the runs before.

**Cause.** The test was right. It kills an agent, whose rank dies with it, but whose rank's child does not. That child had the result open to append, and the second run emptied the same inode.
Mostly the old child wrote before that, and its line was cut off with the rest. That once it wrote afterwards.

The guard lets a rank's last act write a file anew although the first run may live, on the guess that both put the same bytes in the same places.
[Silent writers](../silent-writers.md) were fenced for the next job and at the job's end, but not for the job's own next writer. With the order forced, the guess failed in four ways, each with code 0, on named and local pools:

| The child | Result before | Now |
| --- | --- | --- |
| empties a file and appends | the line twice | A copy takes the file's place before the second run's open. |
| opens a counter for update | 2 for 1 | Likewise, and the old file is kept. |
| writes a time or an id to its rank's open file | the first run's bytes over the second's | Likewise, before the file is lent again. |
| opens its file only after its agent's death | the line twice | That open fails. |

The last row also lost data. `make rescue-check` failed on 2 of 109 seeds, both with children on a local pool, whose agents die with the launcher. A child could then change a file behind the undo log's back.
There `restart` refused for good, for a change that the log lacked. With the order forced it ended with 0, and one old file was overwritten and another gone.

**Fix.** The rule for other jobs now holds within the job too: the writer that comes next makes the copy.

- Every open that empties or updates a file, by a rank, command or child, is held against the outputs of the job's lost children (`files/src/service/silent_writers/lost_children.rs`).
- The launcher of a local pool keeps no such list. So a second run tells of its opens (`rank_supervisor/second_opens.rs`), and the launcher looks in `/proc` for an earlier tree of that rank.
- A rank asks for the copy before it lends a file to a second run, and records the copy's inode for a third. Without a copy, the job stops if that run writes.
- The relay let a dead agent's children do anything, for the sake of those that outlive their job ([X310](x310-child-outlives-agent.md)). It now refuses their changes with `ESTALE` if their rank had not exited.
- Otherwise their work may count, so it goes on. But the relay first leaves a mark beside the undo logs, as a command's supervisor does, and `restart` then needs `--force`.

If no copy is safe, an open that empties the file stops the job with code 1. That is so if the file has several names, or if a live child or command may have it open too.
A file that is opened for update may be a Fortran input, which all ranks' children share. It stays in place then, and the job stops only if it is written during the second run.

| Rejected | Why |
| --- | --- |
| The relay kills the tree when its agent dies | It does nothing for a machine that is paused or cut off. |
| Copy every listed file at the loss | The guard tells changes by files' times, so each Fortran input would stop its second run. |
| A local pool's launcher hears of every file that a child makes | Each would cost a round trip and a checkpoint, in jobs that lose nothing. |

**Tests.** `tests/bugs/process/child-lives-beside-second-run.py`, the same `-locally.sh`, `child-lives-beside-uncopied-file.sh`, `orphan-escapes-undo-log.py` and `left-child-escapes-undo-log.sh`. They step each run by signals, so no timing decides.
`fenced-result-leaves-no-list.py` tests the copy at a job's end, which its old program no longer needs. Now only its first run opens the file, and it demands the same.

**Cost.** Nothing until a child runs again. Then a round trip and a search of `/proc` for each file that it opens again, and a copy of each that the first run may have.

**Limits.** A log in append mode stays in place, since others may append there too. The job stops if the second run appends while the first may live.
But a first run may add a line that the second does not, such as its complaint that its rank is gone. A new launcher does not watch the files that the last could not copy. None of this has run on NFS.

**Checked again** by reading, and by 30 runs of `woken-child-appends-to-result.py` on crowded cores. No line came twice. The reading found a needless stop, [R402](r402-exiting-child-bars-copy.md).
