# L670: sets were called archived that no restart could use

**How it showed.** The undo folder was deleted under a running job, as by `git clean`. The launcher made it again and went on with `archived` events, but `restart` found no job there,
and `attach` refused the new folder. Also, one flipped bit in `job`, `staged` or `last` made every set useless.

**Cause.** The job's description and programs were written once, at launch, and never looked at again. No fall-back to an earlier set helps with files that all sets need.

**Fix.** Those three files have a second copy. A set is begun, and uploaded, only if the description and the programs can be read. Otherwise the job warns and goes on, and
archiving resumes when the folder is put back.

While a restarted job still repeats old lines, its launcher must note those in that folder, and leaves with code 75 if it cannot. Its message named no path, and now does.
The test met that in 8 of 40 runs under load, probably since storing the release delays a first set by seconds. Going on without the notes would mislead a later launcher about what was printed.

**Test.** `tests/bugs/power/undo-folder-loses-the-job.py`.

**Cost.** The staged files take twice the room in the job's directory, and are read twice for each set, off the ranks' path. A set takes four more syncs.

**Attacked** by the power cuts of [L690](l690-slow-disk-bars-archive.md), also after a failed sync of `last` or of its copy. Nothing was found.
