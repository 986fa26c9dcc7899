# I192: three of a script's redirections differed from MPICH

- **Found by** independent testing of the clients.
- **How it showed.** With code 0 and no fault:

| Script | Program | MPICH | Holdfast |
| --- | --- | --- | --- |
| `./model >&-` | Prints | Nothing is printed | It reaches the job's stdout |
| `./model 2>>out` | Opens `/dev/stderr` with `"w"` | The file is emptied | Its old lines stay |
| `exec 3>out; ./model; echo next >&3` | Opens `/dev/fd/3` with `"w"` | The script overwrites the program's line | The script's line follows it |

- **Causes.** The rank kept a stream that the stand-in did not report. Opening `/dev/stderr` gave a duplicate, on purpose. And the stand-in moved the script's position to the end of each written file.
- **Fix.** The rank closes such a stream, opens the file anew, and tells the stand-in each position as it exits. Only after a crash, or beside children, does that still seek the end.
- **Test.** `tests/bugs/process/scripts-redirections-differ.py`.
