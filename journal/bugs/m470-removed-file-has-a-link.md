# M470: a removed lock file still had a link

**How it showed.** Three ranks counted under an `flock` whose holder removes the file. As is usual then, each tried again if the file that it had locked had no links.
On a named pool they came to 15 for 30, with code 0 and no fault. Random file calls, compared with MPICH, found it.

**Cause.** The launcher gives an open file a name among its records before that loses its own, and an undo log keeps removed files by a link. `st_nlink` counted both.

**Fix.** Ranks are told the count without those names (`files/src/service/nameless.rs`). Commands and children still see the kernel's.

**Test.** `tests/bugs/process/removed-lock-file-has-a-link.py`.

**Cost.** With `--archive`, each read looks up the file's name, and each `stat` or read of a file that has several links, or has lost its name, lists the undo logs.

**Attacked** by reading, for a removal or renaming that fails, hard links, and cached counts after a lock. Nothing was found.

**Attacked again** with a counter under a lock file that its holder removes, and link counts after `link`, `unlink` and a `rename` over the file, through kills before and after checkpoints and in the replay, a drain, a lost machine, three `attach`es and three `restart`s. All was as under MPICH.
