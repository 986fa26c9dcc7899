# M170: another rank's write stopped a restored or moved rank

**How it showed.** Two ranks of a Python job open a file for reading and writing before they join. One writes to it, and the other reads another part. If the reader is moved or restored, the job stops with code 1
and names the file. So does a rank that overwrites a part and then reads that back. Both gave right results before the second fix of [M132](m132-early-store-updated-twice.md).

**Cause.** That fix goes by the file's size and time, which do not tell who has changed it, or where.

**Fix.** The third fix of M132 hands such a file over, so that its reads replay. What remains is open there.

**Test.** `tests/bugs/process/others-write-stops-moved-rank.py`.

**Attacked** with three ranks that each update their own byte of one file, through four kills and a drain. Each update was made once.
