# A51: in a copy of the job's directory, a rank read two versions of an input

- **Found by** independent testing of the operator's tools.
- **How it showed.** An open input was replaced, and the directory moved by `cp -a`. The restarted rank read on in the new file, with code 0.
- **Cause.** Every inode differs in a copy, so the whole comparison was skipped there. So it was for a file that the job had renamed.
- **Fix.** A file passes for a copy if it has the size, and either the time of modification or the checksum (`files/src/service/undo/digests.rs`). A time may have been rounded down, as by `tar`.
- **Tests.** In `tests/bugs/operations`: `restart-in-copy-mixes-two-inputs.py`, `restart-in-copy-knows-its-files.py` and `restart-in-copy-without-times.py`.
- **Cost.** Each set reads up to 256 MiB of the open files that have no checksum yet, and no rank waits for that. Renames read as much between two sets, and their callers wait.
  In a copy without times, a file beyond that needs `--force`. In any copy, so does an open input that another program has changed in place.
- **Tried.** The log's own files were to show whether the copy had kept times, and if not, the size alone decided. That missed a replacement of the same size, and refused an untouched job after `cp -r` and then `cp -a`.
- **Not chosen.** To read every input would hold up the first set for as long as terabytes take.
