# L670: sets were called archived that no restart could use

**How it showed.** The undo folder was deleted under a running job, as by `git clean`. The launcher made it again and went on with `archived` events, but `restart` found no job there,
and `attach` refused the new folder. Also, one flipped bit in `job`, `staged` or `last` made every set useless.

**Cause.** The job's description and programs were written once, at launch, and never looked at again. No fall-back to an earlier set helps with files that all sets need.

**Fix.** Those three files have a second copy. A set is begun, and uploaded, only if the description and the programs can be read. Otherwise the job warns and goes on, and
archiving resumes when the folder is put back.

**Test.** `tests/bugs/power/undo-folder-loses-the-job.py`.

**Cost.** The staged files take twice the room in the job's directory, and are read twice for each set, off the ranks' path. A set takes four more syncs.

**Attacked** by the power cuts of [L690](l690-slow-disk-bars-archive.md), also after a failed sync of `last` or of its copy. Nothing was found.
