# O185: A restart of the first coordinator amid an upgrade left the pool without a majority

- **Found by** independent testing of the operator's tools.
- **How it showed.** The first coordinator's agent, or every agent, was killed within some tenths of a second after it had begun the new era, and was started again on its disk. The pool never came up. The others may say that the upgrade waits for that machine to run this release, which it does. `holdfast rebuild` mended it.
- **Cause.** By the files that are left: `begin_era` (`agent/src/coordination.rs`) lets the history with the `Found` entry reach the disk before etcd has it. `Origin::Found` is only in memory, so the restarted agent is no longer pending, and has no log that it could resume.
- **Test.** `tests/bugs/operations/restart-amid-upgrade-stops-pool.py`.
- **Open.**
