# I200 to I207: what the fixes for constructors and groups broke

- **Found by** independent testing of the fixes of [I165](i165-librarys-constructor-empties-log.md) and [I124](i124-setsid-fails-on-replay.md), which caused them. I207 was a stop before, or already wrong with a shared directory.
- **Open.** I165's fix stays, since that bug lost data in plainer use. I124's was not undone for lack of time to test that. A draft of mends was never tested, and is left out.

Each script is in `tests/bugs/process`, and is expected to fail.

| Bug | How it shows | Cause, from reading the code | Script |
| --- | --- | --- | --- |
| I200 | A loss stops the job if a constructor maps a job's file for writing. | The replay may not map it again. | `constructors-mapping-stops-replay.py` |
| I201 | `fstatfs` of a removed file fails. | It is answered by the path. | `fstatfs-of-removed-file.py` |
| I202 | A constructor's `getpid` is not the restored rank's. | No answer is kept before the join. | `constructors-pid-changes.py` |
| I203 | A constructor's `umask` is ignored. | The launcher does not hear of it. | `constructors-umask-is-ignored.py` |
| I204 | A constructor's `bind` fails in the replay. | Its folder is not made again. | `constructors-socket-differs-in-replay.py` |
| I205 | A constructor's `OMP_*` settings come too late. | The join's `dlopen` starts libgomp. | `join-starts-openmp-early.py` |
| I206 | A restored rank's group is unknown to its children. | Only the rank translates the id. | `group-of-restored-rank-is-unknown.py` |
| I207 | Files that constructors name by `getpid` collide, with code 0. | That id is the kernel's, and unclaimed. | `constructors-files-named-by-pid-collide.py` |

Joining at a constructor's `getpid` may mend I202 and I207. It is untried, and allocators may call that under their lock.
