# L10: damage in the undo log went unseen

**How it showed.** A flipped bit in a record's length passed for a torn end, and `restart` ended with 0 and doubled lines.

**Cause.** The header had no checksum, and any bad last record counted as torn. The old contents of files and the folder's other files had none at all.

**Fix.** Headers and old contents have checksums, which are checked before anything changes. A bad record is torn only if it is the last, and is cut short
or has zeros for a whole sector, so a flipped bit is damage even there. The job's description, its programs, its owner and the printed lines are frames with checksums.

**Tests.** `tests/bugs/power/undo-log-damage-unseen.py`, `no_flipped_bit_passes_for_a_torn_end`, `a_dry_run_misses_whatever_no_command_has_removed`.

**Cost.** Old contents are read once more as they are saved, and at a restart. The formats changed. A damaged log still ends the way back to its sets,
and files that are kept whole beside it are no better protected than the user's own.

**Attacked** with a log that has lost all of its records, which still ends with 0 and doubled lines. `undo-log-cut-short.sh` is expected to fail.
