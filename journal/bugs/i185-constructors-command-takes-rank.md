# I185: a command of a library's constructor took the rank's place

- **Found by** varying the trigger of [I165](i165-librarys-constructor-empties-log.md).
- **How it showed.** With no fault, the job stopped: "this rank has already run an MPI program".
- **Cause.** The program had not joined yet, so the command's shell was the rank's first process.
- **Fix.** `system`, `popen` and `posix_spawn` make the process join, within the limits of I165. A constructor's own `fork` does not.
- **Test.** `tests/bugs/process/librarys-constructor-runs-command.py`.
