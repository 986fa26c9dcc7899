# V10: after a restore, a child ran in the wrong folder

- **Found by** independent testing of the job's files.
- **How it showed.** A rank renamed its working directory, made another of the old name, and was killed. Its next child wrote into the new folder.
- **Cause.** The restore entered the old path, and the replayed renaming moved only the path that the rank remembers.
- **Fix.** Before a child starts, the kernel's working directory is compared with the launcher's by inode, and entered again if it differs.
- **Test.** `tests/bugs/process/restored-ranks-child-in-wrong-folder.py`.
- **Cost.** One more wait at each start, in a rank that has entered another folder.
