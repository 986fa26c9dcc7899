# V211: after `attach` a mapping missed another program's write

- **Found by** the file oracle, with seed 1799557001. It showed in 2 runs of 2, and as often on commit da218ec9.
- **How it showed.** A rank mapped a file and wrote to it. An outside program wrote there too, and the launcher was replaced. The mapping kept the old bytes.
- **Cause.** After a rank's own write a file's time shows nothing, so only the launcher's watch tells of other writers. What that had heard ended with the launcher, and nothing heard the time until the next.
- **Wrong guess:** that a new launcher's count of changes met the one that the rank's copy had. The counts are on record, and the kills had no part in it.
- **Fix.** A new launcher counts each mapped file as changed. If its time is not that of the last view, replies also say that mappings may be stale (`take_over_mapped_files`). An input that nobody has written so stays free of waits.
- **Test.** `tests/bugs/process/mapping-misses-outsider-after-attach.sh`.
