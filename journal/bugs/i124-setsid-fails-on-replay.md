# I124: a program under `setsid -w` does not replay

- **Found by** a review of what [the journal](../joining.md) admits.
- **How it shows.** After a kill before the first checkpoint, the rank exits with code 1.
- **Cause,** not confirmed. That tool forks, and its wait for the child fails in the replay.
- **Open.** No fix was tried. `tests/bugs/process/setsid-fails-on-replay.py` is expected to fail.
