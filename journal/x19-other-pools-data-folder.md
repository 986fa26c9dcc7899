# X19: a job can read the data folder of another pool's agent on its computer

**Open.** Since [X9](x9-secret-within-reach.md) a launcher hides the data folders that its own pool states. It cannot know
those of another pool, of an agent that joins later, or of a second agent on a rank's machine, unless they are in
`/var/lib/holdfast` or a private folder.

**What was considered.** A list of agents for each user would do, but an agent writes nowhere outside its data folder. A mark
in the folder would stop file requests, and not commands.

**Test.** `tests/bugs/security/other-pools-data-folder.py`, expected to fail.
