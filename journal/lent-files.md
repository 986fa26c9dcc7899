# A child gets the real file that its rank has open

**The problem.** A child had a pipe in place of each job file that its rank had open for writing, and the rank passed the bytes on later ([M53](bugs/m53-child-and-open-files.md)). A reader that the child told by itself found the file short, with code 0.
We then [stopped jobs](current-or-refused.md#m53-a-childs-writes-that-its-rank-still-holds) that read too soon. That killed healthy ones that only follow a log, and still missed a tell by an open file, a descriptor that was kept open, and a command's `stat`.

**The rule.** A child that inherits a job file for writing gets its machine's file (`intercept/src/files/children/loans.rs`). No reader needs to be detected, and that code is gone.
The pipe remains where the file has no name, or the machine cannot write the launcher's very file. There the job stops if the child writes while another rank has the nameless file open, or once a child beside it has looked at the file.

## The position

The rank keeps the children's open file until it has no child left. Each of its calls on that descriptor first records their position, under the call's number. Its writes still go through the launcher, so they are made once, and never by a rank that has been replaced.

| For the rank's write | Result |
| --- | --- |
| Write the shared file itself | Rejected: any program with a `multiprocessing.Pool` would lose promise 4. |
| Children always append | Rejected: Linux then appends their `pwrite` too. |
| Reserve the range by a seek | A follower reads zeros if the child writes on before the launcher has. Used only in the middle of a file, or once a child has used it by position. |
| **Both append while the rank's write is under way** | Chosen. A child's first seek or `pwrite` waits at the supervisor until that is over, and has the whole file saved for `restart`. |

At first the rank's write appended whoever else had the file, so another rank's write further on could displace it. The launcher now keeps its position if another rank may write, and the job stops if any other process has moved the end.

A new launcher cuts off the last one's uncommitted appends, which would take a child's bytes too. So such an append is made alone, and found again by its checksum (`files/src/service/lent_files.rs`). If a child has come between, `attach` asks.
To the undo log a loan is an append of the rank's, which costs no copy. A file that is open for update and unwritten is saved whole instead, since it may be a Fortran input that its user edits.

On another computer than the launcher's, children write synchronously, and the job stops if one writes during the rank's append, since NFS could put both at one place. No NFS was at hand to try that.

## A child that runs again

Our first plan was to cut the first run's bytes off. But a rank that had been told of them, and read only during the replay, would have found them missing.
So the second run writes over them, and is compared with what was there (`children/second_run.rs`).

- If it differs, it takes the first run's place, unless anybody has asked for the file since. Otherwise the old bytes are put back, and the job stops.
- In append mode others' bytes may lie in between, so it gets a stand-in and must repeat its own. What it adds is passed on late, so only if nobody else can have looked.
- If the first run had ended it gets a stand-in too, and may repeat the lines in another order, as children of two threads do.
- If the first run may live on, only the rank's last act may write again, not in append mode, and only once [a copy has taken the file's place](bugs/a201-child-lives-beside-second-run.md).

## What it costs

Each start waits twice for each file that is open for writing and not yet lent. While any child lives, each call on such a file makes a record and waits for the launcher; on a named pool an append takes two commits.
Some losses amid a child now stop a job that used to go on: that is so if the child appends other bytes than at first, shares its log with other ranks, or races with its rank.

**Tests.** In `tests/bugs/process`: `child-tells-by-open-file.py`, `rank-misses-unoffered-writes.py`, `lent-log-goes-wrong.py`, `offered-writes-go-wrong.py` and `static-child-is-seen.py`.
