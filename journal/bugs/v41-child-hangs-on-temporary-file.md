# V41: a child hung on its rank's temporary file

- **Found by** independent testing of children and scripts.
- **How it showed.** A rank wrote a `tmpfile` and named it to a child as `/dev/fd/N`, without rewinding. The job never ended.
- **Cause.** The child has a pipe in place of a nameless file that is at its end. It opened that for reading while it held the other end.
- **Fix.** Only in part: the open marks the pipe and gives an empty file, and the job stops when the child is collected (`intercept/src/files/children/refusals.rs`).
- **Test.** `tests/bugs/process/child-hangs-on-temporary-file.py`.
- **Cost.** Two `fstat` for each file that a child opens for reading.
- **Left.** MPICH runs the program (`child-cannot-reopen-temporary-file.py`). A copy from the child's start would silently lack later writes of either process. A static child still hangs.
