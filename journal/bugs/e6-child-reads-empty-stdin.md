# E6: a child read nothing from the job's stdin

- **Found by** independent testing of files and commands.
- **How it showed.** `popen("sort -n", "r")` on rank 0 gave a sum of 0 for 5,050, with code 0. A script's pipe did the same.
- **Cause.** The child inherited the kernel's placeholder, `/dev/null`.
- **Fix.** Before its first child the rank asks for all that is left of the input. Each child gets a copy, and when the rank collects it, it passes over
  what the child has read. If a file has over 16 MiB, or a pipe has over 1 MiB or does not end within a second, the child gets a decoy, and the job stops if it reads that.
  Nothing is taken from the input for this: a pipe is enlarged, and copied by `tee(2)`.
  Children that run at once share one copy. A command of `system()` gets its copy from the launcher, and its waiter records how far it has read.
- **Tried in vain.** Reading pipes ahead served 16 MiB. But any child then drained the input of a shell loop, around the launcher (E30) or in a script (E33).
  Independent testing of this fix found both. `tests/bugs/process/child-drains-shells-input.py` guards against them.
- **Tests.** `tests/bugs/process/child-reads-empty-stdin.py` and `command-reads-empty-stdin.py`.
- **Cost.** One request before the first child, which takes a second if stdin is a pipe that stays open; and a copy for each child or command.
  With each command the rank also sends what it has read ahead, up to 1 MiB.
- **Rejected.** Fetching on demand would serve any input. But the rank is blocked in `read` or `wait` then, and requests at such moments would not replay.
- **Still open.** MPICH runs the programs that are now stopped. A terminal is empty for a child or command.
