# G20: a job that opens a folder before it is covered keeps its way in

- **Found by** reviewing the fix of [G1](g1-later-pool-is-open.md).
- **How it shows.** A command waits in a folder that an agent later takes for its data, and reads the agent's key. By reading, a job could likewise watch for new
  records or undo logs, and open them in the moment before their cover. Local pools under the same `TMPDIR` as a local job's own have no such moment.
- **Cause.** A mount hides a name, and revokes no descriptor or working directory.
- **Open.** A search for such descriptors would miss one that is on its way through a socket. Encrypted records would need a key that outlives the launcher's computer
  and that no job can read. Neither was built. `--hide` of the folders above keeps a job out for good.
- **Test.** `tests/bugs/security/job-lies-in-wait-for-folder.py` is expected to fail.
