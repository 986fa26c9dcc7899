# X5: `restart` and `attach` followed a job's links, and believed forged records

**How it showed.** A link at `FILE.holdfast-part` had a restart write `~/.profile`, and a link that was swapped in got
`~/.ssh/key` into the undo log. A made-up diary had `attach` copy any file to any other. An archive that pointed at a made-up
undo folder had `restart` grant whatever that claimed.

**Cause.** The undo log and its rollback opened files by name, outside the sandbox. Any folder named `.holdfast-*` was
trusted, though a command can make one.

**Fix.** The log and the rollback work on open folders and follow no link (`Place::exactly`). The rollback and the copies of
unnamed files are held against the job's policy. What a job may use comes from the user's own record in the folder of jobs
(`cli/src/archived_jobs.rs`), which also knows the undo folder of each archive. Without such a record, a job gets the
directory in which its records lie, where their maker could write anyway, and what the options repeat. Records with links in
them are refused. A launcher archives only through an undo folder that the job's grants name.

**Tests.** `tests/bugs/security/restart-follows-link.py`, `attach-trusts-forged-records.py` and
`restart-trusts-forged-undo-log.py`.

The forged diary had stopped being read when diaries got checksums, so its script now fails unless the launcher has acted on it.

**Cost.** With another home folder, `restart` must be given `--allow-write` and `--allow-read` again, as `attach` must. The
folder of jobs has a new folder, `archives`.

**What was left** is [X15](x15-records-on-another-computer.md).

**Attacked** by reading each open, copy, rename and sync by name in the fence of grants, nameless files, the spool and the
rollback. None gives a job more than it has. Forged records can have `attach` open any path for reading, to compare it with their
own output, or hang on a pipe. A forged undo folder could pass as real: [X21](x21-data-folder-undoes-hide.md).
