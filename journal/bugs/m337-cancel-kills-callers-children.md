# M337: a local pool killed processes that were not the job's

**How it showed.** A script started processes in groups of their own, and then did `exec holdfast run`. Ctrl-C killed them. MPICH does not.

**Cause.** The pool took each of the launcher's children for the job's: one that leads a group if the code was not 0, and since [M331](m331-child-outlives-cancelled-job.md) one whose leader had ended.

**Fix.** It spares the groups in which the launcher had children before the pool began (`cli/src/local/pool.rs`).

**Test.** `tests/bugs/process/cancel-kills-callers-children.py`.

**Limits.** A daemon that such a process starts later, in a new group, is adopted by the launcher and still taken for the job's.
