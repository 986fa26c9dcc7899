# M13: a replay read a newer file, or another machine's listing

All gave another total with exit code 0, because the rank's machine was read and not the launcher. The scripts are in `tests/bugs/process`.

| What was read | Fix | Test |
| --- | --- | --- |
| A library that the job had rebuilt since | `dlopen` of a path in the job's directory or a temporary folder also reads it at the launcher. If the machine's differs, a copy in memory is loaded. | `dlopen-replays-newer-file.py` |
| A folder of installed or declared files, in its disk's order | Such listings are sorted. | `local-listing-order.py` |
| A restart file, by a Python that had not joined yet | A hash of what it has opened in the job's directory is recorded as it joins, and a replay that differs stops the job. | `early-read-goes-unseen.py` |

**Cost.** Such a library passes through the launcher. A long local listing is read again for each buffer. A Python rank has one more outcome.

**Open.** That stopped job is lost (`early-read-replays-newer-file.py`): outcomes cannot be replayed before a process has joined, and until `MPI_Init` nothing says
that it will. Early reads by other programs, and libraries that the loader finds by a search or as dependencies, are not checked. A copy has no `$ORIGIN`.

**Attacked** by running, without faults, `dlopen` of a library that finds another by `$ORIGIN`, and of one that a child had just compiled. Both load.
