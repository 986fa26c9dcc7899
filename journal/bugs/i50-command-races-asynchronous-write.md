# I50: a command amid an asynchronous Fortran `WRITE` ended a replay

- **Found by** independent testing of clients and connectors.
- **How it showed.** After one to nine kills the job stopped as not deterministic.
- **Cause.** Before a command, gfortran flushes every unit, without waiting for the thread that fills its buffer. So a race decided which bytes each write had.
- **Wrong guess.** That the file calls were the same, and only their order was recorded wrongly.
- **Fix.** In a program or library that has a `WAIT`, such a `WRITE` is done before it returns. The first case then went through 14 kills without a second try.
- **Test.** `tests/bugs/process/command-races-asynchronous-write.py`.
- **Cost.** Formatting no longer overlaps the computation, and an error is reported by the `WRITE`, not by the `WAIT`.
- **Left.** An asynchronous `READ` still has the race. From reading the code, so do a static libgfortran and code that is loaded later.
- **What is left shows** in `tests/bugs/process/command-races-asynchronous-read.py`, which is expected to fail. One kill after 20 such `READ`s stops the job.
