# R8: a flipped bit in a job's description changed a rank's arguments

**How it showed.** After a power cut, a rank started with an argument from a damaged `staged/*/.job`, and the job ended with 0 and a wrong sum.

**Cause.** That file had no checksum.

**Fix.** It is written as a record, with its length, checksum and job. One that fails the check or cannot be read counts as missing: it is given to
no peer, and is fetched again.

An agent's other files: `history`, `records/` and `parcels/` have checksums, and staged programs a hash in the description. A damaged `disk` makes
the folder a new disk. Its copies, like parcels whose records are damaged or unreadable, were deleted, and are now [set aside](s5-copies-of-another-history.md).

**Test.** `tests/bugs/run.py R8`.

**Cost.** The file's format changed.

**Attacked** by reading, and with its script again, which holds.
