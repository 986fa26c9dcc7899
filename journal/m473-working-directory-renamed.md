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

**Open.** If the launcher is lost before the rank has asked, `attach` takes any new folder at the old path, with the notice that a replaced file gets (`attach-misses-renamed-folder.py`, expected to fail).
No record can have a name that was given after the launcher's death. A search by inode number could find a stranger that has been given that number since, and to refuse would lose each job whose directory has been copied to another computer.
The other rest is the cost of M580.

**Attacked again** after those changes, by the runs of [M580](m580-threads-getcwd.md), where another rank renames the working directory's parent. All was as under MPICH.
