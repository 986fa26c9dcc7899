# R3: what a second thread printed around a snapshot came twice

**How it showed.** After a drain the output had 401 lines for 400, with code 0. After a killed rank the job was stopped as "not deterministic".

**Cause.** The other threads went on as soon as the image was written. The agent emptied the pipes a moment later, and took their ends for the image's.

**Fix.** The other threads stay stopped until the agent lets the rank go on, which for a migration is never. The rank must allocate meanwhile, so it holds the private heap's lock while
it stops them (`rank/src/snapshot.rs`, `capture_then` in `image`). File requests needed nothing: they pass through the runtime, which the capturing thread has.

**Test.** `tests/bugs/replay/thread-prints-twice.py`.

**Cost.** The other threads stand still for as long as the capturing one does: one more turn of the agent's loop.

**Attacked** under kills, drains and lost machines with a thread that is blocked in large `write`s and `writev`s to stdout and to `/dev/stdout` at nearly every snapshot, and with one that writes a job's file. It held.
By reading: the agent lets a rank go on only after its own snapshot, a child bars snapshots, and a direct write holds the runtime.
