# M170: another rank's write stops a restored or moved rank

**How it shows.** Two ranks of a Python job open a file for reading and writing before they join. One writes to it, and the other reads another part. If the reader is moved or restored, the job stops with code 1
and names the file. So does a rank that overwrites a part and then reads that back. Both gave right results before the second fix of [M132](m132-early-store-updated-twice.md).

**Cause.** That fix goes by the file's size and time, which do not tell who has changed it, or where.

**Open.** `tests/bugs/process/others-write-stops-moved-rank.py`. No fix has been tried. That of M132 stays, since it mends a wrong answer with code 0.
