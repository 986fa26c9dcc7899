# G3: `restart --release` ran a job's program, and an agent used a stranger's folder

- **Found by** reading, in independent testing of the guards. Both were then reproduced.
- **How it showed.** `restart --release` ran a `bin/holdfast` from the job's own directory, outside any sandbox. Under `--tmp rank`, a child's temporary file went to a
  `holdfast-tmp-ID` of another user's.
- **Cause.** Only the release's library has a hash on record. An agent took any folder of that name for the launcher's, although on another computer anybody can make it.
- **Fix.** No file or folder of the release's `bin` and `lib` may lead to where the job may write, be another user's, or be writable by all. An agent uses that folder only
  if it is closed, and belongs to the agent's user or to the owner of the job's directory. Otherwise the rank gets private ones, as on any other machine.
- **Tests.** `tests/bugs/process/upgrade-keeps-archives.py` and `tests/bugs/security/strangers-temporary-folder.py`.
- **Cost.** A release in `/tmp` or in the job's directory must be unpacked again elsewhere.
- **Not chosen.** A hash of the command: the releases that `--release` is for have recorded none.
