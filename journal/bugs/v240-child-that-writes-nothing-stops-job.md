# V240: a child that writes nothing to its rank's temporary file stops the job

- **Found by** independent testing of the stops of Z2.
- **How it shows.** On a machine with its own `/var/tmp`, a rank writes a file there. Its child runs `touch FILE`, `flock FILE true` or `true 2>> FILE`. When the rank reads the file back, the job stops: "rank 0 cannot read what its child has written". The child has written nothing. The job is right without those stops, and on a pool that shares the folder.
- **Cause.** From reading: the child's open creates an empty file on the machine, and counts as a write. `judge_machines_file` (`crates/files/src/service/split_folders`) finds it unlike the launcher's, and sets `differs`. An empty file should count only if the child has truncated or replaced it.
- **Test.** `tests/bugs/process/child-that-writes-nothing-stops-job.py`.
- **Fix.** An empty file on the machine counts as a change only if the child has truncated it.
