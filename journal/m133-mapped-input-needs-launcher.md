# M133: a job that has mapped an input stands still without a launcher

**How it shows.** A rank maps a file with `MAP_SHARED` for reading, as `numpy.load(…, mmap_mode="r")` does, and then only passes messages. It stops at the first one after its launcher's end, until `attach`. That breaks P43.

**Cause.** Since the second fix of [M40](m40-mapping-misses-writes.md) it asks the launcher after each message whether the file has changed, unless that is read-only.

**Fix.** It asks only while it knows of a writer, or once it has sent or received a marked message (`rank/src/marks.rs`). The launcher knows which files are mapped. A rank marks all its later messages
once it has opened one of those for writing, has run a command or child while there was any, or has received a marked message. If a thread without MPI was the cause, the first marked message is a determinant.

**Tests.** `mapped-input-needs-launcher.py` and `mapping-misses-relayed-writes.py` in `tests/bugs/process`.

**Cost.** A bit in the envelope, a field in a view and in the launcher's records, and one more wait after each command. A mapping no longer follows a writer outside the job, nor a child that began before it was made.
What a thread without MPI opens while its rank replays is marked only from the end of that replay.

**Open.** The mark is never taken back, so after a command or child that changes nothing the job is as before (`tests/bugs/process/mapped-input-and-command-need-launcher.sh`).
A count of changes could take its place, but would have to outlast launchers.

**Attacked** with writers on threads with and without MPI beside a stream of sends, one-sided calls and polled collectives, kills during the replay, `attach`, `restart` and `holdfast check`.
The marks replayed, and each write was seen. `mapping-misses-relayed-writes.py` fails in all three ways if the middle rank does not pass the mark on.
