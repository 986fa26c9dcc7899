# M40: a shared mapping of a file misses later writes

**How it shows.** A rank mapped a file for reading, and another wrote to it. After a barrier the first saw the old byte, with code 0. That breaks P23.

**Cause.** The mapping is filled once (`intercept/src/files/mapping.rs`).

**Fix.** A shared mapping takes its rank's own writes at once, if the rank has the file open for writing when it maps it. If another rank has, the mapping is refreshed after each message
until that rank has closed the file.

**Cost.** Meanwhile each message that is received waits for the launcher, a change has the whole mapping read again, and the mapping takes a descriptor. A new field in a view.

**Test.** `tests/bugs/process/mapping-misses-writes.py`.

**Open.** A writer that opens the file later, or a command, is not followed (`tests/bugs/process/mapping-misses-later-writer.py`). Nor are ranks that order themselves by files.
Watching every mapping would make each message of each program with a mapped input wait for the launcher; that would have to tell the rank instead.

**Attacked** only by reading, which found nothing.
