# V6: a child that ran again saw newer files

- **Found by** a review of the design.
- **How it showed.** A child ran `test -e`, `test -s`, a glob or `cat`. Its rank then made, filled or removed the file, and was killed. The second run printed `new` for `old`, with code 0.
- **Cause.** The guard judged only opens of files that still existed, and by their times.
- **Fix.** The supervisor hashes what each look at a job's name finds: inode, mode, size, time of modification, a link's text and a folder's names (`files/src/service/sights.rs`). The rank records those before it next sends, prints or asks the launcher (`intercept/src/files/children/sights.rs`). The guard stops a second run whose first look at a name differs from any on record. It also stops one that asks for the status of a file that was written between the two starts.
- **Test.** `tests/bugs/process/child-sees-newer-files.py`. Eight older scripts had a child tell a replay by `test -e holding`, which is this bug. They now look in `__pycache__`, which is not compared.
- **Cost.** While a child lives, each message, print and file request makes one call to the supervisor. More losses amid a child stop the job: those of a child that has waited for a file, or that looks at its output before it writes that, as `cp` and Fortran do.
- **Tried in vain.** Comparing every listing stopped any Python child whose script's folder had gained a file, since `import` lists that. That listing is now told by the three `stat`s before it, and left out. The modules that it leads to are compared. At first that missed `PYTHONPATH` and `python -W ignore`, as independent testing of the fix found (V30). A folder that the script itself adds to `sys.path` is still compared, and may stop the job.

## A child's own changes

- **How it showed.** Nothing was recorded while the rank only waited. So `cat input; rm input`, `test -d out; mkdir out` and a plain `mkdir lock` each had another result in their second run, with code 0. The [file oracle](../file-oracle.md) found the last in 3 of 80 seeds.
- **Fix.** The supervisor keeps each first look at a name, and counts a change as a look. Before a child makes or removes a name, it appends the looks that depend on that to a file: among the launcher's records, or in a local pool's folder (`files/src/service/first_sights.rs`). A second run that finds something else stops the job. But a name that the first run found missing and then made is missing once more, and a `mkdir` or `unlink` that succeeded at first succeeds again. Without that, `os.makedirs` and `test -d out || mkdir out` lost the job.
- **Test.** `tests/bugs/process/child-finds-its-own-removal.py`, with a killed rank and a lost machine.
- **Cost.** An append of 40 bytes or more for each name that a child makes or removes, kept until the job ends. A loss amid a child that has listed a folder and then added to it, or has sought a name twice and then made it, may now stop the job.
- **Not taken.** Judging unrecorded looks by their folder's time would stop any child that has sought a missing file in the job's directory. The agent cannot add a determinant, since the rank counts its journal's offsets. Telling the launcher would hold children up while there is none.
- **Without that file.** It is not synced, so a power cut may keep the change and lose the look; and a machine may be unable to write it. So it now has an entry for each start, with the boot's id. A second run that finds none, or another boot's, is judged by the times of the folders that it could have changed, and so stops more often. A sync for each name would slow a child that makes many; it is made only on a shared file system, where no boot's id tells.
- **Limits.** A folder's times and count of links are not compared. A static child's first looks are not heard, so its second are judged by times.

## Listings that passed for something else

- **How it showed.** A child opened a folder with `O_NOFOLLOW` and no `O_CLOEXEC`, as `mkdir -p` does, counted its names and added one. Its second run counted 1 for 0. A Python child asked three times for its folder's status and listed it, which passed for `import`. Both had code 0.
- **Fix.** Such an open counts as a listing unless the program is called `mkdir` or `install`. A Python is let off only its first such listing of each folder, and only on the thread that began the program, since it keeps a finder from then on.
- **Tests.** `childs-listing-passes-for-mkdir.py` and `childs-listing-passes-for-import.py`.
- **Cost.** A loss stops the job amid a child of another name that enters folders so and adds to them.
- **Not taken.** Picking `getdents64` would be exact for the first case, but a signal could then interrupt any `readdir`.

## Python says which listing is its own

- **How it showed.** A first listing passed for `import` (`childs-first-listing-passes-for-import.py`), and a module that had been removed went unnoticed (`childs-import-misses-removed-module.py`).
- **Fix.** The guess is gone. The library in the child asks the interpreter whose code lists the folder, and marks the open if that is `importlib` (`intercept/src/python.rs`). Such a listing is compared by the modules and packages in it, and any other by all of its names.
- **Cost.** The supervisor looks into each folder below, until it finds a module there. A Python that has lost the library with its environment is compared by all names, and so stops more often.
- **Wrong at first.** It asked only an interpreter that had finished starting, but `encodings` is sought in `PYTHONPATH` before that.
