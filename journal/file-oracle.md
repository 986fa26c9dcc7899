# An oracle for the job's files

**The problem.** Independent testing found five wrong answers without any fault (V1 to V5). Each needed two kinds of process and one order of calls, and every test had been written for a case that somebody had thought of.

**The choice.** Stock MPICH is the model. `tests/bugs/process/file_plans.py` draws a program in which one process or thread has the turn at a time, so each call has one right result.
`file-oracle.py` runs it under MPICH, undisturbed, and through three faults, and compares every result, stdout and the final files. A seed takes about 6 s on two cores of a busy host.
A model of POSIX in the test would have been as large as the code, and as likely to be wrong.

**What failed.** The first generator drew calls evenly. In about 150 seeds at 36260a08 it found wrong errors, link counts and stale mappings, but only one stale read: any change by the reader empties its caches, and a file that is open for writing when a child starts is lent.
Now a seed has a theme of calls on one name, each turn looks and then changes, and in two seeds of three only one process changes anything.
Stale reads are still rare, so the fixed seeds were sought among plans of the right shape.

**What it accepts.** A job may stop for the known issues M12 and A12 after the fault that they need, if all that it has printed is right. It counts those.
It leaves out the times and link counts of folders, other processes' counts by descriptor where [V63](bugs/v61-failed-rename-leaves-a-link.md) applies, mappings by threads without MPI, kills of a child that has a lock ([V67](bugs/v67-childs-lock-differs-on-replay.md)), and children's use of their rank's descriptors.
