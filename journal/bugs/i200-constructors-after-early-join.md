# I200 to I207: what the fixes for constructors and groups broke

- **Found by** independent testing of the fixes of [I165](i165-librarys-constructor-empties-log.md) and [I124](i124-setsid-fails-on-replay.md), which caused them. I207 was a stop before, or already wrong with a shared directory.
- **Fix.** The process [joins before any constructor](../joining-before-constructors.md), so a constructor's calls are like those of `main`. That mends four of them.
- **Open.** I200 stops the job, and says why.

Each script is in `tests/bugs/process`.

| Bug | How it showed | Now | Script |
| --- | --- | --- | --- |
| I200 | A loss stops the job if a constructor maps a job's file for writing. | Open: the replay may not map it again. | `constructors-mapping-stops-replay.py` |
| I201 | `fstatfs` of a removed file failed, since it is answered by the path. | The nearest folder of that path answers. | `fstatfs-of-removed-file.py` |
| I202 | A constructor's `getpid` was not the restored rank's. | It is recorded. | `constructors-pid-changes.py` |
| I203 | A constructor's `umask` was ignored. | The launcher hears of it. | `constructors-umask-is-ignored.py` |
| I204 | A constructor's `bind` failed in the replay, since its folder is not made again. | It does so in `main` too, and the replay stops. | `constructors-socket-differs-in-replay.py` |
| I205 | A constructor's `OMP_*` settings came too late, since the join's `dlopen` started libgomp. | OpenMP is taken over after the constructors. | `join-starts-openmp-early.py` |
| I206 | A restored rank's group was unknown to its children, `posix_spawn` and `F_SETOWN`. | Those calls and forked children translate the id. | `group-of-restored-rank-is-unknown.py` |
| I207 | Files that constructors named by `getpid` collided, with code 0. | That id is claimed. | `constructors-files-named-by-pid-collide.py` |
