# E201: three corners of the files that commands inherit

They were found by testing and reading [the rule for commands' descriptors](../real-descriptors.md). All three ended with code 0.

## Beside a child

A living child has another description of its rank's log, on its own machine, so a command gets that log in append mode.

| How it showed | Now |
| --- | --- |
| A command sought to offset 1 of `aaaa` and wrote `b`. The log had `aaaab`. | Its supervisor picks such seeks and positioned writes, fails them, and notes why among the commands' records. The job stops as the command returns, or ends with 1 if that was the background. A seek to where it stands, or to the end, passes. |
| If the rank was not at the log's end, the command's output was captured, and it did not find that in the log. | It gets a description of its own at the rank's position. The job stops if a child has moved too by its end, or if the background moves it later. |
| The child stayed in append mode after the command, so a rank that then sought and wrote was stopped for a race that had not been. | Append mode ends with the command's last process. |
| A 32-bit program's seek was not picked. | It is, and stops the job. |
| Without a supervisor, nothing saw a command's seek. | The launcher says so with each loan, and the command gets a position of its own, as in the middle of a log. If one in append mode gets no supervisor all the same, the job stops. |
| A child's own seek became an append beside the background, or after an earlier seek of its own. During a command it waited, perhaps for good. | A mark on the child's description says that it appends for a command. The seek waits for 5 s at most, and otherwise stops the job. |

To give the right result for the first, the command and the child would have to share one position across two computers, and each write of both would wait for the other.
The note is a file, and no message to the launcher, since the background may have none.

## In a large file

The undo log saved 16 MiB from the position of an inherited file. After a command had written 17 MiB and the job was interrupted, `restart` left the last one as it was.

A filter cannot pick a `write` by its file, but it can by its descriptor's number, and the launcher knows those. So it picks the writes on those numbers, and the calls that would duplicate one. The first saves the whole file.
Nothing is saved beforehand any more, which spares 16 MiB for each such file and set. A stdout or stderr is instead saved from its position to its end, since every tool writes to those numbers, and `ssh` passes them over a socket.
To save every file so would copy a model's whole history file for each set, since HDF5 leaves the position at 0.

Two ways led round those numbers: `io_submit`, and a descriptor that was passed over a socket. So `io_setup`, and a message with control data, first have each file saved that the caller could overwrite. A 32-bit program's write makes a restart refuse.
This is still a list of calls. A rule by the file's time would need none, but it cannot tell a command's write from a rank's in the same tick of the clock, and it could only refuse.

The cost is that each later write there waits for the launcher, and that a small one has the whole file copied.

## After `attach`

Only the first launcher watched the position of a nameless input that a command had left to the background. The waiter now keeps that description, hands it to each later launcher, and notes a move as it ends.

## Rarer calls

Both rules pick calls from a list, which at first lacked these.

- Beside a child, `io_setup` and a 32-bit `pwritev2` stop the job, since nothing shows where they will write.
- A large file is saved before an `ioctl` that clones. After `pidfd_getfd`, or a 32-bit `mmap`, `ioctl`, `pwritev2`, `splice`, `copy_file_range` or `fallocate`, a restart needs `--force`.

Of these, only `io_setup` has a test.

## Tests

`command-seeks-beside-child.py`, `child-seeks-beside-command.py`, `unseen-seek-beside-child.py`, `restart-undoes-long-inherited-write.py`,
`restart-undoes-unseen-inherited-write.py` and `attach-watches-nameless-input.py`, in `tests/bugs/process`.
