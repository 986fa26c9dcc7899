# L800: after a failed sync, `attach` took a command for done whose writes were lost

**How it showed.** A command wrote a file, and that disk failed. The launcher left with 75. After the disk had been mounted again, `attach` ended with 0, and the file was empty.

**Cause.** The next launcher [writes again](l4-launcher-error-ends-job.md) what ranks have written, but takes a command's result [from its record](l200-command-blocks-attach.md), which outlasts the failure of another disk.

**Fix.** A failed sync voids the records of all commands whose results are not committed, as a power cut does. So `attach` names the command and refuses, and `--force` runs it again.

**Test.** `tests/bugs/power/failed-sync-loses-command.py`.

**Cost.** `attach` also refuses where the command has written nothing to the disk that failed.

**Limit.** The launcher must see the failure, and be able to write the record. A disk that fails and is mounted again while the job has no launcher leaves no error to find ([L821](l821-disk-fails-without-a-launcher.md)).

**Attacked** with a filter, with `--archive`, with a sync for another rank's command, and with a launcher that was killed before the disk failed. Each time `attach` refused, and `--force` made the file right.
A child of `popen(…, "r")` was not covered: nothing synced its writes, so the job ended with 0, and the file on the failed disk was empty. That is [L820](l820-childs-files-not-synced.md).
