# L550: `attach` took any input for a standard input that was still unread

**How it showed.** A job was launched with a pipe, and lost its launcher before rank 0 had read any of it. An `attach` whose own input was an empty pipe, as under `ssh`, gave the rank an end of file:
it summed no numbers, and the code was 0. With the whole input it would have been given a line that its wrapper script had already taken. That breaks P58.

**Cause.** A later launcher checks its input by the bytes that the rank has been given ([L41](l41-attach-and-stdin.md)). Every input begins with none.

**Fix.** Until the rank reads, the launcher looks at the next 4 KiB without taking them, by `tee(2)` or `pread`, and its records have their count and checksum (`files/src/service/input.rs`). A later launcher's own input
must begin with them, or it leaves with 75. Its advice now says to leave out what a script has read from a pipe, which nobody can count.

**Test.** `tests/bugs/process/attach-takes-any-stdin.py`.

**Cost.** The records have a new field, and a commit takes a few more system calls while such an input is unread.

**Sockets and empty pipes.** A socket is looked at by `MSG_PEEK`. A pipe's first bytes cause a commit, which costs a `poll` in each turn until then (`tests/bugs/operations/attach-misses-late-stdin.py`).
Of one that was still empty when its launcher ended nothing can be known: the job's state is the same whatever would have come. So a later launcher takes the input that it is given,
but an empty one only with `--force`. The test is `tests/bugs/operations/attach-takes-empty-stdin.py`.

**Found** by reading 4.8 MB from a file and from a pipe, in C, Fortran and Python, early and late, and behind scripts, through kills, drains, `attach` and `restart`. Those runs gave no wrong answer.

**Attacked** with 12 series of launchers, killed or ended, whose inputs were files, pipes, slow pipes, terminals and `/dev/null`, also with a wrong one in between. Each `attach` with the right input finished the job rightly.

**Attacked again** after the last change, with short and long pipes, with and without a script that takes a line. An empty, a closed and a wrong input each got code 75, and the right one then finished the job.
