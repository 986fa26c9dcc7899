# R73: a checkpoint could not be restored after a script's program had replayed from its start

**How it showed.** In [the promise check](../promise-check.md), a rank under a wrapper script was killed before its first checkpoint, was saved, and was killed again. The restore
crashed, and the job ended with code 134.

**Cause.** The shell that joins the job on the program's behalf looks whether there is anything to replay, and so passed the records of installed files that
[R40](r40-scripts-program-rebuilt.md) puts at the head of the journal. It left its cursor to the program, which counted its place from 0. The next checkpoint therefore named a place in the middle of a record.

**Fix.** A process that leaves the rank to another leaves the whole journal too (`Runtime::bequeath`).

**Test.** `tests/bugs/process/script-replayed-then-restored.py`.

**Cost.** None.

**Attacked** with some 750 random sequences of three to six faults, on programs in C, C++, Fortran and Python, with and without scripts: kills before, after and during checkpoints and replays, lost machines, drains, `suspend`, `attach` and `restart`.
No restore failed. They found [R110](r110-start-fails-as-a-pool-ends.md), [R111](r111-time-after-varying-polls.md), [R112](r112-command-ends-as-a-set-is-taken.md) and [R113](r113-restart-changes-inodes.md).
One hung: [R114](r114-file-call-after-fewer-polls.md).
