# X68: under a umask of 077, a job lost its own library and inputs

**How it showed.** `~/project` was open, and `build`, `inputs` and `run` in it were closed. The launch failed with "cannot find the library".

**Cause.** [X16](x16-private-file-in-open-folder.md) spared only a closed folder on the way to the job's directory, and not its neighbours.

**Fix.** If the launcher has such a umask, the job may read the folder at the top of the home folder that has its directory in it, as it may if that is closed.

**Not chosen.** To go by the mode of the job's directory, which an earlier job can change.

**Test.** `tests/bugs/security/project-under-closed-umask.py`.

**Cost.** For such a user, keys in that folder need `--hide`, unless a hidden link leads to them. Closed inputs and libraries in other folders need `--allow-read`.
