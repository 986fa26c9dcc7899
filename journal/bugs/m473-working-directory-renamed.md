# M473: a rank's working directory did not follow another's rename

**How it showed.** Rank 1 had entered `current`. Rank 0 renamed that and made a new one. Rank 1's next file was made in the new folder, with code 0.
Without a new folder of that name its calls failed with `ENOENT`. It was the same if a command renamed it.

**Cause.** The working directory was a path, which followed only its own rank's renames ([M41](m41-rare-file-calls.md)).

**Fix.** A rank keeps it open at the launcher, and asks for its path before each relative name, `getcwd` and command (`intercept/src/files/renaming.rs`). In a removed one, only `..` is found.
The job's own directory, which no rank may rename, is spared that. `attach` and `restart` open it again by its last known name, and go on if it is gone. The kernel's working directory could not serve: the machine may lack the folder, and a replay would find it renamed too early.

**Tests.** `working-directory-renamed-by-another.py` and `working-directory-renamed-by-command.py` in `tests/bugs/process`.

**Cost.** For a rank in another of the job's folders: a descriptor at the launcher, and one more wait for each `chdir` and each of those calls.

**Attacked** with a Python program that enters, renames and removes folders and shares an SQLite file, also in `/tmp` and under a script, through kills, `attach` and `restart`. That found [M580](m580-threads-getcwd.md) and [M581](m581-removed-working-directory.md).
And `attach` forgot a renaming from outside the job that the rank had already followed. Now the launcher records the path whenever it is asked for it (`attach-forgets-renamed-folder.py`).

**Second fix.** If the launcher was lost before the rank had asked, `attach` took any new folder at the old path. The diary now has the folder's time of birth, which with its inode number tells it from all others.
If it is not at its path, `attach` searches the job's directory for it, and the open files in it follow (`files/src/service/reopening.rs`). The test is `attach-misses-renamed-folder.py`.
It costs a field in the diary, and that search, of at most 262,144 names, which finds nothing where the job's directory has been copied.

**Open.** A folder that is not found so is still taken from its old path, with the notice that a replaced file gets: it is outside the job's directory (`attach-misses-moved-folder.py`, expected to fail), or its file system has no times of birth, as NFS may not.
No record can have a name that was given after the launcher's death. A wider search would lead a job whose directory has been copied back into the original, and to refuse would lose each such job.
The other rest is the cost of M580.

**Attacked again** after those changes, by the runs of [M580](m580-threads-getcwd.md), where another rank renames the working directory's parent. All was as under MPICH.

**Attacked** after the second fix, with three ranks whose folders were swapped, nested anew, copied or replaced by links before `attach`, and with a copy of the job's directory. Each file was right.
A folder that was born before 1970 crashed the launcher ([L720](l720-folder-born-before-1970.md)).

**Since then,** what was open here has come under [one rule](../current-or-refused.md).
