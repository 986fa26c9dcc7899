# M40: a shared mapping of a file misses later writes

**How it shows.** A rank mapped a file for reading, and another wrote to it. After a barrier the first saw the old byte, with code 0. That breaks P23.

**Cause.** The mapping is filled once (`intercept/src/files/mapping.rs`).

**Open.** No fix has been tried. It would have to be refreshed whenever the rank's caches age, which costs a request for each mapping after each message.

**Test.** `tests/bugs/process/mapping-misses-writes.py` is expected to fail.
