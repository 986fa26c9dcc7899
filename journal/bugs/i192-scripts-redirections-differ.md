# I192: three of a script's redirections differ from MPICH

- **Found by** independent testing of the clients.
- **How it shows.** With code 0 and no fault:

| Script | Program | MPICH | Holdfast |
| --- | --- | --- | --- |
| `./model >&-` | Prints | Nothing is printed | It reaches the job's stdout |
| `./model 2>>out` | Opens `/dev/stderr` with `"w"` | The file is emptied | Its old lines stay |
| `exec 3>out; ./model; echo next >&3` | Opens `/dev/fd/3` with `"w"` | The script overwrites the program's line | The script's line follows it |

- **Cause,** from reading the code. The stand-in reports only open descriptors, and at its exit moves the script's position to the end of each written file. The second case was not traced.
- **Open.** No fix was tried. `tests/bugs/process/scripts-redirections-differ.py` is expected to fail.
