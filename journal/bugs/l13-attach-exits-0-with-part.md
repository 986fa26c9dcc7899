# L13: `attach` exited with 0 after writing part of the output

**How it showed.** `attach JOB > out`, for a job that had ended, filled its disk, said so, and exited with 0.

**Cause.** That path returned the job's code without asking whether all was shown. Nor did anybody look at an error in the last lines of a job that had just ended, or at that of the sync of stdout.

**Fix.** In all three cases the code is 1 if the job's was 0.

**Test.** `tests/bugs/operations/attach-exits-0-with-part.py`.

**Cost.** None.

**Attacked** only by reading the change, which showed no fault.
