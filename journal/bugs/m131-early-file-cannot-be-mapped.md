# M131: a file that is made before joining cannot be mapped for writing afterwards

**How it shows.** A Python opens a small file with `w+`, joins, and maps it for writing. That fails with `ENODEV`, and stderr says why. It worked, unprotected, before such a file became the job's ([S40](s40-early-file-voids-checkpoint.md)).

**Fix.** Such a mapping gives the file back to the machine, and stderr says that it is unprotected (`intercept/src/files/shared_memory.rs`). A replay first puts back what the file had then, so that it does not find its own later stores.
It stops the job if the file is gone, or if it goes on to open it for writing again, since the launcher would not repeat those writes.

**Tests.** `early-store-cannot-be-mapped.py` and `changed-store-is-read-in-silence.py` in `tests/bugs/process`.

**Cost.** The file is read once through the launcher. A replay undoes what other ranks have written to it since.

**Second fix.** The descriptor follows a file that has been renamed (`renamed-store-cannot-be-mapped.sh`). A file that was opened for update is given back unread, and is never put back, since other ranks may map it too.

**Open.** A replay that maps such a file again stops the job (`tests/bugs/process/mapped-store-stops-job.sh`): stores to a mapping cannot be recorded. The mapping is refused if the machine lacks the launcher's file in the job's directory, where they would be lost in silence.

**Attacked** with a plain file and temporary ones, with and without a name, that are mapped, updated and read again before a kill. Each was updated once.

**Attacked again** with `numpy.memmap` of a file that was opened for update before joining. That works without faults, and after a kill if it was only mapped for a moment before the checkpoint. Otherwise the job stops, as it did before.
