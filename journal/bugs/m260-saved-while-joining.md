# M260: a rank was saved in the middle of joining

**How it showed.** After one lost rank, a Python job with an open HDF5 file sometimes stopped as "not deterministic". With a log in a folder that each machine has for itself, no other machine could restore it.

**Cause.** A snapshot that was wanted by then, as when another rank waited for its own, was taken at the first request to the launcher. The process had yet to hand over its files, and to read the agent's folder, which a restore empties.

**Fix.** Snapshots are deferred until it has joined (`after_attach` in `intercept/src/startup.rs`).

**Test.** `tests/bugs/process/snapshot-while-joining.py`.

**Cost.** A generation waits for a rank that is copying a large file to the launcher. 700 MB went through a log budget of 256 MB.

**Attacked** with kills of a rank that had joined with HDF5 and SQLite files open, at two intervals between checkpoints. Each job was right.
