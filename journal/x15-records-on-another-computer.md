# X15: without the user's own record, forged records cannot be told from real ones

**Open.** On a computer whose folder of jobs does not know the job, `attach` and `restart` have only the job's directory to
go by. A hostile machine that can run a command there can make up records. They gain it no place to read or write
([X5](x5-forged-records.md)), but they can leave out the job's `--hide`, and tell `attach` of another archive, for which a
bucket's machines get the `AWS_*` keys.

**What was considered.** A signature needs a key that both computers have and no machine has, and there is none. A mark that
a sandbox cannot make (a device node, an extended attribute) does not work on network file systems. Asking for the archive
and `--hide` again at each `attach` would break an unattended standby.

**Test.** `tests/bugs/security/restart-elsewhere-forgets-hide.py`, expected to fail.

**Attacked** on paper only. The real undo folder cannot be removed by the job, so all `--hide` of the folders in one directory could be
joined. But the forgery may lie in `/tmp`, so the user would have to name the job's directory at each `restart`. Not built.
