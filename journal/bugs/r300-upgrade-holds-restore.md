# R300: after an upgrade, no machine could restore a rank

**How it showed.** A file that a rank had once read was changed on every machine, as `pip` or `apt` may do during a long job. However many checkpoints later the rank was lost, each machine was passed over.
If the rank had read both versions, not even the old file helped, since its image asked for that and its determinants for the new one.

**Cause.** The last fix of [R12](r12-replay-unchecked-on-disk.md) kept only the first version of each file.

**Fix.** Each snapshot also notes the version that the rank's machine has then, and either will do: the rank would have gone on with that one. A file that the replay reads again is compared only as it was then read.
Each file counts as 64 KiB at least, so a rank remembers at most 16,384.

**Test.** `tests/bugs/process/upgrade-holds-restore.py`.

**Cost.** A `stat` of each such file for each snapshot, and the first on another machine reads them again. After an upgrade since the checkpoint, a restore or `restart` still waits for the old version, and names the file. That is R12's rule.

**Attacked** with three upgrades by renaming, each with an old time, and a file that is removed; with two kills in a row, a drain straight after an upgrade, and a later kill. Each restore went on, and each version was read once.
