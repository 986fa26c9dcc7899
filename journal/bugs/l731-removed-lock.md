# L731: without `lock` among a job's records, `attach` blamed another file

**How it showed.** After the `lock` of a killed launcher had been removed, `attach` could not read a diary in the home folder, where there had never been one.

**Cause.** That file marks the records in the job's directory as current. Without it they were sought where they go after the job's end.

**Fix.** If the diary is there and the lock is not, `attach`, `logs` and `report` name it, and say how to go on. They do not make it, since only the lock shows whether a launcher still runs.

**Test.** `tests/bugs/operations/removed-lock-is-not-named.py`.

**Cost.** None.

**Attacked** by reading only. Nothing was found.
