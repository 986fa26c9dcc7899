# X19: a job could read the data folder of another pool's agent on its computer

**How it showed.** A local job read another pool's `seat.key`.

**Cause.** A launcher hid only the data folders that its own pool stated at the launch ([X9](x9-secret-within-reach.md)).

**Fix.** An agent puts a mark, `.holdfast-data`, in its folder and keeps it open. File requests are refused in any closed folder with that mark. Each
sandbox covers the folders of all running agents, which it finds in `/proc` (`sandbox/src/data_folders.rs`), and the marked ones at the top of the
temporary folders. `init` and `run` note those that they see in the folder of jobs, so they stay covered when their agents have stopped.

**Not chosen.** A list that agents keep: an agent writes nowhere outside its data folder.

**Test.** `tests/bugs/security/other-pools-data-folder.py`.

**Cost.** A `stat` for each folder on the path of a request, a pass over `/proc` for each sandbox, and a mount for each agent. A data folder on
a disk that hangs can hold up the start of other agents' ranks on that computer. A folder whose agent was never seen running is, to a command, like any copy of one.

**Attacked** by reading only. Nothing was found.
