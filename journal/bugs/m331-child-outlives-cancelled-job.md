# M331: a child outlived its cancelled job

**How it showed.** A rank had ended and left a child, while other ranks went on. After Ctrl-C that child kept changing files.

**Cause.** Since the fix of [M12](m12-children.md) the agent forgot the process group of a rank that had ended well.

**Fix.** It remembers the group while that has members, and kills it if the job is cancelled (`agent/src/services.rs`). A local pool does so itself, since its agents may not live to hear of the end.

**Test.** `tests/bugs/process/child-outlives-cancelled-job.py`.

**Cost.** On a local pool, cancelling also ends what commands have left in the background. As under MPICH, such a child outlives a job that fails. It also outlives an agent that is killed, as it does MPICH's proxy.

**Attacked** with processes that are not the job's. A local pool killed some: [M337](m337-cancel-kills-callers-children.md).
