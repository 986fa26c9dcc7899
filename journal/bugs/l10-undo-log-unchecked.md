# L10: damage in the undo log went unseen

**How it showed.** A flipped bit in a record's length passed for a torn end, and `restart` ended with 0 and doubled lines.

**Cause.** The header had no checksum, and any bad last record counted as torn. The old contents of files and the folder's other files had none at all.

**Fix.** Headers and old contents have checksums, which are checked before anything changes. A bad record is torn only if it is the last, and is cut short
or has zeros for a whole sector, so a flipped bit is damage even there. The job's description, its programs, its owner and the printed lines are frames with checksums.

An attack then showed that a log which had lost whole records, or all, still ended with 0 and doubled lines. So a second file has the log's length, and is synced after each record and before its request.
The undo folder notes the number of its last log, so that a lost one is missed too. Files that are kept whole beside a log have a size and a checksum.

The file with the length also has a copy of the records, at no further sync. A log that is damaged or cut short is read from there (`undo-log-not-repaired.sh`).
Each stretch of old contents and each kept file has a checksum for every 4 KiB, and one block of parity (`undo/parity.rs`). If the dry run fails, `restart` repairs one block of each and tries again (`undo-copy-not-repaired.sh`).

A file with several hard links had no checksum even after the job had removed them all, so damage there ended with 0. Now the log's own links do not count, and the last removal gives it one (`undo/removal.rs`).
Such a file is not repaired, since a file with two links could be somebody else's.

**Tests.** `tests/bugs/power/undo-log-damage-unseen.py`, `undo-log-cut-short.sh`, `process/last-undo-log-lost.py`, `no_flipped_bit_passes_for_a_torn_end`, `a_dry_run_misses_whatever_no_command_has_removed`,
`a_dry_run_finds_lost_records_and_damaged_copies`, `a_file_gets_a_checksum_as_it_loses_the_last_of_its_names`.

**Cost.** Two syncs for each record. Old contents, and each old file that the job removes or replaces, are read once more as they are saved, and at a restart. The formats changed. Parity takes 4 KiB for each and 0.1% of its size, and no sync, so the latest may be missing after a power cut.

**Still open.** Damage to two blocks of one copy, its loss, or damage to the noted length ends the way back; `undo-copy-lost.sh` is expected to fail. No number of copies in one directory closes that, and `restart` stops before it changes anything.
A removed file that still has another name is kept by a link, and has no checksum: it is the user's file, which may rightly change under that name. Nor does it get one if a rank has it open as its last name goes.

**Attacked** by reading each order in which a cut can leave the log, its length and the last number: when a record is written or taken back, in a rollback, and as a log begins. None makes a sound log look short.
The scripts that restart after real cuts pass. A removed file that a command still has open and overwrites would count as damaged.
The copy was read likewise. It shares a sync with the length, but is used only if the log is damaged too, and then only if all of its noted length is sound.

**Attacked.** By reading, and with the review's scripts of L5, L6 and L8 to L11, which hold. Nothing was found in the repair from parity.

**Attacked** after the fix for hard links, with a job that links, overwrites and removes its files in turns, through 15 power cuts and restarts. No sound copy was called damaged, and the files were right.

**Since then,** what was open here has come under [one rule](../current-or-refused.md).
