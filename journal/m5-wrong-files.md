# M5: ranks silently used the wrong files

## A linked directory

**How it showed.** Where the job's path led through a link on the machines, a model missed its restart file, started cold, and ended with code 0.

**Cause.** The kernel's name for the working directory differed from the launcher's, and relative paths went to the launcher under the former.

**Fix.** A working directory within the job's is given the launcher's spelling, at the start and after a change (`Places::respell`).

**Test.** `tests/bugs/process/linked-folder-misses-files.py`. **Cost.** None.
