# K200: a passing read error lets stale seats win

- **Found by** independent testing of the fix of [K161](k161-read-error-at-start-drops-copies.md).
- **How it shows.** After a blackout, two seats are stale, and the only whole Raft log gives `EIO` for 10 s. The two form a majority; the audit notices, and demands `rebuild`. It showed in one run, and in one at 94dbe78d.
- **Cause,** from reading the code. `crates/coordinators/src/seat/wal.rs` takes a failed read for an absent log, and caches that.
- **Open.** No fix was tried. `tests/bugs/histories/read-error-lets-stale-seats-win.py` is expected to fail.
