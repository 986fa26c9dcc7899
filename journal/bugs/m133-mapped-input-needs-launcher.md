# M133: a job that has mapped an input stands still without a launcher

**How it shows.** A rank maps a file with `MAP_SHARED` for reading, as `numpy.load(…, mmap_mode="r")` does, and then only passes messages. It stops at the first one after its launcher's end, until `attach`. That breaks P43.

**Cause.** Since the second fix of [M40](m40-mapping-misses-writes.md) it asks the launcher after each message whether the file has changed, unless that is read-only.

**Fix.** It asks only while it knows of a writer, or once it has sent or received a marked message (`rank/src/marks.rs`). A rank marks all its later messages
once it has received a marked message, or a reply has said that a mapped file may have changed (`files/src/service/mappings.rs`). That is so once a rank has opened one for writing, or has started a child while there was any.
From the job's first command on, the launcher also has `inotify` watch them, so a command that only reads changes nothing. Times would not do: they are coarse, and stores through a mapping need not move them. If a thread without MPI was the cause, the first marked message is a determinant.

**Tests.** `mapped-input-needs-launcher.py`, `mapped-input-and-command-need-launcher.sh` and `mapping-misses-relayed-writes.py` in `tests/bugs/process`.

**Cost.** A bit in the envelope, a field in each reply and in the launcher's records, and an `inotify` instance, without which any command counts as a change. A message no longer brings the writes of a program outside the job, nor of a child that began before the mapping was made.
What a thread without MPI opens while its rank replays is marked only from the end of that replay.

**Open.** The mark is never taken back, so after a child that changes nothing the job is as before (`tests/bugs/process/mapped-input-and-child-need-launcher.sh`).
A child may write on another computer, and tell its rank through a pipe, so the launcher sees neither.
A count of changes could take its place, but would have to outlast launchers.

**Attacked** with writers on threads with and without MPI beside a stream of sends, one-sided calls and polled collectives, kills during the replay, `attach`, `restart` and `holdfast check`.
The marks replayed, and each write was seen. `mapping-misses-relayed-writes.py` fails in all three ways if the middle rank does not pass the mark on.
Commands of two ranks that take turns to write a mapped file, with three kills, left no byte stale.
