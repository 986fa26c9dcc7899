# V140 to V147: what the fixes of V100, V65, V40 and V1 broke

**Found by** independent testing of those fixes. The tests are in `tests/bugs/process`.

| | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| V140 | A script unlocked beside its program, and the next rank stopped the job. | The rank had taken over a waiting script's lock. | It does so only after `exec`. | `scripts-unlock-is-missed.py` |
| V146 | A program's `close` freed its script's lock. | The same. | The same. | `close-frees-waiting-scripts-lock.py` |
| V147 | A script missed a write to a removed file. | The same. | The same. | `scripts-locked-file-is-split.py` |
| V141 | `lockf` excluded no other program. | The script's open file was read-only. | Record locks get another. | `scripts-flock-voids-record-locks.py` |
| V142 | A loss between a child's `mkdir` and `chmod` stopped the job. | The folder counted as changed. | The rank's last act may set a folder's mode if its last change was not of its status. | `second-run-may-not-chmod-its-folder.py` |
| V143 | A replay differed beside a worker that was polled with `usleep`. | Each sleep could refresh mappings, and timing decides their number. | Undone: only a wait that takes a signal or semaphore does. | `polled-worker-stops-replay.py` |
| V144 | `restart` kept a child's store to a mapping of a lent file. | Nothing told the undo log. | The child's library reports the mapping as a `pwrite`. | `restart-keeps-childs-mapped-write.py` |
| V145 | A second run set times again. | The undo log took those calls before the guard. | The guard comes first. | `second-run-sets-mode-again.py` |

For a static child its [tracer](../tracer.md) reports V144's `mmap` (`restart-keeps-static-pie-childs-mapped-write.py`), and for one without its environment the retry library reports it (`restart-keeps-bare-childs-mapped-write.py`). Each such call then waits for the supervisor.

**Left.** V140, V146 and V147 for a script that leaves something in the background and ends in `exec` (from reading the code).
