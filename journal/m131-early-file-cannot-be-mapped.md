# M131: a file that is made before joining cannot be mapped for writing afterwards

**How it shows.** A Python opens a small file with `w+`, joins, and maps it for writing. That fails with `ENODEV`, and stderr says why. It worked, unprotected, before such a file became the job's ([S40](s40-early-file-voids-checkpoint.md)).

**Open.** `tests/bugs/process/early-store-cannot-be-mapped.py`. No fix has been tried. Giving the file back to the machine would lose the stores in silence wherever that lacks the launcher's file.
The fix of S40 stays, since without it such a file can be [updated twice](m132-early-store-updated-twice.md).
